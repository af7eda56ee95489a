package dev.carpool.site.segment;

import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.SiteSettings;
import dev.carpool.storage.Database;
import dev.carpool.storage.DuckDbThreads;
import dev.carpool.storage.version.VersionedStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the maintenance of a site's segments on its own thread: periodically, and when a scan asks for it. */
public final class SegmentScheduler implements AutoCloseable {
    public static final String BUILDING_REASON = "The site is building its segments or warming up";

    private static final Logger LOG = LoggerFactory.getLogger(SegmentScheduler.class);
    private static final long MAX_INTERVAL_SECONDS = 60;
    private static final long CLOSE_TIMEOUT_SECONDS = 3;
    private static final long CONFIRMATION_POLL_MS = 100;

    private final VersionedStore store;
    private final SiteSegments segments;
    private final AtomicBoolean isRoundQueued = new AtomicBoolean(true);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            DuckDbThreads.createBuilder("site-segments-").factory());
    private volatile Runnable round = () -> {};
    private volatile boolean isAwaitingImport;
    private volatile boolean isRestarting;

    public SegmentScheduler(Database database, VersionedStore store, SiteSegments.Options options) {
        this.store = store;
        segments = new SiteSegments(database, store, options, this::requestRound);
    }

    public static SegmentScheduler create(
            NodeConfig config, Database database, VersionedStore store, BooleanSupplier isBusy) {
        return new SegmentScheduler(
                database,
                store,
                new SiteSegments.Options(
                        config.catalog(),
                        config.dataDirectory().resolve("segments"),
                        SegmentLimits.forHeap(
                                Runtime.getRuntime().maxMemory(),
                                config.settings().get(SiteSettings.SITE_PREAGGREGATE_MIN_ROWS),
                                config.getSiteSetting(SiteSettings.SITE_THREAD_COUNT)),
                        isBusy));
    }

    public SiteSegments getSegments() {
        return segments;
    }

    /**
     * Runs a round once the import is confirmed, and then at intervals that are well within the history's retention. A site
     * with commits skips afterRound during its first interval, since after a power loss other processes start on its cores.
     */
    public void start(Duration historyRetention, Runnable beforeRound, Runnable afterRound) {
        round = () -> {
            for (Runnable step : isRestarting
                    ? List.of(beforeRound, segments::runMaintenance)
                    : List.of(beforeRound, segments::runMaintenance, afterRound)) {
                if (!timer.isShutdown()) {
                    runLogged(step);
                }
            }
        };
        isAwaitingImport = store.getLatestCommitVersion() == VersionedStore.IMPORT_VERSION;
        isRestarting = !isAwaitingImport;
        scheduleRounds(Math.clamp(historyRetention.toSeconds() / 4, 1, MAX_INTERVAL_SECONDS));
    }

    /** A site without a commit is not healthy before its first round ends. It serves requests all the same. */
    public Optional<String> findUnavailableReason() {
        return isAwaitingImport ? Optional.of(BUILDING_REASON) : Optional.empty();
    }

    /** Waits for a round to stop writing files. Closing the database then interrupts one that is in a long statement. */
    @Override
    public void close() {
        synchronized (this) {
            timer.shutdownNow();
        }
        try {
            var _ = timer.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void scheduleRounds(long intervalSeconds) {
        if (store.getVerifier().isProvisional()) {
            var _ = timer.schedule(() -> scheduleRounds(intervalSeconds), CONFIRMATION_POLL_MS, TimeUnit.MILLISECONDS);
        } else {
            timer.execute(this::runRound);
            var _ = timer.scheduleWithFixedDelay(
                    this::runPeriodicRound, intervalSeconds, intervalSeconds, TimeUnit.SECONDS);
        }
    }

    private synchronized void requestRound() {
        if (!timer.isShutdown() && !isRoundQueued.getAndSet(true)) {
            timer.execute(this::runRound);
        }
    }

    private void runPeriodicRound() {
        isRestarting = false;
        runRound();
    }

    private void runRound() {
        isRoundQueued.set(false);
        round.run();
        isAwaitingImport = false;
    }

    private void runLogged(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            if (!timer.isShutdown()) {
                LOG.warn("A step of the site's maintenance failed", e);
            }
        }
    }
}
