package dev.carpool.coordinator.schedule;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Limits each user's running queries that return many raw rows. Each holds its rows in a hub's heap several times and
 * shares little, so hundreds at once would exhaust the hubs.
 */
final class LargeResultSlots {
    static final int SLOTS_PER_USER = 2;

    /** In order of arrival. The first ones hold the slots. */
    private final Map<String, SequencedSet<PendingQuery>> queriesByUser = new HashMap<>();

    /** Returns whether the query holds a slot. Otherwise it waits until {@link #release} returns it. */
    boolean tryAcquire(PendingQuery query) {
        SequencedSet<PendingQuery> queries =
                queriesByUser.computeIfAbsent(query.request.userName(), _ -> new LinkedHashSet<>());
        queries.add(query);

        return getHolders(queries).contains(query);
    }

    boolean contains(PendingQuery query) {
        return queriesByUser
                .getOrDefault(query.request.userName(), new LinkedHashSet<>())
                .contains(query);
    }

    /** Forgets a query, and returns the one that takes over its slot. */
    Optional<PendingQuery> release(PendingQuery query) {
        SequencedSet<PendingQuery> queries = queriesByUser.get(query.request.userName());
        if (queries == null) {
            return Optional.empty();
        }
        boolean wasHolder = getHolders(queries).contains(query);
        queries.remove(query);

        if (queries.isEmpty()) {
            queriesByUser.remove(query.request.userName());
        }
        return wasHolder && queries.size() >= SLOTS_PER_USER
                ? Optional.of(getHolders(queries).getLast())
                : Optional.empty();
    }

    private static List<PendingQuery> getHolders(SequencedSet<PendingQuery> queries) {
        return queries.stream().limit(SLOTS_PER_USER).toList();
    }
}
