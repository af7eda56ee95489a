package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Bounds each user's unfinished queries that return many raw rows. Only the planner can tell whether a query does, so
 * every query for raw rows counts from its admission until it is found to be small. At the limit, a submission waits for
 * that, and is refused once all counted queries are large.
 */
final class RawRowQuota {
    static final int MAX_QUERIES_PER_USER = 64;

    /** A reservation lapses if its query never enters the log. Waiting submissions are refused after as long without progress. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final EventLoop loop;
    private final Map<String, Usage> usages = new LinkedHashMap<>();

    private static final class Usage {
        final Deque<Long> reservedAtNanos = new ArrayDeque<>();
        final Set<PendingQuery> unplanned = new LinkedHashSet<>();
        final Set<PendingQuery> large = new HashSet<>();
        final Deque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
        long progressAtNanos;

        int getCount() {
            return reservedAtNanos.size() + unplanned.size() + large.size();
        }
    }

    RawRowQuota(EventLoop loop) {
        this.loop = loop;
    }

    /** Completes {@code isAdmitted} once it is known whether the user may submit another query for raw rows. */
    void reserve(String userName, CompletableFuture<Boolean> isAdmitted) {
        update(userName, usage -> {
            if (usage.waiting.isEmpty()) {
                usage.progressAtNanos = loop.getNanos();
            }
            usage.waiting.add(isAdmitted);
        });
    }

    void addQuery(PendingQuery query) {
        update(query, usage -> {
            usage.reservedAtNanos.poll();
            usage.unplanned.add(query);
        });
    }

    void markLarge(PendingQuery query) {
        update(query, usage -> {
            usage.unplanned.remove(query);
            usage.large.add(query);
        });
    }

    /** A query that is planned without having been marked as large is small. */
    void markPlanned(PendingQuery query) {
        update(query, usage -> usage.unplanned.remove(query));
    }

    void removeQuery(PendingQuery query) {
        update(query, usage -> {
            usage.unplanned.remove(query);
            usage.large.remove(query);
        });
    }

    /** Returns the gathered queries for whose planning a submission waits. */
    List<PendingQuery> getAwaitedQueries() {
        return usages.values().stream()
                .filter(usage -> !usage.waiting.isEmpty())
                .flatMap(usage -> usage.unplanned.stream())
                .filter(query -> query.getState() instanceof QueryState.Gathering)
                .toList();
    }

    void checkTimeouts() {
        List.copyOf(usages.keySet())
                .forEach(userName -> update(userName, usage -> usage.reservedAtNanos.removeIf(this::hasTimedOut)));
    }

    private boolean hasTimedOut(long startNanos) {
        return loop.getNanos() - startNanos > TIMEOUT.toNanos();
    }

    private void update(PendingQuery query, Consumer<Usage> change) {
        if (query.request.compiled().returnsEveryRow()) {
            update(query.request.userName(), change);
        }
    }

    private void update(String userName, Consumer<Usage> change) {
        Usage usage = usages.computeIfAbsent(userName, _ -> new Usage());
        change.accept(usage);
        while (!usage.waiting.isEmpty() && usage.getCount() < MAX_QUERIES_PER_USER) {
            usage.progressAtNanos = loop.getNanos();
            usage.reservedAtNanos.add(loop.getNanos());
            usage.waiting.removeFirst().complete(true);
        }
        if (usage.large.size() >= MAX_QUERIES_PER_USER || hasTimedOut(usage.progressAtNanos)) {
            usage.waiting.forEach(isAdmitted -> isAdmitted.complete(false));
            usage.waiting.clear();
        }
        if (usage.getCount() == 0) {
            usages.remove(userName);
        }
    }
}
