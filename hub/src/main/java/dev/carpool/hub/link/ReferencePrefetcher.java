package dev.carpool.hub.link;

import static dev.carpool.core.config.SiteLink.REFERENCE_SITE_ID;

import dev.carpool.core.CarpoolException;
import dev.carpool.transport.protocol.LinkProtocol;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the reference tables when a hub starts, since the first window cannot be planned without them. */
final class ReferencePrefetcher {
    private static final Logger LOG = LoggerFactory.getLogger(ReferencePrefetcher.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** The hub serves queries meanwhile, so a long copy does not keep it unhealthy. */
    private static final Duration MAX_UNREADY_DURATION = Duration.ofSeconds(20);

    private final ReplicatedReferenceStore references;
    private final SiteConnections sites;
    private final HighWaterMarks highWaterMarks;
    private final LongSupplier maxPlausibleVersion;
    private final Thread thread =
            Thread.ofVirtual().name("reference-prefetcher").unstarted(this::copyTables);
    private volatile OptionalLong startedAtNanos = OptionalLong.empty();

    ReferencePrefetcher(
            ReplicatedReferenceStore references,
            SiteConnections sites,
            HighWaterMarks highWaterMarks,
            LongSupplier maxPlausibleVersion) {
        this.references = references;
        this.sites = sites;
        this.highWaterMarks = highWaterMarks;
        this.maxPlausibleVersion = maxPlausibleVersion;
    }

    void start() {
        thread.start();
    }

    void stop() {
        thread.interrupt();
    }

    Optional<String> findUnreadyReason() {
        long nowNanos = System.nanoTime();
        boolean isCopying = thread.isAlive()
                && sites.isConnected(REFERENCE_SITE_ID)
                && nowNanos - startedAtNanos.orElse(nowNanos) < MAX_UNREADY_DURATION.toNanos();
        return isCopying ? Optional.of("copying the reference tables") : Optional.empty();
    }

    /** Prefers a past time on site 0's clock. One far ahead would put the site's commits and the copy above all snapshots. */
    private long chooseVersion() {
        LinkProtocol.HighWaterMark mark = highWaterMarks.getMark(REFERENCE_SITE_ID);
        long version = Math.max(mark.incarnation(), mark.latestCommitVersion());
        return version <= maxPlausibleVersion.getAsLong()
                ? version
                : TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    }

    private void copyTables() {
        try {
            while (!references.hasCopy()) {
                boolean wasConnected = sites.isConnected(REFERENCE_SITE_ID);
                // This also lets site 0 reach its other hub, so that both agree on which of them reads it.
                Thread.sleep(POLL_INTERVAL);
                if (wasConnected) {
                    startedAtNanos = OptionalLong.of(startedAtNanos.orElse(System.nanoTime()));
                    references.awaitUpdate(chooseVersion());
                } else {
                    references.copyFromPeers();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException e) {
            LOG.info(
                    "The first query will copy the reference tables: {}",
                    CarpoolException.from(e).getMessage());
        }
    }
}
