package dev.carpool.bench.replay;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.history.HistoryEvent;
import dev.carpool.bench.history.HistoryWriter;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.writer.WriteSource;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replays a trace in an open loop while the sites commit: a query is sent when it is due, whatever is still running. */
public final class Replayer {
    /** Each query in flight holds a socket. A query past this bound is sent late, and the delay counts as its wait. */
    public static final int MAX_IN_FLIGHT = 15_000;

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final Duration COPY_POLL_INTERVAL = Duration.ofMillis(500);
    private static final long MAX_LAG_MS = 60_000;
    private static final long PEAK_INTERVAL_MS = 2000;
    private static final long SAMPLE_INTERVAL_MS = 60_000;
    private static final int MIN_REAL_SAMPLE_INTERVAL_MS = 1000;

    private final ClusterEndpoints cluster;
    private final @Nullable Chain chain;
    private final ReplayOptions options;
    private final Consumer<String> progress;

    /** Without a chain, the cluster may hold any data, and nothing is committed. */
    public Replayer(ClusterEndpoints cluster, @Nullable Chain chain, ReplayOptions options, Consumer<String> progress) {
        if (cluster.coordinators().isEmpty()) {
            throw Arguments.createError("The cluster has no coordinator");
        }
        if (chain != null
                && !cluster.sites()
                        .keySet()
                        .equals(IntStream.rangeClosed(0, chain.getSpec().getLastSiteId())
                                .boxed()
                                .collect(Collectors.toSet()))) {
            throw Arguments.createError("The cluster has the sites %s, but the chain needs the sites 0 to %d"
                    .formatted(
                            new TreeSet<>(cluster.sites().keySet()),
                            chain.getSpec().getLastSiteId()));
        }
        this.cluster = cluster;
        this.chain = chain;
        this.options = options;
        this.progress = progress;
    }

    /** Replays the trace, and appends all that is sent and received to historyFile. */
    public ReplayReport replayTrace(List<TraceQuery> trace, Path historyFile) throws IOException, InterruptedException {
        return replayTrace(trace, historyFile, MAX_IN_FLIGHT);
    }

    /** Replays the trace with at most maxInFlight unfinished queries. A small value makes the loop a closed one. */
    public ReplayReport replayTrace(List<TraceQuery> trace, Path historyFile, int maxInFlight)
            throws IOException, InterruptedException {
        return replayTrace(trace, historyFile, maxInFlight, Long.MAX_VALUE);
    }

    /**
     * Replays the trace for its bytes: the clock stops while a query or a copy of columns has taken over MAX_LAG_MS of the trace. So a
     * machine that cannot reach the speed takes longer, and builds no backlog, whose queries would share more.
     */
    public ReplayReport replayWithoutBacklog(List<TraceQuery> trace, Path historyFile)
            throws IOException, InterruptedException {
        return replayTrace(trace, historyFile, MAX_IN_FLIGHT, MAX_LAG_MS);
    }

