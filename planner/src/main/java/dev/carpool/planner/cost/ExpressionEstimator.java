package dev.carpool.planner.cost;

import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Estimates the value distributions and selectivities of expressions over one table. */
final class ExpressionEstimator {
    private static final double UNKNOWN_DISTINCT_COUNT = 100;
    private static final double FUNCTION_DISTINCT_COUNT = 24;
    private static final double UNKNOWN_SELECTIVITY = 0.3;
    private static final Distribution BOOLEAN = Distribution.CONSTANT.withNulls(0.2);

    private final TableProfile profile;
    private final Map<String, TableStatistics> referenceStatistics;
    private final Map<ColumnStatistics, Distribution> fitted = new HashMap<>();
    private final Map<List<Expression>, Distribution> joints = new HashMap<>();

    ExpressionEstimator(TableProfile profile, Map<String, TableStatistics> referenceStatistics) {
        this.profile = profile;
        this.referenceStatistics = referenceStatistics;
    }

    /** Keys that derive from the same columns are correlated: only the finest counts in full. */
    Distribution getJointDistribution(List<Expression> keys) {
        return joints.computeIfAbsent(keys, _ -> {
            Map<Set<Column>, Distribution> finestByRoot = new LinkedHashMap<>();
            for (Expression key : keys) {
                finestByRoot.merge(
                        Expressions.streamColumns(key).collect(Collectors.toSet()),
                        getDistribution(key),
                        ExpressionEstimator::combineCorrelated);
            }
            return finestByRoot.values().stream().reduce(Distribution.CONSTANT, Distribution::multiply);
        });
    }

    private static Distribution combineCorrelated(Distribution left, Distribution right) {
        double coarserBits = Math.min(left.getEntropyBits(), right.getEntropyBits());
        Distribution finer = left.getEntropyBits() > coarserBits ? left : right;
        return finer.multiply(Distribution.uniform(Math.pow(2, coarserBits / 2)));
    }

    double getSelectivity(Expression conjunct) {
        if (!(conjunct instanceof Call call)) {
            return UNKNOWN_SELECTIVITY;
        }
        List<Expression> arguments = call.arguments();
        double selectivity = switch (call.name()) {
            case "and" -> arguments.stream().mapToDouble(this::getSelectivity).reduce(1, (a, b) -> a * b);
            case "or" -> arguments.stream().mapToDouble(this::getSelectivity).sum();
            case "not" -> 1 - getSelectivity(arguments.getFirst());
            case "=", "in" ->
                (arguments.size() - 1)
                        / Math.pow(2, getDistribution(arguments.getFirst()).getEntropyBits());
            case "<>" -> 0.8;
            case "is_null" -> getNullFraction(arguments.getFirst());
            case "is_not_null" -> 1 - getNullFraction(arguments.getFirst());
            default -> UNKNOWN_SELECTIVITY;
        };
        return Math.clamp(selectivity, 1e-6, 1);
    }

    private Distribution getDistribution(Expression expression) {
        if (expression instanceof Literal || expression.equals(Cells.SITE)) {
            return Distribution.CONSTANT;
        }
        if (expression instanceof Call call) {
            if (isExistenceTest(call)) {
                return Distribution.CONSTANT.withNulls(
                        Math.max(0.001, getNullFraction(call.arguments().getFirst())));
            }
            if (call.type().equals(SqlType.BOOLEAN)) {
                return BOOLEAN;
            }
            if (call.name().equals("case")) {
                return Distribution.uniform(call.arguments().size() / 2.0 + 1);
            }
            Distribution input = call.arguments().stream()
                    .map(this::getDistribution)
                    .reduce(Distribution.CONSTANT, Distribution::multiply);
            boolean isTimeBucket = call.arguments().stream()
                    .anyMatch(argument -> argument.type().kind() == SqlType.Kind.TIMESTAMP);
            return isTimeBucket ? Distribution.uniform(FUNCTION_DISTINCT_COUNT) : input;
        }
        Distribution values = findStatistics(expression)
                .map(statistics -> fitted.computeIfAbsent(statistics, Distribution::fit))
                .orElseGet(() -> Distribution.uniform(UNKNOWN_DISTINCT_COUNT));
        return expression instanceof Lookup ? values.withNulls(getNullFraction(expression)) : values;
    }

    private static boolean isExistenceTest(Call call) {
        return call.name().equals("is_not_null") || call.name().equals("is_null");
    }

    private double getNullFraction(Expression expression) {
        return expression instanceof Column
                ? findStatistics(expression).map(ColumnStatistics::nullFraction).orElse(0.0)
                : expression.getChildren().stream()
                        .mapToDouble(this::getNullFraction)
                        .max()
                        .orElse(0);
    }

    private Optional<ColumnStatistics> findStatistics(Expression expression) {
        return switch (expression) {
            case Column column ->
                profile.findStatistics().map(table -> table.columns().get(column.name()));
            case Lookup lookup ->
                Optional.ofNullable(referenceStatistics.get(lookup.table()))
                        .map(table -> table.columns().get(lookup.column()));
            default -> Optional.empty();
        };
    }
}
