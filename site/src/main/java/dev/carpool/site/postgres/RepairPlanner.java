package dev.carpool.site.postgres;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides which rows DDL may have changed since the stored position, without the stream carrying the change. */
final class RepairPlanner {
    private final Connection source;
    private final SourcePosition position;
    private final TransactionSnapshot snapshot;
    private final ColumnBackfill backfill;

    /**
     * How to bring one table up to date.
     *
     * @param keptRowsSql a DuckDB condition for the stored rows that the stream keeps right; null if there are none
     * @param readConditions PostgreSQL conditions that together select all other rows
     */
    record TableRepair(SourceTable table, @Nullable String keptRowsSql, List<String> readConditions) {}

    /** {@code source} is in a transaction with {@code snapshot} that has locked the tables. */
    RepairPlanner(Connection source, SourcePosition position, TransactionSnapshot snapshot, ColumnBackfill backfill) {
        this.backfill = backfill;
        this.source = source;
        this.position = position;
        this.snapshot = snapshot;
    }

    /**
     * Returns the table's repair, or empty if the stream carries all its changes.
     *
     * @param hasUndecodableRows whether the stream has rows of a partition that no fingerprint lists, or rows whose
     *     generated columns cannot be computed
     * @throws CopyRequiredException if only a new copy helps
     */
    Optional<TableRepair> planRepair(SourceTable table, boolean hasUndecodableRows) throws SQLException {
        TableFingerprint earlier = position.tables().get(SourcePosition.getKey(table.schema()));
        TableRepair completeRepair = new TableRepair(table, null, List.of("true"));
        if (earlier == null) {
            return Optional.of(completeRepair);
        }
        TableFingerprint current = table.getFingerprint();
        if (!current.identity().equals(earlier.identity())) {
            // Widening a key column creates the constraint anew. The stream has carried the table all the time.
            if (!table.schema().primaryKey().isEmpty()
                    && current.getIdentityWithoutKey().equals(earlier.getIdentityWithoutKey())) {
                return Optional.of(completeRepair);
            }
            throw new CopyRequiredException("Table %s, its primary key or its publication was replaced in PostgreSQL."
                    .formatted(table.getSqlName()));
        }
        Map<Long, String> constraints = readConstraints(current.leaves().keySet());
        Set<Long> continuousOids = new HashSet<>();
        for (Map.Entry<Long, TableFingerprint.Leaf> leaf : current.leaves().entrySet()) {
            TableFingerprint.Leaf before = earlier.leaves().get(leaf.getKey());
            if (before != null
                    && before.attachment().equals(leaf.getValue().attachment())
                    && (before.file() == leaf.getValue().file()
                            || hasOldRow(table, getLeafSql(leaf.getKey(), constraints)))) {
                continuousOids.add(leaf.getKey());
            }
        }
        List<ColumnSchema> changedColumns =
                current.findChangedColumns(table.schema(), earlier, continuousOids.isEmpty());
        // A keyed table's columns that only appeared or disappeared are left to the backfill.
        boolean hasChangedValues = changedColumns.stream()
                .anyMatch(column -> table.schema().primaryKey().isEmpty()
                        || (table.findColumn(column).isPresent()
                                && (earlier.columns().containsKey(column.declaredName())
                                        || !backfill.isPending(table.schema(), column))));
        boolean hasGeneratedColumn =
                table.relation().columns().values().stream().anyMatch(column -> column.generation() != null);
        if (hasChangedValues || (hasUndecodableRows && hasGeneratedColumn) || backfill.needsCompleteRepair(table)) {
            return Optional.of(completeRepair);
        }
        if (!hasUndecodableRows
                && continuousOids.equals(current.leaves().keySet())
                && continuousOids.equals(earlier.leaves().keySet())) {
            return Optional.empty();
        }
        List<String> keptConstraints = new ArrayList<>();
        List<String> readConditions = new ArrayList<>();
        table.relation().leaves().forEach((oid, leaf) -> {
            // A default partition's constraint also holds for the rows of a dropped sibling.
            if (continuousOids.contains(oid) && !leaf.isDefault()) {
                keptConstraints.add(constraints.get(oid));
            } else {
                readConditions.add(getLeafSql(oid, constraints));
            }
        });
        if (keptConstraints.isEmpty()) {
            return Optional.of(completeRepair);
        }
        String keptRowsSql = PartitionConditions.translate(table, keptConstraints)
                .orElseThrow(() -> new CopyRequiredException(
                        "The partitions of %s changed, and the site cannot evaluate their bounds."
                                .formatted(table.getSqlName())));
        return Optional.of(new TableRepair(table, keptRowsSql, readConditions));
    }

    /**
     * Returns whether a leaf with a new file has a row from before the stored fingerprint. VACUUM FULL, CLUSTER and SET
     * TABLESPACE keep each row's xmin. After TRUNCATE, SET LOGGED or ALTER COLUMN TYPE, every row has a later one.
     */
    private boolean hasOldRow(SourceTable table, String leafSql) throws SQLException {
        String sql = "SELECT FROM %s WHERE %s AND ((xmin::text::bigint - %d) & 4294967295) >= %d LIMIT 1"
                .formatted(table.getSqlName(), leafSql, position.xmin(), snapshot.xmax() - position.xmin());
        return !Database.query(source, sql, _ -> true).isEmpty();
    }

    /** A leaf is read through its root, which has the privileges. The constraint lets PostgreSQL skip the others. */
    private static String getLeafSql(long oid, Map<Long, String> constraints) {
        return "tableoid = %d AND %s".formatted(oid, constraints.get(oid));
    }

    private Map<Long, String> readConstraints(Set<Long> oids) throws SQLException {
        return Database.query(
                        source,
                        "SELECT leaf, coalesce(pg_get_partition_constraintdef(leaf), 'true') FROM unnest(?::bigint[]) leaf",
                        row -> Map.entry(row.getLong(1), row.getString(2)),
                        (Object) oids.toArray(Long[]::new))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
