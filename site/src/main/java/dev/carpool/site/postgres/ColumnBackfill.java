package dev.carpool.site.postgres;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.ColumnStates.Status;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.AbsentTables;
import dev.carpool.storage.Database;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.version.ColumnFiller;
import dev.carpool.storage.version.VersionedStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the columns that the site and its source have in common for the first time, while the stream continues. The
 * stream carries their values for the rows that it writes, so the backfill only fills the other rows.
 */
final class ColumnBackfill {
    private static final int MAX_BATCH_BYTES = 16 << 20;
    private static final int VALUE_OVERHEAD_BYTES = 64;
    /** One snapshot reads at most this many blocks of all leaves together: 32 MiB, at PostgreSQL's default block size. */
    private static final int MAX_PASS_BLOCK_COUNT = 4096;

    private final VersionedStore store;
    private final ColumnFiller filler;
    private final SourceState sourceState;
    private final Absences absences;
    private final SourceCatalog catalog;
    private final int siteId;
    private final BooleanSupplier isSessionEnded;

    ColumnBackfill(
            VersionedStore store,
            SourceState sourceState,
            Absences absences,
            SourceCatalog catalog,
            int siteId,
            BooleanSupplier isSessionEnded) {
        this.store = store;
        this.filler = store.createColumnFiller();
        this.sourceState = sourceState;
        this.absences = absences;
        this.catalog = catalog;
        this.siteId = siteId;
        this.isSessionEnded = isSessionEnded;
    }

    /** Records which columns the source has. It runs before the stream, which writes placeholders for the others. */
    void updateStatuses(SourceZone zone) {
        for (SourceTable table : catalog.tables()) {
            TableSchema schema = table.schema();
            List<ColumnSchema> missingColumns = table.getMissingColumns();
            for (ColumnSchema column : schema.columns()) {
                Status status = getStatus(schema, column);
                if (missingColumns.contains(column)) {
                    updateMissingColumn(schema, column, status);
                } else if (zone.findUnknownColumns(table).contains(column) && !Preflight.isRequired(schema, column)) {
                    filler.setStatus(schema.name(), column.name(), Status.UNKNOWN_ZONE);
                } else if (status != Status.FILLED) {
                    if (status == Status.DEFAULTED) {
                        sourceState.lastDefaultedVersions.put(
                                List.of(schema.name(), column.name()), store.getLatestCommitVersion());
                    }
                    filler.setStatus(schema.name(), column.name(), Status.PENDING);
                }
            }
        }
        BackfillProgress progress = sourceState.backfillProgress;
        if (progress != null
                && catalog.findTable(table -> progress.tryResume(table, getPendingColumns(table)))
                        .isEmpty()) {
            discardProgress();
        }
    }

    boolean isPending(TableSchema table, ColumnSchema column) {
        return getStatus(table, column) == Status.PENDING;
    }

    /** Without a key, a value cannot be assigned to its row. */
    boolean needsCompleteRepair(SourceTable table) {
        return table.schema().primaryKey().isEmpty()
                && !getPendingColumns(table).isEmpty();
    }

    boolean hasWork() {
        return !getPendingStates().isEmpty();
    }

    private List<ColumnStates.State> getPendingStates() {
        return store.getColumnStates().getStates(Status.PENDING).stream()
                .filter(state -> !sourceState.suspendedTables.containsKey(state.table()))
                .toList();
    }

