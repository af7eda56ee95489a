package dev.carpool.coordinator.roles;

import static dev.carpool.sql.value.SqlErrors.fail;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.User;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of the roles and the defined users, indexed. It computes each role's rights once. Thread-safe. */
public final class RoleDirectory {
    private static final int MAX_CACHED_RIGHTS_COUNT = 20_000;

    private final RoleState state;
    private final long usersVersion;
    private final Map<String, User> usersByName;
    private final Set<String> suspendedNames;
    private final Map<String, List<Grant>> grantsByGrantee;
    private final Cache<RightsKey, Rights> rightsCache = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_RIGHTS_COUNT)
            .build();
    private final Cache<String, Map<String, IntRanges>> membershipCache = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_RIGHTS_COUNT)
            .build();

    private record RightsKey(String userName, String roleName) {}

    public RoleDirectory(RoleState state, long usersVersion, Collection<User> users, Set<String> suspendedNames) {
        this.state = state;
        this.suspendedNames = suspendedNames;
        this.usersVersion = usersVersion;
        usersByName = users.stream().collect(Collectors.toMap(User::name, user -> user));
        grantsByGrantee = state.grants().stream()
                .collect(Collectors.groupingBy(grant -> grant.permission().grantee()));
    }

    public RoleState getState() {
        return state;
    }

    public long getUsersVersion() {
        return usersVersion;
    }

    /** Returns the same users with other roles. */
    public RoleDirectory withState(RoleState newState) {
        return new RoleDirectory(newState, usersVersion, usersByName.values(), suspendedNames);
    }

    /** Returns a user of the topology or of the users API. */
    public Optional<User> findDefinedUser(String name) {
        return Optional.ofNullable(usersByName.get(name));
    }

    /** Returns whether a defined user has this name, including a suspended one. */
    public boolean isDefinedName(String name) {
        return usersByName.containsKey(name) || suspendedNames.contains(name);
    }

    /** Returns whether the name is that of a role, an analyst or an operator. A source or a suspended user is no role. */
    public boolean hasRole(String name) {
        User user = usersByName.get(name);
        return user == null
                ? state.rolesByName().containsKey(name) && !suspendedNames.contains(name)
                : user.role() != User.UserRole.SOURCE;
    }

    /** Returns the names for which {@link #hasRole} holds, sorted. */
    public List<String> listRoleNames() {
        return Stream.concat(usersByName.keySet().stream(), state.rolesByName().keySet().stream())
                .filter(this::hasRole)
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the rights of a role by itself. A missing role has none. */
    public Rights getRights(String name) {
        return getRights(name, name);
    }

    /** Returns the rights of a user after SET ROLE. Throws INSUFFICIENT_PRIVILEGE unless the user is a member of the role. */
    public Rights getRights(String userName, String roleName) {
        return rightsCache.get(new RightsKey(userName, roleName), _ -> {
            IntRanges siteLimit = findSiteLimit(userName, roleName)
                    .orElseThrow(() ->
                            fail(ErrorCode.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"%s\"", roleName));
            return new Rights(
                    this,
                    roleName,
                    isOperator(userName) && isOperator(roleName),
                    siteLimit,
                    hasRole(roleName) ? findMemberships(roleName, siteLimit, true) : Map.of());
        });
    }

    /**
     * Returns whether a user still has every right on which the result of one of its queries depends.
     *
     * @param isOwner tells whether a role owns the object of an id
     */
    public boolean permitsResult(
            String userName, long queryId, @Nullable ResultScope scope, BiPredicate<Rights, String> isOwner) {
        if (scope == null) {
            return queryId >= state.getFirstRoleQueryId(userName);
        }
        String roleName = Objects.requireNonNullElse(scope.roleName(), userName);
        return queryId >= state.getFirstRoleQueryId(roleName)
                && (scope.roleName() == null
                        || findSiteLimit(userName, roleName)
                                .filter(limit -> limit.containsAll(scope.siteLimit()))
                                .isPresent())
                && scope.objectIdsByRole().entrySet().stream()
                        .allMatch(entry -> queryId >= state.getFirstRoleQueryId(entry.getKey())
                                && entry.getValue().stream()
                                        .allMatch(
                                                id -> permitsObject(getRights(entry.getKey()), id, queryId, isOwner)));
    }

    /** Returns the roles of which a role is a direct or indirect member, itself included. */
    public Set<String> listMemberships(String name) {
        return new TreeSet<>(getMemberships(name).keySet());
    }

    public boolean isOperator(String name) {
        return findDefinedUser(name)
                .filter(user -> user.role() == User.UserRole.OPERATOR)
                .isPresent();
    }

    Collection<User> listDefinedUsers() {
        return usersByName.values();
    }

    List<Grant> getGrants(String grantee) {
        return grantsByGrantee.getOrDefault(grantee, List.of());
    }

    /** Returns the roles that a role may set, itself included, with the site limit of its memberships in each. */
    Map<String, IntRanges> getMemberships(String name) {
        return membershipCache.get(name, _ -> findMemberships(name, getOwnSiteLimit(name), false));
    }

    private boolean permitsObject(Rights rights, String objectId, long queryId, BiPredicate<Rights, String> isOwner) {
        return queryId >= state.getFirstOwnerQueryId(objectId)
                && (queryId >= state.getFirstGrantQueryId(objectId, rights.getGranteeNames())
                        || rights.hasReadGrant(objectId)
                        || isOwner.test(rights, objectId));
    }

    private Optional<IntRanges> findSiteLimit(String userName, String roleName) {
        return isOperator(userName) && hasRole(roleName)
                ? Optional.of(getOwnSiteLimit(roleName))
                : Optional.ofNullable(getMemberships(userName).get(roleName));
    }

    /** A chain of memberships reaches the sites that all of its roles allow, and several chains reach their union. */
    private Map<String, IntRanges> findMemberships(String name, IntRanges siteLimit, boolean requiresInheritance) {
        Map<String, IntRanges> limitsByRole = new HashMap<>(Map.of(name, siteLimit));
        Deque<String> pending = new ArrayDeque<>(List.of(name));
        while (!pending.isEmpty()) {
            String member = pending.remove();
            if (requiresInheritance && !state.inheritsPrivileges(member)) {
                continue;
            }
            IntRanges memberLimit = Objects.requireNonNull(limitsByRole.get(member));
            for (Grant grant : getGrants(member)) {
                String role = grant.permission().objectId();
                if (grant.permission().isMembership() && hasRole(role)) {
                    IntRanges previous = limitsByRole.get(role);
                    if (!limitsByRole
                            .merge(role, memberLimit.intersect(getOwnSiteLimit(role)), IntRanges::union)
                            .equals(previous)) {
                        pending.add(role);
                    }
                }
            }
        }
        return limitsByRole;
    }

    private IntRanges getOwnSiteLimit(String name) {
        User user = usersByName.get(name);
        Role role = state.rolesByName().get(name);
        return user != null
                ? Objects.requireNonNullElse(user.privileges().sites(), IntRanges.ALL)
                : role == null ? IntRanges.ALL : role.getSiteLimit();
    }
}
