package dev.carpool.sql.decompose;

import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.expression.QuotientPart;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.function.QuotientComparisons;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.Substitution;
import dev.carpool.sql.value.Types;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the sums, counts, minimums and maximums of a numeric quotient by measures of its {@link QuotientPart}s, and a rounded one
 * by its rounded key. Only the operands of irregular quotients then remain keys, and the residual divides those, so it raises the query's errors.
 */
final class QuotientAggregates {
    private static final int MAX_OPERAND_DIGITS = 18;

    /** A regular quotient is on the same side as its key of each number with one more fractional digit than this. */
    private static final int MAX_ROUNDED_SCALE = 4;

    /** An average adds five calls, and the time to prepare a residual grows faster than their number. */
    private static final int MAX_ADDED_CALL_COUNT = 100;

    private static final Set<String> ROUNDING_NAMES = Set.of("round", "trunc", "floor", "ceil", "$fit");

    private final Catalog catalog;
    private final ColumnAllocator allocator;
    private final List<AggregateCall> calls = new ArrayList<>();

    QuotientAggregates(Catalog catalog, ColumnAllocator allocator) {
        this.catalog = catalog;
        this.allocator = allocator;
    }

    /** Also applies {@link IntegerAggregates}. Returns nothing if neither changes the aggregate. An instance rewrites one aggregate. */
    Optional<Relation> rewrite(Aggregate aggregate, Function<Aggregate, Relation> decomposer) {
        Aggregate rounded = replaceRoundings(aggregate);
        if (!rounded.equals(aggregate)) {
            return Optional.of(decomposer.apply(rounded));
        }
        Map<Column, Expression> results = new HashMap<>();
        for (AggregateCall call : aggregate.calls()) {
            Expression result = findResult(call);
            result = result != null ? result : IntegerAggregates.findResult(call, allocator, calls);
            if (result == null) {
                calls.add(call);
            } else {
                results.put(call.output(), result);
            }
        }
        return (results.isEmpty() || calls.size() - aggregate.calls().size() > MAX_ADDED_CALL_COUNT)
                ? Optional.empty()
                : Optional.of(Relations.createProject(
                        decomposer.apply(
                                new Aggregate(aggregate.input(), aggregate.keys(), aggregate.groupingSets(), calls)),
                        Substitution.of(results).applyToValues(Relations.toIdentity(aggregate.getOutput()))));
    }

    private Aggregate replaceRoundings(Aggregate aggregate) {
        return new Aggregate(
                aggregate.input() instanceof Relation.Filter(Relation input, Expression predicate)
                        ? new Relation.Filter(input, replaceRoundings(predicate))
                        : aggregate.input(),
                aggregate.keys().stream()
                        .map(key -> new Relation.Assignment(key.output(), replaceRoundings(key.value())))
                        .toList(),
                aggregate.groupingSets(),
                aggregate.calls().stream()
                        .map(call -> Relations.mapOperands(call, this::replaceRoundings))
                        .toList());
    }

    /** Rounding a number again does not change it, so only the argument of such a call is replaced. */
    private Expression replaceRoundings(Expression expression) {
        Expression argument =
                (expression instanceof Call call && ROUNDING_NAMES.contains(call.name())) ? findRounded(call) : null;
        return expression.mapChildren(child ->
                (argument != null && child.equals(expression.getChildren().getFirst()))
                        ? argument
                        : replaceRoundings(child));
    }

