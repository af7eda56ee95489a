package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.Membership;
import dev.carpool.protocol.ResultPage;
import dev.carpool.transport.PeriodicTasks;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows this node's leadership: runs a {@link LeaderTerm} while it leads, and expires old queries. */
final class QueryRunner implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QueryRunner.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final QueryLog log;
    private final CompilerPool compiler;
    private final Consumer<ResultPage> firstPageListener;
    private final QueryScheduler.Factory schedulerFactory;
    private final InstantSource clock;
    private final BooleanSupplier isReconciled;
    private final RetentionLimit retentionLimit;
    private final ExpirySchedule expiry;
    private final Thread thread;
    private final ScheduledExecutorService watchdogTimer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("leader-watchdog").factory());
    private volatile @Nullable LeaderTerm leaderTerm;
    private @Nullable CatalogSnapshot termCatalog;

    QueryRunner(
            QueryLog log,
            CompilerPool compiler,
            QueryScheduler.Factory schedulerFactory,
            InstantSource clock,
            Duration retention,
            Consumer<ResultPage> firstPageListener,
            BooleanSupplier isReconciled,
            RetentionLimit retentionLimit) {
        this.retentionLimit = retentionLimit;
        this.isReconciled = isReconciled;
        this.log = log;
        this.compiler = compiler;
        this.firstPageListener = firstPageListener;
        this.schedulerFactory = schedulerFactory;
        this.clock = clock;
        this.expiry = new ExpirySchedule(retention);
        this.thread = Thread.ofPlatform().daemon().name("query-runner").start(this::followLeadership);
        LeaderWatchdog watchdog = new LeaderWatchdog(log, () -> leaderTerm != null, clock);
        PeriodicTasks.scheduleTask(
                watchdogTimer, () -> watchdog.checkProgress(System.nanoTime()), 1, 1, TimeUnit.SECONDS);
    }

    /** Returns the scheduler if this node leads. */
    Optional<QueryScheduler> findScheduler() {
        return Optional.ofNullable(leaderTerm).map(LeaderTerm::getScheduler);
    }

    @Override
    public void close() {
        watchdogTimer.shutdownNow();
        thread.interrupt();
    }

    private void followLeadership() {
        try {
            while (true) {
                log.awaitEntry(POLL_INTERVAL);
                try {
                    runStep();
                } catch (RuntimeException | StackOverflowError e) {
                    LOG.error("Cannot run the active queries; retrying", e);
                }
            }
        } catch (InterruptedException e) {
            endTerm();
        }
    }

    private void runStep() {
        OptionalLong term = log.findLeaderTerm();
        OptionalLong expiredCount =
                expiry.observe(System.nanoTime(), log.getTable().getFinishedCount());
        Membership membership = log.getTable().findMembership().orElse(null);
        CatalogSnapshot catalog = compiler.getCatalog();
        if (term.isEmpty()
                || membership == null
                || !log.getTable().findCatalog().map(catalog::equals).orElse(true)) {
            endTerm();
            return;
        }
        // A change of the catalog advances the membership's version, which fences the attempts and runs under the old
        // catalog. So the two must be read from one state of the log.
        if (!log.getTable().findMembership().equals(Optional.of(membership))) {
            return;
        }
        LeaderTerm current = leaderTerm;
        if (current == null || current.getTerm() != term.getAsLong() || !catalog.equals(termCatalog)) {
            endTerm();
            termCatalog = catalog;
            LOG.info(
                    "Leading in term {} with {} active queries",
                    term.getAsLong(),
                    log.getTable().getActiveCount());
            current = new LeaderTerm(
                    term.getAsLong(),
                    membership.version(),
                    schedulerFactory.startScheduler(term.getAsLong(), membership, new ReplicatedCopyOrder(log)),
                    log,
                    compiler,
                    clock,
                    isReconciled,
                    retentionLimit,
                    firstPageListener);
            leaderTerm = current;
        }
        current.updateMembership(membership);
        current.getScheduler().findVersionMicros().ifPresent(log.getClock()::setClusterMicros);
        current.startNewQueries();
        if (expiredCount.isPresent()) {
            // If this append fails, the next one covers it.
            var _ = log.append(new Command.Expire(expiredCount.getAsLong()));
        }
    }

    private void endTerm() {
        LeaderTerm ended = leaderTerm;
        leaderTerm = null;
        if (ended != null) {
            LOG.info("No longer leading in term {}", ended.getTerm());
            ended.close();
        }
    }
}
