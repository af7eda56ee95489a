package dev.carpool.site.postgres;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A declared table, and the relation at the source that it names. */
record SourceTable(TableSchema schema, Relation relation) {
    /**
     * One table of catalog.sql.
     *
     * @param sqlName the name, quoted for PostgreSQL
     * @param replicaIdentity {@code pg_class.relreplident}
     * @param columns the declared columns that the site can follow, by declared name
     * @param leaves the relations that hold the rows, by oid: the partitions, or the table itself
     * @param omitsGeneratedColumns whether the publication exists with {@code publish_generated_columns = none}
     * @param detachingOids the former leaves whose DETACH PARTITION CONCURRENTLY has not finished
     */
    record Relation(
            long oid,
            String sqlName,
            String sqlNamespace,
            long rowEstimate,
            boolean isPartitioned,
            boolean isUnlogged,
            char replicaIdentity,
            boolean hasUsage,
            boolean isReadable,
            boolean isPublished,
            boolean omitsGeneratedColumns,
            List<String> keyNames,
            String identity,
            Map<String, Column> columns,
            Map<Long, Leaf> leaves,
            List<Long> detachingOids) {}

    /**
     * {@code category} is {@code pg_type.typcategory}, and {@code baseType} is the type's name below any domains.
     *
     * @param elementType the type's name below any domains and arrays
     * @param scale the digits after the point of a type that fixes them
     * @param functionVersions the transactions that last wrote the user-defined functions that {@code generation} calls
     * @param hasPartitionExpressions whether a partition overrides {@code generation}
     * @param minTupleIndex with {@code maxTupleIndex}, the bounds of the column's current index in the stream's tuples
     * @param dropXids the transactions that dropped an earlier column, and so lowered that index
     */
    record Column(
            char category,
            String baseType,
            String elementType,
            boolean hasEnumElements,
            @Nullable Integer scale,
            @Nullable Generation generation,
            String functionVersions,
            boolean hasPartitionExpressions,
            int minTupleIndex,
            int maxTupleIndex,
            List<Long> dropXids,
            TableFingerprint.Column fingerprint) {
        /** Returns false for -1, and for the index of another column that had this one's name for a time. */
        boolean mayHaveTupleIndex(int index, LongPredicate isRecentXid) {
            long dropCount = dropXids.stream().filter(isRecentXid::test).count();
            return generation != null || (index >= minTupleIndex && index <= maxTupleIndex + dropCount);
        }

        /** Returns whether every stored value comes from the same expression and functions as {@code generation}. */
        boolean hasFixedDefinition() {
            return functionVersions.isEmpty() && !hasPartitionExpressions;
        }

        boolean isEnum() {
            return category == 'E';
        }

        boolean isText() {
            return category == 'S' || isEnum();
        }
    }

    /** A generated column's expression. {@code inputCasts} has the SQL that types a literal of each column that it reads. */
    record Generation(String expressionSql, Map<String, String> inputCasts) {}

    /**
     * A relation that holds rows.
     *
     * @param isDefault whether it or an ancestor is a default partition
     * @param replicaIdentity {@code pg_class.relreplident}, but {@code n} for the default without a primary key
     * @param ancestorOids the parent first, and the root last
     * @param generatedIdentityKinds from PostgreSQL 18 on, {@code pg_attribute.attgenerated} of each generated column in the
     *     replica identity. The server refuses updates and deletes while a publication has the table without such a column.
     */
    record Leaf(
            String sqlName,
            boolean isOrdinary,
            boolean isDefault,
            List<Long> ancestorOids,
            Set<String> generatedIdentityKinds,
            char replicaIdentity,
            TableFingerprint.Leaf fingerprint) {}

    String getSqlName() {
        return relation.sqlName;
    }

    /** Returns a name that no table earlier in the search path can hide. */
    String getQualifiedSqlName() {
        return relation.sqlNamespace + "." + SqlText.quoteIdentifier(schema.declaredName());
    }

    Optional<Column> findColumn(ColumnSchema column) {
        return Optional.ofNullable(relation.columns.get(column.declaredName()));
    }

    /** Returns whether a column of the source is declared, or is an input of a declared generated column. */
    boolean isFollowed(String columnName) {
        return schema.findDeclaredColumn(columnName).isPresent()
                || relation.columns.values().stream()
                        .anyMatch(column ->
                                column.generation != null && column.generation.inputCasts.containsKey(columnName));
    }

    /** Returns whether no publication can have this table without blocking its updates and deletes. */
    boolean hasVirtualIdentity() {
        return hasGeneratedIdentity("v");
    }

    /** Returns whether the publication blocks this table's updates and deletes until it publishes generated columns. */
    boolean needsGeneratedColumnsPublished() {
        return relation.omitsGeneratedColumns && hasGeneratedIdentity("s");
    }

    private boolean hasGeneratedIdentity(String kind) {
        return relation.leaves.values().stream().anyMatch(leaf -> leaf.generatedIdentityKinds.contains(kind));
    }

    /** Returns the declared columns that the source lacks, apart from the site column, which the site supplies. */
    List<ColumnSchema> getMissingColumns() {
        return schema.columns().stream()
                .filter(column -> findColumn(column).isEmpty() && !isSiteColumn(column.declaredName()))
                .toList();
    }

