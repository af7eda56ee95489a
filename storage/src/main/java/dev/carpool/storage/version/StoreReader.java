package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.storage.Database;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Reads the closed versions of one incarnation, from a pinned version on. The relations that it returns are valid after
 * FROM and before an alias, and end with any hidden date. They keep their meaning under concurrent commits, until the reader is closed.
 */
public final class StoreReader implements AutoCloseable {
    /** The commit version of a changed row, a bigint. */
    public static final String VERSION_COLUMN = "$version";
    /** A bigint: 1 for an added row and -1 for a removed one. */
    public static final String WEIGHT_COLUMN = "$weight";

    private final Database database;
    private final StoreTables tables;
    private final ReaderRegistry registry;
    private final long pinnedVersion;
    private final long incarnation;
    private final long catalogVersion;

    StoreReader(Database database, StoreTables tables, ReaderRegistry registry, long pinnedVersion) {
        this.database = database;
        this.tables = tables;
        this.registry = registry;
        this.catalogVersion = tables.getCatalog().version();
        this.pinnedVersion = pinnedVersion;
        this.incarnation = tables.getState().incarnation().number();
    }

    public long getIncarnation() {
        return incarnation;
    }

    /** Returns the catalog version at which this reader was opened. */
    public long getCatalogVersion() {
        return catalogVersion;
    }

    /** Returns the table's rows at a version. */
    public String getSnapshotSql(String table, long version) {
        checkReadable(version);
        return readTable(table, stored -> stored.getSnapshotSql(version));
    }

    /** Like {@link #getSnapshotSql}, for estimates. A value that is stored outside the table has a short stand-in. */
    public String getAbridgedSnapshotSql(String table, long version) {
        checkReadable(version);
        return readTable(table, stored -> new VersionedTable(stored.getSchema()).getSnapshotSql(version));
    }

    /** Returns the imported rows that no commit has changed, in their stored order. Every version contains them. */
    public String getUnchangedRowsSql(String table) {
        return readTable(table, VersionedTable::getUnchangedRowsSql);
    }

    /** Returns at least those rows at a version that an earlier statement over {@link #getUnchangedRowsSql} lacked. */
    public String getOtherRowsSql(String table, long version) {
        checkReadable(version);
        return readTable(table, stored -> stored.getOtherRowsSql(version));
    }

    /**
     * Returns every row that a commit after fromVersion, up to toVersion, added or removed: the table's columns, then
     * {@link #VERSION_COLUMN} and {@link #WEIGHT_COLUMN}.
     */
    public String getChangesSql(String table, long fromVersion, long toVersion) {
        checkReadable(fromVersion, toVersion);
        return readTable(table, stored -> stored.getChangesSql(fromVersion, toVersion));
    }

    /**
     * Returns the signed rows that turn the snapshot at fromVersion into that at toVersion, which may be older: the
     * table's columns, then {@link #WEIGHT_COLUMN}. Rows that existed only between the two are left out.
     */
    public String getDifferenceSql(String table, long fromVersion, long toVersion) {
        checkReadable(fromVersion, toVersion);
        return readTable(table, stored -> stored.getDifferenceSql(fromVersion, toVersion));
    }

    /** Returns the version of the last applied commit, which is readable whether or not it is closed. */
    public long getAppliedVersion() {
        return tables.getState().progress().commitVersion();
    }

    /** Returns the version of the last applied commit that named the table. It may exceed the closed version. */
    public long getLastChangeVersion(String table) {
        return tables.getState().getLastChangeVersion(table);
    }

    /**
     * Returns the tables that a commit between two versions changed, each with the dates of the changed rows, or ALL if
     * it has no date column. It runs no SQL for a table without a commit after the older version.
     */
    public Map<String, IntRanges> findChangedDates(long fromVersion, long toVersion) {
        checkReadable(fromVersion, toVersion);
        long low = Math.min(fromVersion, toVersion);
        long high = Math.max(fromVersion, toVersion);
        Map<String, IntRanges> changedDates = new TreeMap<>();
        for (VersionedTable table : tables.getTables()) {
            String name = table.getSchema().name();
            if (low == high || getLastChangeVersion(name) <= low) {
                continue;
            }
            Optional<String> daySql = table.getSchema().findDateColumn().map(DateRanges::toDateSql);
            List<Integer> days = database.query(
                    "SELECT DISTINCT %s FROM %s"
                            .formatted(
                                    daySql.orElse("0"),
                                    DateRanges.addHiddenDate(table.getSchema(), table.getChangesSql(low, high))),
                    row -> row.getInt(1));
            if (!days.isEmpty()) {
                changedDates.put(
                        name,
                        daySql.isEmpty()
                                ? IntRanges.ALL
                                : IntRanges.from(days.stream().mapToInt(day -> day)));
            }
        }
        return changedDates;
    }

    @Override
    public void close() {
        registry.unregister(this);
    }

    private String readTable(String name, Function<VersionedTable, String> toSql) {
        VersionedTable table = tables.getTable(name);
        return DateRanges.addHiddenDate(table.getSchema(), toSql.apply(table));
    }

    private void checkReadable(long... versions) {
        long closedVersion = Math.max(
                registry.getClosedVersion(), tables.getState().progress().commitVersion());
        for (long version : versions) {
            if (version < pinnedVersion || version > closedVersion) {
                throw new CarpoolException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "Version is not pinned or not closed: version=%d, pinnedVersion=%d, closedVersion=%d"
                                .formatted(version, pinnedVersion, closedVersion));
            }
        }
    }
}
