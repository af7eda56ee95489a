package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ZoneStatus;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Membership;
import dev.carpool.core.fairness.Cost;
import dev.carpool.core.fairness.UserLimits;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.protocol.ResultPage;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs acknowledged queries for one leader term. Closing it abandons them; the next leader takes them over. */
public interface QueryScheduler extends AutoCloseable {
    /**
     * Runs a query until it has a durable result or a final error, retrying through node failures. Cancelling the
     * future releases the query's share of its transfers.
     */
    CompletableFuture<Completion> execute(ScheduledQuery query);

    /** Returns what a query has cost in this term, or zero if it has finished. */
    default Usage getUsage(long queryId) {
        return Usage.NONE;
    }

    /** Returns the version that a new snapshot would get, once a hub has reported its clock. */
    default OptionalLong findVersionMicros() {
        return OptionalLong.empty();
    }

    /** Returns how far this node's clock is known to be ahead of the slowest hub's. */
    default Duration getClockLead() {
        return Duration.ZERO;
    }

    /** Makes later queries read at least this version, unless an unavailable site holds them below it. */
    default void requireVersion(long minVersion) {}

    /** Announces the queries of an earlier term. They have waited already, and their transfers may be running. */
    default void expectRecoveredQueries() {}

    /** Returns the number of queries that wait for an unreachable site, or behind their user's large results. */
    int getBlockedQueryCount();

    /** Returns the mean cost of each recent user's queries for its priority, as a multiple of the mean of all queries. */
    default Map<String, Double> getRelativeCosts() {
        return Map.of();
    }

    /** Returns the disconnected or stalled sites that an unfinished query needs. */
    default IntRanges getAwaitedSites(long queryId) {
        return IntRanges.EMPTY;
    }

    /** Returns whether a user may submit another query for raw rows, and counts it if so. */
    CompletableFuture<Boolean> reserveRawRowQuery(String userName);

    /** Continues under a new membership. The queries that it does not affect run on. */
    void updateMembership(Membership membership);

    /** Limits the distinct queries that run at once. The others wait, and start in turn by user. */
    void setRunningLimit(int queryCount);

    /** Returns the recent windows that planned a query, or all if queryId is 0, as the JSON of {@code GET /v1/windows}. */
    List<?> getWindows(long queryId);

    /** Returns the measured and the estimated unshared bytes over time, as the JSON of {@code GET /v1/savings}. */
    List<?> getSavings();

    /** Returns the plan of a recent window, as JSON: its transfers, fragments and queries, and their hubs. */
    Optional<?> findWindowPlan(long windowId);

    /** Returns the state of the hubs and sites, as JSON fields of {@code GET /v1/status}. */
    Map<String, ?> getStatus();

    /** Returns each zone, with what its loss would cause while {@code unreachableCoordinators} are down. */
    List<ZoneStatus> getZones(Collection<String> unreachableCoordinators);

    @Override
    void close();

    /** Starts the scheduler of a term. */
    @FunctionalInterface
    interface Factory {
        QueryScheduler startScheduler(long term, Membership membership, CopyOrderLog copyLog);
    }

    /** What admission needs: {@link #getBlockedQueryCount} and {@link #getRelativeCosts}. */
    record LoadReport(int blockedCount, Map<String, Double> relativeCosts) {
        public static final LoadReport EMPTY = new LoadReport(0, Map.of());
    }

    /** The cost and the waits of a query so far. */
    record Usage(Cost cost, @Nullable Waits waits) {
        public static final Usage NONE = new Usage(Cost.ZERO, null);
    }

    /** Follows the usage of one query across its attempts. The scheduler updates it, and any thread may read it. */
    record UsageMeter(AtomicReference<Cost> cost, WaitTimer waits) {
        public UsageMeter() {
            this(new AtomicReference<>(Cost.ZERO), new WaitTimer());
        }

        public Usage getUsage() {
            return new Usage(Objects.requireNonNull(cost.get()), waits.getWaits());
        }
    }

    /** Whether the answer is the query's rows, or its plan in one text column. */
    enum ExplainMode {
        NONE,
        PLAN,
        ANALYZE
    }

    /**
     * A query to run.
     *
     * @param alternative compiles another form of the query, whose aggregates the hubs may hold for an offline site; null
     *     if there is none
     * @param loggedAnswerVersion returns the version of the query's last answer in the query log, or 0
     * @param pinnedVersion the exact snapshot version to read, or 0 for the newest
     * @param isPast whether the user has named pinnedVersion, which may then be of any age
     * @param timeout the time left until the query fails
     * @param requestedTimeout the query's whole timeout, which its error names
     */
    record ScheduledQuery(
            long queryId,
            String userName,
            CompiledQuery compiled,
            @Nullable Supplier<CompletableFuture<CompiledQuery>> alternative,
            LongSupplier loggedAnswerVersion,
            ExplainMode explainMode,
            long minVersion,
            long pinnedVersion,
            boolean isPast,
            SiteExclusion exclusion,
            Duration timeout,
            Duration requestedTimeout,
            UserLimits limits,
            UsageMeter meter) {
        /** Creates a query of a user without limits. */
        public ScheduledQuery(
                long queryId,
                String userName,
                CompiledQuery compiled,
                ExplainMode explainMode,
                long minVersion,
                long pinnedVersion,
                SiteExclusion exclusion,
                Duration timeout,
                Duration requestedTimeout) {
            this(
                    queryId,
                    userName,
                    compiled,
                    null,
                    () -> 0,
                    explainMode,
                    minVersion,
                    pinnedVersion,
                    false,
                    exclusion,
                    timeout,
                    requestedTimeout,
                    UserLimits.DEFAULT,
                    new UsageMeter());
        }
    }

    /** A complete answer. {@code siteLinkBytes} is the query's share of the transfers that it caused. */
    record QueryOutcome(
            long snapshotVersion,
            long stalenessMs,
            IntRanges laggingSites,
            IntRanges excludedSites,
            ResultHandle result,
            long siteLinkBytes) {
        public QueryOutcome {
            // Outcomes before version 3 of the query log have no excluded sites.
            excludedSites = Objects.requireNonNullElse(excludedSites, IntRanges.EMPTY);
        }

        /** Returns this answer at a version of at least minVersion. It must be the same at both versions. */
        public QueryOutcome raiseVersion(long minVersion) {
            return new QueryOutcome(
                    Math.max(snapshotVersion, minVersion),
                    stalenessMs,
                    laggingSites,
                    excludedSites,
                    result,
                    siteLinkBytes);
        }
    }

    /**
     * An answer, the Unix time at which its stalenessMs holds, and the membership under which it is right.
     *
     * @param firstPage null if that page is large, or if the query reused an earlier result
     */
    record Completion(
            QueryOutcome answer,
            long completedAtMs,
            long membershipVersion,
            @Nullable ResultPage firstPage) {}
}
