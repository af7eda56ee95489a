package dev.carpool.site.postgres;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.version.InheritedKeys;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How far a {@link ColumnBackfill} has read one table. It outlives the session, which any table's DDL can end. */
final class BackfillProgress {
    final InheritedKeys inheritedKeys;

    /** The blocks before this one are read, in every leaf. */
    long nextBlock;

    boolean hasReadAllBlocks;
    /** The keys that were taken from {@link #inheritedKeys}, and are not filled yet. */
    Set<List<@Nullable String>> keys = Set.of();

    private final List<ColumnSchema> columns;
    private SourceTable table;

    BackfillProgress(SourceTable table, List<ColumnSchema> columns, InheritedKeys inheritedKeys) {
        this.table = table;
        this.columns = columns;
        this.inheritedKeys = inheritedKeys;
    }

    boolean isOfTable(SourceTable other) {
        return table.schema().equals(other.schema());
    }

    /** Continues under a new catalog, unless the columns differ or rows have moved. A repair has read any new leaf. */
    boolean tryResume(SourceTable current, List<ColumnSchema> pendingColumns) {
        TableFingerprint before = table.getFingerprint();
        TableFingerprint after = current.getFingerprint();
        boolean canResume = isOfTable(current)
                && columns.equals(pendingColumns)
                && before.identity().equals(after.identity())
                && before.columns().equals(after.columns())
                && before.leaves().entrySet().stream().allMatch(leaf -> isKeptOrRemoved(leaf, after));
        if (canResume) {
            table = current;
        }
        return canResume;
    }

    private static boolean isKeptOrRemoved(Map.Entry<Long, TableFingerprint.Leaf> leaf, TableFingerprint after) {
        return after.leaves().getOrDefault(leaf.getKey(), leaf.getValue()).equals(leaf.getValue());
    }
}
