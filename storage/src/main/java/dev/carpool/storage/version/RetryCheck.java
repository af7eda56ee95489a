package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Decides whether a transaction under a known idempotency key is a retry of that key's transaction. */
final class RetryCheck {
    private static final ColumnSchema IS_DELETE = new ColumnSchema("$is_delete", SqlType.BIGINT, false);

    private final Database database;
    private final StoreTables tables;

    RetryCheck(Database database, StoreTables tables) {
        this.database = database;
        this.tables = tables;
    }

    /** Returns whether the text of a request shows it to be a retry. Throws if nothing could. */
    boolean isSameRequest(String key, IdempotencyKey known, @Nullable UUID requestDigest) {
        if (known.version() <= tables.getState().incarnation().reloadVersion()) {
            throw createUndecidedError(key, known, "precedes a recovery whose import may or may not contain it");
        }
        return known.requestDigest() != null && known.requestDigest().equals(requestDigest);
    }

    /** Throws UNIQUE_VIOLATION for other changes, and OBJECT_NOT_IN_PREREQUISITE_STATE if they cannot be compared. */
    void checkRetry(String key, IdempotencyKey known, Transaction transaction) {
        if (isSameRequest(key, known, transaction.requestDigest())
                || (known.changesDigest() != null && known.changesDigest().equals(transaction.changesDigest()))) {
            return;
        }
        // The digest of the changes depends on the columns' types.
        if (known.requestDigest() != null
                || (known.changesDigest() != null && tables.getCatalog().version() == 0)) {
            throw new CarpoolException(
                    ErrorCode.UNIQUE_VIOLATION,
                    "idempotency_key \"%s\" belongs to commit_version=%d, which has other changes; nothing was applied"
                            .formatted(key, known.version()));
        }
        for (VersionedTable table : tables.getTables()) {
            List<Change> changes = computeNetChanges(table.getSchema(), transaction.changes());
            if (!database.callInTransaction(connection -> hasSameRows(connection, table, changes, known.version()))) {
                throw createUndecidedError(
                        key, known, "precedes an upgrade, and whose stored rows do not show it to have these changes");
            }
        }
    }

    /** A transaction that the present schema refuses may be the retry of one that an earlier schema accepted. */
    void checkRefusedRetry(String key, IdempotencyKey known, Supplier<Transaction> lenientParser) {
        Transaction transaction;
        try {
            transaction = lenientParser.get();
        } catch (CarpoolException e) {
            throw createUndecidedError(
                    key,
                    known,
                    "precedes an upgrade, and cannot be compared with these changes (%s)".formatted(e.getMessage()));
        }
        checkRetry(key, known, transaction);
    }

    /** Returns the changes to a table that no later change of the transaction replaces. */
    private static List<Change> computeNetChanges(TableSchema table, List<Change> changes) {
        Map<Object, Change> changesByKey = new LinkedHashMap<>();
        for (Change change : changes) {
            if (change.table().equals(table.name())) {
                changesByKey.put(
                        table.primaryKey().isEmpty() ? changesByKey.size() : Change.getKey(table, change.values()),
                        change);
            }
        }
        return List.copyOf(changesByKey.values());
    }

    private boolean hasSameRows(DuckDBConnection connection, VersionedTable table, List<Change> changes, long version)
            throws SQLException {
        List<ColumnSchema> columns = table.getSchema().columns();
        StagingTable staging = new StagingTable(
                connection,
                Stream.concat(columns.stream(), Stream.of(IS_DELETE)).toList());
        boolean hasDelete = false;
        for (Change change : changes) {
            boolean isDelete = change.operation() == Change.Operation.DELETE;
            staging.append(change.values(), isDelete ? 1 : 0);
            hasDelete |= isDelete;
        }
        String stagedSql = staging.finish();
        String valuesSql = VersionedTable.joinSql(
                columns, column -> column.type().toIdentitySql(SqlText.quoteIdentifier(column.name())));
        String changedSql = table.getChangesSql(version - 1, version);
        String upsertsSql = "SELECT %s FROM %s WHERE \"$is_delete\" = 0".formatted(valuesSql, stagedSql);
        String addedSql = "SELECT %s FROM %s WHERE %s = 1".formatted(valuesSql, changedSql, VersionedTable.WEIGHT);
        List<String> differences = new ArrayList<>(
                List.of(upsertsSql + " EXCEPT ALL " + addedSql, addedSql + " EXCEPT ALL " + upsertsSql));
        if (!table.getKeyColumns().isEmpty()) {
            String joinSql = table.getKeyJoinSql("t", "s");
            differences.add("FROM %s t ANTI JOIN %s s ON %s".formatted(changedSql, stagedSql, joinSql));
            differences.add("FROM %s t SEMI JOIN (FROM %s WHERE \"$is_delete\" = 1) s ON %s"
                    .formatted(table.getSnapshotSql(version), stagedSql, joinSql));
        }
        // A purged history does not show whether a row was absent.
        boolean isSame = !hasDelete || version >= tables.getState().oldestVersion();
        for (String sql : differences) {
            isSame = isSame
                    && Database.query(connection, "SELECT 1 FROM (%s) LIMIT 1".formatted(sql), _ -> true)
                            .isEmpty();
        }
        staging.drop();
        return isSame;
    }

    private static CarpoolException createUndecidedError(String key, IdempotencyKey known, String reason) {
        return new CarpoolException(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                ("idempotency_key \"%s\" belongs to commit_version=%d, which %s; nothing was applied. Check whether the"
                                + " site has the rows, and otherwise send them under a new key")
                        .formatted(key, known.version(), reason));
    }
}
