package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.function.MixedScale;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Substitution;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides a request among the inputs of an operator, and combines their answers. An input gets the largest expressions
 * over its own columns that cannot fail. Whatever remains is evaluated on the combined rows, times their weight.
 */
final class RequestSplit {
    /** Planning takes quadratic time in the keys, and a long list of conditions would give one key for each. */
    private static final int MAX_COMPUTED_KEY_COUNT = 128;

    private final PartialRequest request;
    private final List<Set<Column>> inputColumns;
    private final List<List<Expression>> inputKeys = new ArrayList<>();
    private final Map<Measure, PushedMeasure> pushedMeasures = new LinkedHashMap<>();

    /** A measure as {@code measure * factor} of one input, on the rows that pass the guard. */
    private record PushedMeasure(int inputIndex, Measure measure, Expression factor, List<Expression> guard) {}

    /** A measure that several inputs can compute goes to the first of them. */
    RequestSplit(PartialRequest request, List<Set<Column>> inputColumns) {
        this.request = request;
        this.inputColumns = inputColumns;
        inputColumns.forEach(_ -> inputKeys.add(new ArrayList<>()));
        request.keys().forEach(this::addKeys);
        for (Measure measure : request.measures()) {
            findPushedMeasure(measure)
                    .or(() -> moveCaseToFilter(measure).flatMap(this::findPushedMeasure))
                    .ifPresentOrElse(
                            pushed -> {
                                pushedMeasures.put(measure, pushed);
                                addKeys(pushed.factor);
                                pushed.guard.forEach(this::addKeys);
                            },
                            () -> measure.streamExpressions().forEach(this::addKeys));
        }
        inputKeys.replaceAll(keys -> Set.copyOf(keys).size() > MAX_COMPUTED_KEY_COUNT
                ? keys.stream()
                        .flatMap(RequestSplit::streamStoredValues)
                        .distinct()
                        .toList()
                : keys);
    }

    private static Stream<Expression> streamStoredValues(Expression value) {
        return value instanceof Column || value instanceof Expression.Lookup
                ? Stream.of(value)
                : value.getChildren().stream().flatMap(RequestSplit::streamStoredValues);
    }

    PartialRequest getRequest(int inputIndex) {
        List<Measure> measures = pushedMeasures.values().stream()
                .filter(pushed -> pushed.inputIndex == inputIndex)
                .map(PushedMeasure::measure)
                .toList();
        boolean needsAllRows = request.needsAllRows()
                || inputColumns.size() > 1
                || pushedMeasures.size() < request.measures().size();
        return new PartialRequest(inputKeys.get(inputIndex), measures, needsAllRows);
    }

    /** Returns the replacement of the inputs' keys with their values. */
    static Substitution getKeyValues(List<PartialRows> inputs) {
        Map<Expression, Expression> values = new HashMap<>();
        inputs.forEach(input -> values.putAll(input.keys()));
        return Substitution.of(values);
    }

    /** Answers the request from relation, each row of which combines one row of each input. */
    PartialRows combine(Relation relation, List<PartialRows> inputs) {
        Substitution keyValues = getKeyValues(inputs);
        Expression weight = multiplyWeights(inputs, -1);
        return PartialRows.create(relation, request, keyValues, weight, measure -> {
            PushedMeasure pushed = pushedMeasures.get(measure);
            if (pushed == null) {
                return Partials.evaluate(Partials.map(measure, keyValues), weight);
            }
            Expression value = inputs.get(pushed.inputIndex).getMeasure(pushed.measure);
            if (measure.isAdditive()) {
                value = Partials.multiply(value, keyValues.apply(pushed.factor), measure.getType());
                value = Partials.multiply(value, multiplyWeights(inputs, pushed.inputIndex), measure.getType());
            }
            return Partials.guard(keyValues.applyAll(pushed.guard), value);
        });
    }

    private static Expression multiplyWeights(List<PartialRows> inputs, int excludedIndex) {
        return IntStream.range(0, inputs.size())
                .filter(index -> index != excludedIndex)
                .mapToObj(index -> inputs.get(index).weight())
                .reduce(Partials.ONE, (left, right) -> Partials.multiply(left, right, SqlType.BIGINT));
    }

