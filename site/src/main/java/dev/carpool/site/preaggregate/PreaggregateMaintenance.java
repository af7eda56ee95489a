package dev.carpool.site.preaggregate;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.SiteSettings;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.Database;
import dev.carpool.storage.DuckDbThreads;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects, builds, advances, compacts and drops a site's pre-aggregates. One thread at a time calls {@link #run}. */
public final class PreaggregateMaintenance implements AutoCloseable {
    public static final String BUILDING_REASON = "The site is building its pre-aggregates";

    private static final Logger LOG = LoggerFactory.getLogger(PreaggregateMaintenance.class);
    private static final int MAX_COUNT_PER_TABLE = 12;

    /** A pre-aggregate is built once the scans that it would have served have read its table this many times. */
    private static final int BUILD_COST_IN_SCANS = 4;

    private static final Duration MIN_IDLE_TIME_FOR_EVICTION = Duration.ofHours(1);
    private static final long MAX_INTERVAL_SECONDS = 60;
    private static final long CONFIRMATION_POLL_MS = 100;
    private static final int MIN_COMPACTED_AGGREGATE_ROWS = 1000;

    private final Database database;
    private final Catalog catalog;
    private final VersionedStore store;
    private final long minRowCount;
    private final PreaggregateTables tables;
    private final Preaggregates preaggregates;
    private final KeyDependencies dependencies;
    private final Set<Long> retiredIds = ConcurrentHashMap.newKeySet();
    private final Set<TableIncarnation> finishedSelections = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            DuckDbThreads.createBuilder("site-preaggregates-").factory());
    private volatile boolean isAwaitingImport;
    private long lastId;
    private long advancedVersion;

    private record TableIncarnation(long incarnation, String table) {}

    /** Tables with fewer than {@code minRowCount} rows get no pre-aggregates. */
    public PreaggregateMaintenance(Database database, Catalog catalog, VersionedStore store, long minRowCount) {
        this.database = database;
        this.catalog = catalog;
        this.store = store;
        this.minRowCount = minRowCount;
        tables = new PreaggregateTables(database, catalog);
        preaggregates = new Preaggregates(catalog, store, tables);
        for (Preaggregate preaggregate : tables.load()) {
            preaggregates.put(preaggregate);
            lastId = Math.max(lastId, preaggregate.id());
        }
        dependencies = new KeyDependencies(database, store);
        catalog.subscribe(this::removeOutdated);
    }

    /** Removes what reads a dropped or widened column. The next round builds its replacement. */
    private void removeOutdated(Catalog current) {
        dependencies.removeOutdated(current);
        for (Preaggregate preaggregate : preaggregates.getAll()) {
            if (!preaggregate.definition().isCurrent(current)) {
                preaggregates.remove(preaggregate.id());
                retiredIds.add(preaggregate.id());
                finishedSelections.clear();
            }
        }
        preaggregates.getScannedRowsByDemand().keySet().removeIf(demand -> !demand.isCurrent(current));
    }

    public static PreaggregateMaintenance create(NodeConfig config, Database database, VersionedStore store) {
        return new PreaggregateMaintenance(
                database, config.catalog(), store, config.settings().get(SiteSettings.SITE_PREAGGREGATE_MIN_ROWS));
    }

    /** Runs a round once the import is confirmed, and then at intervals that are well within the history's retention. */
    public void start(Duration historyRetention, Runnable afterRound) {
        isAwaitingImport = store.getLatestCommitVersion() == VersionedStore.IMPORT_VERSION;
        long intervalSeconds = Math.clamp(historyRetention.toSeconds() / 4, 1, MAX_INTERVAL_SECONDS);
        scheduleRounds(intervalSeconds, afterRound);
    }

    private void scheduleRounds(long intervalSeconds, Runnable afterRound) {
        if (store.getVerifier().isProvisional()) {
            var _ = timer.schedule(
                    () -> scheduleRounds(intervalSeconds, afterRound), CONFIRMATION_POLL_MS, TimeUnit.MILLISECONDS);
        } else {
            var _ = timer.scheduleWithFixedDelay(() -> runLogged(afterRound), 0, intervalSeconds, TimeUnit.SECONDS);
        }
    }

    /** A newly imported site is not healthy before its first round ends. It serves requests all the same. */
    public Optional<String> findUnavailableReason() {
        return isAwaitingImport ? Optional.of(BUILDING_REASON) : Optional.empty();
    }

    /** Closing the database then interrupts a running round. */
    @Override
    public void close() {
        timer.shutdownNow();
    }

    public Preaggregates getPreaggregates() {
        return preaggregates;
    }

    public KeyDependencies getDependencies() {
        return dependencies;
    }

    /** Runs one round. A table that a round retires is dropped by the next, when no statement is about to read it. */
    public void run() {
        for (long id : List.copyOf(retiredIds)) {
            tables.drop(id);
            retiredIds.remove(id);
        }
        if (store.getHealth().findUnavailableReason().isPresent()) {
            return;
        }
        Map<String, TableStatistics> statistics = store.getStatistics();
        preaggregates.setStatistics(statistics);
        try (StoreReader reader = store.openReader(store.getOldestVersion())) {
            long version = statistics.keySet().stream()
                    .mapToLong(reader::getLastChangeVersion)
                    .reduce(store.getOldestVersion(), Math::max);
            preaggregates.getAll().forEach(preaggregate -> advance(preaggregate, reader, version));
            if (version > advancedVersion) {
                dependencies.advanceProofs(version);
                advancedVersion = version;
            }
            statistics.forEach((name, tableStatistics) -> {
                TableSchema table = catalog.getTable(name);
                if (tableStatistics.rowCount() >= minRowCount
                        && table.findDateColumn().isPresent()) {
                    new TableRound(reader, version, table, tableStatistics).run();
                }
            });
        }
    }

    private void runLogged(Runnable afterRound) {
        try {
            run();
            afterRound.run();
        } catch (RuntimeException e) {
            if (!timer.isShutdown()) {
                LOG.warn("The maintenance of the pre-aggregates failed", e);
            }
        }
        isAwaitingImport = false;
    }

    /** Keeps the version of each pre-aggregate within the store's history, also while its table does not change. */
    private void advance(Preaggregate preaggregate, StoreReader reader, long version) {
        try {
            if (preaggregate.incarnation() != reader.getIncarnation()) {
                retire(preaggregate);
            } else if (preaggregate.version() < version) {
                preaggregates.put(tables.advance(preaggregate, reader, version));
            }
        } catch (CarpoolException e) {
            LOG.warn("Dropping pre-aggregate id={}, which cannot reach version={}", preaggregate.id(), version, e);
            retire(preaggregate);
            finishedSelections.clear();
        }
    }

    private void retire(Preaggregate preaggregate) {
        preaggregates.remove(preaggregate.id());
        tables.unregister(preaggregate.id());
        retiredIds.add(preaggregate.id());
    }

    private final class TableRound {
        private final StoreReader reader;
        private final long version;
        private final TableSchema table;
        private final TableStatistics statistics;
        private Optional<PreaggregateBuilder> builder = Optional.empty();

        TableRound(StoreReader reader, long version, TableSchema table, TableStatistics statistics) {
            this.reader = reader;
            this.version = version;
            this.table = table;
            this.statistics = statistics;
        }

        void run() {
            TableIncarnation selection = new TableIncarnation(reader.getIncarnation(), table.name());
            if (finishedSelections.add(selection)) {
                buildInitialSet();
            }
            for (Preaggregate preaggregate : getExisting()) {
                if (preaggregate.appendedAggregateRowCount()
                        > MIN_COMPACTED_AGGREGATE_ROWS + preaggregate.baseAggregateRowCount() / 4) {
                    build(preaggregate.definition());
                    retire(preaggregate);
                }
            }
            Map<AggregateDefinition, Long> demands = preaggregates.getScannedRowsByDemand();
            Map.copyOf(demands).forEach((demand, scannedRowCount) -> {
                if (demand.source().equals(new Source.Table(table.name()))
                        && scannedRowCount >= BUILD_COST_IN_SCANS * statistics.rowCount()) {
                    demands.remove(demand);
                    buildIfSmall(demand);
                }
            });
        }

        /** A restart in the middle leaves no registered selection, and the next one builds what is missing. */
        private void buildInitialSet() {
            if (tables.isSelected(reader.getIncarnation(), table.name())
                    && !getExisting().isEmpty()) {
                return;
            }
            for (AggregateDefinition definition : new PreaggregateSelector(
                            catalog, table, statistics, getBuilder()::canStoreSums)
                    .selectDefinitions(getBuilder()::estimateSizeRatios)) {
                if (getExisting().stream()
                        .noneMatch(existing -> existing.definition().equals(definition))) {
                    build(definition);
                }
            }
            dependencies.createProof(reader, table, statistics, version);
            tables.markSelected(reader.getIncarnation(), table.name());
        }

        private void buildIfSmall(AggregateDefinition definition) {
            if (getExisting().stream()
                    .anyMatch(existing -> Rollup.fromAggregateRows(existing.definition(), definition, catalog)
                            .isPresent())) {
                return;
            }
            double sizeRatio = getBuilder()
                    .estimateSizeRatios(List.of(Set.copyOf(definition.keys())))
                    .getFirst();
            if (sizeRatio <= PreaggregateSelector.MAX_SIZE_RATIO
                    && makeRoom((long) (sizeRatio * (double) statistics.rowCount()))) {
                build(definition);
            }
        }

        /**
         * Evicts idle pre-aggregates until a new one fits. Together they have at most as many aggregate rows as the
         * table rows.
         */
        private boolean makeRoom(long aggregateRowCount) {
            while (true) {
                List<Preaggregate> existing = getExisting();
                long totalCount = existing.stream()
                        .mapToLong(Preaggregate::getAggregateRowCount)
                        .sum();
                if (existing.size() < MAX_COUNT_PER_TABLE && totalCount + aggregateRowCount <= statistics.rowCount()) {
                    return true;
                }
                Optional<Preaggregate> victim = existing.stream()
                        .max(Comparator.comparing(preaggregate -> preaggregates.getIdleTime(preaggregate.id())))
                        .filter(preaggregate ->
                                preaggregates.getIdleTime(preaggregate.id()).compareTo(MIN_IDLE_TIME_FOR_EVICTION) > 0);
                if (victim.isEmpty()) {
                    return false;
                }
                retire(victim.get());
            }
        }

        private void build(AggregateDefinition definition) {
            long startNanos = System.nanoTime();
            List<String> keys =
                    definition.keys().stream().map(Expressions::toSql).toList();
            try {
                Preaggregate built = getBuilder().build(++lastId, definition, getExisting());
                preaggregates.put(built);
                LOG.info(
                        "Built a pre-aggregate of table={} with cell_count={} in elapsed_ms={}: {}",
                        table.name(),
                        built.getAggregateRowCount(),
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                        keys);
            } catch (CarpoolException e) {
                LOG.warn("Cannot build a pre-aggregate of table={} by {}: {}", table.name(), keys, e.getMessage());
            }
        }

        private List<Preaggregate> getExisting() {
            return preaggregates.getAll().stream()
                    .filter(preaggregate -> preaggregate.getTable().equals(table.name()))
                    .toList();
        }

        private PreaggregateBuilder getBuilder() {
            if (builder.isEmpty()) {
                builder =
                        Optional.of(new PreaggregateBuilder(database, catalog, tables, reader, table.name(), version));
            }
            return builder.get();
        }
    }
}
