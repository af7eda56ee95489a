package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.config.User;
import java.time.InstantSource;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits cancellations: immediately for a client, and in the background for abandoned queries. */
final class QueryCanceller {
    private static final Logger LOG = LoggerFactory.getLogger(QueryCanceller.class);
    private static final int MAX_ABANDONED_COUNT = 10_000;

    private final QueryLog log;
    private final CatalogService catalog;
    private final QueryStateReader states;
    private final SchedulerReports reports;
    private final InstantSource clock;
    private final Queue<Supplier<Optional<Long>>> abandonedQueries = new LinkedBlockingQueue<>(MAX_ABANDONED_COUNT);

    QueryCanceller(
            QueryLog log,
            CatalogService catalog,
            QueryStateReader states,
            SchedulerReports reports,
            InstantSource clock) {
        this.reports = reports;
        this.log = log;
        this.catalog = catalog;
        this.states = states;
        this.clock = clock;
    }

    QueryRecord cancelQuery(User user, long queryId) {
        if (states.getQuery(user, queryId) instanceof QueryRecord.Active) {
            CarpoolException.joinOrThrow(log.append(createCancellation(queryId)));
        }
        return states.getQuery(user, queryId);
    }

    /** Queues a cancellation. {@code findQueryId} runs after a read barrier, so it sees a submission that committed late. */
    void cancelInBackground(Supplier<Optional<Long>> findQueryId) {
        // If the queue is full, the query runs until its outcome or its timeout.
        var _ = abandonedQueries.offer(findQueryId);
    }

    /** Commits the queued cancellations, and keeps those that fail for the next call. Calls must not overlap. */
    void cancelAbandonedQueries() {
        int queryCount = abandonedQueries.size();
        try {
            if (queryCount > 0) {
                catalog.synchronizeWithLeader();
            }
            for (; queryCount > 0; queryCount--) {
                abandonedQueries.element().get().ifPresent(queryId -> log.commit(createCancellation(queryId)));
                abandonedQueries.remove();
            }
        } catch (CarpoolException e) {
            LOG.debug("Cannot cancel the abandoned queries; retrying", e);
        }
    }

    private Command.Cancel createCancellation(long queryId) {
        QueryScheduler.Usage usage = reports.getQueryUsage(queryId);
        return new Command.Cancel(queryId, clock.millis(), usage.cost(), usage.waits());
    }
}
