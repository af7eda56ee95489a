package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.table.ChangeLog;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.Compaction;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.aggregate.AggregateRevision;
import dev.carpool.hub.aggregate.AggregateRevision.Description;
import dev.carpool.hub.aggregate.SiteAggregates.LastRead;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.storage.segment.Segment;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one site's change logs and aggregates bounded, and drops damaged data. */
public final class SiteMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(SiteMaintenance.class);
    private static final Duration TRIM_INTERVAL = Duration.ofMinutes(1);

    /** A longer log is kept only as far back as queries read, or as an outage requires. */
    private static final long MAX_LOG_ROWS = 262_144;

    /** A log above this multiple of {@link LogBudget#getTrimBytes} keeps no held version, since its table would soon be dropped. */
    private static final int MAX_HELD_LOG_FACTOR = 2;

    private static final int MAX_AGGREGATE_COUNT = 4096;

    /** A site keeps its changes for some hours only, so an idle hub still reads them at this interval. */
    private static final long MAX_IDLE_MICROS = TimeUnit.HOURS.toMicros(1);

    private final Catalog catalog;
    private final StoreSettings settings;
    private final SiteGateway gateway;
    private final WorkerPool workers;
    private final StoreClock clock;
    private final LogBudget logBudget;
    private final SiteStore site;
    private long trimmedNanos;

    @GuardedBy("this")
    private Set<Long> verifiedIds = Set.of();

    @GuardedBy("this")
    private Set<Long> checksummedIds = Set.of();

    SiteMaintenance(
            Catalog catalog,
            StoreSettings settings,
            SiteGateway gateway,
            WorkerPool workers,
            StoreClock clock,
            LogBudget logBudget,
            SiteStore site) {
        this.catalog = catalog;
        this.settings = settings;
        this.gateway = gateway;
        this.workers = workers;
        this.clock = clock;
        this.logBudget = logBudget;
        this.site = site;
        this.trimmedNanos = clock.getNanos();
    }

    /** Runs one pass. Calls must not overlap. */
    void maintainSite(boolean isPrimary, HeldVersions held) {
        try {
            site.dropCorruptSegments();
            compactSite(isPrimary, held);
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
                throw e;
            }
            dropDamagedData();
        }
    }

    /** One damaged segment casts doubt on the others, so this checks all checksums, and that the logs fit the segments. */
    public synchronized void dropDamagedData() {
        Map<Long, Segment> segments = site.getState().getSegmentsById();
        // Many reads fail at once, and one check serves them all.
        if (verifiedIds.containsAll(segments.keySet())
                && segments.values().stream().noneMatch(Segment::isCorrupt)) {
            return;
        }
        segments.values().forEach(SiteMaintenance::isIntact);
        site.dropCorruptSegments();
        SiteState state = site.getState();
        state.tables().forEach((table, replica) -> {
            try {
                replica.verifyChanges(catalog.getTable(table), state.headVersion());
            } catch (CarpoolException e) {
                LOG.error(
                        "Dropping a table whose log does not fit its segments: site_id={}, table={}",
                        site.siteId,
                        table,
                        e);
                site.update(current -> current.updateTable(table, _ -> TableReplica.EMPTY));
            }
        });
        verifiedIds = Set.copyOf(segments.keySet());
    }

    /** Drops the segments that fail a checksum, and reads each segment for that only once. */
    public synchronized void verifyChecksums() {
        Map<Long, Segment> segments = site.getState().getSegmentsById();
        Set<Long> skippedIds = checksummedIds;
        segments.values().stream()
                .filter(segment -> !skippedIds.contains(segment.getId()))
                .forEach(SiteMaintenance::isIntact);
        site.dropCorruptSegments();
        segments.values().removeIf(Segment::isCorrupt);
        checksummedIds = Set.copyOf(segments.keySet());
    }

    static boolean isIntact(Segment segment) {
        try {
            segment.verify();
            return true;
        } catch (CarpoolException e) {
            LOG.debug("A segment is damaged: {}", e.getMessage());
            return false;
        }
    }

    /** A standby changes no segment, since it gets the new ones from the hub that follows the site. */
    private void compactSite(boolean isPrimary, HeldVersions held) {
        if (!gateway.isConnected(site.siteId)) {
            return;
        }
        long latestVersion = gateway.getLatestCommitVersion();
        if (isPrimary
                && !site.getState().tables().isEmpty()
                && latestVersion - site.getState().headVersion() > MAX_IDLE_MICROS) {
            WorkerPool.await(site.confirmVersion(latestVersion, List.of()));
        }
        boolean isTrimDue = clock.hasElapsed(trimmedNanos, TRIM_INTERVAL);
        if (isTrimDue) {
            site.misses.advanceTime(Duration.ofNanos(clock.getNanos() - trimmedNanos), settings.missHalfLife());
            trimmedNanos = clock.getNanos();
            removeObsoleteAggregates(site.getState());
            site.getState().aggregates().releaseUnheldVersions(held);
        }
        for (TableSchema table : site.isFollowingSite() ? catalog.tables() : List.<TableSchema>of()) {
            compactTable(table);
            if (isTrimDue || isLong(site.getState().getTable(table.name()).getLog())) {
                trimLog(table, held.getOldestVersion());
            }
        }
    }

    private void compactTable(TableSchema table) {
        for (int count = site.getState().getTable(table.name()).getSegments().size(); count > 0; count--) {
            SiteState state = site.getState();
            TableReplica replica = state.getTable(table.name());
            ColumnSegment segment = Compaction.selectSegment(
                            table,
                            replica,
                            state.headVersion(),
                            settings.segmentRowCount(),
                            logBudget.getTrimBytes() / 4)
                    .orElse(null);
            if (segment == null) {
                return;
            }
            List<ColumnSegment> rewritten = workers.call(
                    segment.getRows().getRowCount(),
                    () -> Compaction.rewriteSegment(
                            table, replica, segment, state.headVersion(), settings.segmentRowCount()));
            // While the old segment is in the state, the log has all changes after its version, and so after the new
            // one's.
            site.update(current -> current.updateTable(
                    table.name(),
                    latest -> latest.getSegments().contains(segment) ? latest.putSegments(rewritten) : latest));
            Metrics.counter("carpool.store.compactions").increment();
        }
    }

    private boolean isLong(ChangeLog log) {
        return log.getRowCount() > MAX_LOG_ROWS || log.getDecodedBytes() > logBudget.getTrimBytes();
    }

    /** A query's aggregates can be older than an outage, so the history counts back from heldVersion. */
    private void trimLog(TableSchema table, long heldVersion) {
        site.update(state -> state.updateTable(table.name(), replica -> {
            long trimBytes = logBudget.getTrimBytes();
            long historyMicros = TimeUnit.MICROSECONDS.convert(settings.history());
            long startVersion = Math.min(
                    state.headVersion() - (isLong(replica.getLog()) ? 0 : historyMicros), site.getOldestReadVersion());
            if (replica.getLog().getDecodedBytes() <= MAX_HELD_LOG_FACTOR * trimBytes) {
                startVersion = Math.min(startVersion, heldVersion - historyMicros);
            }
            if (replica.getLog().getDecodedBytes() > trimBytes) {
                site.recordDiscardedChanges(table.name(), startVersion);
                return replica.trimLog(table, startVersion);
            }
            return replica.trimLog(table, Math.min(startVersion, site.getOldestTransferVersion()));
        }));
    }

    /** Removes the aggregates that columns have replaced, those of dropped columns, and the least recently read. */
    private void removeObsoleteAggregates(SiteState state) {
        List<LastRead> usages = new ArrayList<>(state.aggregates().getUsages());
        usages.sort(Comparator.comparingLong(usage -> trimmedNanos - usage.readNanos()));
        Set<AggregateRevision> obsolete = new HashSet<>();
        for (int index = 0; index < usages.size(); index++) {
            Description description = usages.get(index).revision().description;
            if (index - obsolete.size() >= MAX_AGGREGATE_COUNT
                    || !description.definition().isCurrent(catalog)
                    || state.findMissingDates(
                                    ColumnDemand.of(description.definition(), catalog),
                                    description.servedDates(),
                                    state.headVersion())
                            .isEmpty()) {
                obsolete.add(usages.get(index).revision());
            }
        }
        state.aggregates().removeRevisions(obsolete::contains);
    }
}
