package dev.carpool.hub.aggregate;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the aggregate rows of a definition depend on.
 *
 * @param table the table whose rows the dates select; null for a derived source without one
 * @param dateColumn the source table's date column, if it has one
 * @param dateKey the aggregate row column that holds the date column, if that is a key
 * @param joinedSiteTables the site tables of which a change may affect aggregate rows of any date
 * @param referenceColumns the reference columns that are read, by table name
 * @param logColumns the source columns that a change log needs in order to maintain the aggregate rows; null if none can
 */
record DefinitionInputs(
        @Nullable String table,
        @Nullable Column dateColumn,
        @Nullable Column dateKey,
        Set<String> joinedSiteTables,
        Map<String, Set<String>> referenceColumns,
        @Nullable Set<String> logColumns) {
    static DefinitionInputs of(AggregateDefinition definition, Catalog catalog) {
        Map<String, Set<String>> referenceColumns = findLookups(definition.streamExpressions());
        if (definition.source() instanceof Source.Derived derived) {
            Map<String, List<String>> undatedInputs = new TreeMap<>(derived.inputs());
            derived.findDatedTable().ifPresent(undatedInputs::remove);
            undatedInputs.forEach((name, columns) -> {
                Set<String> readColumns = referenceColumns.computeIfAbsent(name, _ -> new TreeSet<>());
                readColumns.addAll(columns);
                // Any column reports a change of the set of rows.
                readColumns.add(
                        columns.isEmpty()
                                ? catalog.getTable(name).columns().getFirst().name()
                                : columns.getFirst());
            });
        }
        Set<String> siteTables = referenceColumns.keySet().stream()
                .filter(name -> !catalog.getTable(name).isReference())
                .collect(Collectors.toSet());
        referenceColumns.keySet().removeAll(siteTables);
        Column dateColumn = definition.source().findDateColumn(catalog).orElse(null);
        int dateIndex = dateColumn == null ? -1 : definition.keys().indexOf(dateColumn);
        Set<String> logColumns = Stream.concat(
                        definition.streamExpressions().flatMap(Expressions::streamColumns),
                        Stream.ofNullable(dateColumn))
                .filter(column -> !column.equals(AggregateRows.SITE))
                .map(Column::name)
                .collect(Collectors.toCollection(TreeSet::new));
        return new DefinitionInputs(
                definition.source().findDatedTable().orElse(null),
                dateColumn,
                dateIndex < 0 ? null : AggregateRows.getKeyColumn(definition, dateIndex),
                siteTables,
                referenceColumns,
                definition.source() instanceof Source.Table && definition.isAdditive() && siteTables.isEmpty()
                        ? logColumns
                        : null);
    }

    /** Returns the looked-up columns, by table name. */
    private static Map<String, Set<String>> findLookups(Stream<Expression> expressions) {
        return expressions
                .flatMap(Expressions::streamLookups)
                .collect(Collectors.groupingBy(
                        Lookup::table,
                        TreeMap::new,
                        Collectors.mapping(Lookup::column, Collectors.toCollection(TreeSet::new))));
    }

    /** Returns the last version of a snapshot that changed one of the reference columns. */
    long getLastChangeVersion(ReferenceSnapshot snapshot) {
        long version = 0;
        for (Map.Entry<String, Set<String>> entry : referenceColumns.entrySet()) {
            for (String column : entry.getValue()) {
                version = Math.max(version, snapshot.getLastChangeVersion(entry.getKey(), column));
            }
        }
        return version;
    }
}
