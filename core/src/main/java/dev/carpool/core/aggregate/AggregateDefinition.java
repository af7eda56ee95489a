package dev.carpool.core.aggregate;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * {@code SELECT keys, count(*), measures FROM source WHERE predicate GROUP BY keys}, without an aggregate row for an empty group.
 * No expression in it can fail, so one query's error never reaches another that shares the scan. The lists are distinct
 * and in canonical order, so equal definitions are {@code equals}. {@link AggregateRows} names the output columns.
 *
 * @param predicate conjuncts
 * @param determinedKeys the keys that the arguments of each COUNT_DISTINCT measure determine within a site, so that the
 *     counts add across their values. A site verifies this before it serves the definition.
 */
public record AggregateDefinition(
        Source source,
        List<Expression> predicate,
        List<Expression> keys,
        List<Measure> measures,
        List<Expression> determinedKeys) {
    public AggregateDefinition {
        predicate = Expressions.toCanonicalList(predicate);
        keys = Expressions.toCanonicalList(keys);
        measures = measures.stream()
                .distinct()
                .sorted(Comparator.comparing(Measure::kind)
                        .thenComparingInt(measure -> measure.arguments().size())
                        .thenComparing(measure -> measure.streamExpressions()
                                .map(Expressions::toSql)
                                .collect(Collectors.joining(","))))
                .toList();
        determinedKeys = Expressions.toCanonicalList(determinedKeys);
    }

    public AggregateDefinition(
            Source source, List<Expression> predicate, List<Expression> keys, List<Measure> measures) {
        this(source, predicate, keys, measures, List.of());
    }

    /** Returns a definition with the same output columns. */
    public AggregateDefinition withPredicate(List<Expression> newPredicate) {
        return new AggregateDefinition(source, newPredicate, keys, measures, determinedKeys);
    }

    /** Returns the predicate, the keys, and the arguments and filters of the measures. */
    public Stream<Expression> streamExpressions() {
        return listExpressions().stream();
    }

    private List<Expression> listExpressions() {
        List<Expression> expressions = new ArrayList<>(predicate);
        expressions.addAll(keys);
        for (Measure measure : measures) {
            expressions.addAll(measure.arguments());
            expressions.addAll(measure.filter());
        }
        return expressions;
    }

    /** Returns the names of the columns that the definition reads, by table name. The site column may be absent. */
    public Map<String, Set<String>> getReadColumns() {
        Map<String, Set<String>> columnsByTable = new TreeMap<>();
        Function<String, Set<String>> getColumns = table -> columnsByTable.computeIfAbsent(table, _ -> new TreeSet<>());
        if (source instanceof Source.Derived derived) {
            derived.inputs().forEach((table, columns) -> getColumns.apply(table).addAll(columns));
        }
        // The expressions of a derived source read its outputs, which are no table's columns.
        Set<String> sourceColumns =
                source instanceof Source.Table table ? getColumns.apply(table.name()) : new TreeSet<>();
        Deque<Expression> unvisited = new ArrayDeque<>(listExpressions());
        while (!unvisited.isEmpty()) {
            Expression node = unvisited.removeLast();
            if (node instanceof Expression.Column column && !column.equals(AggregateRows.SITE)) {
                sourceColumns.add(column.name());
            } else if (node instanceof Expression.Lookup lookup) {
                getColumns.apply(lookup.table()).add(lookup.column());
            }
            unvisited.addAll(node.getChildren());
        }
        return columnsByTable;
    }

    /** Returns false once a schema change has dropped or widened a table or column that the definition reads. */
    public boolean isCurrent(Catalog catalog) {
        return getReadColumns().entrySet().stream()
                .allMatch(entry -> catalog.isCurrent(entry.getKey())
                        && entry.getValue().stream().allMatch(column -> catalog.isCurrent(entry.getKey(), column)));
    }

    public boolean isAdditive() {
        return measures.stream().allMatch(Measure::isAdditive);
    }
}
