package dev.carpool.planner.cost;

import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import dev.carpool.core.statistics.TableStatistics.PairCounts;
import dev.carpool.planner.cost.SizeEstimate.Selectivity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Estimates the value distributions and selectivities of expressions over one table. */
final class ExpressionEstimator {
    private static final double UNKNOWN_DISTINCT_COUNT = 100;
    private static final double FUNCTION_DISTINCT_COUNT = 24;
    private static final double UNKNOWN_SELECTIVITY = 0.3;
    private static final double DOMAIN_BIT_SHARE = 0.9;
    private static final Distribution BOOLEAN = Distribution.CONSTANT.withNulls(0.2);

    private final TableProfile profile;
    private final Map<String, TableStatistics> referenceStatistics;
    private final Map<ColumnStatistics, Distribution> fitted = new HashMap<>();
    private final Map<List<Expression>, KeyModel> keyModels = new HashMap<>();

    ExpressionEstimator(TableProfile profile, Map<String, TableStatistics> referenceStatistics) {
        this.profile = profile;
        this.referenceStatistics = referenceStatistics;
    }

    KeyModel getKeyModel(List<Expression> keys) {
        return keyModels.computeIfAbsent(keys, _ -> {
            Distribution joint = getJointDistribution(keys);
            Optional<KeyModel> transactionModel = findTransactionModel(keys, joint);
            if (transactionModel.isPresent()) {
                return transactionModel.get();
            }
            Optional<Expression> finest = keys.stream()
                    .max(Comparator.comparingDouble(key -> getDistribution(key).getEntropyBits()));
            double logClustering = getLogDailyCorrection(finest.stream().toList());
            double logDependence = getLogDailyCorrection(keys) - logClustering;
            // The values of a large domain are sparse, whatever their entropy.
            double domainBits = finest.flatMap(this::findStatistics)
                    .map(column -> DOMAIN_BIT_SHARE * Distribution.log2(Math.max(1.0, (double) column.distinctCount())))
                    .orElse(0.0);
            Distribution computedKeys = getJointDistribution(
                    keys.stream().filter(key -> !(key instanceof Column)).toList());
            return new KeyModel(
                    joint,
                    computedKeys,
                    Math.max(
                            joint.getEntropyBits() + 2 * logDependence / Math.log(2),
                            Math.max(domainBits, computedKeys.getEntropyBits())),
                    finest.filter(Column.class::isInstance)
                            .flatMap(this::findStatistics)
                            .map(ColumnStatistics::gapBits)
                            .orElse(0.0),
                    logClustering,
                    logDependence,
                    profile.getSpanDays(),
                    finest.filter(Column.class::isInstance)
                            .map(this::getDistribution)
                            .orElse(null),
                    null);
        });
    }

    /** Returns the model of keys of which the one with the most values is a column that each transaction determines. */
    private Optional<KeyModel> findTransactionModel(List<Expression> keys, Distribution joint) {
        List<String> determinant =
                profile.findStatistics().map(TableStatistics::determinant).orElse(List.of());
        Expression finest = keys.stream()
                .max(Comparator.comparingLong(key ->
                        findStatistics(key).map(ColumnStatistics::distinctCount).orElse(0L)))
                .orElse(null);
        ColumnStatistics statistics =
                finest instanceof Column ? findStatistics(finest).orElse(null) : null;
        PairCounts pairs = getPairCounts();
        if (finest == null
                || statistics == null
                || !isDetermined(finest)
                || determinant.size() != 1
                || !pairs.columns().containsAll(determinant)) {
            return Optional.empty();
        }
        Distribution values = getDistribution(finest);
        double nonNullBits = getNonNullDistribution(statistics).getEntropyBits();
        return Optional.of(new KeyModel(
                joint,
                Distribution.CONSTANT,
                joint.getEntropyBits() - values.getEntropyBits() + nonNullBits,
                statistics.gapBits(),
                0,
                0,
                profile.getSpanDays(),
                values,
                new KeyModel.Transactions(
                        (double) pairs.rowCount() / pairs.getCount(determinant.getFirst(), determinant.getFirst()),
                        getJointDistribution(
                                keys.stream().filter(key -> !isDetermined(key)).toList()))));
    }

