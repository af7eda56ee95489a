package dev.carpool.site.postgres;

import dev.carpool.core.catalog.TableSchema;
import dev.carpool.site.postgres.RepairPlanner.TableRepair;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.Change;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Replaces parts of tables without a new incarnation. One commit of the store applies, in this order: the stream's
 * transactions that {@code snapshot} shows, the rows read in that snapshot, and the other transactions up to a
 * heartbeat that was written later. No version therefore has a transaction without the DDL that preceded it. The heartbeat and
 * the check of the catalog precede the read of the rows, so DDL during a long read belongs to the next repair.
 *
 * @param snapshotMicros a time after every commit that {@code snapshot} shows, on the source's clock
 */
record Repair(TransactionSnapshot snapshot, long snapshotMicros, List<TableRepair> tables) {
    /** Below PostgreSQL's deadlock_timeout, so that a deadlock with the store's DDL fails the site's transaction. */
    static final int LOCK_TIMEOUT_MS = 500;

    private static final String LOCK_SQL = "LOCK TABLE %s IN ACCESS SHARE MODE";

    /**
     * Plans the repair of the tables that changed since {@code position}. Unless there are none, {@code source} is left
     * in a transaction that has the repair's snapshot and locks.
     */
    static Repair begin(
            Connection source,
            SourcePosition position,
            SourceCatalog catalog,
            Map<String, RepairScope> tablesToRepair,
            ColumnBackfill backfill,
            String publication)
            throws SQLException, InterruptedException {
        Map<String, RepairScope> scopes = new HashMap<>(tablesToRepair);
        for (SourceTable table : catalog.tables()) {
            position.findUpgradeRepair(table)
                    .ifPresent(scope -> scopes.merge(table.schema().name(), scope, RepairScope::getWider));
        }
        List<SourceTable> changedTables = catalog.tables().stream()
                .filter(table -> scopes.containsKey(table.schema().name())
                        || backfill.needsCompleteRepair(table)
                        || !table.getFingerprint()
                                .hasSameRows(
                                        table.schema(), position.tables().get(SourcePosition.getKey(table.schema()))))
                .toList();
        if (changedTables.isEmpty()) {
            return new Repair(catalog.snapshot(), catalog.readMicros(), List.of());
        }
        for (SourceTable table : changedTables) {
            // The stream does not tell the rows of a detaching partition from others, so the snapshot must contain
            // them.
            TableBlock writers = TableBlock.findWriters(
                    source,
                    table.relation().detachingOids(),
                    "DETACH PARTITION of %s waits for an open transaction".formatted(table.getSqlName()));
            if (!writers.awaitEnd(source)) {
                throw new BlockedTablesException(Map.of(table.schema().name(), writers));
            }
        }
        source.setAutoCommit(false);
        Database.execute(
                source, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET LOCAL lock_timeout = " + LOCK_TIMEOUT_MS);
        // A table that was rewritten after the snapshot looks empty, so the locks come first.
        for (SourceTable table : changedTables) {
            lockAvailableRelations(source, table);
        }
        SourceCatalog locked = catalog.readWithoutLocks(source, publication).requireSameAs(catalog);
        RepairPlanner planner = new RepairPlanner(source, position, locked.snapshot(), backfill);
        List<TableRepair> repairs = new ArrayList<>();
        for (SourceTable table : changedTables) {
            planner.planRepair(table, scopes.get(table.schema().name())).ifPresent(repairs::add);
        }
        for (TableRepair repair : repairs) {
            if (repair.keptRowsSql() == null) {
                Database.execute(source, LOCK_SQL.formatted(repair.table().getQualifiedSqlName()));
            }
        }
        return new Repair(locked.snapshot(), locked.readMicros(), repairs);
    }

    /**
     * Locks a table with its partitions. If the store holds one of those, it locks only the root. The planner then locks the
     * leaves that it needs, and the check of the catalog finds a rewrite since the snapshot.
     */
    private static void lockAvailableRelations(Connection source, SourceTable table) throws SQLException {
        Database.execute(source, LOCK_SQL.formatted("ONLY " + table.getQualifiedSqlName()));
        Savepoint savepoint = source.setSavepoint();
        try {
            Database.execute(source, LOCK_SQL.formatted(table.getQualifiedSqlName()));
        } catch (SQLException e) {
            if (!ControlConnection.isLockTimeout(e)) {
                throw e;
            }
            source.rollback(savepoint);
        }
    }

    /**
     * Releases the locks of {@code source}, after a check through {@code other} that no DDL has changed the rows that were
     * read. The locks do not exclude all such DDL: an enum's label can be renamed, and so can a schema.
     */
    void end(Connection source, Connection other, SourceCatalog catalog, String publication) throws SQLException {
        if (!tables.isEmpty()) {
            Map<String, TableFingerprint> fingerprints =
                    catalog.readWithoutLocks(other, publication).getFingerprints();
            for (TableRepair repair : tables) {
                TableSchema schema = repair.table().schema();
                TableFingerprint before = repair.table().getFingerprint();
                TableFingerprint after = fingerprints.get(SourcePosition.getKey(schema));
                if (after == null
                        || !after.identity().equals(before.identity())
                        || !after.findChangedColumns(schema, before, false).isEmpty()) {
                    throw new SessionRestartException("PostgreSQL's catalog changed during a repair");
                }
            }
        }
        source.setAutoCommit(true);
    }

    void readRows(TableReader reader, TransactionBuffer buffer) throws SQLException {
        for (TableRepair repair : tables) {
            String name = repair.table().schema().name();
            buffer.add(List.of(
                    repair.keptRowsSql() == null
                            ? new Change(name, Change.Operation.TRUNCATE, List.of())
                            : new Change(
                                    name,
                                    Change.Operation.DELETE_WHERE,
                                    List.of("NOT (" + repair.keptRowsSql() + ")"))));
            for (String conditionSql : repair.readConditions()) {
                reader.readRows(
                        repair.table(),
                        conditionSql,
                        values -> buffer.add(List.of(new Change(name, Change.Operation.UPSERT, values))));
            }
        }
    }

    /** Returns the repair of a table, if it already accounts for the transaction. */
    Optional<TableRepair> findCoveringRepair(long tableOid, int xid) {
        return tables.isEmpty() || !snapshot.isVisible(xid)
                ? Optional.empty()
                : tables.stream()
                        .filter(repair -> repair.table().relation().oid() == tableOid)
                        .findFirst();
    }
}
