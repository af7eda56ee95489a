package dev.carpool.hub.standby;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.fairness.Share;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.standby.EvaluateFragment.Status;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Repeats at the standby the reads that were expensive at first and cheap when they recurred. The standby then keeps their
 * results too, so a failover or a hedged read does not scan their rows again. It is thread-safe.
 */
public final class ResultMirror {
    /** The interval at which the owner calls {@link #repeatReads}. */
    public static final Duration INTERVAL = Duration.ofSeconds(1);

    private static final Duration MIN_CPU_TIME = Duration.ofMillis(20);

    /** A read is repeated at most this often. That keeps the standby's result within reach of its change logs. */
    static final Duration REPEAT_INTERVAL = Duration.ofMinutes(10);

    /** The standby's caches give up a megabyte only for a second of CPU time. */
    private static final int MIN_CPU_NANOS_PER_BYTE = 1000;

    private static final int MIN_SAVING_FACTOR = 4;
    private static final int MAX_TRACKED_COUNT = 50_000;
    private static final int MAX_QUEUED_COUNT = 4000;

    private final Standbys standbys;
    private final LongSupplier nanoClock;

    /** By the hash of a read, since a definition may be large. A collision costs only a useless or a missing repetition. */
    private final Cache<Integer, History> histories = Caffeine.newBuilder()
            .maximumSize(MAX_TRACKED_COUNT)
            .executor(Runnable::run)
            .build();

    private final BlockingQueue<EvaluateFragment> queue = new LinkedBlockingQueue<>(MAX_QUEUED_COUNT);
    private final AtomicLong latestVersion = new AtomicLong();

    private record History(long maxCpuNanos, long dueAtNanos) {}

    public ResultMirror(Standbys standbys, LongSupplier nanoClock) {
        this.standbys = standbys;
        this.nanoClock = nanoClock;
    }

    void recordRead(ColumnRead read, long cpuNanos, long resultBytes) {
        latestVersion.accumulateAndGet(read.version(), Math::max);
        long nowNanos = nanoClock.getAsLong();
        histories.asMap().compute(Objects.hash(read.slice(), read.use()), (_, history) -> {
            if (history == null) {
                return cpuNanos < MIN_CPU_TIME.toNanos() ? null : new History(cpuNanos, nowNanos);
            }
            boolean isQueued = MIN_SAVING_FACTOR * cpuNanos < history.maxCpuNanos()
                    && resultBytes <= history.maxCpuNanos() / MIN_CPU_NANOS_PER_BYTE
                    && nowNanos - history.dueAtNanos() >= 0
                    && queue.offer(read.createRequest(Share.BACKGROUND, false));
            return new History(
                    Math.max(cpuNanos, history.maxCpuNanos()),
                    isQueued ? nowNanos + REPEAT_INTERVAL.toNanos() : history.dueAtNanos());
        });
    }

    /** Sends the queued reads one at a time, while {@code isAllowed} and the standby is ready. A failed call drops its read, and throws. */
    public void repeatReads(BooleanSupplier isAllowed) {
        while (isAllowed.getAsBoolean()) {
            EvaluateFragment request = queue.poll();
            if (request == null) {
                return;
            }
            String hub = standbys.findStandby(request.slice().sites()).orElse(null);
            if (hub == null) {
                continue;
            }
            Status status = WorkerPool.await(standbys.evaluateFragment(hub, request.withVersion(latestVersion.get())))
                    .status();
            if (status == Status.NOT_READY) {
                var _ = queue.offer(request);
                return;
            }
            if (status == Status.EVALUATED) {
                Metrics.counter("carpool.hub.mirrored_reads").increment();
            }
        }
    }
}
