package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.cluster.ClusterStatus;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * What a {@link WindowScheduler} reports through the HTTP API and the metrics. No scheduling decision depends on it.
 * The event loop records, and any thread may read.
 */
final class SchedulerReporter implements AutoCloseable {
    private final EventLoop loop;
    private final SchedulerOptions options;
    private final VersionSequence versions;
    private final ClusterState cluster;
    private final QueryTracker tracker;
    private final MeterRegistry metrics;
    private final WindowHistory history;
    private final SavingsHistory savings = new SavingsHistory();
    private final AtomicLong estimatedSharedBytes = new AtomicLong();
    private final List<Gauge> gauges;
    private final long startMs;

    SchedulerReporter(
            EventLoop loop,
            SchedulerOptions options,
            VersionSequence versions,
            ClusterState cluster,
            QueryTracker tracker,
            MeterRegistry metrics) {
        this.loop = loop;
        this.options = options;
        this.versions = versions;
        this.cluster = cluster;
        this.tracker = tracker;
        this.metrics = metrics;
        history = new WindowHistory(metrics, Runtime.getRuntime().maxMemory() / 8);
        gauges = registerGauges();
        startMs = loop.getEpochMicros() / 1000;
    }

    void recordWindow(PlacedWindow window) {
        history.add(window);
    }

    /** Both estimates of the savings count only answered queries, or a cancelled one would count as a loss. */
    void recordCompletion(PlacedWindow window, Attempt attempt) {
        if (attempt.key.explainMode() == ExplainMode.NONE) {
            estimatedSharedBytes.addAndGet(window.claimEstimatedBytes(attempt.queryId));
        }
    }

    void recordSavingsIfDue() {
        savings.addIfDue(loop.getNanos(), sampleSavings());
    }

    List<PlacedWindow.Summary> getWindows(long queryId) {
        return history.getWindows().stream()
                .filter(window -> queryId == 0 || window.containsQuery(queryId))
                .map(PlacedWindow::summarize)
                .toList();
    }

    List<SavingsHistory.Sample> getSavings() {
        return savings.getSamples(sampleSavings());
    }

    Optional<WindowDetail> findWindowPlan(long windowId) {
        return history.getWindows().stream()
                .filter(window -> window.windowId == windowId)
                .findFirst()
                .map(WindowDetail::from);
    }

    Map<String, ?> getStatus() {
        ClusterStatus snapshot = cluster.getStatus();
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("sharing", options.sharing().name().toLowerCase(Locale.ROOT));
        status.put("leader_since_ms", startMs);
        status.put("snapshot_version", versions.getCurrentVersion());

        status.put("hubs", snapshot.describeHubs());
        status.put("shards", snapshot.describeShards());
        status.put(
                "sites",
                snapshot.describeSites(
                        cluster.getTraffic(), cluster.getOutages(), loop.getNanos(), loop.getEpochMicros() / 1000));
        return status;
    }

    @Override
    public void close() {
        gauges.forEach(metrics::remove);
    }

    /** Only the leader has these gauges. */
    private List<Gauge> registerGauges() {
        return Stream.of(
                        Gauge.builder(
                                "carpool.hubs.live", () -> cluster.getStatus().countLiveHubs()),
                        Gauge.builder(
                                "carpool.sites.disconnected",
                                () -> cluster.getStatus().countDisconnectedSites()),
                        Gauge.builder(
                                "carpool.sites.stalled",
                                () -> cluster.getStatus().getStalledSites().getSize()))
                .map(builder -> builder.register(metrics))
                .toList();
    }

    private SavingsHistory.Sample sampleSavings() {
        return new SavingsHistory.Sample(
                loop.getEpochMicros() / 1000,
                tracker.getAnswers().getAnswerCount(),
                cluster.getTraffic().getObservedByteCount(),
                tracker.getAnswers().getUnsharedBytes(),
                estimatedSharedBytes.get());
    }
}
