package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.SiteLink;
import dev.carpool.storage.Database;
import dev.carpool.storage.EvaluationErrors;
import dev.carpool.storage.replica.HistorySchema;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ChangeReport.TableReport;
import dev.carpool.transport.protocol.ReferenceLayout;
import dev.carpool.transport.protocol.ReferenceProjection;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A hub's copy of all reference tables of one incarnation of site 0, readable from baseVersion to toVersion. Readers
 * need no lock. The caller serializes updates.
 */
final class ReferenceCopy {
    /** A copy is on the heap up to three times while it is received, or sent to another hub. */
    static final long MAX_TRANSFER_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** The hubs' own format compresses less, and the tables may have grown since they were copied. */
    private static final long MAX_EXPORT_BYTES = MAX_TRANSFER_BYTES * 3 / 2;

    private final Database database;
    private final CatalogSnapshot catalog;
    private final ReferenceLayout layout;
    private final long incarnation;
    private final Map<String, HistoryTable> tables = new LinkedHashMap<>();
    private final Map<ReferenceProjection, NavigableSet<Long>> changeVersions =
            new TreeMap<>(Comparator.comparing(ReferenceProjection::table)
                    .thenComparing(projection -> projection.columns().getLast()));
    private volatile long baseVersion;
    private volatile long toVersion;
    private volatile MergeIntervals merges = MergeIntervals.EMPTY;

    /** Complete exports start no earlier than this, since the history before it has been too large. */
    private volatile long minExportVersion;

    /** {@code baseVersion} is that of a complete copy, or 0 for changes. */
    record Export(long baseVersion, List<TableReport> tables) {}

    /** Creates empty tables, which the first {@link #applyReport} fills. */
    ReferenceCopy(
            Database database,
            HistorySchema schema,
            CatalogSnapshot catalog,
            ReferenceLayout layout,
            long incarnation,
            long baseVersion) {
        this.layout = layout;
        this.database = database;
        this.catalog = catalog;
        this.incarnation = incarnation;
        this.baseVersion = baseVersion;
        for (TableSchema table : catalog.tables()) {
            if (table.isReference()) {
                tables.put(table.name(), database.call(connection -> schema.createTable(connection, table.columns())));
                table.columns()
                        .forEach(column -> changeVersions.put(
                                getChangeUnit(table.name(), column.name()),
                                new ConcurrentSkipListSet<>(Set.of(baseVersion))));
            }
        }
    }

    long getIncarnation() {
        return incarnation;
    }

    CatalogSnapshot getCatalog() {
        return catalog;
    }

    ReferenceLayout getLayout() {
        return layout;
    }

    long getBaseVersion() {
        return baseVersion;
    }

    long getToVersion() {
        return toVersion;
    }

    MergeIntervals getMerges() {
        return merges;
    }

    Collection<HistoryTable> getTables() {
        return tables.values();
    }

    HistoryTable getTable(String name) {
        return requireCopied(tables.get(name), name);
    }

    /** Returns the last version, at most {@code version}, that may have changed a column or the set of keys. */
    long getLastChangeVersion(String table, String column, long version) {
        Long changeVersion = requireCopied(changeVersions.get(getChangeUnit(table, column)), table)
                .floor(version);
        return changeVersion == null ? version : changeVersion;
    }

    long getLastChangeVersion(ReferenceProjection projection, long version) {
        return projection.columns().stream()
                .mapToLong(column -> getLastChangeVersion(projection.table(), column, version))
                .max()
                .orElseThrow();
    }

    /** Returns each column's last change up to a base version, which an exported copy does not show. */
    List<Long> getBaseChangeVersions(long version) {
        return changeVersions.values().stream()
                .map(versions -> Objects.requireNonNullElse(versions.floor(version), version))
                .toList();
    }

    /** Restores these before any report. A site that holds a column which has long been unchanged then needs no new copy. */
    void restoreBaseChangeVersions(List<Long> baseChangeVersions) {
        Iterator<Long> restored = baseChangeVersions.iterator();
        for (NavigableSet<Long> versions : changeVersions.values()) {
            versions.clear();
            versions.add(restored.next());
        }
    }

    /** Returns the first version after {@code version} that changed any table, or Long.MAX_VALUE. */
    long getNextChangeVersion(long version) {
        return changeVersions.values().stream()
                .map(versions -> versions.higher(version))
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .orElse(Long.MAX_VALUE);
    }

    /** Throws if site 0 followed its database without one of some tables at {@code version}. */
    void checkFollowed(Set<String> tableNames, long version) {
        MergeIntervals current = merges;
        if (current.byTable().isEmpty()) {
            return;
        }
        List<String> names = tableNames.stream()
                .flatMap(name -> getCatalog().findTable(name).stream())
                .map(TableSchema::declaredName)
                .toList();
        OptionalLong startVersion = names.stream()
                .flatMap(name -> current.getTableMerges(name).findInterval(version).stream())
                .filter(interval -> interval.endVersion() > toVersion)
                .mapToLong(MergeIntervals.Interval::startVersion)
                .min();
        if (startVersion.isPresent()) {
            throw new SitesUnavailableException(IntRanges.of(SiteLink.REFERENCE_SITE_ID), startVersion.getAsLong());
        }
        current.checkReadable(SiteLink.REFERENCE_SITE_ID, names::stream, version, Long.MAX_VALUE);
    }

