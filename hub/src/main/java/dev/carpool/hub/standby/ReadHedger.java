package dev.carpool.hub.standby;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.IntRanges;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.ChunkBudget;
import dev.carpool.hub.standby.EvaluateFragment.Reply;
import dev.carpool.hub.standby.EvaluateFragment.Status;
import dev.carpool.transport.codec.ChunkCodec;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the reads that wait for this hub's workers to their sites' standby too. The first result counts, and cancels the other
 * evaluation. The workers take the smallest reads first and the standby gets the largest, so few are computed twice. It is thread-safe.
 */
public final class ReadHedger {
    /** The interval at which the owner calls {@link #hedgeReads}. */
    public static final Duration INTERVAL = Duration.ofMillis(50);

    /** The standby's caches are colder, so it cannot shorten a briefer wait. */
    private static final Duration MIN_WAIT = Duration.ofMillis(500);

    /** A read counts as waiting if its age is over this many times its CPU time. */
    private static final int MIN_AGE_TO_CPU_RATIO = 10;

    private final Standbys standbys;
    private final ResultMirror mirror;
    private final RecentReads recentReads;
    private final int maxCallCount;
    private final LongSupplier nanoClock;
    private final Set<PendingRead> unsentReads = ConcurrentHashMap.newKeySet();

    @GuardedBy("this")
    private final Map<String, Integer> callCountsByHub = new HashMap<>();

    /** Evaluates a read at this hub. */
    public interface LocalEvaluator {
        List<byte[]> evaluateRead(ColumnRead read, BooleanSupplier isCancelled);
    }

    private final class PendingRead {
        final ColumnRead read;
        final WorkOwner owner = WorkOwner.getCurrent();
        final long startNanos = nanoClock.getAsLong();
        final long startCpuNanos = owner.meter().getCpuNanos();
        final CompletableFuture<List<byte[]>> chunks = new CompletableFuture<>();

        /** Both are set once the read has waited, since most reads finish sooner. */
        @Nullable
        String standby;

        long rowCount;

        PendingRead(ColumnRead read) {
            this.read = read;
        }

        long getCpuNanos() {
            return owner.meter().getCpuNanos() - startCpuNanos;
        }

        boolean isWaiting(long nowNanos) {
            long ageNanos = nowNanos - startNanos;
            return ageNanos >= MIN_WAIT.toNanos() && ageNanos > MIN_AGE_TO_CPU_RATIO * getCpuNanos();
        }
    }

    /** {@code maxCallCount} limits the outstanding calls to each standby. */
    public ReadHedger(
            Standbys standbys, ResultMirror mirror, RecentReads recentReads, int maxCallCount, LongSupplier nanoClock) {
        this.standbys = standbys;
        this.mirror = mirror;
        this.recentReads = recentReads;
        this.maxCallCount = maxCallCount;
        this.nanoClock = nanoClock;
    }

    /**
     * Blocks until {@code evaluator} or a standby has the read's chunks. Only a failure of {@code evaluator} fails the read. Each
     * primary's sites are evaluated apart, so that the results that were kept before a failover still match.
     */
    public List<byte[]> evaluateRead(ColumnRead read, LocalEvaluator evaluator) {
        recentReads.stopRepeating();
        List<IntRanges> groups = standbys.groupByPrimary(read.slice().sites());
        if (groups.size() == 1) {
            return evaluateGroup(read, evaluator);
        }
        List<byte[]> chunks = new ArrayList<>();
        try (ChunkBudget.Account account = ChunkBudget.PROCESS.openAccount()) {
            for (IntRanges sites : groups) {
                List<byte[]> added = evaluateGroup(read.selectSites(sites), evaluator);
                account.addBytes(
                        added.stream().mapToLong(ChunkBudget::measureChunk).sum());
                chunks.addAll(added);
            }
        }
        return chunks;
    }

    private List<byte[]> evaluateGroup(ColumnRead read, LocalEvaluator evaluator) {
        PendingRead pending = new PendingRead(read);
        unsentReads.add(pending);
        try {
            List<byte[]> chunks = WorkerPool.await(pending.chunks.completeAsync(
                    () -> evaluator.evaluateRead(read, pending.chunks::isDone), Thread::startVirtualThread));
            mirror.recordRead(read, pending.getCpuNanos(), ChunkCodec.getByteCount(chunks));
            recentReads.recordRead(read, pending.getCpuNanos());
            return chunks;
        } finally {
            unsentReads.remove(pending);
        }
    }

    /** Sends the largest waiting reads, up to the limit on calls. */
    public synchronized void hedgeReads() {
        long nowNanos = nanoClock.getAsLong();
        unsentReads.removeIf(pending -> pending.chunks.isDone());
        List<PendingRead> waiting = unsentReads.stream()
                .filter(pending -> pending.isWaiting(nowNanos) && resolveStandby(pending))
                .sorted(Comparator.comparingLong(pending -> -pending.rowCount))
                .toList();
        for (PendingRead pending : waiting) {
            String hub = pending.standby;
            if (hub != null && callCountsByHub.getOrDefault(hub, 0) < maxCallCount) {
                sendRead(hub, pending);
            }
        }
    }

    /** Returns whether the read has a standby. One that has none is not considered again. */
    private boolean resolveStandby(PendingRead pending) {
        if (pending.standby == null) {
            pending.standby = standbys.findStandby(pending.read.slice().sites()).orElse(null);
            if (pending.standby == null) {
                unsentReads.remove(pending);
                return false;
            }
            pending.rowCount = pending.read.countRows();
        }
        return true;
    }

    @GuardedBy("this")
    private void sendRead(String hub, PendingRead pending) {
        unsentReads.remove(pending);
        CompletableFuture<Reply> call =
                standbys.evaluateFragment(hub, pending.read.createRequest(pending.owner.share(), true));
        callCountsByHub.merge(hub, 1, Integer::sum);
        var _ = pending.chunks.whenComplete((_, _) -> call.cancel(false));
        var _ = call.whenCompleteAsync((reply, _) -> handleReply(hub, pending, reply), Thread::startVirtualThread);
    }

    /** {@code reply} is null if the call has failed or was cancelled. Only a result starts the next call before the interval ends. */
    private void handleReply(String hub, PendingRead pending, @Nullable Reply reply) {
        synchronized (this) {
            callCountsByHub.merge(hub, -1, Integer::sum);
            if (reply != null && reply.status() == Status.NOT_READY) {
                unsentReads.add(pending);
            }
        }
        if (reply != null && reply.status() == Status.EVALUATED) {
            pending.owner.meter().addCpuNanos(reply.cpuNanos());
            if (pending.chunks.complete(reply.chunks())) {
                Metrics.counter("carpool.hub.hedged_reads").increment();
            }
            hedgeReads();
        }
    }
}
