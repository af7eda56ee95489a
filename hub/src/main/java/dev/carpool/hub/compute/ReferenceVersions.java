package dev.carpool.hub.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the reference columns that a definition reads. It stands for a snapshot that may no longer be readable,
 * so a plan on it works only while the code maps of those versions are cached.
 *
 * @param versions by the names of a table and a column
 */
record ReferenceVersions(long incarnation, Map<List<String>, Long> versions) implements LookupTables {
    static ReferenceVersions of(AggregateDefinition definition, Catalog catalog, @Nullable LookupTables references) {
        Map<List<String>, Long> versions = new HashMap<>();
        definition.getReadColumns().forEach((table, columns) -> {
            TableSchema schema = catalog.getTable(table);
            if (schema.isReference()) {
                // Every column's version covers the set of rows, which is all that a count reads.
                for (String column :
                        columns.isEmpty() ? Set.of(schema.columns().getFirst().name()) : columns) {
                    versions.put(
                            List.of(table, column),
                            Objects.requireNonNull(references, "references is null")
                                    .getLastChangeVersion(table, column));
                }
            }
        });
        return new ReferenceVersions(
                (versions.isEmpty() || references == null) ? 0 : references.getIncarnation(), Map.copyOf(versions));
    }

    /** Returns the versions of the columns that one expression reads. */
    ReferenceVersions selectVersions(Expression expression) {
        return new ReferenceVersions(
                incarnation,
                Expressions.streamLookups(expression)
                        .map(lookup -> List.of(lookup.table(), lookup.column()))
                        .distinct()
                        .collect(Collectors.toUnmodifiableMap(
                                name -> name, name -> getLastChangeVersion(name.getFirst(), name.getLast()))));
    }

    @Override
    public String getRelationSql(String table) {
        throw new UnsupportedAggregationException("An earlier version is no longer cached: table=" + table);
    }

    @Override
    public long getLastChangeVersion(String table, String column) {
        return Objects.requireNonNull(versions.get(List.of(table, column)));
    }

    @Override
    public long getIncarnation() {
        return incarnation;
    }
}
