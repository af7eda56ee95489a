package dev.carpool.coordinator.roles;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.Lists;
import dev.carpool.core.config.Revocations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The roles and grants in the query log. The memberships form no cycle.
 *
 * @param version 0 until the first change, while every user has exactly the rights of its definition
 * @param firstQueryIds by role, object or grant, the first query after it last lost a right
 * @param recentNonces those of the latest changes, by which a coordinator recognizes that its change has applied
 * @param ownerSerialsById for each object that was given away, the nonce of the change that last did so
 * @param revokedGrants those that REVOKE has taken, as long as a new grant of their permission would give the same right
 * @param restoredRights kept until a statement changes a role or a relation; null for none
 */
public record RoleState(
        long version,
        Map<String, Role> rolesByName,
        List<Grant> grants,
        Map<String, Long> firstQueryIds,
        List<Long> recentNonces,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> ownerSerialsById,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Grant> revokedGrants,
        @Nullable RestoredRights restoredRights) {
    public static final RoleState INITIAL =
            new RoleState(0, Map.of(), List.of(), Map.of(), List.of(), Map.of(), List.of(), null);
    private static final int MAX_NONCE_COUNT = 1024;

    /**
     * The difference between two states.
     *
     * @param narrowedNames the roles that lose a membership or a privilege on a source table by removedPermissions. If it is
     *     null, as in entries that predate it, these are all roles that had one of those permissions.
     * @param transferredIds the objects that get another owner
     * @param revokedGrants added to {@link RoleState#revokedGrants}, after the removal of those with forgottenPermissions
     */
    public record Change(
            long nonce,
            List<Role> storedRoles,
            Set<String> droppedNames,
            List<Grant> addedGrants,
            Set<Permission> removedPermissions,
            @Nullable Set<String> narrowedNames,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Set<String> transferredIds,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Grant> revokedGrants,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Set<Permission> forgottenPermissions) {
        Change(List<Role> storedRoles, Set<String> droppedNames, Set<Permission> removedPermissions) {
            this(0, storedRoles, droppedNames, List.of(), removedPermissions, null, Set.of(), List.of(), Set.of());
        }

        Change withNarrowedNames(Set<String> names) {
            return new Change(
                    nonce,
                    storedRoles,
                    droppedNames,
                    addedGrants,
                    removedPermissions,
                    names,
                    transferredIds,
                    revokedGrants,
                    forgottenPermissions);
        }

        public boolean isEmpty() {
            return storedRoles.isEmpty()
                    && droppedNames.isEmpty()
                    && addedGrants.isEmpty()
                    && removedPermissions.isEmpty()
                    && transferredIds.isEmpty()
                    && forgottenPermissions.isEmpty();
        }
    }

    /** Returns the role of this name if it can sign in. No defined user is such a role. */
    public Optional<Role> findLoginRole(String name) {
        return Optional.ofNullable(rolesByName.get(name)).filter(Role::canLogin);
    }

    /** Returns the first query of a login role. Earlier ones under its name were those of another role or user. */
    public long getFirstOwnQueryId(String name) {
        return firstQueryIds.getOrDefault("login " + name, 0L);
    }

    /** Returns the first query after a role's creation; for a role that predates that record, after its last loss of a right. */
    public long getFirstCreatedQueryId(String name) {
        return firstQueryIds.getOrDefault("creation " + name, firstQueryIds.getOrDefault("role " + name, 0L));
    }

    /** Returns the first query after a role last lost a membership, a site or a privilege on a source table. */
    public long getFirstRoleQueryId(String name) {
        return Math.max(
                firstQueryIds.getOrDefault("role " + name, 0L),
                firstQueryIds.getOrDefault("role " + Permission.PUBLIC, 0L));
    }

    /** Returns the first query after an object last changed its owner. */
    long getFirstOwnerQueryId(String objectId) {
        return firstQueryIds.getOrDefault("object " + objectId, 0L);
    }

    /** Returns the first query after an object was last revoked from one of the grantees. */
    long getFirstGrantQueryId(String objectId, Set<String> grantees) {
        return grantees.stream()
                .mapToLong(grantee -> firstQueryIds.getOrDefault("grant " + objectId + " " + grantee, 0L))
                .reduce(0, Math::max);
    }

    /** Returns the next state, in which results before nextQueryId are closed to whoever has lost a right. */
    public RoleState apply(Change change, long nextQueryId) {
        Map<String, Role> roles = new TreeMap<>(rolesByName);
        Map<String, Long> queryIds = new HashMap<>(firstQueryIds);
        Set<String> narrowedNames = new HashSet<>(change.droppedNames());
        roles.keySet().removeAll(change.droppedNames());
        for (Role role : change.storedRoles()) {
            Role old = roles.put(role.name(), role);
            if (old == null
                    ? role.serial() != 0 || !role.inherits()
                    : old.serial() != role.serial() || role.isNarrowerThan(old)) {
                narrowedNames.add(role.name());
            }
            if (old == null && change.narrowedNames() != null) {
                queryIds.put("creation " + role.name(), nextQueryId);
            }
            if (role.canLogin() && (old == null || !old.canLogin())) {
                queryIds.put("login " + role.name(), nextQueryId);
            }
        }
        for (Permission permission : change.removedPermissions()) {
            if (permission.affectsAllResults()) {
                if (change.narrowedNames() == null) {
                    narrowedNames.add(permission.grantee());
                }
            } else if (permission.privilege() == Privilege.SELECT || permission.privilege() == Privilege.USAGE) {
                queryIds.put("grant " + permission.objectId() + " " + permission.grantee(), nextQueryId);
            }
        }
        findHeirs(narrowedNames).forEach(name -> queryIds.put("role " + name, nextQueryId));
        Objects.requireNonNullElse(change.narrowedNames(), Set.<String>of())
                .forEach(name -> queryIds.put("role " + name, nextQueryId));
        Map<String, Long> ownerSerials = new HashMap<>(ownerSerialsById);
        change.transferredIds().forEach(id -> ownerSerials.put(id, change.nonce()));
        Predicate<Permission> isDropped =
                permission -> change.droppedNames().stream().anyMatch(permission::refersToRole);
        return new RoleState(
                version + 1,
                roles,
                Stream.concat(
                                grants.stream()
                                        .filter(grant ->
                                                !change.removedPermissions().contains(grant.permission())),
                                change.addedGrants().stream())
                        .toList(),
                queryIds,
                Stream.concat(Stream.of(change.nonce()), recentNonces.stream())
                        .limit(MAX_NONCE_COUNT)
                        .toList(),
                ownerSerials,
                Stream.concat(
                                change.revokedGrants().stream(),
                                revokedGrants.stream()
                                        .filter(grant ->
                                                !change.forgottenPermissions().contains(grant.permission())
                                                        && !isDropped.test(grant.permission())))
                        .limit(RoleEditor.MAX_GRANT_COUNT)
                        .toList(),
                restoredRights == null ? null : restoredRights.removeRights(change.droppedNames(), isDropped));
    }

    /**
     * Follows a change of the defined users.
     *
     * @param replacedNames the users that were added or removed, which keep no attribute, grant or member
     * @param changedNames the users whose definitions give other rights than before
     * @param keepsPublicGrants false in entries that took the grants to PUBLIC for those of a user named public
     */
    public RoleState followUsers(
            Set<String> replacedNames, Set<String> changedNames, boolean keepsPublicGrants, long nextQueryId) {
        if (version == 0 || (replacedNames.isEmpty() && changedNames.isEmpty())) {
            return this;
        }
        Map<String, Long> queryIds = new HashMap<>(firstQueryIds);
        findHeirs(changedNames).forEach(name -> queryIds.put("role " + name, nextQueryId));
        return new RoleState(
                        version,
                        rolesByName,
                        grants,
                        queryIds,
                        recentNonces,
                        ownerSerialsById,
                        revokedGrants,
                        restoredRights)
                .apply(
                        new Change(
                                List.of(),
                                replacedNames,
                                findPermissions(grant -> replacedNames.stream()
                                        .filter(name -> !keepsPublicGrants || !name.equals(Permission.PUBLIC))
                                        .anyMatch(grant.permission()::refersToRole))),
                        nextQueryId);
    }

    /**
     * Follows a change of views, saved tables and schemas.
     *
     * @param existingIds all of them
     * @param reassignedIds the {@link OwnerChanges#findAffectedIds}, of which the views lose their grants
     */
    public RoleState followObjects(Set<String> existingIds, Set<String> reassignedIds, long nextQueryId) {

        Predicate<Permission> isEnded = permission -> (permission.hasOwnedObject()
                        && !existingIds.contains(permission.objectId()))
                || (permission.kind() == Permission.ObjectKind.VIEW && reassignedIds.contains(permission.objectId()));
        List<Grant> remaining = Lists.filter(grants, grant -> !isEnded.test(grant.permission()));
        List<Grant> remainingRevoked = Lists.filter(revokedGrants, grant -> !isEnded.test(grant.permission()));
        RestoredRights restored = restoredRights == null ? null : restoredRights.removeRights(Set.of(), isEnded);
        if (reassignedIds.isEmpty() && remaining.size() == grants.size()) {
            return withInactiveRights(remainingRevoked, restored);
        }
        Map<String, Long> queryIds = new HashMap<>(firstQueryIds);
        reassignedIds.forEach(id -> queryIds.put("object " + id, nextQueryId));
        Map<String, Long> ownerSerials = new HashMap<>(ownerSerialsById);
        ownerSerials.keySet().retainAll(existingIds);
        return new RoleState(
                version == 0 ? 0 : version + 1,
                rolesByName,
                remaining,
                queryIds,
                recentNonces,
                ownerSerials,
                remainingRevoked,
                restored);
    }

    /** Gives a restored log the rights that both its backup and the lost cluster had, as far as revocations tell. */
    public RoleState applyRevocations(Revocations revocations, long nextQueryId) {
        RestoredRights.Intersection intersection =
                Objects.requireNonNullElse(restoredRights, RestoredRights.NONE).computeIntersection(this, revocations);
        return intersection.change().isEmpty()
                ? this
                : apply(intersection.change(), nextQueryId).withInactiveRights(revokedGrants, intersection.withheld());
    }

    /** Returns the state before a statement's change, after which no report of a site may return a right. */
    public RoleState withoutRestoredRights() {
        return restoredRights == null ? this : withInactiveRights(revokedGrants, null);
    }

    /** Returns the key whose revocation ends the present ownership of a view, a saved table or a schema. */
    public String getOwnershipKey(String objectId) {
        return "owner " + ownerSerialsById.getOrDefault(objectId, 0L) + " " + objectId;
    }

    /** Returns whether this state is a restored one whose owner of an object has since given it away. */
    public boolean isOwnershipRevoked(String objectId, Revocations revocations) {
        return revocations.containsKey(getOwnershipKey(objectId));
    }

    boolean inheritsPrivileges(String name) {
        Role role = rolesByName.get(name);
        return role == null || role.inherits();
    }

    private RoleState withInactiveRights(List<Grant> revoked, @Nullable RestoredRights restored) {
        return revoked.equals(revokedGrants) && Objects.equals(restored, restoredRights)
                ? this
                : new RoleState(
                        version, rolesByName, grants, firstQueryIds, recentNonces, ownerSerialsById, revoked, restored);
    }

    private Set<Permission> findPermissions(Predicate<Grant> condition) {
        return grants.stream().filter(condition).map(Grant::permission).collect(Collectors.toSet());
    }

    /** Returns the given roles, and those that inherit their privileges. */
    Set<String> findHeirs(Set<String> names) {
        Set<String> found = new HashSet<>(names);
        for (int previousCount = 0; previousCount < found.size(); ) {
            previousCount = found.size();
            for (Grant grant : grants) {
                Permission permission = grant.permission();
                if (permission.isMembership()
                        && found.contains(permission.objectId())
                        && inheritsPrivileges(permission.grantee())) {
                    found.add(permission.grantee());
                }
            }
        }
        return found;
    }
}