    /** Atomically applies the part of a report that is after toVersion. The report must not start after toVersion. */
    void applyReport(ChangeReport report, long newToVersion) {
        if (newToVersion <= toVersion) {
            return;
        }
        if (!report.tables().isEmpty()) {
            database.runInTransaction(connection -> {
                for (TableReport table : report.tables()) {
                    getTable(table.table()).applyChanges(connection, table.chunks(), toVersion);
                    addChangeVersions(connection, table.table(), newToVersion);
                }
            });
        }
        merges = merges.union(report.merges());
        toVersion = newToVersion;
    }

    /**
     * Returns the signed rows of all tables up to laterVersion: the changes after fromVersion or, if that is before
     * baseVersion, a complete copy.
     */
    ChangeReport exportReport(long fromVersion, long laterVersion, long latestCommitVersion, long omittedAgeMs) {
        Export export = exportWithinLimit(fromVersion, laterVersion, MAX_EXPORT_BYTES);
        return new ChangeReport(
                latestCommitVersion,
                omittedAgeMs,
                export.baseVersion(),
                layout,
                export.tables(),
                merges.selectFrom(fromVersion));
    }

    /** Returns a complete copy at a readable version, without earlier or later changes. */
    ChangeReport exportSnapshot(long version, long latestCommitVersion, long omittedAgeMs) {
        Export export = exportTables(0, version, version, MAX_EXPORT_BYTES);
        return new ChangeReport(latestCommitVersion, omittedAgeMs, version, layout, export.tables(), merges);
    }

    /** Falls back on a copy without history if the rows exceed {@code maxBytes} or DuckDB's memory. */
    Export exportWithinLimit(long fromVersion, long laterVersion, long maxBytes) {
        long oldestVersion = baseVersion;
        long copyVersion =
                fromVersion < oldestVersion ? Math.max(oldestVersion, Math.min(minExportVersion, laterVersion)) : 0;
        try {
            return exportTables(fromVersion, copyVersion, laterVersion, maxBytes);
        } catch (CarpoolException e) {
            long lastChangeVersion =
                    getBaseChangeVersions(laterVersion).stream().reduce(oldestVersion, Math::max);
            if (copyVersion >= lastChangeVersion || !EvaluationErrors.dependsOnInput(e)) {
                throw e;
            }
            Export snapshot = exportTables(fromVersion, lastChangeVersion, laterVersion, maxBytes);
            minExportVersion = lastChangeVersion;
            return snapshot;
        }
    }

    private Export exportTables(long fromVersion, long copyVersion, long laterVersion, long maxBytes) {
        Map<String, TableReport> reports = new LinkedHashMap<>();
        AtomicLong byteCount = new AtomicLong();
        exportChunks(fromVersion, copyVersion, laterVersion, (table, chunk) -> {
            if (byteCount.addAndGet(chunk.length) > maxBytes) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "The compressed reference tables exceed %d MiB. Give the hubs a larger heap"
                                .formatted(maxBytes >> 20));
            }
            reports.computeIfAbsent(table, _ -> new TableReport(table, IntRanges.ALL, new ArrayList<>()))
                    .chunks()
                    .add(chunk);
        });
        return new Export(copyVersion, List.copyOf(reports.values()));
    }

    /**
     * Streams signed rows up to laterVersion, with their table's name. They are neither grouped nor sorted, so the memory
     * that this needs does not grow with the history.
     *
     * @param copyVersion the version of the complete copy that precedes the changes, or 0 for the changes after fromVersion
     */
    void exportChunks(long fromVersion, long copyVersion, long laterVersion, BiConsumer<String, byte[]> consumer) {
        if (copyVersion != 0 || getNextChangeVersion(fromVersion) <= laterVersion) {
            tables.forEach((name, table) -> HistoryTable.exportRows(
                    database,
                    "FROM "
                            + (copyVersion == 0
                                    ? table.getChangesSql(fromVersion, laterVersion)
                                    : HistoryTable.getCopySql(
                                            table.getSnapshotSql(copyVersion),
                                            copyVersion,
                                            table.getChangesSql(copyVersion, laterVersion))),
                    catalog.getTable(name).columns(),
                    Compression.FAST,
                    chunk -> consumer.accept(name, chunk)));
        }
    }

    /**
     * Makes the versions before oldestVersion unreadable. Their rows are deleted by the next call, so that running
     * queries can finish.
     */
    void pruneHistory(long oldestVersion) {
        tables.values().forEach(table -> table.pruneHistory(database, baseVersion));
        for (NavigableSet<Long> versions : changeVersions.values()) {
            versions.headSet(Objects.requireNonNull(versions.floor(baseVersion)))
                    .clear();
        }
        baseVersion = oldestVersion;
    }

    private void addChangeVersions(Connection connection, String table, long newToVersion) throws SQLException {
        for (Map.Entry<ReferenceProjection, NavigableSet<Long>> entry : changeVersions.entrySet()) {
            if (entry.getKey().table().equals(table)) {
                entry.getValue()
                        .addAll(getTable(table)
                                .listChangeVersions(
                                        connection,
                                        entry.getKey().getColumnSchemas(catalog),
                                        Math.max(toVersion, baseVersion),
                                        newToVersion));
            }
        }
    }

    private static <T> T requireCopied(@Nullable T value, String table) {
        if (value == null) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "The schema of reference table %s has changed".formatted(table));
        }
        return value;
    }

    /** Without a primary key, no row has an identity, so any change counts for every column. */
    private ReferenceProjection getChangeUnit(String tableName, String column) {
        TableSchema table = catalog.getTable(tableName);
        return table.primaryKey().isEmpty()
                ? new ReferenceProjection(
                        tableName,
                        table.columns().stream().map(ColumnSchema::name).toList())
                : ReferenceProjection.createForColumn(table, column);
    }
}
