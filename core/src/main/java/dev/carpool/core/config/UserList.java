package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The users of a cluster.
 *
 * @param version 0 for the users in node.json. It grows with every change and follows the clock, so it also grows if
 *     the query log is created anew.
 * @param grantVersionsByName the version at which each user was added or last lost a right; 0 if absent. With the name,
 *     it identifies the user's grant. Losing a right revokes the grant, so that no older list brings that right back.
 */
public record UserList(
        long version,
        List<User> users,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> grantVersionsByName,
        Revocations revocations) {
    public UserList {
        users = List.copyOf(users);
        grantVersionsByName = Map.copyOf(grantVersionsByName);
        revocations = Objects.requireNonNullElse(revocations, Revocations.NONE);
    }

    public UserList(long version, List<User> users) {
        this(version, users, Map.of(), Revocations.NONE);
    }

    /** Returns the operator that inherits the views of removed users. */
    public Optional<User> findFirstOperator() {
        return users.stream()
                .filter(user -> user.role() == User.UserRole.OPERATOR)
                .findFirst();
    }

    /** Returns the list that follows this one. It revokes each secret that nextUsers lack, and each grant that they reduce. */
    public UserList replaceUsers(long nextVersion, List<User> nextUsers) {
        Map<String, User> usersByName = users.stream().collect(Collectors.toMap(User::name, user -> user));
        Map<String, Long> nextGrantVersions = new HashMap<>();
        for (User user : nextUsers) {
            User old = usersByName.get(user.name());
            nextGrantVersions.put(
                    user.name(), old != null && hasAllRights(user, old) ? getGrantVersion(old) : nextVersion);
        }
        UserList next = new UserList(nextVersion, nextUsers, nextGrantVersions, revocations);
        Set<String> keptDigests =
                nextUsers.stream().flatMap(next::digestSecretsAndGrant).collect(Collectors.toSet());
        return next.addRevocations(new Revocations(users.stream()
                .flatMap(user -> digestSecretsAndGrant(user)
                        .filter(digest -> !keptDigests.contains(digest))
                        .map(digest -> Revocations.Entry.of(digest, user, nextVersion)))
                .toList()));
    }

    /** Returns this version with more revocations, and without the secrets and users that are revoked. */
    public UserList addRevocations(Revocations added) {
        if (revocations.containsAll(added)) {
            return this;
        }
        Revocations merged = revocations.union(added);
        List<User> remaining = users.stream()
                .filter(user -> !merged.containsDigest(digestGrant(user)))
                .flatMap(user -> merged.removeSecrets(user).stream())
                .toList();
        return new UserList(version, remaining, grantVersionsByName, merged);
    }

    /** Returns the list of the higher version, or else this one, with the revocations of both. */
    public UserList merge(UserList other) {
        return other.version > version ? other.addRevocations(revocations) : addRevocations(other.revocations);
    }

    /** Returns what a site needs to authorize HTTP requests: no passwords, and no sources of other sites. */
    public UserList getSiteView(int siteId) {
        List<User> visible = users.stream()
                .filter(user -> user.role() != User.UserRole.SOURCE || user.siteId() == siteId)
                .map(UserList::keepTokens)
                .toList();
        return new UserList(
                version,
                visible,
                visible.stream().collect(Collectors.toMap(User::name, this::getGrantVersion)),
                revocations.getSiteView(siteId));
    }

    private long getGrantVersion(User user) {
        return grantVersionsByName.getOrDefault(user.name(), 0L);
    }

    private String digestGrant(User user) {
        return Revocations.computeDigest("grant " + getGrantVersion(user) + " " + user.name());
    }

    private Stream<String> digestSecretsAndGrant(User user) {
        return Stream.concat(Revocations.digestSecrets(user), Stream.of(digestGrant(user)));
    }

    /** Returns whether user may do everything that other may. */
    private static boolean hasAllRights(User user, User other) {
        return switch (user.role()) {
            case OPERATOR -> true;
            case SOURCE -> other.role() == user.role() && other.siteId() == user.siteId();
            case ANALYST -> other.role() == user.role() && user.privileges().includes(other.privileges());
        };
    }

    private static User keepTokens(User user) {
        User.Verifiers previous = user.previous();
        return new User(
                user.name(),
                user.role(),
                user.siteId(),
                user.tokenSha256(),
                "",
                previous == null ? null : new User.Verifiers(previous.tokenSha256(), ""),
                Map.of(),
                user.privileges());
    }
}
