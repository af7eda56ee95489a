package dev.carpool.site.scan;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.site.preaggregate.ScanDemand;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a pass streams out of DuckDB for some roll-ups. DuckDB computes keys without lookups, such as the
 * hour of a timestamp, so that the dictionaries hold their few results and not their many operands.
 */
final class RowProjection {
    private final int siteId;
    private final Set<Expression> keys;
    private final Map<Expression, Column> columnsByExpression = new LinkedHashMap<>();

    /** Streams all columns of a relation as they are. */
    RowProjection(int siteId, List<Column> columns, Collection<? extends Expression> keys) {
        this.siteId = siteId;
        this.keys = Set.copyOf(keys);
        columns.forEach(this::addColumn);
    }

    RowProjection(int siteId, Collection<Rollup> rollups, @Nullable Column dateColumn) {
        this.siteId = siteId;
        keys = rollups.stream()
                .flatMap(rollup -> findKeys(rollup, dateColumn).stream())
                .collect(Collectors.toSet());
        Expressions.toCanonicalList(keys).forEach(this::addColumn);
        for (Rollup rollup : rollups) {
            Stream.ofNullable(rollup.weight()).forEach(this::addColumn);
            for (Rollup.Term term : rollup.terms()) {
                Stream.concat(
                                Stream.ofNullable(term.partial()),
                                term.arguments().stream().map(this::rewrite))
                        .flatMap(Expressions::streamColumns)
                        .filter(column -> !columnsByExpression.containsValue(column))
                        .forEach(this::addColumn);
            }
        }
        if (columnsByExpression.isEmpty()) {
            addColumn(new Literal("0", AggregateRows.SITE.type()));
        }
    }

    /** Returns the date, and the expressions without lookups by which a definition groups or filters rows. */
    static Set<Expression> findKeys(AggregateDefinition definition, @Nullable Column dateColumn) {
        return findKeys(Rollup.fromRows(definition, null), dateColumn);
    }

    /** Returns each streamed column by the expression that computes it. */
    Map<Expression, Column> getColumnsByExpression() {
        return columnsByExpression;
    }

    Set<String> getKeyNames() {
        return columnsByExpression.entrySet().stream()
                .filter(entry -> keys.contains(entry.getKey()))
                .map(entry -> entry.getValue().name())
                .collect(Collectors.toSet());
    }

    String getSelectSql(String relationSql) {
        return columnsByExpression.keySet().stream()
                .map(Expressions::toSql)
                .collect(Collectors.joining(", ", "SELECT ", " FROM " + relationSql + " AS p"));
    }

    /** Returns a roll-up over the streamed columns. The site becomes a constant, so a lookup by it has one operand. */
    Rollup rewrite(Rollup rollup) {
        return new Rollup(
                rollup.target(),
                rewrite(rollup.predicate()),
                rewrite(rollup.keys()),
                rollup.weight(),
                rollup.terms().stream()
                        .map(term -> new Rollup.Term(
                                term.kind(), term.partial(), rewrite(term.arguments()), rewrite(term.filter())))
                        .toList());
    }

    private static Set<Expression> findKeys(Rollup rollup, @Nullable Column dateColumn) {
        Stream<Expression> operands = Stream.of(
                        rollup.predicate().stream(),
                        rollup.keys().stream(),
                        rollup.terms().stream().flatMap(term -> term.filter().stream()))
                .flatMap(stream -> stream);
        return Set.copyOf(ScanDemand.findKeys(operands, dateColumn));
    }

    private void addColumn(Expression expression) {
        columnsByExpression.putIfAbsent(
                expression,
                expression instanceof Column column
                        ? column
                        : new Column("$key" + columnsByExpression.size(), expression.type()));
    }

    private List<Expression> rewrite(List<Expression> expressions) {
        return expressions.stream().map(this::rewrite).toList();
    }

    private Expression rewrite(Expression expression) {
        if (expression.equals(AggregateRows.SITE)) {
            return new Literal(Integer.toString(siteId), AggregateRows.SITE.type());
        }
        Column column = columnsByExpression.get(expression);
        return column != null ? column : expression.mapChildren(this::rewrite);
    }
}
