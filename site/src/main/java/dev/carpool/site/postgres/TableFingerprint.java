package dev.carpool.site.postgres;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reveals the DDL that changes a table's rows without replicating them. It is stored in the {@link SourcePosition}.
 *
 * @param identity changes when the table, its primary key or its entry in the publication is replaced
 * @param columns by declared name, without the site column
 * @param leaves the partitions, or the table itself, by oid
 * @param detachingOids the former partitions that open transactions may still write through the table
 */
record TableFingerprint(
        String identity, Map<String, Column> columns, Map<Long, Leaf> leaves, List<Long> detachingOids) {
    TableFingerprint {
        // Format 2 of the position has no detaching_oids.
        detachingOids = Objects.requireNonNullElse(detachingOids, List.of());
    }
    /**
     * One column.
     *
     * @param identity its number and types
     * @param version changed by any ALTER COLUMN
     * @param enumLabels the labels of every enum within its type, by the oid and version of their catalog rows
     * @param isRescaled whether the site stores its numbers with another scale than the source; null from an earlier release
     */
    record Column(
            String identity,
            String version,
            Map<String, String> enumLabels,
            @Nullable Boolean isRescaled) {
        /** Returns whether a widening to plain numeric may have kept a scale that the source's values do not have. */
        boolean mayBePaddedAs(ColumnSchema column) {
            return column.type().kind() == SqlType.Kind.NUMERIC
                    && column.type().scale() == SqlType.VARIABLE_SCALE
                    && Objects.requireNonNullElse(isRescaled, !column.name().equals(column.declaredName()));
        }

        /** A change between varchar (oid 1043) and text (oid 25) keeps every value, unless it rewrites the table. */
        String getValueIdentity() {
            return identity.replaceFirst("/1043$", "/25");
        }

        String getIdentityWithoutTypes() {
            return identity.substring(0, identity.lastIndexOf('/'));
        }
    }

    /** {@code attachment} is changed by detaching the leaf or an ancestor, and {@code file} by any rewrite or truncation. */
    record Leaf(String attachment, long file) {}

    /** Returns the transaction that added or renamed a label, given its key in {@link Column#enumLabels}. */
    static long getLabelXid(String labelKey) {
        return Long.parseLong(labelKey.substring(labelKey.indexOf('/') + 1));
    }

    /** Returns whether the catalog alone shows that no DDL since {@code earlier} has changed a row. */
    boolean hasSameRows(TableSchema schema, @Nullable TableFingerprint earlier) {
        return earlier != null
                && identity.equals(earlier.identity)
                && leaves.equals(earlier.leaves)
                && detachingOids.equals(earlier.detachingOids)
                && (columns.equals(earlier.columns)
                        || findChangedColumns(schema, earlier, false).isEmpty());
    }

    /** For a table with a primary key, whose oid is the second part of the identity. */
    String getIdentityWithoutKey() {
        return identity.replaceFirst("/\\d+", "");
    }

    /**
     * Returns the columns that appeared or disappeared since {@code earlier}, or whose values may have changed.
     *
     * @param isRewritten whether all rows were written again, as by ALTER COLUMN TYPE ... USING, which may keep the type
     */
    List<ColumnSchema> findChangedColumns(TableSchema schema, TableFingerprint earlier, boolean isRewritten) {
        return schema.columns().stream()
                .filter(column -> {
                    Column before = earlier.columns.get(column.declaredName());
                    Column after = columns.get(column.declaredName());
                    if (before == null || after == null) {
                        return before != null || after != null;
                    }
                    return !after.getValueIdentity().equals(before.getValueIdentity())
                            || !after.enumLabels.entrySet().containsAll(before.enumLabels.entrySet())
                            || before.mayBePaddedAs(column)
                            || (isRewritten && !after.version.equals(before.version));
                })
                .toList();
    }
}
