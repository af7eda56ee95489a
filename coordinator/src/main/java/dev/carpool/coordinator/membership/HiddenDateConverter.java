package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SchemaChange;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the hidden dates that the catalog's tables lack, as after an upgrade. Hubs then drop what they hold of those tables, and
 * every read needs the timestamp, so it waits until each site can send them again. It does not wait for a site that has been offline
 * for longer than the other sites' history, since they have no version in common with it. Only the membership thread calls it.
 */
final class HiddenDateConverter {
    private static final Logger LOG = LoggerFactory.getLogger(HiddenDateConverter.class);
    private static final int MAX_LOGGED_SITE_COUNT = 20;

    /** A site reports its source's health only after it has connected. */
    private static final Duration READY_DURATION = Duration.ofSeconds(3);

    private final QueryLog log;
    private final CatalogService catalog;
    private final Duration siteHistory;
    private final Map<Integer, Long> offlineSinceNanos = new HashMap<>();
    private CompletableFuture<?> pendingCommit = CompletableFuture.completedFuture(true);
    private long readySinceNanos = System.nanoTime();
    private IntRanges loggedSites = IntRanges.EMPTY;

    HiddenDateConverter(QueryLog log, CatalogService catalog, Duration siteHistory) {
        this.siteHistory = siteHistory;
        this.log = log;
        this.catalog = catalog;
    }

    /** {@code unreadySites} are those that are offline or stalled, or lack a table or column. */
    void runStep(boolean isReconciledLeader, IntRanges unreadySites, IntRanges connectedSites) {
        IntRanges expiredSites = trackOutages(unreadySites.subtract(connectedSites));
        CatalogSnapshot current = log.getTable().findCatalog().orElse(null);
        if (!isReconciledLeader || current == null || !pendingCommit.isDone()) {
            readySinceNanos = System.nanoTime();
            return;
        }
        SchemaChange.Result change = SchemaChange.addHiddenDates(current);
        if (change.steps().isEmpty()) {
            return;
        }
        IntRanges awaitedSites = unreadySites.subtract(expiredSites).union(catalog.getUnreportedSites());
        if (isLostInRestore(current, change.catalog())) {
            commitChange(change);
        } else if (!awaitedSites.isEmpty()) {
            readySinceNanos = System.nanoTime();
            if (!awaitedSites.equals(loggedSites)) {
                loggedSites = awaitedSites;
                LOG.info(
                        "The hidden dates wait for sites that are offline or stalled, lack a table or column, or have a later schema: site_ids={}",
                        awaitedSites.stream()
                                .limit(MAX_LOGGED_SITE_COUNT)
                                .boxed()
                                .toList());
            }
        } else if (System.nanoTime() - readySinceNanos >= READY_DURATION.toNanos()) {
            commitChange(change);
        }
    }

    /** Returns the sites that have been offline for longer than {@link #siteHistory}. A follower counts too, in case it becomes the leader. */
    private IntRanges trackOutages(IntRanges offlineSites) {
        long nowNanos = System.nanoTime();
        offlineSinceNanos.keySet().removeIf(siteId -> !offlineSites.contains(siteId));
        offlineSites.stream().forEach(siteId -> offlineSinceNanos.putIfAbsent(siteId, nowNanos));
        return IntRanges.from(offlineSinceNanos.entrySet().stream()
                .filter(entry -> Duration.ofNanos(nowNanos - entry.getValue()).compareTo(siteHistory) > 0)
                .mapToInt(Map.Entry::getKey));
    }

    /** Returns whether a site has applied {@code converted} already, and so serves the tables only under their new names. */
    private boolean isLostInRestore(CatalogSnapshot current, CatalogSnapshot converted) {
        return !catalog.getUnreportedSites().isEmpty()
                && catalog.findSiteCatalog(current)
                        .filter(siteCatalog -> siteCatalog.descendsFrom(converted.computeId()))
                        .isPresent();
    }

    private void commitChange(SchemaChange.Result change) {
        LOG.info("Changing the schema: steps={}", change.steps());
        pendingCommit = log.append(new Command.ChangeCatalog(change.catalog()));
    }
}
