package dev.carpool.bench.replay;

import dev.carpool.bench.data.Randomness;
import dev.carpool.bench.history.HistoryEvent;
import dev.carpool.bench.history.HistoryWriter;
import dev.carpool.bench.history.RecordedChange;
import dev.carpool.bench.writer.WriteSource;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Commits the chain's transactions on the trace clock, one thread for each source, and records them in the history. */
final class LiveWriter implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    /** How long after the stop a transaction of unknown outcome is still retried. */
    private static final Duration STOP_GRACE_PERIOD = Duration.ofSeconds(60);

    private record TransactionRequest(String idempotencyKey, long minVersion, List<RecordedChange> changes) {}

    private final ApiClient client;
    private final Map<Integer, URI> sites;
    private final HistoryWriter history;
    private final TraceClock clock;
    private final String keyPrefix;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> tasks = new ArrayList<>();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final AtomicLong writeCount = new AtomicLong();
    private final AtomicLong latestVersion = new AtomicLong();

    LiveWriter(ApiClient client, Map<Integer, URI> sites, HistoryWriter history, TraceClock clock, String keyPrefix) {
        this.client = client;
        this.sites = sites;
        this.history = history;
        this.clock = clock;
        this.keyPrefix = keyPrefix;
    }

    void startSources(List<WriteSource> sources, double rateMultiplier, long seed) {
        Randomness randomness = new Randomness(seed).derive("writer");
        for (WriteSource source : sources) {
            SplittableRandom random = randomness.createRandom(tasks.size(), 0);
            tasks.add(threads.submit(() -> runSource(source, source.getIntervalMs(rateMultiplier), random)));
        }
    }

    long getStartedAtMs() {
        return clock.toUnixTimeMs(0);
    }

    /** The highest acknowledged commit version, or 0. */
    long getLatestVersion() {
        return latestVersion.get();
    }

    /** Waits for the transactions in flight. Throws if a site refused a transaction or never acknowledged it. */
    void stopSources() throws InterruptedException {
        stopSignal.countDown();
        threads.shutdown();
        if (!threads.awaitTermination(STOP_GRACE_PERIOD.toMillis(), TimeUnit.MILLISECONDS)) {
            throw new CarpoolException(
                    ErrorCode.CONNECTION_FAILURE,
                    "A site did not acknowledge a transaction within %d s of the last answer"
                            .formatted(STOP_GRACE_PERIOD.toSeconds()));
        }
        for (Future<?> task : tasks) {
            if (task.state() == Future.State.FAILED) {
                throw CarpoolException.from(task.exceptionNow());
            }
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void runSource(WriteSource source, double intervalMs, SplittableRandom random) {
        try {
            double timeMs = intervalMs * random.nextDouble();
            while (!stopSignal.await(clock.getDelay(timeMs).toNanos(), TimeUnit.NANOSECONDS)) {
                if (!clock.getDelay(timeMs).isPositive()) {
                    source.commitNext((long) timeMs, random, this::commitChanges);
                    timeMs += intervalMs;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private long commitChanges(int siteId, long minVersion, List<RecordedChange> changes) throws InterruptedException {
        String key = keyPrefix + "-w" + writeCount.incrementAndGet();
        history.append(new HistoryEvent.Write(key, siteId, minVersion, changes, System.currentTimeMillis()));
        while (true) {
            ApiClient.Response response = client.sendRequest(
                    Objects.requireNonNull(sites.get(siteId)),
                    "/v1/transactions",
                    new TransactionRequest(key, minVersion, changes),
                    REQUEST_TIMEOUT);
            if (response.status() == 200) {
                long version = response.body().path("commit_version").asLong();
                history.append(new HistoryEvent.Commit(key, version, System.currentTimeMillis()));
                latestVersion.accumulateAndGet(version, Math::max);
                return version;
            }
            if (!response.isOutcomeUnknown() && response.status() != 429) {
                throw new CarpoolException(
                        ErrorCode.DATA_EXCEPTION,
                        "Site %d refused transaction %s: %s".formatted(siteId, key, response.description()));
            }
            Thread.sleep(RETRY_DELAY);
        }
    }
}