    /** Returns whether the statistics show that an expression is constant in each transaction. */
    private boolean isDetermined(Expression expression) {
        List<String> names =
                profile.findStatistics().map(TableStatistics::determinedColumns).orElse(List.of());
        return Expressions.streamColumns(expression).allMatch(column -> names.contains(column.name()));
    }

    /** Returns the share of aggregate rows, and of each aggregate row's rows, that a predicate keeps. */
    Selectivity getSelection(List<Expression> predicate, List<Expression> keys, Catalog catalog) {
        double rowFraction = 1;
        double lineFraction = 1;
        double aggregateRowFraction = 1;
        for (Expression conjunct : predicate) {
            if (conjunct instanceof Call call
                    && call.name().equals("is_not_null")
                    && keys.containsAll(call.arguments())) {
                // NULL is one value of the key, however many rows have it.
                continue;
            }
            double selectivity = getSelectivity(conjunct);
            double valuesPerAggregateRow = Rollup.isComputable(conjunct, keys, catalog)
                    ? 1
                    : keys.stream()
                            .mapToDouble(key -> getValuesPerKey(
                                    key,
                                    conjunct instanceof Call call
                                                    && !call.arguments().isEmpty()
                                            ? call.arguments().getFirst()
                                            : conjunct))
                            .min()
                            .orElse(Double.POSITIVE_INFINITY);
            double keptAggregateRowFraction = Math.min(1, selectivity * valuesPerAggregateRow);
            aggregateRowFraction *= Math.min(keptAggregateRowFraction, getListedShare(conjunct, keys));
            rowFraction *= selectivity / keptAggregateRowFraction;
            lineFraction *= isDetermined(conjunct) ? 1 : selectivity / keptAggregateRowFraction;
        }
        return new Selectivity(rowFraction, lineFraction, aggregateRowFraction);
    }

    /** Returns the share of a key's values that an equality or a list names, however many rows those have; else 1. */
    private double getListedShare(Expression conjunct, List<Expression> keys) {
        if (conjunct instanceof Call call
                && (call.name().equals("in") || call.name().equals("="))
                && call.arguments().getFirst() instanceof Column column
                && keys.contains(column)
                && getPairCounts().columns().contains(column.name())) {
            // The number of values in a transfer lies between that of one day and that of all days.
            double dailyCount = (double) getPairCounts().getCount(column.name(), column.name());
            long totalCount =
                    findStatistics(column).map(ColumnStatistics::distinctCount).orElse(1L);
            return (call.arguments().size() - 1) / Math.sqrt(dailyCount * Math.max(1, totalCount));
        }
        return 1;
    }

    /** Keys that derive from the same columns are correlated: only the finest counts in full. */
    private Distribution getJointDistribution(List<Expression> keys) {
        Map<Set<Column>, List<Expression>> keysByRoot = new LinkedHashMap<>();
        for (Expression key : keys) {
            keysByRoot
                    .computeIfAbsent(Expressions.streamColumns(key).collect(Collectors.toSet()), _ -> new ArrayList<>())
                    .add(key);
        }
        Distribution joint = Distribution.CONSTANT;
        for (List<Expression> correlated : keysByRoot.values()) {
            correlated.sort(
                    Comparator.comparingDouble(key -> -getDistribution(key).getEntropyBits()));
            joint = joint.multiply(getDistribution(correlated.getFirst()));
            for (int index = 1; index < correlated.size(); index++) {
                Expression key = correlated.get(index);
                double valueCount = correlated.subList(0, index).stream()
                        .mapToDouble(finer -> getValuesPerKey(finer, key))
                        .filter(Double::isFinite)
                        .min()
                        .orElseGet(() -> Math.pow(2, getDistribution(key).getEntropyBits() / 2));
                joint = joint.multiply(Distribution.uniform(valueCount));
            }
        }
        return joint;
    }