    TableFingerprint getFingerprint() {
        Map<String, TableFingerprint.Column> columns = new TreeMap<>();
        relation.columns.forEach((name, column) -> columns.put(name, getColumnFingerprint(name, column)));
        columns.keySet().removeIf(this::isSiteColumn);
        Map<Long, TableFingerprint.Leaf> leaves = new TreeMap<>();
        relation.leaves.forEach((oid, leaf) -> leaves.put(oid, leaf.fingerprint));
        return new TableFingerprint(relation.identity, columns, leaves, relation.detachingOids);
    }

    /** Adds what else determines the site's values: their rounding to real, bits as a number, and the functions that the site evaluates. */
    private TableFingerprint.Column getColumnFingerprint(String name, Column column) {
        boolean isRounded = !column.elementType.equals("float4")
                && schema.findDeclaredColumn(name)
                        .filter(declared ->
                                TypeConversions.getElementType(declared.type()).kind() == SqlType.Kind.REAL)
                        .isPresent();
        boolean isBitsAsNumber = schema.findDeclaredColumn(name)
                .filter(declared -> TypeConversions.isBitsAsNumber(
                        column.elementType, TypeConversions.getElementType(declared.type())))
                .isPresent();
        String prefix = (isRounded ? "real/" : "")
                + (isBitsAsNumber ? "bits/" : "")
                + (schema.primaryKey().isEmpty() ? column.functionVersions : "");
        boolean isRescaled = schema.findDeclaredColumn(name)
                .map(ColumnSchema::type)
                .filter(type -> type.isExactNumber()
                        && type.scale() != SqlType.VARIABLE_SCALE
                        && !Objects.equals(column.scale, type.scale()))
                .isPresent();
        return new TableFingerprint.Column(
                prefix + column.fingerprint.identity(),
                column.fingerprint.version(),
                column.fingerprint.enumLabels(),
                isRescaled);
    }

    /** Returns why the table cannot be followed, apart from its publication and its missing columns. */
    List<String> findDefects() {
        List<String> defects = new ArrayList<>();
        if (!relation.hasUsage) {
            defects.add(
                    "the user cannot read %s: GRANT USAGE ON SCHEMA %s".formatted(getSqlName(), relation.sqlNamespace));
        }
        if (!relation.isReadable) {
            defects.add(
                    "the user cannot read all rows of %1$s: GRANT SELECT ON %1$s, and BYPASSRLS if it has row security"
                            .formatted(getSqlName()));
        }
        if (hasVirtualIdentity()) {
            defects.add(
                    ("the replica identity of %s has a virtual generated column, so PostgreSQL refuses its updates and deletes"
                                    + " while it is published: make the column STORED, or use a primary key with REPLICA IDENTITY DEFAULT")
                            .formatted(getSqlName()));
        } else if (needsGeneratedColumnsPublished()) {
            defects.add(
                    ("the replica identity of %s has a generated column, so PostgreSQL refuses its updates and deletes"
                                    + " without ALTER PUBLICATION ... SET (publish_generated_columns = stored)")
                            .formatted(getSqlName()));
        }
        Set<String> withoutIdentity = new TreeSet<>();
        if (!relation.isPartitioned && !isSufficientIdentity(relation.replicaIdentity)) {
            withoutIdentity.add(getSqlName());
        }
        for (Leaf leaf : relation.leaves.values()) {
            if (!leaf.isOrdinary) {
                defects.add("%s must be a logged or partitioned table without inheritance children"
                        .formatted(leaf.sqlName));
            }
            // A new partition does not inherit REPLICA IDENTITY FULL. PostgreSQL then refuses its updates and deletes,
            // so the stream is complete. Publishing such a partition would cause those refusals.
            boolean isInsertOnly = leaf.replicaIdentity == 'n' && relation.isPublished;
            if (relation.isPartitioned && !isSufficientIdentity(leaf.replicaIdentity) && !isInsertOnly) {
                withoutIdentity.add(leaf.sqlName);
            }
        }
        withoutIdentity.forEach(name -> defects.add(
                schema.primaryKey().isEmpty()
                        ? "the schema declares no primary key of %s: ALTER TABLE %s REPLICA IDENTITY FULL"
                                .formatted(getSqlName(), name)
                        : "%1$s needs ALTER TABLE %1$s REPLICA IDENTITY DEFAULT (or FULL)".formatted(name)));
        List<String> key = schema.primaryKey().stream()
                .map(name -> schema.getColumn(name).declaredName())
                .toList();
        if (!key.isEmpty()
                && (relation.keyNames.isEmpty()
                        || !removeSiteColumn(relation.keyNames).equals(removeSiteColumn(key)))) {
            defects.add(
                    "%s needs the same non-deferrable primary key in both schemas, but it is %s in PostgreSQL and %s in Carpool"
                            .formatted(getSqlName(), relation.keyNames, key));
        }
        return defects;
    }

    private boolean isSufficientIdentity(char replicaIdentity) {
        return replicaIdentity == 'f'
                || (replicaIdentity == 'd' && !schema.primaryKey().isEmpty());
    }

    private boolean isSiteColumn(String declaredName) {
        return schema.findDeclaredColumn(declaredName)
                .filter(column -> column.name().equals(schema.siteColumn()))
                .isPresent();
    }

    private Set<String> removeSiteColumn(List<String> key) {
        return key.stream().filter(name -> !isSiteColumn(name)).collect(Collectors.toSet());
    }
}