    /** Returns null unless the call rounds a quotient that can fail, or its product with 100, to few digits. */
    private @Nullable Expression findRounded(Call rounding) {
        Expression value = rounding.arguments().getFirst();
        Expression division = value;
        for (int index = 0; index < 2 && value.isCall("*"); index++) {
            BigDecimal factor = Literals.findNumber(value.getChildren().get(index));
            if (factor != null && factor.compareTo(BigDecimal.valueOf(100)) == 0) {
                division = value.getChildren().get(1 - index);
            }
        }
        int shift = division.equals(value) ? 0 : 2;
        BigDecimal scale = rounding.arguments().size() == 1
                ? BigDecimal.ZERO
                : Literals.findNumber(rounding.arguments().getLast());
        if (!hasParts(division)
                || !Expressions.canFail(division)
                || scale == null
                || scale.signum() < 0
                || scale.intValue() > MAX_ROUNDED_SCALE - shift) {
            return null;
        }
        Quotient quotient = new Quotient((Call) division, List.of());
        Expression key = ExpressionFactory.arithmetic(
                "*",
                ExpressionFactory.coalesce(List.of(
                        quotient.createPart(QuotientPart.SHORT_KEY), quotient.createPart(QuotientPart.LONG_KEY))),
                Literals.of(BigDecimal.valueOf(1, QuotientPart.KEY_SCALE - shift), Types.NUMERIC));
        Expression regular = rounding.arguments().size() == 1
                ? call(rounding.name(), key)
                : call(rounding.isCall("trunc") ? "trunc" : "round", key, literal(scale.intValue()));
        // It counts as failing, so that the key is the number instead of its text.
        Call text = (Call) ExpressionFactory.cast(regular, Types.NUMERIC);
        return ExpressionFactory.coalesce(List.of(
                new Call(text.name(), text.template(), text.arguments(), text.type(), true),
                Substitution.of(Map.of(division, quotient.createIrregular())).apply(value)));
    }

    private @Nullable Expression findResult(AggregateCall call) {
        if (call.isDistinct() || call.arguments().size() != 1) {
            return null;
        }
        Expression argument = call.arguments().getFirst();
        boolean isExtreme = argument.isCall("keyed")
                && (call.name().equals("min") || call.name().equals("max"));
        Expression value = isExtreme ? argument.getChildren().getLast() : argument;
        CaseBranch branch = CaseBranch.findOnlyNonNull(value);
        List<Expression> conjuncts = Predicates.concat(CallClassifier.getConjuncts(call), branch.conjuncts());
        if (!hasParts(branch.result()) || conjuncts.stream().anyMatch(Expressions::canFail)) {
            return null;
        }
        Quotient quotient = new Quotient((Call) branch.result(), conjuncts);
        if (isExtreme) {
            return quotient.addExtreme(
                    call.name(), other -> Substitution.of(Map.of(value, other)).apply(argument));
        }
        return switch (call.name()) {
            case "$addends" -> quotient.addSum();
            case "count" ->
                Partials.add(
                        quotient.addRegularCount(),
                        quotient.addCall("count", quotient.createIrregular(), SqlType.BIGINT));
            default -> null;
        };
    }

    /** The engine can compute the operands in 64 bits, and they are not those of {@link Quotient#createIrregular}. */
    private boolean hasParts(Expression value) {
        List<Expression> operands = value.getChildren();
        return value.isCall("/")
                && value.type().kind() == SqlType.Kind.NUMERIC
                && operands.stream()
                        .allMatch(operand -> operand.type().isExactNumber()
                                && (operand.type().precision() <= MAX_OPERAND_DIGITS
                                        || Casts.removeWidening(operand).type().isInteger())
                                && !Expressions.canFail(operand))
                && QuotientPart.acceptsScales(
                        operands.getFirst().type().scale(),
                        operands.getLast().type().scale())
                && Expressions.streamColumns(value).findAny().isPresent()
                && Expressions.streamLookups(value)
                        .allMatch(lookup -> catalog.getTable(lookup.table()).isReference())
                && value.streamNodes().noneMatch(node -> node.isCall(QuotientPart.FUNCTION_NAME));
    }

    /** A quotient on the rows that pass some conjuncts. */
    private final class Quotient {
        private final Call division;
        private final List<Expression> conjuncts;

        /** Without a {@code nullif(divisor, 0)}, since a quotient by 0 is irregular. */
        private final Expression divisor;

