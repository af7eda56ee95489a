package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.Revocations;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The users in the query log.
 *
 * @param version 0 until the first change, while each node has the users of its node.json
 * @param entriesByName also has the suspended users, as they were last defined. The other components are those of {@link UserList}.
 */
public record UserState(
        long version,
        Map<String, Entry> entriesByName,

        @JsonAlias("grant_versions_by_name") @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Long> idsByName,

        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> definitionVersionsByName,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Set<String> suspendedNames,
        Revocations revocations) {
    static final UserState INITIAL = ofConfigured(List.of());

    public UserState {
        revocations = Objects.requireNonNullElse(revocations, Revocations.NONE);
    }

    /**
     * A user and its queries.
     *
     * @param firstQueryId the first query whose result it may read. Earlier ones ran with other privileges, or are not its own.
     * @param firstOwnQueryId the first query that is not of a removed user of its name; null in snapshots that predate it
     */
    public record Entry(
            User user, long firstQueryId, @Nullable Long firstOwnQueryId) {
        long getFirstOwnQueryId() {
            return Objects.requireNonNullElse(firstOwnQueryId, firstQueryId);
        }
    }

    /** Returns the state before the first change, in which each user owns every query under its name. */
    static UserState ofConfigured(List<User> users) {
        return new UserState(
                0,
                users.stream().collect(Collectors.toMap(User::name, user -> new Entry(user, 0, 0L))),
                Map.of(),
                Map.of(),
                Set.of(),
                Revocations.NONE);
    }

    /** Returns the state that a change replaces, which before the first one has the users of node.json. */
    UserState withConfiguredUsers(Command.ChangeUsers change) {
        return version == 0 && change.configuredUsers() != null ? ofConfigured(change.configuredUsers()) : this;
    }

    public UserList toUserList() {
        return new UserList(
                version,
                entriesByName.values().stream()
                        .map(Entry::user)
                        .filter(user -> !suspendedNames.contains(user.name()))
                        .toList(),
                idsByName,
                definitionVersionsByName,
                suspendedNames,
                revocations);
    }

    /** Returns whether a query that was submitted under {@code userName} belongs to the current user of that name. */
    public boolean isOwner(String userName, long queryId) {
        Entry entry = findActiveEntry(userName);
        return version == 0 || (entry != null && queryId >= entry.firstQueryId());
    }

    /** Returns the first query that a user may read. It has none while this replica holds other privileges for it. */
    public long getFirstQueryId(User user) {
        Entry entry = findActiveEntry(user.name());
        if (entry == null) {
            return version == 0 ? 0 : Long.MAX_VALUE;
        }
        return entry.user().privileges().equals(user.privileges()) ? entry.firstQueryId() : Long.MAX_VALUE;
    }

    /** Returns the first query that is not of a removed user of this name. */
    public long getFirstOwnQueryId(String name) {
        Entry entry = entriesByName.get(name);
        return entry != null ? entry.getFirstOwnQueryId() : version == 0 ? 0 : Long.MAX_VALUE;
    }

    UserState addRevocations(Revocations added) {
        return new UserState(
                version, entriesByName, idsByName, definitionVersionsByName, suspendedNames, revocations.union(added));
    }

    /** Returns the operator that inherits the objects of removed users. It is a suspended one only if there is no other. */
    Optional<String> findFirstOperatorName() {
        return entriesByName.values().stream()
                .map(Entry::user)
                .filter(user -> user.role() == User.UserRole.OPERATOR)
                .map(User::name)
                .findFirst();
    }

    /** Returns the names whose user is the same before and after a change. */
    Set<String> findRemainingNames(Command.ChangeUsers change) {
        Map<String, Long> nextIds = Objects.requireNonNullElse(change.idsByName(), Map.of());
        return Stream.concat(
                        change.users().stream().map(User::name),
                        Objects.requireNonNullElse(change.suspendedNames(), Set.<String>of()).stream())
                .filter(name -> entriesByName.containsKey(name)
                        && (change.definitionVersionsByName() == null
                                || idsByName.getOrDefault(name, 0L).equals(nextIds.getOrDefault(name, 0L))))
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Returns the users that are also in previous, but with another role or other privileges, or are suspended since. */
    Set<String> findChangedNames(UserState previous) {
        return entriesByName.values().stream()
                .map(Entry::user)
                .filter(user -> {
                    Entry old = previous.entriesByName.get(user.name());
                    return old != null
                            && (old.user().role() != user.role()
                                    || !old.user().privileges().equals(user.privileges())
                                    || (suspendedNames.contains(user.name())
                                            && !previous.suspendedNames.contains(user.name())));
                })
                .map(User::name)
                .collect(Collectors.toSet());
    }

    /** Returns whether a submission is authorized. The coordinator that accepted it may have had outdated users. */
    public boolean permits(Submission submission) {
        Entry entry = findActiveEntry(submission.userName());
        return version == 0
                || (entry != null
                        && entry.user().role() != User.UserRole.SOURCE
                        && entry.user()
                                .privileges()
                                .equals(submission.context().namespace().privileges()));
    }

    UserState apply(Command.ChangeUsers change, long nextQueryId) {
        Map<String, Entry> entries = new LinkedHashMap<>();
        Set<String> remainingNames = findRemainingNames(change);
        for (User user : change.users()) {
            Entry old = remainingNames.contains(user.name()) ? entriesByName.get(user.name()) : null;
            boolean keepsQueries = old == null
                    ? change.configuredUsers() == null
                            && version == 0
                            && user.privileges().equals(Privileges.ALL)
                    : old.user().privileges().equals(user.privileges());
            long firstQueryId = !keepsQueries ? nextQueryId : old == null ? 0 : old.firstQueryId();
            entries.put(
                    user.name(), new Entry(user, firstQueryId, old == null ? firstQueryId : old.getFirstOwnQueryId()));
        }
        new TreeSet<>(remainingNames).forEach(name -> entries.computeIfAbsent(name, entriesByName::get));
        return new UserState(
                Math.max(change.minVersion(), version + 1),
                entries,
                Objects.requireNonNullElse(change.idsByName(), Map.of()),
                Objects.requireNonNullElse(change.definitionVersionsByName(), Map.of()),
                Objects.requireNonNullElse(change.suspendedNames(), Set.of()),
                revocations.union(Objects.requireNonNullElse(change.addedRevocations(), Revocations.NONE)));
    }

    private @Nullable Entry findActiveEntry(String name) {
        return suspendedNames.contains(name) ? null : entriesByName.get(name);
    }
}
