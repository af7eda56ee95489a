package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Membership;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the effect of a leader that commits entries but runs no queries. Every coordinator fails the queries that are well
 * past their timeout, and such a leader gives up the leadership. It needs only the query log. One thread calls it.
 */
final class LeaderWatchdog {
    /** Longer than the grace period of {@link LeaderTerm}, whose errors name the cause and the cost. */
    private static final Duration TIMEOUT_GRACE_PERIOD = Duration.ofSeconds(5);

    private static final int MAX_CHECK_COUNT_WITHOUT_SCHEDULER = 10;
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatchdog.class);

    private final QueryLog log;
    private final BooleanSupplier hasScheduler;
    private final InstantSource clock;

    /** A watch's age can come from the wall clock, so one restarted node with a wrong clock would end queries early. */
    private Map<Long, Long> firstSeenNanosByQueryId = Map.of();

    private int checkCountWithoutScheduler;

    LeaderWatchdog(QueryLog log, BooleanSupplier hasScheduler, InstantSource clock) {
        this.log = log;
        this.hasScheduler = hasScheduler;
        this.clock = clock;
    }

    void checkProgress(long nowNanos) {
        Membership membership = log.getTable().findMembership().orElse(null);
        if (membership != null && log.hasCaughtUp() && log.findRestoreReason().isEmpty()) {
            failOverdueQueries(nowNanos, membership.version());
            checkScheduler();
        }
    }

    private void failOverdueQueries(long nowNanos, long membershipVersion) {
        Map<Long, Long> seen = new HashMap<>();
        long graceMs = TIMEOUT_GRACE_PERIOD.toMillis() * CpuStarvation.getFactor();
        for (QueryRecord.Active query : log.getTable().getActiveQueriesAfter(0)) {
            long firstSeenNanos = firstSeenNanosByQueryId.getOrDefault(query.queryId(), nowNanos);
            seen.put(query.queryId(), firstSeenNanos);
            long timeoutMs = query.submission().timeoutMs();
            if (TimeUnit.NANOSECONDS.toMillis(nowNanos - firstSeenNanos) - graceMs > timeoutMs
                    && log.findLeader().isPresent()) {
                Outcome failure = new Outcome.Failed(
                        clock.millis(),
                        ErrorCode.QUERY_CANCELED,
                        "canceling statement due to statement timeout: timeout_ms=" + timeoutMs,
                        null,
                        null);
                // The log ignores it after an election or a membership change. The next check then repeats it.
                var _ = log.append(
                        new Command.Finish(query.queryId(), log.getAppliedTerm(), membershipVersion, failure));
            }
        }
        firstSeenNanosByQueryId = seen;
    }

    private void checkScheduler() {
        if (log.findLeaderTerm().isEmpty() || hasScheduler.getAsBoolean()) {
            checkCountWithoutScheduler = 0;
        } else if (++checkCountWithoutScheduler >= MAX_CHECK_COUNT_WITHOUT_SCHEDULER * CpuStarvation.getFactor()) {
            checkCountWithoutScheduler = 0;
            log.getVoters().stream()
                    .filter(name -> !log.findLeader().orElse(name).equals(name))
                    .findAny()
                    .ifPresent(successor -> {
                        LOG.warn("This leader runs no scheduler, and transfers the leadership to {}", successor);
                        var _ = log.transferLeadership(successor);
                    });
        }
    }
}
