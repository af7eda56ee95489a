package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Membership;
import dev.carpool.protocol.ResultPage;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Describes the snapshot of each answer, and counts the answers. */
final class AnswerWriter {
    private final EventLoop loop;
    private final ClusterState cluster;
    private final VersionSequence versions;
    private final MeterRegistry metrics;
    private final AtomicLong answerCount = new AtomicLong();
    private final AtomicLong unsharedBytes = new AtomicLong();

    AnswerWriter(EventLoop loop, ClusterState cluster, VersionSequence versions, MeterRegistry metrics) {
        this.versions = versions;
        this.loop = loop;
        this.cluster = cluster;
        this.metrics = metrics;
    }

    /** Any thread may call it. */
    long getAnswerCount() {
        return answerCount.get();
    }

    /** Returns the estimated bytes that the answered queries would have transferred alone. Any thread may call it. */
    long getUnsharedBytes() {
        return unsharedBytes.get();
    }

    void recordKeyQuery(Attempt attempt) {
        unsharedBytes.addAndGet(attempt.unsharedBytes);
    }

    QueryScheduler.Completion createCompletion(
            PendingQuery query,
            Attempt attempt,
            ResultHandle result,
            @Nullable ResultPage firstPage,
            Membership membership) {
        answerCount.incrementAndGet();
        unsharedBytes.addAndGet(attempt.unsharedBytes);
        metrics.counter("carpool.links.estimated_unshared.bytes").increment((double) attempt.unsharedBytes);
        // The age is measured after the completion time, so that it holds at that time whatever pauses in between.
        long completedAtMs = loop.getEpochMicros() / 1000;
        long ageNanos = attempt.getAgeNanos(query, loop.getNanos());
        if (attempt.key.isPast()) {
            // Only the sites that the query reads report an age. It is unknown after a reboot, as the lead of a clock
            // can be, but no version was more than the maximum skew ahead.
            ageNanos = Math.min(
                    Math.max(ageNanos, cluster.getClock().getLeadAgeNanos(attempt.key.version())),
                    versions.getPastAgeNanos(attempt.key.version())
                            + cluster.getClock().getMaxSkew().toNanos());
        }
        long stalenessMs = Math.ceilDiv(ageNanos, TimeUnit.MILLISECONDS.toNanos(1));
        return new QueryScheduler.Completion(
                new QueryOutcome(
                        attempt.key.version(),
                        stalenessMs,
                        attempt.key.isPast()
                                ? IntRanges.EMPTY
                                : findLaggingSites(query, attempt)
                                        .union(cluster.getClock()
                                                .getSitesAhead()
                                                .intersect(attempt.getSites())),
                        attempt.key.excludedSites(),
                        result,
                        query.siteLinkBytes),
                completedAtMs,
                membership.version(),
                firstPage);
    }

    private IntRanges findLaggingSites(PendingQuery query, Attempt attempt) {
        return RetryPolicy.selectLaggingSites(
                attempt.getLaggingSites(query),
                cluster.getOutages().getUnavailableSites().union(query.retries.getLaggingSites()));
    }
}
