package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.site.postgres.RepairPlanner.TableRepair;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.Change;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Replaces parts of tables without a new incarnation. One commit of the store applies, in this order: the stream's
 * transactions that {@code snapshot} shows, the rows read in that snapshot, and the other transactions up to a
 * heartbeat that was written later. No version therefore has a transaction without the DDL that preceded it.
 *
 * @param snapshotMicros a time after every commit that {@code snapshot} shows, on the source's clock
 */
record Repair(TransactionSnapshot snapshot, long snapshotMicros, List<TableRepair> tables) {
    /** Below PostgreSQL's deadlock_timeout, so that a deadlock with the store's DDL fails the site's transaction. */
    static final int LOCK_TIMEOUT_MS = 500;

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
                        || !table.getFingerprint().equals(position.tables().get(SourcePosition.getKey(table.schema()))))
                .toList();
        if (changedTables.isEmpty()) {
            return new Repair(catalog.snapshot(), catalog.readMicros(), List.of());
        }
        for (SourceTable table : changedTables) {
            // The stream does not tell the rows of a detaching partition from others, so the snapshot must contain
            // them.
            List<Long> oids = table.relation().detachingOids();
            if (!TableWriters.awaitWriters(source, oids, TableWriters.findWriters(source, oids))) {
                throw new CarpoolException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "DETACH PARTITION of %s waits for an open transaction".formatted(table.getSqlName()));
            }
        }
        source.setAutoCommit(false);
        // A table that was rewritten after the snapshot looks empty, so the locks come first.
        Database.execute(
                source,
                "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET LOCAL lock_timeout = %d; LOCK TABLE %s IN ACCESS SHARE MODE"
                        .formatted(
                                LOCK_TIMEOUT_MS,
                                changedTables.stream()
                                        .map(SourceTable::getQualifiedSqlName)
                                        .collect(Collectors.joining(", "))));
        SourceCatalog locked = catalog.readUnchanged(source, publication);
        RepairPlanner planner = new RepairPlanner(source, position, locked.snapshot(), backfill);
        List<TableRepair> repairs = new ArrayList<>();
        for (SourceTable table : changedTables) {
            planner.planRepair(table, scopes.get(table.schema().name())).ifPresent(repairs::add);
        }
        return new Repair(locked.snapshot(), locked.readMicros(), repairs);
    }

    /**
     * Verifies the catalog through {@code other}, and then releases the locks of {@code source}. If the store's DDL waits
     * for those locks and blocks the verification, it releases them first.
     */
    static SourceCatalog end(Connection source, Connection other, SourceCatalog catalog, String publication)
            throws SQLException {
        try {
            Database.execute(other, "SET lock_timeout = " + LOCK_TIMEOUT_MS);
            return catalog.readUnchanged(other, publication);
        } catch (SQLException e) {
            if (!ControlConnection.isLockTimeout(e)) {
                throw e;
            }
            source.setAutoCommit(true);
            return catalog.readUnchanged(source, publication);
        } finally {
            source.setAutoCommit(true);
        }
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