    /** Makes every pending table and column readable. It needs the session's stream to be running. */
    void run(Connection source, String publication) throws SQLException {
        // The first heartbeat follows the session's repair, which reads added tables and tables without a key.
        awaitVersion();
        for (ColumnStates.State state : getPendingStates()) {
            if (state.column().equals(ColumnStates.ROWS)
                    || catalog.findTable(table -> table.schema().name().equals(state.table()))
                            .isEmpty()) {
                filler.markReadable(state.table(), state.column(), Status.FILLED, catalog.readMicros());
            }
        }
        for (SourceTable table : catalog.tables()) {
            TableSchema schema = table.schema();
            table.getMissingColumns().stream()
                    .filter(column -> isPending(schema, column))
                    .forEach(column ->
                            filler.markReadable(schema.name(), column.name(), Status.DEFAULTED, catalog.readMicros()));
            List<ColumnSchema> columns = getPendingColumns(table);
            if (!columns.isEmpty() && !schema.primaryKey().isEmpty()) {
                fillColumns(source, table, columns, publication);
            }
            columns.forEach(column -> markFilled(schema, column));
        }
    }

    /**
     * A column whose default was served keeps its earlier versions if every row has turned out to have that value. Of a
     * row that changed before the comparison, the earlier value is unknown. A table without a key was merged instead.
     */
    private void markFilled(TableSchema table, ColumnSchema column) {
        Long defaultedVersion = sourceState.lastDefaultedVersions.remove(List.of(table.name(), column.name()));
        if (hasFirstVersion(table, column)
                && defaultedVersion != null
                && (table.primaryKey().isEmpty() || !filler.hasRemovedRows(table.name(), defaultedVersion))) {
            filler.setStatus(table.name(), column.name(), Status.FILLED);
        } else {
            filler.markReadable(table.name(), column.name(), Status.FILLED, catalog.readMicros());
        }
    }

    private boolean hasFirstVersion(TableSchema table, ColumnSchema column) {
        return store.getColumnStates().getState(table.name(), column.name()).firstVersion() != ColumnStates.NO_VERSION;
    }

    /** A missing column may have another name at the source, so it gets its default only if its absence is allowed. */
    private void updateMissingColumn(TableSchema table, ColumnSchema column, Status status) {
        String name = AbsentTables.getName(table, column);
        boolean hasValue = column.defaultValue() != null
                || (absences.isDeclared(name) && column.isNullable() && column.defaultError() == null);
        if (!hasValue || !absences.isAllowed(name)) {
            filler.setStatus(table.name(), column.name(), Status.MISSING);
        } else if (status != Status.DEFAULTED) {
            filler.setStatus(table.name(), column.name(), Status.PENDING);
            filler.fillConstant(table, column, new RowParser(table, siteId).getOmittedValue(column));
            // The stream may still have commits from before a drop. Then the column waits for run.
            if (hasFirstVersion(table, column)
                    && !SourcePosition.hasHadColumn(
                            store.getApplier().getSourcePosition().orElseThrow(), table, column)) {
                filler.setStatus(table.name(), column.name(), Status.DEFAULTED);
            }
        }
    }

    private void fillColumns(Connection source, SourceTable table, List<ColumnSchema> columns, String publication)
            throws SQLException {
        BackfillProgress progress = sourceState.backfillProgress;
        if (progress == null || !progress.isOfTable(table)) {
            progress = new BackfillProgress(table, columns, filler.trackInheritedKeys(table.schema(), columns));
            sourceState.backfillProgress = progress;
        }
        // A row changes its block only through an update, which the stream carries.
        List<Long> blockCounts = readBlockCounts(source, table);
        while (!progress.hasReadAllBlocks) {
            long startBlock = progress.nextBlock;
            long leafCount =
                    blockCounts.stream().filter(count -> count > startBlock).count();
            long endBlock = startBlock + Math.ceilDiv(MAX_PASS_BLOCK_COUNT, Math.max(1, leafCount));
            boolean isLast = blockCounts.stream().allMatch(count -> count <= endBlock);
            String blocksSql = "ctid >= '(%d,0)'".formatted(startBlock)
                    + (isLast ? "" : " AND ctid < '(%d,0)'".formatted(endBlock));
            runPass(source, table, columns, blocksSql, publication);
            progress.nextBlock = endBlock;
            progress.hasReadAllBlocks = isLast;
        }
        do {
            if (!progress.keys.isEmpty()) {
                runPass(source, table, columns, getKeysSql(table, progress.keys), publication);
            }
            progress.keys = progress.inheritedKeys.takeKeys();
        } while (!progress.keys.isEmpty());
        discardProgress();
    }