    /** Matches a measure of a CASE with one contributing branch, whose condition may read another input than its value. */
    private static Optional<Measure> moveCaseToFilter(Measure measure) {
        if (measure.arguments().size() != 1
                || !CaseBranch.isSplittable(measure.arguments().getFirst())
                || Expressions.canFail(measure.arguments().getFirst())) {
            return Optional.empty();
        }
        List<Measure> branches = CaseBranch.split((Call) measure.arguments().getFirst()).stream()
                .filter(branch -> !Literals.isNull(branch.result())
                        && !(measure.kind() == Measure.Kind.SUM && isZero(branch.result())))
                .map(branch -> new Measure(
                        measure.kind(),
                        List.of(branch.result()),
                        Predicates.splitConjuncts(Predicates.concat(measure.filter(), branch.conjuncts()))))
                .toList();
        return branches.stream()
                .filter(branch -> branches.size() == 1 && branch.getType().equals(measure.getType()))
                .findFirst();
    }

    private static boolean isZero(Expression value) {
        return value instanceof Expression.Literal(String text, SqlType _) && text != null && text.matches("0(\\.0*)?");
    }

    private Optional<PushedMeasure> findPushedMeasure(Measure measure) {
        return IntStream.range(0, inputColumns.size())
                .mapToObj(index -> findPushedMeasure(measure, index))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<PushedMeasure> findPushedMeasure(Measure measure, int inputIndex) {
        if (measure.filter().stream().anyMatch(Expressions::canFail)) {
            return Optional.empty();
        }
        Set<Column> columns = inputColumns.get(inputIndex);
        List<Expression> guard = new ArrayList<>(measure.filter());
        List<Expression> filter = Predicates.extract(guard, conjunct -> isPushable(conjunct, columns));
        List<Expression> arguments = measure.arguments();
        if (arguments.stream().allMatch(argument -> isPushable(argument, columns))) {
            return arguments.isEmpty() && filter.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new PushedMeasure(
                            inputIndex, new Measure(measure.kind(), arguments, filter), Partials.ONE, guard));
        }
        Expression product = arguments.getFirst();
        if (measure.kind() == Measure.Kind.SUM && isFactorable(product)) {
            List<Expression> factors = product.getChildren();
            for (int index = 0; index < 2; index++) {
                if (isPushable(factors.get(index), columns)) {
                    return Optional.of(new PushedMeasure(
                            inputIndex,
                            new Measure(Measure.Kind.SUM, List.of(factors.get(index)), filter),
                            factors.get(1 - index),
                            guard));
                }
            }
        }
        return Optional.empty();
    }

    /** An integer product must report its overflow, but PostgreSQL's numeric has no limit of 38 digits. */
    private static boolean isFactorable(Expression value) {
        return value.isCall("*")
                && value.getChildren().stream()
                        .allMatch(factor -> factor.type().isExactNumber() && !Expressions.canFail(factor))
                && (value.type().kind() == SqlType.Kind.NUMERIC || !Expressions.canFail(value));
    }

    private void addKeys(Expression expression) {
        // An exact number compresses better than its double.
        boolean isFloatCast = expression.isCall("cast") && Types.isFloat(expression.type());
        for (int index = 0; index < inputColumns.size() && !isFloatCast; index++) {
            if (isPushable(expression, inputColumns.get(index))) {
                inputKeys.get(index).add(expression);
                return;
            }
        }
        expression.getChildren().forEach(this::addKeys);
    }

    private static boolean isPushable(Expression expression, Set<Column> columns) {
        return Predicates.usesAny(expression, columns)
                && Predicates.isSafeOver(expression, columns)
                && !isResidualOnly(expression);
    }

    /**
     * Grouping by an interval would merge 1 day with 24 hours. The text forms of numerics take a Java call per row and
     * compress worse than their arguments.
     */
    private static boolean isResidualOnly(Expression expression) {
        return expression instanceof Call call
                && (call.type().kind() == SqlType.Kind.INTERVAL
                        || MixedScale.isPair(call)
                        || call.name().equals("$sort_key"));
    }
}