    private ReplayReport replayTrace(List<TraceQuery> trace, Path historyFile, int maxInFlight, long maxLagMs)
            throws IOException, InterruptedException {
        try (ApiClient client = new ApiClient(cluster)) {
            LedgerReader ledgers = new LedgerReader(client, cluster);
            ReplayStatistics statistics = new ReplayStatistics(ledgers.readTotals());
            if (!ledgers.getUnreadSiteIds().isEmpty()) {
                throw new CarpoolException(
                        ErrorCode.CONNECTION_FAILURE,
                        "Cannot read /v1/bytes at the sites %s; check that the cluster is running"
                                .formatted(ledgers.getUnreadSiteIds()));
            }
            if (cluster.sslContext() != null) {
                // This one process stands for thousands of clients, whose TLS handshakes it would have to serialize.
                client.openConnections(cluster.coordinators(), Math.min(maxInFlight, countPeakQueries(trace)));
            }
            // Ids and keys follow the wall clock, so that they differ from those of earlier runs.
            long runId = System.currentTimeMillis();
            List<WriteSource> sources = createSources(runId);
            TraceClock clock = new TraceClock(options.speed());
            try (HistoryWriter history = new HistoryWriter(historyFile, statistics::addEvent);
                    LiveWriter writer = new LiveWriter(client, cluster.sites(), history, clock, Long.toString(runId))) {
                startRun(sources, clock, history, writer);
                Thread monitor = Thread.ofVirtual().start(() -> monitorRun(clock, ledgers, statistics, trace.size()));
                UnfinishedQueries unfinished = new UnfinishedQueries(clock, maxLagMs);
                Thread copyMonitor = Thread.ofVirtual().unstarted(() -> monitorCopies(ledgers, unfinished));
                if (maxLagMs < Long.MAX_VALUE) {
                    copyMonitor.start();
                }
                try {
                    submitQueries(trace, maxInFlight, unfinished, Long.toString(runId), client, clock, history, writer);
                } finally {
                    copyMonitor.interrupt();
                    monitor.interrupt();
                    monitor.join();
                }
                writer.stopSources();
            }
            statistics.addByteSample(clock.getTraceTimeMs(), ledgers.readTotals(), ledgers.readHubTotals());
            return statistics.createReport(ledgers.readQueryBytes(), ledgers.getUnreadSiteIds());
        }
    }

    /** Starts the commits of a run that replays several traces. */
    public Session openSession(ApiClient client, Path historyFile) throws IOException {
        return new Session(client, historyFile);
    }

    /** A run whose sources commit without a pause, during and between its traces. */
    public final class Session implements AutoCloseable {
        private final long runId = System.currentTimeMillis();
        private final ApiClient client;
        private final HistoryWriter history;
        private final LiveWriter writer;
        private volatile OutcomeCollector collector = new OutcomeCollector(options.queryTimeout(), false);
        private int traceCount;

        private Session(ApiClient client, Path historyFile) throws IOException {
            this.client = client;
            List<WriteSource> sources = createSources(runId);
            TraceClock clock = new TraceClock(options.speed());
            history = new HistoryWriter(historyFile, event -> collector.addEvent(event));
            writer = new LiveWriter(client, cluster.sites(), history, clock, Long.toString(runId));
            startRun(sources, clock, history, writer);
        }

        /** Replays a trace that starts now, until its last outcome. A maxInFlight below MAX_IN_FLIGHT closes the loop. */
        public List<QueryOutcome> replayTrace(List<TraceQuery> trace, int maxInFlight) throws InterruptedException {
            collector = new OutcomeCollector(options.queryTimeout(), maxInFlight < MAX_IN_FLIGHT);
            String keyPrefix = runId + "-t" + traceCount++;
            TraceClock clock = new TraceClock(options.speed());
            submitQueries(
                    trace,
                    maxInFlight,
                    new UnfinishedQueries(clock, Long.MAX_VALUE),
                    keyPrefix,
                    client,
                    clock,
                    history,
                    writer);
            return collector.getOutcomes();
        }

        /** Waits for the transactions in flight. Throws if a site refused a transaction or never acknowledged it. */
        public void stopSources() throws InterruptedException {
            writer.stopSources();
        }

        @Override
        public void close() throws IOException {
            writer.close();
            history.close();
        }
    }

    private List<WriteSource> createSources(long runId) {
        return chain == null || options.writeMultiplier() == 0 ? List.of() : WriteSource.createAll(chain, runId);
    }

    private void startRun(List<WriteSource> sources, TraceClock clock, HistoryWriter history, LiveWriter writer) {
        history.append(new HistoryEvent.RunStart(
                chain == null ? null : chain.getSpec(), clock.toUnixTimeMs(0), options.speed()));
        writer.startSources(sources, options.writeMultiplier(), options.seed());
    }

