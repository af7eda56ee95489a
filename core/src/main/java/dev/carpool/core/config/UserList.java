package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The users of a cluster. A user's id, its definition and each of its secrets are revoked separately, so that no older list
 * brings them back. Only a revoked id removes the user.
 *
 * @param version 0 for the users in node.json. It grows with every change and follows the clock, so it also grows if
 *     the query log is created anew.
 * @param users those that can sign in
 * @param idsByName the version at which each user was added, which tells it from other users of its name; 0 if absent
 * @param definitionVersionsByName the version at which each user was added or last lost a right; 0 if absent
 * @param suspendedNames the users of a restored list whose definition or secrets are revoked. They have no rights, but keep
 *     their objects, grants and memberships until they are defined again or removed.
 */
public record UserList(
        long version,
        List<User> users,

        @JsonAlias("grant_versions_by_name") @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Long> idsByName,

        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> definitionVersionsByName,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Set<String> suspendedNames,
        Revocations revocations) {
    public UserList {
        users = List.copyOf(users);
        idsByName = Map.copyOf(idsByName);
        definitionVersionsByName = Map.copyOf(definitionVersionsByName);
        suspendedNames = Set.copyOf(suspendedNames);
        revocations = Objects.requireNonNullElse(revocations, Revocations.NONE);
    }

    public UserList(long version, List<User> users) {
        this(version, users, Map.of(), Map.of(), Set.of(), Revocations.NONE);
    }

    /** Like {@link #replaceUsers(long, List, Set)}, and removes each suspended user that nextUsers lack. */
    public UserList replaceUsers(long nextVersion, List<User> nextUsers) {
        return replaceUsers(nextVersion, nextUsers, Set.of());
    }

    /**
     * Returns the list that follows this one. It revokes each user and secret that nextUsers lack, and each definition that
     * they reduce.
     *
     * @param keptNames the suspended users that stay suspended if nextUsers lack them
     */
    public UserList replaceUsers(long nextVersion, List<User> nextUsers, Set<String> keptNames) {
        Map<String, User> usersByName = users.stream().collect(Collectors.toMap(User::name, user -> user));
        Set<String> nextSuspendedNames = new HashSet<>(suspendedNames);
        nextSuspendedNames.retainAll(keptNames);
        Map<String, Long> nextIds = new HashMap<>();
        Map<String, Long> nextDefinitionVersions = new HashMap<>();
        for (String name : nextSuspendedNames) {
            nextIds.put(name, getId(name));
            nextDefinitionVersions.put(name, getDefinitionVersion(name));
        }
        for (User user : nextUsers) {
            String name = user.name();
            User old = usersByName.get(name);
            nextSuspendedNames.remove(name);
            nextIds.put(name, old != null || suspendedNames.contains(name) ? getId(name) : nextVersion);
            nextDefinitionVersions.put(
                    name, old != null && hasAllRights(user, old) ? getDefinitionVersion(name) : nextVersion);
        }
        UserList next =
                new UserList(nextVersion, nextUsers, nextIds, nextDefinitionVersions, nextSuspendedNames, revocations);
        Set<String> keptSecrets =
                nextUsers.stream().flatMap(Revocations::digestSecrets).collect(Collectors.toSet());
        List<Revocations.Entry> entries = new ArrayList<>();
        for (User user : users) {
            Stream.concat(
                            Revocations.digestSecrets(user).filter(digest -> !keptSecrets.contains(digest)),
                            findLostDigest(user.name(), next).stream())
                    .forEach(digest -> entries.add(Revocations.Entry.of(digest, user, nextVersion)));
        }
        for (String name : suspendedNames) {
            findLostDigest(name, next)
                    .ifPresent(digest -> entries.add(Revocations.Entry.forAllSites(digest, nextVersion)));
        }
        return next.addRevocations(new Revocations(entries));
    }

    /** Returns this version with more revocations, which remove secrets, and suspend or remove users. */
    public UserList addRevocations(Revocations added) {
        if (revocations.containsAll(added)) {
            return this;
        }
        Revocations merged = revocations.union(added);
        List<User> remaining = users.stream()
                .filter(user -> !merged.containsDigest(digestId(user.name()))
                        && !merged.containsDigest(digestDefinition(user.name())))
                .flatMap(user -> merged.removeSecrets(user).stream())
                .toList();
        Set<String> nextSuspendedNames = new HashSet<>(suspendedNames);
        users.forEach(user -> nextSuspendedNames.add(user.name()));
        remaining.forEach(user -> nextSuspendedNames.remove(user.name()));
        nextSuspendedNames.removeIf(name -> merged.containsDigest(digestId(name)));
        return new UserList(version, remaining, idsByName, definitionVersionsByName, nextSuspendedNames, merged);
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
                visible.stream().map(User::name).collect(Collectors.toMap(name -> name, this::getId)),
                visible.stream().map(User::name).collect(Collectors.toMap(name -> name, this::getDefinitionVersion)),
                Set.of(),
                revocations.getSiteView(siteId));
    }

    private long getId(String name) {
        return idsByName.getOrDefault(name, 0L);
    }

    private long getDefinitionVersion(String name) {
        return definitionVersionsByName.getOrDefault(name, 0L);
    }

    /** Stored revocations have this text. */
    private String digestId(String name) {
        return Revocations.computeDigest("grant " + getId(name) + " " + name);
    }

    private String digestDefinition(String name) {
        return Revocations.computeDigest("definition " + getId(name) + " " + getDefinitionVersion(name) + " " + name);
    }

    /** Returns the digest of a user's id if next removes it, or else that of its definition if next reduces it. */
    private Optional<String> findLostDigest(String name, UserList next) {
        return next.idsByName.containsKey(name)
                ? Optional.of(digestDefinition(name)).filter(digest -> !digest.equals(next.digestDefinition(name)))
                : Optional.of(digestId(name));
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