    private void discardProgress() {
        filler.stopTracking();
        sourceState.backfillProgress = null;
    }

    /** Returns the pending columns that the source has. */
    private List<ColumnSchema> getPendingColumns(SourceTable table) {
        return table.schema().columns().stream()
                .filter(column -> isPending(table.schema(), column)
                        && !table.getMissingColumns().contains(column))
                .toList();
    }

    /** Returns the size of each leaf. */
    private static List<Long> readBlockCounts(Connection source, SourceTable table) throws SQLException {
        return Database.query(
                source,
                "SELECT pg_relation_size(leaf::oid) / current_setting('block_size')::int FROM unnest(?::bigint[]) leaf",
                row -> row.getLong(1),
                (Object) table.relation().leaves().keySet().toArray(Long[]::new));
    }

    /**
     * The snapshot is taken after maxVersion, and the stream passes it before any row is filled. So a row that still has
     * a version up to maxVersion is the same row as in the snapshot.
     */
    private void runPass(
            Connection source, SourceTable table, List<ColumnSchema> columns, String conditionSql, String publication)
            throws SQLException {
        TableSchema schema = table.schema();
        long maxVersion = awaitVersion();
        source.setAutoCommit(false);
        // A table that was rewritten after the snapshot looks empty, so the lock comes first.
        Database.execute(
                source,
                "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; LOCK TABLE %s IN ACCESS SHARE MODE"
                        .formatted(table.getQualifiedSqlName()));
        catalog.readUnchanged(source, publication);
        awaitVersion();

        TableSchema projection = new TableSchema(
                schema.declaredName(),
                Stream.concat(schema.primaryKey().stream().map(schema::getColumn), columns.stream())
                        .toList(),
                schema.primaryKey(),
                schema.siteColumn());
        List<List<@Nullable String>> batch = new ArrayList<>();
        long[] batchBytes = {0};
        new TableReader(source, siteId, _ -> {})
                .readRows(new SourceTable(projection, table.relation()), conditionSql, row -> {
                    batch.add(row);
                    row.forEach(value -> batchBytes[0] += VALUE_OVERHEAD_BYTES + (value == null ? 0 : value.length()));
                    if (batchBytes[0] >= MAX_BATCH_BYTES) {
                        filler.fillRows(schema, columns, batch, maxVersion);
                        batch.clear();
                        batchBytes[0] = 0;
                    }
                });
        source.setAutoCommit(true);
        filler.fillRows(schema, columns, batch, maxVersion);
    }

    /** Returns a condition that selects at least the rows with the given keys. */
    private static String getKeysSql(SourceTable table, Set<List<@Nullable String>> keys) {
        List<ColumnSchema> keyColumns = table.schema().primaryKey().stream()
                .map(table.schema()::getColumn)
                .toList();
        return IntStream.range(0, keyColumns.size())
                .filter(index -> table.findColumn(keyColumns.get(index)).isPresent())
                .mapToObj(index -> " AND %s IN (%s)"
                        .formatted(
                                SqlText.quoteIdentifier(keyColumns.get(index).declaredName()),
                                keys.stream()
                                        .map(key -> SqlText.quoteLiteral(Objects.requireNonNull(key.get(index))))
                                        .distinct()
                                        .collect(Collectors.joining(", "))))
                .collect(Collectors.joining("", "true", ""));
    }

    private long awaitVersion() {
        sourceState.heartbeats.awaitCommits(isSessionEnded);
        store.flush();
        return store.getLatestCommitVersion();
    }

    private Status getStatus(TableSchema table, ColumnSchema column) {
        return store.getColumnStates().getState(table.name(), column.name()).status();
    }
}
