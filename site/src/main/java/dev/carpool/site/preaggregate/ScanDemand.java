package dev.carpool.site.preaggregate;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the finer aggregate that serves a definition, and all that differ from it in dates and filter constants. */
public final class ScanDemand {
    /** Scans differ in the constants of these operators, so the finer aggregate groups by their operands. */
    private static final Set<String> SELECTING_OPERATORS = Set.of("and", "or", "not", "=", "<>", "in");

    private ScanDemand() {}

    /** Returns the date, and the keys without lookups from which some keys and filters can be computed. */
    public static List<Expression> findKeys(Stream<Expression> keysAndFilters, @Nullable Column dateColumn) {
        List<Expression> keys = new ArrayList<>(Stream.ofNullable(dateColumn).toList());
        keysAndFilters.forEach(expression -> addKeys(expression, dateColumn, keys));
        return keys.stream().distinct().toList();
    }

    /** Returns the smallest pre-aggregate for an additive definition. */
    static AggregateDefinition createPreaggregateDefinition(AggregateDefinition definition, Column dateColumn) {
        List<Expression> operands = new ArrayList<>(definition.predicate());
        operands.addAll(definition.keys());
        List<Measure> sums = new ArrayList<>();
        for (Measure measure : definition.measures()) {
            operands.addAll(measure.filter());
            if (measure.kind() == Measure.Kind.SUM
                    && isLocal(measure.arguments().getFirst())) {
                sums.add(Measure.of(Measure.Kind.SUM, measure.arguments().getFirst()));
            } else {
                operands.addAll(measure.arguments());
            }
        }
        return new AggregateDefinition(definition.source(), List.of(), findKeys(operands.stream(), dateColumn), sums);
    }

    private static boolean isLocal(Expression expression) {
        return expression
                .streamNodes()
                .noneMatch(node -> node instanceof Expression.Lookup || node.equals(AggregateRows.SITE));
    }

    private static void addKeys(Expression expression, @Nullable Column dateColumn, List<Expression> keys) {
        if (Expressions.streamColumns(expression)
                .allMatch(column -> column.equals(dateColumn) || column.equals(AggregateRows.SITE))) {
            return;
        }
        if (isLocal(expression) && !(expression instanceof Call call && SELECTING_OPERATORS.contains(call.name()))) {
            keys.add(expression);
        } else {
            expression.getChildren().forEach(child -> addKeys(child, dateColumn, keys));
        }
    }
}