    /** Returns the most queries that are due within one interval of PEAK_INTERVAL_MS, in real time. */
    private int countPeakQueries(List<TraceQuery> trace) {
        long[] timesMs = trace.stream().mapToLong(TraceQuery::timeMs).sorted().toArray();
        int peakCount = 0;
        for (int first = 0, last = 0; last < timesMs.length; last++) {
            while (timesMs[last] - timesMs[first] > PEAK_INTERVAL_MS * options.speed()) {
                first++;
            }
            peakCount = Math.max(peakCount, last - first + 1);
        }
        return peakCount;
    }

    private void submitQueries(
            List<TraceQuery> trace,
            int maxInFlight,
            UnfinishedQueries unfinished,
            String keyPrefix,
            ApiClient client,
            TraceClock clock,
            HistoryWriter history,
            LiveWriter writer)
            throws InterruptedException {
        SplittableRandom random = new SplittableRandom(options.seed());
        Semaphore slots = new Semaphore(maxInFlight);
        AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                int index = 0;
                for (TraceQuery query : trace.stream()
                        .sorted(Comparator.comparingLong(TraceQuery::timeMs))
                        .toList()) {
                    Thread.sleep(clock.getDelay((double) query.timeMs()));
                    unfinished.addQuery(query.timeMs());
                    slots.acquire();
                    long minVersion =
                            random.nextDouble() < options.minVersionFraction() ? writer.getLatestVersion() : 0;
                    boolean isReread = random.nextDouble() < options.rereadFraction();
                    long scheduledAtMs = clock.toUnixTimeMs(query.timeMs());
                    var submission = new HistoryEvent.Submission(
                            keyPrefix + "-q" + index,
                            query.bindClock(writer.getStartedAtMs(), scheduledAtMs, options.speed()),
                            minVersion,
                            scheduledAtMs);
                    QueryClient queryClient = new QueryClient(
                            client, cluster.coordinators(), index++, history, submission, options.queryTimeout());
                    threads.execute(() -> {
                        try {
                            queryClient.runQuery(isReread);
                        } catch (InterruptedException _) {
                            Thread.currentThread().interrupt();
                        } catch (RuntimeException e) {
                            failure.compareAndSet(null, e);
                        } finally {
                            unfinished.removeQuery(query.timeMs());
                            slots.release();
                        }
                    });
                }
                slots.acquire(maxInFlight);
            } finally {
                threads.shutdownNow();
            }
        }
        RuntimeException firstFailure = failure.get();
        if (firstFailure != null) {
            throw firstFailure;
        }
    }

    /** Polls the hubs until it is interrupted. */
    private static void monitorCopies(LedgerReader ledgers, UnfinishedQueries unfinished) {
        try {
            while (true) {
                unfinished.setCopying(ledgers.isCopyingColumns());
                Thread.sleep(COPY_POLL_INTERVAL);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Samples the ledgers at whole minutes of the trace and reports progress, until it is interrupted. */
    private void monitorRun(TraceClock clock, LedgerReader ledgers, ReplayStatistics statistics, int queryCount) {
        long intervalMs = SAMPLE_INTERVAL_MS
                * (long) Math.ceil(MIN_REAL_SAMPLE_INTERVAL_MS * options.speed() / SAMPLE_INTERVAL_MS);
        long nextSampleMs = intervalMs;
        long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
        try {
            while (true) {
                Thread.sleep(Collections.min(List.of(
                        clock.getDelay((double) nextSampleMs),
                        Duration.ofNanos(nextProgressNanos - System.nanoTime()))));
                long traceTimeMs = clock.getTraceTimeMs();
                statistics.addByteSample(traceTimeMs, ledgers.readTotals(), ledgers.readHubTotals());
                nextSampleMs = (traceTimeMs / intervalMs + 1) * intervalMs;
                if (System.nanoTime() - nextProgressNanos >= 0) {
                    nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
                    progress.accept("  trace time %,d s: %s"
                            .formatted(traceTimeMs / 1000, statistics.describeProgress(queryCount)));
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
