package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.fairness.CostMeter;
import dev.carpool.core.fairness.FairQueue;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.TaskClass;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.site.reference.ReferenceView;
import dev.carpool.site.scan.ScanRoute;
import dev.carpool.site.scan.ScanTask;
import dev.carpool.site.scan.TaskScanner;
import dev.carpool.site.transfer.Spool.Payload;
import dev.carpool.storage.CancellationScope;
import dev.carpool.storage.ConnectionInterrupter;
import dev.carpool.storage.Database;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.transport.protocol.TransferKey;
import io.micrometer.core.instrument.Metrics;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes each aggregate transfer once for all its requesters. The users take turns in a {@link FairQueue}. A worker takes its
 * user's task with the earliest deadline, and with it that user's queued tasks of the same batch and a similar cost. The deadline
 * is the arrival plus a bounded delay that grows with the CPU time for each waiting query, so cheap tasks overtake, but
 * none starves. The sessions bound the queue by limiting their pending requests.
 *
 * <p>A query waits for its slowest site, so all sites must work through a burst in the same order. The tasks of one version
 * therefore count as arriving together, whatever their requests have waited for, and passes of cheap tasks are short.
 */
final class ScanQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ScanQueue.class);
    /** The CPU time for each query at which a task gets half of the maximum delay. */
    private static final double HALF_DELAY_CPU_NANOS = 100e6;

    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A pass also takes the tasks whose delay exceeds that of its first task by at most this. */
    private static final long BATCH_SLACK_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The tasks of a pass finish together, so a pass of light tasks takes no more once it has this much work. */
    private static final long MAX_LIGHT_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A cheap scan shares little, so its pass takes no more once it has this many times its work. */
    private static final int MAX_LIGHT_RUN_MULTIPLE = 8;

    /** The CPU time of planning and encoding, which each task takes beside its route's estimate. */
    private static final long TASK_OVERHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A hub that has lost its connection may repeat the request within this time. */
    static final Duration INTERRUPT_DELAY = Duration.ofSeconds(4);

    private final Database database;
    private final ReadWriteLock statementLock;
    private final TaskScanner scanner;
    private final Spool spool;
    private final ScanJournal journal;
    private final NativeMemoryGuard memoryGuard;
    private final Executor executor;
    private final int maxWorkerCount;
    private final LongSupplier nanoClock;
    private final boolean areCoresShared;
    private final BooleanSupplier isApplyingChanges;
    private final long createdAtNanos;
    private final Map<SpoolKey, Task> tasksByKey = new HashMap<>();
    private final SequencedMap<Long, Long> arrivalNanosByVersion = new LinkedHashMap<>();
    private final FairQueue<Task> queue;
    private final Set<Run> runs = new HashSet<>();
    private int threadCount;

    /** What the queues of one site share. Each SQL scan holds {@code statementLock}, normally for reading.
     *
     * @param isApplyingChanges whether the site reads a change log or copies reference columns, for which many tasks wait
     */
    record Context(
            Database database,
            ReadWriteLock statementLock,
            TaskScanner scanner,
            Spool spool,
            ScanJournal journal,
            NativeMemoryGuard memoryGuard,
            LongSupplier nanoClock,
            int coreCount,
            BooleanSupplier isApplyingChanges) {}

    /** Identifies the payload of a transfer. {@code definitionDigest} is the same in every process. */
    record SpoolKey(long incarnation, TransferKey transfer, BigInteger definitionDigest) {
        SpoolKey(long incarnation, TransferKey transfer) {
            this(
                    incarnation,
                    transfer,
                    new BigInteger(Checksums.createSha256()
                            .digest(Json.toText(transfer.definition()).getBytes(StandardCharsets.UTF_8))));
        }

        /** Returns the key for the spool, which must not keep a large definition on the heap. */
        Object toPayloadKey() {
            return List.of(
                    incarnation,
                    definitionDigest,
                    transfer.dates(),
                    transfer.fromVersion(),
                    transfer.toVersion(),
                    transfer.stamp());
        }
    }

    /** The tasks that one worker computes together. */
    private static final class Run {
        final FairQueue<Task>.Entry entry;
        final List<Task> tasks;
        final ScanRoute route;
        final WorkOwner owner;
        final CompletableFuture<Boolean> interruption = new CompletableFuture<>();
        long requiredAtNanos;
        private long chargedNanos;

        Run(FairQueue<Task>.Entry entry, List<Task> tasks, long nowNanos) {
            this.entry = entry;
            this.requiredAtNanos = nowNanos;
            this.tasks = tasks;
            this.route = tasks.getFirst().route;
            this.owner = new WorkOwner(entry.getShare());
        }

        /** Divides the CPU time since the last call among the unfinished tasks, by their estimates. */
        synchronized void chargeTasks() {
            long cpuNanos = owner.meter().getCpuNanos() - chargedNanos;
            chargedNanos += cpuNanos;
            List<Task> unfinished =
                    tasks.stream().filter(task -> !task.payload.isDone()).toList();
            double totalEstimate = unfinished.stream()
                    .mapToDouble(task -> task.route.estimatedNanos() + 1.0)
                    .sum();
            unfinished.forEach(task ->
                    task.meter.addCpuNanos((long) (cpuNanos * (task.route.estimatedNanos() + 1.0) / totalEstimate)));
        }
    }

    /** {@code executor} must be able to run {@link FairQueue#getMaxRunningCount} threads at once. */
    ScanQueue(Context context, Executor executor, int maxWorkerCount) {
        this.database = context.database();
        this.statementLock = context.statementLock();
        this.scanner = context.scanner();
        this.spool = context.spool();
        this.journal = context.journal();
        this.memoryGuard = context.memoryGuard();
        this.nanoClock = context.nanoClock();
        this.areCoresShared = context.coreCount() < maxWorkerCount;
        this.isApplyingChanges = context.isApplyingChanges();
        this.createdAtNanos = nanoClock.getAsLong();
        this.queue = new FairQueue<>(nanoClock);
        this.executor = executor;
        this.maxWorkerCount = maxWorkerCount;
    }

    /**
     * Joins the computation of a transfer, or queues it for the calling thread's {@link WorkOwner}. The first requester is charged
     * for it. A task that several users await starts at the first turn of any of them.
     */
    CompletableFuture<Payload> submit(
            SpoolKey key, ReferenceView references, int queryCount, BooleanSupplier isAbandoned) {
        long definitionId = key.definitionDigest().longValue();
        ScanRoute cheapest = scanner.findRoute(key.incarnation(), key.transfer());
        ScanRoute route = journal.isSuspect(definitionId) ? new ScanRoute(null, cheapest.estimatedNanos()) : cheapest;
        WorkOwner owner = WorkOwner.getCurrent();
        double weight = Math.sqrt(
                estimateNanos(route) / HALF_DELAY_CPU_NANOS / Math.max(1, queryCount) / Math.max(1, owner.urgency()));
        // The definition breaks ties in the same way at every site.
        long delayNanos = (long) (MAX_DELAY_NANOS * weight / (1 + weight)) + (definitionId & 0xFFFF);
        synchronized (this) {
            Task task = tasksByKey.get(key);
            if (task == null) {
                task = new Task(key, definitionId, references, route, delayNanos, owner);
                tasksByKey.put(key, task);
            }
            if (task.run == null) {
                task.enqueue(owner.share());
            }
            task.abandonmentChecks.add(isAbandoned);
            startWorker();
            return task.payload;
        }
    }

    /** Interrupts each run whose unfinished tasks have had no requester for a while, and charges the others' CPU time so far. */
    synchronized void interruptAbandonedRuns() {
        long now = nanoClock.getAsLong();
        for (Run run : runs) {
            if (run.tasks.stream().anyMatch(task -> !task.payload.isDone() && !task.isAbandoned())) {
                run.requiredAtNanos = now;
                run.chargeTasks();
            } else if (now - run.requiredAtNanos > INTERRUPT_DELAY.toNanos() && !run.interruption.isDone()) {
                run.tasks.forEach(Task::cancel);
                run.interruption.complete(true);
            }
        }
    }

    private static long estimateNanos(ScanRoute route) {
        return TASK_OVERHEAD_NANOS + route.estimatedNanos();
    }

    /** Returns the arrival of the version's first task, since the queue's creation. It expires, so that no task starves. */
    private long recordArrival(long version) {
        long nowNanos = nanoClock.getAsLong() - createdAtNanos;
        while (!arrivalNanosByVersion.isEmpty()
                && nowNanos - arrivalNanosByVersion.firstEntry().getValue() >= MAX_DELAY_NANOS) {
            arrivalNanosByVersion.pollFirstEntry();
        }
        return arrivalNanosByVersion.computeIfAbsent(version, _ -> nowNanos);
    }

    private void startWorker() {
        if (threadCount < FairQueue.getMaxRunningCount(maxWorkerCount) && findStartable() != null) {
            executor.execute(this::runWorker);
            threadCount++;
        }
    }

    private void runWorker() {
        for (Run next; (next = takeRun()) != null; ) {
            Run run = next;
            try {
                run.owner.callMeasured(() -> {
                    if (run.route.batch() == null) {
                        runAlone(run);
                    } else {
                        runBatch(run, run.route.batch());
                    }
                    return true;
                });
            } finally {
                finishRun(run);
            }
        }
    }

    private void runBatch(Run run, ScanRoute.Batch batch) {
        try {
            runInterruptibly(run, connection -> scanner.scanBatch(connection, batch, List.copyOf(run.tasks)));
        } catch (RuntimeException | Error e) {
            if (!run.interruption.isDone()) {
                LOG.info("A shared pass failed, so its task_count={} run alone: {}", run.tasks.size(), e.toString());
            }
        }
    }

    /** Concurrent statements share DuckDB's memory, so one that runs out of it is repeated while the others wait. */
    private void runAlone(Run run) {
        Task task = run.tasks.getFirst();
        for (Lock lock : List.of(statementLock.readLock(), statementLock.writeLock())) {
            lock.lock();
            try {
                memoryGuard.call(() -> {
                    runInterruptibly(run, connection -> scanner.scanAlone(connection, task));
                    return true;
                });
                return;
            } catch (RuntimeException | Error e) {
                if (lock.equals(statementLock.writeLock())
                        || CarpoolException.from(e).getCode() != ErrorCode.OUT_OF_MEMORY) {
                    task.fail(e);
                    return;
                }
                LOG.info("Repeating a scan by itself: {}", e.getMessage());
            } finally {
                lock.unlock();
            }
        }
    }

    private void runInterruptibly(Run run, Database.ConnectionTask body) {
        journal.runScan(
                run.tasks.stream().map(task -> task.definitionId).toList(),
                () -> CancellationScope.callDatabase(database, connection -> {
                    try (ConnectionInterrupter interrupter = new ConnectionInterrupter(connection)) {
                        var _ = run.interruption.thenRun(interrupter::interruptUntilClosed);
                        body.run(connection);
                        return true;
                    }
                }));
    }

    /** A user's heavy runs leave one worker to its light ones. */
    private FairQueue<Task>.@Nullable Entry findStartable() {
        List<Share> heavyShares = runs.stream()
                .filter(run -> run.route.isHeavy())
                .map(run -> run.owner.share())
                .toList();
        int maxHeavyCount = Math.max(1, maxWorkerCount - 1);
        return queue.findStartable(
                maxWorkerCount,
                (share, task) -> !task.route.isHeavy()
                        || heavyShares.size() < maxHeavyCount
                        || (heavyShares.size() == maxHeavyCount && !heavyShares.contains(share)));
    }

    /** Returns null, and counts the thread as ended, if no task may start. */
    private synchronized @Nullable Run takeRun() {
        for (FairQueue<Task>.Entry entry; (entry = findStartable()) != null; ) {
            Task first = entry.getTask();
            if (first.isAbandoned()) {
                first.dequeue();
                first.cancel();
                continue;
            }
            queue.start(entry);
            first.dequeue();

            Run run = new Run(entry, takeBatch(entry), nanoClock.getAsLong());
            for (Task task : run.tasks) {
                task.run = run;
                task.startNanos = nanoClock.getAsLong();
            }
            runs.add(run);
            startWorker();
            return run;
        }
        threadCount--;
        return null;
    }

    /** Returns a started task, and then those that share its pass, which it removes from the queue. */
    private List<Task> takeBatch(FairQueue<Task>.Entry entry) {
        Task first = entry.getTask();
        ScanRoute.Batch batch = first.route.batch();
        List<Task> candidates = batch == null
                ? List.of()
                : entry.getWaitingPeers().stream()
                        .map(FairQueue.Entry::getTask)
                        .filter(task -> batch.equals(task.route.batch())
                                && task.route.isHeavy() == first.route.isHeavy()
                                && task.delayNanos <= first.delayNanos + BATCH_SLACK_NANOS)
                        .toList();
        List<Task> tasks = new ArrayList<>(List.of(first));
        long firstNanos = estimateNanos(first.route);
        long remainingNanos = first.route.isHeavy()
                ? Long.MAX_VALUE
                : Math.min(MAX_LIGHT_RUN_NANOS, MAX_LIGHT_RUN_MULTIPLE * firstNanos) - firstNanos;
        for (Task task : candidates) {
            if (remainingNanos <= 0) {
                break;
            }
            remainingNanos -= estimateNanos(task.route);
            task.dequeue();
            if (task.isAbandoned()) {
                task.cancel();
            } else {
                tasks.add(task);
            }
        }
        return tasks;
    }

    /** Queues each task that a batch left unfinished to run by itself, with its original deadline. */
    private synchronized void finishRun(Run run) {
        runs.remove(run);
        queue.finish(run.entry);
        run.chargeTasks();
        for (Task task : run.tasks) {
            if (!task.payload.isDone()) {
                task.route = new ScanRoute(null, task.route.estimatedNanos());
                task.run = null;
                task.enqueue(run.owner.share());
            }
        }
    }

    private synchronized boolean hasLightRun() {
        return runs.stream().anyMatch(run -> !run.route.isHeavy());
    }

    private final class Task implements ScanTask {
        final SpoolKey key;
        final long definitionId;
        final ReferenceView references;
        final long delayNanos;
        final long deadlineNanos;
        final long submittedAtNanos = nanoClock.getAsLong();
        final CostMeter meter;
        final Map<Share, FairQueue<Task>.Entry> entries = new HashMap<>();
        final List<BooleanSupplier> abandonmentChecks = new CopyOnWriteArrayList<>();
        final CompletableFuture<Payload> payload = new CompletableFuture<>();
        ScanRoute route;
        long startNanos;

        @Nullable
        Run run;

        Task(
                SpoolKey key,
                long definitionId,
                ReferenceView references,
                ScanRoute route,
                long delayNanos,
                WorkOwner owner) {
            this.key = key;
            this.definitionId = definitionId;
            this.references = references;
            this.route = route;
            this.delayNanos = delayNanos;
            this.deadlineNanos = recordArrival(key.transfer().toVersion()) + delayNanos;
            this.meter = owner.meter();
        }

        void enqueue(Share share) {
            entries.computeIfAbsent(share, _ -> queue.add(share, TaskClass.INTERACTIVE, deadlineNanos, this));
        }

        void dequeue() {
            entries.values().forEach(queue::remove);
            entries.clear();
        }

        @Override
        public long getIncarnation() {
            return key.incarnation();
        }

        @Override
        public TransferKey getKey() {
            return key.transfer();
        }

        @Override
        public ReferenceView getReferences() {
            return references;
        }

        @Override
        public boolean isAbandoned() {
            return abandonmentChecks.stream().allMatch(BooleanSupplier::getAsBoolean);
        }

        @Override
        public boolean isHeavy() {
            return route.isHeavy();
        }

        /** A task in SQL holds the statement lock, which a light run may be waiting for, so it never pauses. */
        @Override
        public void yieldCore() {
            while (areCoresShared
                    && route.batch() != null
                    && nanoClock.getAsLong() - submittedAtNanos < delayNanos
                    && (isApplyingChanges.getAsBoolean() || (route.isHeavy() && hasLightRun()))) {
                LockSupport.parkNanos(PAUSE_NANOS);
            }
        }

        @Override
        public void complete(Consumer<Consumer<byte[]>> producer) {
            Payload written =
                    spool.writeChunks(key.toPayloadKey(), output -> producer.accept(output.andThen(_ -> yieldCore())));
            long elapsedNanos = nanoClock.getAsLong() - startNanos;
            Metrics.timer("carpool.site.scan", "kind", getKey().isDiff() ? "diff" : "full")
                    .record(elapsedNanos, TimeUnit.NANOSECONDS);
            LOG.debug(
                    "Computed byte_count={} is_shared={} in elapsed_ms={} after queued_ms={}: {}",
                    written.byteCount(),
                    route.batch() != null,
                    TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                    TimeUnit.NANOSECONDS.toMillis(startNanos - submittedAtNanos),
                    getKey());
            journal.recordCompletion(definitionId);
            unregister();
            payload.complete(written);
        }

        void cancel() {
            fail(new CarpoolException(ErrorCode.QUERY_CANCELED, "The transfer has no consumer"));
        }

        void fail(Throwable failure) {
            unregister();
            payload.completeExceptionally(failure);
        }

        private void unregister() {
            synchronized (ScanQueue.this) {
                if (run != null) {
                    run.chargeTasks();
                }
                tasksByKey.remove(key, this);
            }
        }
    }
}
