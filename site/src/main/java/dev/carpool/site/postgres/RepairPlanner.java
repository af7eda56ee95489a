package dev.carpool.site.postgres;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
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
     * @param keptOids the leaves that hold the rows of {@code keptRowsSql}
     * @param coversFormerPartitions whether {@code keptRowsSql} is false for the rows of any other partition
     */
    record TableRepair(
            SourceTable table,
            @Nullable String keptRowsSql,
            List<String> readConditions,
            Set<Long> keptOids,
            boolean coversFormerPartitions) {}

    /** {@code source} is in a transaction with {@code snapshot} that has locked at least the roots of the tables. */
    RepairPlanner(Connection source, SourcePosition position, TransactionSnapshot snapshot, ColumnBackfill backfill) {
        this.backfill = backfill;
        this.source = source;
        this.position = position;
        this.snapshot = snapshot;
    }

    /**
     * Returns the table's repair, or empty if the stream carries all its changes.
     *
     * @param scope what to repair regardless of the fingerprint
     * @throws CopyRequiredException if only a new copy helps
     */
    Optional<TableRepair> planRepair(SourceTable table, @Nullable RepairScope scope) throws SQLException {
        TableFingerprint earlier = position.tables().get(SourcePosition.getKey(table.schema()));
        TableRepair completeRepair = new TableRepair(table, null, List.of("true"), Set.of(), true);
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
        Set<Long> continuousOids = new HashSet<>();
        for (Map.Entry<Long, TableFingerprint.Leaf> leaf : current.leaves().entrySet()) {
            TableFingerprint.Leaf before = earlier.leaves().get(leaf.getKey());
            if (before != null
                    && before.attachment().equals(leaf.getValue().attachment())
                    && (before.file() == leaf.getValue().file() || hasOldRow(table, lockLeaf(leaf.getKey())))) {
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
        if (hasChangedValues || scope == RepairScope.ALL_ROWS || backfill.needsCompleteRepair(table)) {
            return Optional.of(completeRepair);
        }
        boolean hasSameLeaves = scope == null
                && earlier.detachingOids().isEmpty()
                && current.leaves().keySet().equals(earlier.leaves().keySet());
        if (hasSameLeaves && continuousOids.equals(current.leaves().keySet())) {
            return Optional.empty();
        }
        // A default partition's constraint also holds for the rows of a dropped sibling.
        Set<Long> keptOids = new HashSet<>(continuousOids);
        keptOids.removeIf(oid ->
                Objects.requireNonNull(table.relation().leaves().get(oid)).isDefault());
        Set<Long> boundOids = keptOids;
        boolean hasLeafBounds = translateBounds(table, keptOids).isPresent();
        if (!hasLeafBounds && hasSameLeaves) {
            boundOids = selectEvaluableBounds(table, keptOids);
        }
        if (keptOids.isEmpty()) {
            return Optional.of(completeRepair);
        }
        String keptRowsSql = translateBounds(table, boundOids)
                .orElseThrow(() -> new CopyRequiredException(
                        "The partitions of %s changed, and the site cannot evaluate their bounds."
                                .formatted(table.getSqlName())));
        List<String> readConditions = new ArrayList<>();
        for (long oid : current.leaves().keySet()) {
            if (!keptOids.contains(oid)) {
                readConditions.add(lockLeaf(oid));
            }
        }
        return Optional.of(new TableRepair(table, keptRowsSql, readConditions, keptOids, hasLeafBounds));
    }

    /**
     * Returns the partitions, at any level, whose bounds the site can evaluate and all of whose leaves are in
     * {@code keptOids}. It removes the other leaves from that set.
     */
    private Set<Long> selectEvaluableBounds(SourceTable table, Set<Long> keptOids) throws SQLException {
        Map<Long, Set<Long>> leavesByOid = new HashMap<>();
        table.relation()
                .leaves()
                .forEach((oid, leaf) -> Stream.concat(Stream.of(oid), leaf.ancestorOids().stream())
                        .forEach(partition -> leavesByOid
                                .computeIfAbsent(partition, _ -> new HashSet<>())
                                .add(oid)));
        leavesByOid.values().removeIf(leaves -> !keptOids.containsAll(leaves));
        Map<Long, String> constraints = PartitionBounds.readConstraints(source, table, leavesByOid.keySet());
        constraints
                .values()
                .removeIf(constraint -> PartitionConditions.translate(table, List.of(constraint))
                        .isEmpty());
        leavesByOid.keySet().retainAll(constraints.keySet());
        keptOids.clear();
        leavesByOid.values().forEach(keptOids::addAll);
        return leavesByOid.keySet();
    }

    private Optional<String> translateBounds(SourceTable table, Set<Long> oids) throws SQLException {
        Map<Long, String> constraints = PartitionBounds.readConstraints(source, table, oids);
        return constraints.size() < oids.size()
                ? Optional.empty()
                : PartitionConditions.translate(table, List.copyOf(constraints.values()));
    }

    /**
     * Returns whether a leaf with a new file has a row from before the stored fingerprint. VACUUM FULL, CLUSTER and SET
     * TABLESPACE keep each row's xmin. After TRUNCATE, SET LOGGED or ALTER COLUMN TYPE, every row has a later one.
     */
    private boolean hasOldRow(SourceTable table, String leafSql) throws SQLException {
        // After a crash, PostgreSQL assigns the ids of lost commits again, so those may belong to later transactions.
        long firstNewXid = Math.min(position.xmin(), position.durableXid() + 1);
        if (position.durableXid() == 0 || firstNewXid > snapshot.xmax()) {
            return false;
        }
        String sql = "SELECT FROM %s WHERE %s AND ((xmin::text::bigint - %d) & 4294967295) >= %d LIMIT 1"
                .formatted(table.getQualifiedSqlName(), leafSql, firstNewXid, snapshot.xmax() - firstNewXid);
        return !Database.query(source, sql, _ -> true).isEmpty();
    }

    /**
     * Returns the condition that selects a leaf, which is locked from then on. It is read through its root, which has the
     * privileges. The constraint lets PostgreSQL skip the other leaves, and their locks.
     */
    private String lockLeaf(long oid) throws SQLException {
        String sql = "SELECT coalesce(pg_get_partition_constraintdef(?::bigint::oid), 'true')";
        return "tableoid = %d AND %s"
                .formatted(
                        oid,
                        Database.query(source, sql, row -> row.getString(1), oid)
                                .getFirst());
    }
}