        Quotient(Call division, List<Expression> conjuncts) {
            this.division = division;
            this.conjuncts = conjuncts;
            divisor = QuotientComparisons.removeNullIfZero(division.arguments().getLast());
        }

        /** Returns the list of the addends, like {@code $addends}. */
        Expression addSum() {
            Expression count = addRegularCount();
            Expression hasLongScale = compare(
                    ">",
                    addSum(QuotientPart.SCALE),
                    Partials.multiply(count, literal(QuotientPart.SHORT_SCALE), SqlType.BIGINT));
            Expression regularSum = call(
                    "$sum_quotients",
                    addSum(QuotientPart.HIGH_DIGITS),
                    addSum(QuotientPart.MIDDLE_DIGITS),
                    addSum(QuotientPart.LOW_DIGITS),
                    hasLongScale);
            return Partials.createCall(
                    "nullif(concat_ws(',', {0}, {1}), '')",
                    SqlType.TEXT,
                    CaseBranch.createGuard(compare(">", count, literal(0)), regularSum),
                    addCall("$addends", createIrregular(), SqlType.TEXT));
        }

        /** {@code toKeyed} returns the text by which a numeric is ordered. */
        Expression addExtreme(String name, Function<Expression, Expression> toKeyed) {
            boolean isMaximum = name.equals("max");
            Expression regular = call(
                    "$extreme_quotient",
                    addCall(name, createPart(QuotientPart.SHORT_KEY), SqlType.BIGINT),
                    addCall(name, createPart(QuotientPart.LONG_KEY), SqlType.BIGINT),
                    literal(division.arguments().getFirst().type().scale()),
                    literal(division.arguments().getLast().type().scale()),
                    literal(isMaximum));
            return Partials.createCall(
                    (isMaximum ? "greatest" : "least") + "({0}, {1})",
                    SqlType.TEXT,
                    toKeyed.apply(regular),
                    addCall(name, toKeyed.apply(createIrregular()), SqlType.TEXT));
        }

        Expression addRegularCount() {
            return addCall("count", createPart(QuotientPart.HIGH_DIGITS), SqlType.BIGINT);
        }

        /** Returns the quotient where it is irregular, and else NULL. It counts as failing, so that only the residual evaluates it. */
        Expression createIrregular() {
            List<Expression> guard = new ArrayList<>(conjuncts);
            guard.add(compare("=", createPart(QuotientPart.SCALE), literal(0)));
            if (!divisor.equals(division.arguments().getLast())) {
                guard.add(compare("<>", divisor, literal(0)));
            }
            Expression isIrregular = ExpressionFactory.and(guard);
            return new Call(
                    division.name(),
                    division.template(),
                    division.arguments().stream()
                            .map(operand -> CaseBranch.createGuard(isIrregular, operand))
                            .toList(),
                    division.type(),
                    true);
        }

        Expression addCall(String name, Expression argument, SqlType type) {
            Expression filter =
                    (conjuncts.isEmpty() || Expressions.canFail(argument)) ? null : ExpressionFactory.and(conjuncts);
            for (AggregateCall call : calls) {
                if (call.equals(new AggregateCall(call.output(), name, List.of(argument), false, filter, List.of()))) {
                    return call.output();
                }
            }
            calls.add(
                    new AggregateCall(allocator.createColumn(type), name, List.of(argument), false, filter, List.of()));
            return calls.getLast().output();
        }

        /** Without NULL, the sum needs no count of its own. */
        private Expression addSum(QuotientPart part) {
            return addCall(
                    "sum",
                    ExpressionFactory.coalesce(List.of(createPart(part), literal(0))),
                    SqlType.numeric(SqlType.MAX_PRECISION, 0));
        }

        private Expression createPart(QuotientPart part) {
            return call(QuotientPart.FUNCTION_NAME, division.arguments().getFirst(), divisor, literal(part.getIndex()));
        }
    }
}
