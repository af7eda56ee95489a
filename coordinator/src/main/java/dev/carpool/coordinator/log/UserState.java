package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.Revocations;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The users in the query log.
 *
 * @param version 0 until the first change, while each node has the users of its node.json
 */
public record UserState(
        long version,
        Map<String, Entry> entriesByName,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> grantVersionsByName,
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
                Revocations.NONE);
    }

    public UserList toUserList() {
        return new UserList(
                version, entriesByName.values().stream().map(Entry::user).toList(), grantVersionsByName, revocations);
    }

    /** Returns whether a query that was submitted under {@code userName} belongs to the current user of that name. */
    public boolean isOwner(String userName, long queryId) {
        Entry entry = entriesByName.get(userName);
        return version == 0 || (entry != null && queryId >= entry.firstQueryId());
    }

    /** Returns the first query that a user may read. It has none while this replica holds other privileges for it. */
    public long getFirstQueryId(User user) {
        Entry entry = entriesByName.get(user.name());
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
        return new UserState(version, entriesByName, grantVersionsByName, revocations.union(added));
    }

    /** Returns the users that are also in previous, but with another role or other privileges. */
    Set<String> findChangedNames(UserState previous) {
        return entriesByName.values().stream()
                .map(Entry::user)
                .filter(user -> {
                    Entry old = previous.entriesByName.get(user.name());
                    return old != null
                            && (old.user().role() != user.role()
                                    || !old.user().privileges().equals(user.privileges()));
                })
                .map(User::name)
                .collect(Collectors.toSet());
    }

    /** Returns whether a submission is authorized. The coordinator that accepted it may have had outdated users. */
    public boolean permits(Submission submission) {
        Entry entry = entriesByName.get(submission.userName());
        return version == 0
                || (entry != null
                        && entry.user().role() != User.UserRole.SOURCE
                        && entry.user()
                                .privileges()
                                .equals(submission.context().namespace().privileges()));
    }

    UserState apply(Command.ChangeUsers change, long nextQueryId) {
        Map<String, Entry> entries = new LinkedHashMap<>();
        for (User user : change.users()) {
            Entry old = entriesByName.get(user.name());
            boolean keepsQueries = old == null
                    ? change.configuredUsers() == null
                            && version == 0
                            && user.privileges().equals(Privileges.ALL)
                    : old.user().privileges().equals(user.privileges());
            long firstQueryId = !keepsQueries ? nextQueryId : old == null ? 0 : old.firstQueryId();
            entries.put(
                    user.name(), new Entry(user, firstQueryId, old == null ? firstQueryId : old.getFirstOwnQueryId()));
        }
        return new UserState(
                Math.max(change.minVersion(), version + 1),
                entries,
                Objects.requireNonNullElse(change.grantVersionsByName(), Map.of()),
                revocations.union(Objects.requireNonNullElse(change.addedRevocations(), Revocations.NONE)));
    }
}
