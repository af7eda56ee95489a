package dev.carpool.site.segment;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of a site's tables as segments, from which its scans read. The store is the system of record, so anything here
 * can be discarded and built again. One thread at a time calls {@link #runMaintenance}; the other methods are thread-safe.
 */
public final class SiteSegments {
    private static final Logger LOG = LoggerFactory.getLogger(SiteSegments.class);

    private final TableMaintenance.Context context;
    private final VersionedStore store;
    private final Path directory;
    private final Runnable maintenanceTrigger;
    private final Map<String, TableHolder> holders = new ConcurrentHashMap<>();
    private final Map<String, TableMaintenance> maintenances = new HashMap<>();
    private volatile Map<String, TableStatistics> statistics = Map.of();

    /** {@code directory} holds only segments. {@code isBusy} tells whether queries need the site's cores. */
    public record Options(Catalog catalog, Path directory, SegmentLimits limits, BooleanSupplier isBusy) {}

    /** {@code maintenanceTrigger} asks for an early call of {@link #runMaintenance}, and must not block. */
    public SiteSegments(Database database, VersionedStore store, Options options, Runnable maintenanceTrigger) {
        this.context = new TableMaintenance.Context(database, options.catalog(), options.limits(), options.isBusy());
        this.store = store;
        this.directory = options.directory();
        this.maintenanceTrigger = maintenanceTrigger;
        TableFiles.createIdsTable(database);
    }

    /**
     * Returns a table that is readable at all versions between two, on {@link SegmentedTable#getDates}. It returns
     * nothing if the segments lack one of the columns, or the changes since the earlier version are too many.
     *
     * @param reader pins earlierVersion
     */
    public Optional<SegmentedTable> openTable(
            StoreReader reader, String name, Collection<String> columns, long earlierVersion, long laterVersion) {
        TableSchema schema = store.getCatalog().getTable(name);
        Optional<SegmentedTable> table = findIdentity(reader, schema)
                .filter(identity -> columns.stream()
                        .allMatch(column -> column.equals(schema.siteColumn())
                                || identity.getColumnNames().contains(column)))
                .flatMap(identity -> getHolder(name).openTable(reader, identity, schema, earlierVersion, laterVersion));
        if (getHolder(name).takeMaintenanceRequest()) {
            maintenanceTrigger.run();
        }
        return table;
    }

    /** Returns a table as it was last used, for estimates. It never blocks. */
    public Optional<SegmentedTable> findTable(String name) {
        return Optional.ofNullable(holders.get(name)).flatMap(TableHolder::findCurrent);
    }

    /** Returns a table's statistics as of the last maintenance, without blocking. */
    public Optional<TableStatistics> findStatistics(String name) {
        return Optional.ofNullable(statistics.get(name));
    }

    /** Discards what a read has found damaged, or all partitions if they and the log contradict each other. */
    public void discardDamaged(SegmentedTable damaged) {
        LOG.warn("Building the damaged segments of table={} again", damaged.identity.table());
        getHolder(damaged.identity.table()).discardDamaged(damaged);
        maintenanceTrigger.run();
    }

    /** Brings all tables up to the latest commit, and builds their partitions in turn, the latest dates first. */
    public void runMaintenance() {
        if (store.getHealth().findUnavailableReason().isPresent()) {
            return;
        }
        statistics = store.getStatistics();
        List<String> names = store.getCatalog().tables().stream()
                .filter(table -> !table.isReference() && statistics.containsKey(table.name()))
                .map(TableSchema::name)
                .toList();
        holders.keySet().retainAll(names);
        maintenances.keySet().retainAll(names);
        try {
            TableFiles.deleteOtherTables(directory, names);
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
        maintenances.values().forEach(TableMaintenance::startRound);
        Set<String> failed = new HashSet<>();
        while (!Thread.currentThread().isInterrupted()) {
            boolean hasBuilt = false;
            for (String name : names) {
                try {
                    hasBuilt |= !failed.contains(name) && runStep(name);
                } catch (IOException | CarpoolException e) {
                    if (Thread.currentThread().isInterrupted()) {
                        return;
                    }
                    LOG.warn("Cannot maintain the segments of table={}: {}", name, e.toString());
                    failed.add(name);
                    findTable(name)
                            .filter(table -> table.streamSegments().anyMatch(Segment::isCorrupt))
                            .ifPresent(this::discardDamaged);
                }
            }
            if (!hasBuilt) {
                return;
            }
        }
    }

    /** Each step has its own reader, so that a long build delays neither a schema change nor a purge. */
    private boolean runStep(String name) throws IOException {
        try (StoreReader reader = store.openReader(store.getOldestVersion())) {
            TableSchema schema = store.getCatalog().getTable(name);
            TableHolder holder = getHolder(name);
            long version = reader.getAppliedVersion();
            SegmentedTable table = findIdentity(reader, schema)
                    .flatMap(identity -> holder.openTable(reader, identity, schema, Long.MAX_VALUE, version))
                    .orElse(null);
            if (table == null) {
                return false;
            }
            return maintenances
                    .compute(
                            name,
                            (_, known) -> known != null && known.identity.equals(table.identity)
                                    ? known
                                    : new TableMaintenance(context, holder, table.identity))
                    .runStep(reader, table, statistics.get(name));
        }
    }

    /** A reader that has outlived its incarnation gets none, so it cannot displace the segments of the next. */
    private Optional<TableIdentity> findIdentity(StoreReader reader, TableSchema schema) {
        return TableIdentity.find(
                        reader.getIncarnation(),
                        schema,
                        store.getColumnStates(),
                        column -> store.hasLargeValues(schema, column))
                .filter(_ -> reader.getIncarnation() == store.getIncarnation());
    }

    private TableHolder getHolder(String name) {
        return holders.computeIfAbsent(
                name,
                _ -> new TableHolder(
                        context.database(),
                        store,
                        new TableFiles(context.database(), directory, name),
                        context.limits()));
    }
}