    /** Returns how many values of one looked-up column occur with a value of another; infinity if that is unknown. */
    private double getValuesPerKey(Expression key, Expression other) {
        if (key instanceof Lookup first
                && other instanceof Lookup second
                && first.table().equals(second.table())
                && first.key().equals(second.key())) {
            TableStatistics table = referenceStatistics.get(first.table());
            PairCounts pairs = table == null ? PairCounts.NONE : table.pairCounts();
            if (pairs.columns().containsAll(List.of(first.column(), second.column()))) {
                return (double) pairs.getCount(first.column(), second.column())
                        / pairs.getCount(first.column(), first.column());
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    /**
     * Compares the model with the site's counts, for the keys that are columns. Each column multiplies the count by
     * as little as it does with any finer one.
     */
    private double getLogDailyCorrection(List<Expression> keys) {
        PairCounts pairs = getPairCounts();
        List<String> names = keys.stream()
                .flatMap(key -> key instanceof Column column ? Stream.of(column.name()) : Stream.empty())
                .filter(pairs.columns()::contains)
                .sorted(Comparator.comparingLong(name -> -pairs.getCount(name, name)))
                .toList();
        if (names.isEmpty() || pairs.rowCount() == 0) {
            return 0;
        }
        double measuredCount = (double) pairs.getCount(names.getFirst(), names.getFirst());
        for (int index = 1; index < names.size(); index++) {
            String name = names.get(index);
            measuredCount *= names.subList(0, index).stream()
                    .mapToDouble(finer -> (double) pairs.getCount(finer, name) / pairs.getCount(finer, finer))
                    .min()
                    .orElseThrow();
        }
        double rowCount = (double) pairs.rowCount();
        double modelledCount = getJointDistribution(keys.stream()
                        .filter(key -> key instanceof Column column && names.contains(column.name()))
                        .toList())
                .estimateDistinctCount(rowCount);
        return Math.log(Math.min(measuredCount, rowCount) / modelledCount);
    }

    private PairCounts getPairCounts() {
        return profile.findStatistics().map(TableStatistics::pairCounts).orElse(PairCounts.NONE);
    }

    /** Queries ask for a value in proportion to its rows, and on the dates on which it occurs. */
    private double getEqualitySelectivity(Expression operand) {
        double probability = findStatistics(operand)
                .map(this::getNonNullDistribution)
                .orElseGet(() -> getDistribution(operand))
                .getCollisionProbability();
        if (operand instanceof Column column && getPairCounts().columns().contains(column.name())) {
            probability = Math.max(probability, 1.0 / getPairCounts().getCount(column.name(), column.name()));
        }
        return probability * (1 - getNullFraction(operand));
    }

    private Distribution getNonNullDistribution(ColumnStatistics column) {
        return fitted.computeIfAbsent(column, Distribution::fitNonNull);
    }

    private double getSelectivity(Expression conjunct) {
        if (!(conjunct instanceof Call call)) {
            return findStatistics(conjunct).isPresent() ? getEqualitySelectivity(conjunct) : UNKNOWN_SELECTIVITY;
        }
        List<Expression> arguments = call.arguments();
        double selectivity = switch (call.name()) {
            case "and" -> arguments.stream().mapToDouble(this::getSelectivity).reduce(1, (a, b) -> a * b);
            case "or" -> arguments.stream().mapToDouble(this::getSelectivity).sum();
            case "not" -> 1 - getSelectivity(arguments.getFirst());
            case "=", "in" -> (arguments.size() - 1) * getEqualitySelectivity(arguments.getFirst());
            case "<>" -> 0.8;
            case "is_null" -> getNullFraction(arguments.getFirst());
            case "is_not_null" -> 1 - getNullFraction(arguments.getFirst());
            default -> UNKNOWN_SELECTIVITY;
        };
        return Math.clamp(selectivity, 1e-6, 1);
    }

    private Distribution getDistribution(Expression expression) {
        if (expression instanceof Literal || expression.equals(AggregateRows.SITE)) {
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
                .map(statistics ->
                        getNonNullDistribution(statistics).withNulls(Math.min(statistics.nullFraction(), 0.999)))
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
