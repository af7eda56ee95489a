package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_COLUMN_REFERENCE;
import static dev.carpool.core.ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.function.ExpressionFactory.arithmetic;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.caseWhen;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.coalesce;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.isNotNull;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Expresses PostgreSQL's aggregates as primitive aggregates and a scalar expression over their results. */
public final class AggregateExpander {
    private static final Set<String> VARIANCE_NAMES =
            Set.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");
    private static final Set<String> ORDERED_SET_NAMES = Set.of("percentile_cont", "percentile_disc", "mode");
    private static final Set<String> BIVARIATE_NAMES = Set.of(
            "corr",
            "covar_pop",
            "covar_samp",
            "regr_slope",
            "regr_intercept",
            "regr_r2",
            "regr_count",
            "regr_avgx",
            "regr_avgy",
            "regr_sxx",
            "regr_syy",
            "regr_sxy");
    private static final Set<String> OTHER_NAMES = Set.of(
            "count",
            "sum",
            "avg",
            "min",
            "max",
            "bool_and",
            "bool_or",
            "every",
            "bit_and",
            "bit_or",
            "bit_xor",
            "string_agg",
            "array_agg",
            "json_agg",
            "jsonb_agg",
            "json_object_agg",
            "jsonb_object_agg");

    /** Adds primitive aggregates to a query. */
    public interface Sink {
        /** Returns the column that holds the result. The name of the call's own output is ignored. */
        Column add(AggregateCall call);
    }

    private final Sink sink;
    private final boolean isDistinct;
    private final Expression filter;
    private final List<SortKey> orderBy;

    /** The filter is true for a call without FILTER. The sort keys hold values, not yet {@link Comparisons#toKey}. */
    public AggregateExpander(Sink sink, boolean isDistinct, Expression filter, List<SortKey> orderBy) {
        this.sink = sink;
        this.isDistinct = isDistinct;
        this.filter = filter;
        this.orderBy = orderBy;
    }

    public static boolean isAggregate(String name) {
        return OTHER_NAMES.contains(name)
                || VARIANCE_NAMES.contains(name)
                || BIVARIATE_NAMES.contains(name)
                || isOrderedSet(name);
    }

    public static boolean isOrderedSet(String name) {
        return ORDERED_SET_NAMES.contains(name);
    }

    /** Counts the rows, or the distinct rows of the given fields. */
    public Expression countRows(List<Expression> fields) {
        if (!isDistinct) {
            return add("count", List.of(), SqlType.BIGINT);
        }
        List<Expression> keys =
                new ArrayList<>(fields.stream().map(Comparisons::toKey).toList());
        if (keys.size() == 1) {
            keys.add(literal(0));
        }
        return add("count", keys, SqlType.BIGINT);
    }

    public Expression expand(String name, List<Expression> arguments) {
        Expression result = null;
        if (isOrderedSet(name)) {
            result = expandOrderedSet(name, arguments);
        } else if (arguments.size() == 1) {
            Expression value = arguments.getFirst();
            boolean isUntypedBoolean = Types.isUnknown(value.type()) && name.matches("bool_and|bool_or|every");
            result = expandUnary(
                    name, isUntypedBoolean ? Casts.convert(value, SqlType.BOOLEAN) : Casts.resolveUnknown(value));
        } else if (arguments.size() == 2) {
            result = expandBinary(name, arguments);
        }
        if (result == null) {
            throw SpecialFunctions.createUndefinedError(name, arguments);
        }
        return result;
    }

    private Column add(String name, List<Expression> arguments, SqlType type) {
        return add(name, arguments, type, List.of());
    }

    private Column add(String name, List<Expression> arguments, SqlType type, List<SortKey> keys) {
        return sink.add(new AggregateCall(
                new Column(name, type),
                name,
                arguments,
                isDistinct,
                filter.equals(ExpressionFactory.TRUE) ? null : filter,
                keys));
    }

    /** Returns an expander without DISTINCT for the rows that also satisfy the condition. */
    private AggregateExpander restrict(Expression condition) {
        return new AggregateExpander(sink, false, and(List.of(filter, condition)), orderBy);
    }

    private @Nullable Expression expandUnary(String name, Expression value) {
        SqlType type = value.type();
        boolean isNumber = Types.getCategory(type) == Types.Category.NUMBER;
        if (VARIANCE_NAMES.contains(name)) {
            return isNumber ? expandVariance(name, value) : null;
        }
        if (type.kind() == Kind.TIME && (name.equals("sum") || name.equals("avg"))) {
            return expandUnary(name, cast(value, Types.INTERVAL));
        }
        boolean isSummable = isNumber || type.kind() == Kind.INTERVAL;
        return switch (name) {
            case "count" -> count(value);
            case "sum" -> isSummable ? sum(value) : null;
            case "avg" -> isSummable ? computeAverage(value) : null;
            case "min", "max" ->
                type.kind() == Kind.BOOLEAN || (Types.getCategory(type) == Types.Category.OTHER && !Types.isEnum(type))
                        ? null
                        : restrict(ExpressionFactory.TRUE)
                                .expandExtreme(
                                        name,
                                        type.isString() && !type.isBlankPadded() ? cast(value, SqlType.TEXT) : value);
            case "bool_and", "every", "bool_or" ->
                type.kind() == Kind.BOOLEAN
                        ? add(name.equals("every") ? "bool_and" : name, List.of(value), type)
                        : null;
            case "bit_and", "bit_or", "bit_xor" -> Types.isInteger(type) ? add(name, List.of(value), type) : null;
            case "array_agg" -> expandArray(value);
            case "json_agg", "jsonb_agg" -> cast(expandJsonArray(value), getJsonType(name));
            default -> null;
        };
    }

    /** The average of floats starts from 0, unlike their sum, so it is never -0. */
    private Expression computeAverage(Expression value) {
        Expression sum = sum(widen(value));
        return arithmetic("/", Types.isFloat(sum.type()) ? arithmetic("+", sum, literal(0)) : sum, count(value));
    }

    /** Converts integers to numeric and real to double precision. */
    private static Expression widen(Expression value) {
        if (Types.isInteger(value.type())) {
            return Casts.convert(value, Types.NUMERIC);
        }
        return value.type().kind() == Kind.REAL ? cast(value, SqlType.DOUBLE) : value;
    }

    private Expression count(Expression value) {
        if (isDistinct) {
            return add("count", List.of(Comparisons.toKey(value)), SqlType.BIGINT);
        }
        Expression counted = Casts.removeWidening(MixedScale.getValue(value));
        return add(
                "count",
                counted instanceof Literal && !Literals.isNull(counted) ? List.of() : List.of(counted),
                SqlType.BIGINT);
    }

    private Expression sum(Expression value) {
        SqlType type = value.type();
        if (type.isExactNumber()) {
            Expression argument = Casts.removeWidening(value);
            boolean isSmall =
                    argument.type().kind() == Kind.SMALLINT || argument.type().kind() == Kind.INTEGER;
            Expression sum = add(
                    "sum",
                    List.of(argument),
                    isSmall
                            ? SqlType.BIGINT
                            : SqlType.numeric(
                                    SqlType.MAX_PRECISION, argument.type().scale()));
            if (type.kind() == Kind.SMALLINT || type.kind() == Kind.INTEGER) {
                return cast(sum, SqlType.BIGINT);
            }
            return cast(sum, Types.ofDigits(sum.type().getIntegerDigits(), type.scale()));
        }
        if (MixedScale.isPair(value) && !isDistinct) {
            Expression exact = MixedScale.getValue(value);
            return chooseScale(sum(exact), value, rows -> compare(">", rows.count(exact), literal(0)));
        }
        if (Types.isFloat(type)) {
            return add("sum", List.of(value), type);
        }
        if (type.kind() == Kind.NUMERIC && !isDistinct) {
            return call("$sum_numerics", add("$addends", List.of(value), SqlType.TEXT), literal(false));
        }
        Expression list = restrict(ExpressionFactory.TRUE)
                .add("string_agg", List.of(TextFormat.toText(value), literal(",")), SqlType.TEXT);
        return call(type.kind() == Kind.INTERVAL ? "$sum_intervals" : "$sum_numerics", list, literal(isDistinct));
    }

    /** Gives result the highest display scale of the pair whose rows satisfy the test. */
    private Expression chooseScale(Expression result, Expression pair, Function<AggregateExpander, Expression> test) {
        List<Integer> scales = MixedScale.getPossibleScales(pair);
        List<Expression> cases = new ArrayList<>();
        for (int scale : scales.subList(0, scales.size() - 1)) {
            cases.add(test.apply(restrict(MixedScale.hasScale(pair, scale))));
            cases.add(literal(scale));
        }
        cases.add(literal(scales.getLast()));
        return MixedScale.of(result, caseWhen(cases));
    }

    private Expression expandExtreme(String name, Expression value) {
        if (MixedScale.isPair(value)) {
            Expression exact = MixedScale.getValue(value);
            Expression extreme = expandExtreme(name, exact);
            return chooseScale(extreme, value, rows -> compare("=", rows.expandExtreme(name, exact), extreme));
        }
        return pickValue(value, sortable -> add(name, List.of(sortable), sortable.type()));
    }

    /** Applies an aggregate that returns one of its inputs by order. A value that needs a key travels behind its key. */
    private static Expression pickValue(Expression value, UnaryOperator<Expression> aggregate) {
        if (Types.isEnum(value.type())) {
            return EnumFunctions.fromPosition(aggregate.apply(EnumFunctions.toPosition(value)), value.type());
        }
        return Comparisons.needsKey(value.type()) ? pickKeyedValue(value, aggregate) : aggregate.apply(value);
    }

    private static Expression pickKeyedValue(Expression value, UnaryOperator<Expression> aggregate) {
        Expression keyed = new Call(
                "keyed",
                "({0} || ' ' || CAST({1} AS VARCHAR))",
                List.of(Comparisons.toTextKey(value), value),
                SqlType.TEXT,
                false);
        String template = TextFormat.toParsingSql("regexp_replace({0}, '^[^ ]* ', '')", value.type());
        return new Call("unkeyed", template, List.of(aggregate.apply(keyed)), value.type(), false);
    }

    private Expression expandVariance(String name, Expression value) {
        boolean isSample = !name.endsWith("_pop");
        boolean isRoot = name.startsWith("stddev");
        Expression wide = widen(value);
        if (Types.isFloat(wide.type())) {
            return add((isRoot ? "stddev" : "var") + (isSample ? "_samp" : "_pop"), List.of(wide), SqlType.DOUBLE);
        }
        Expression squareSum = isDistinct
                ? call(
                        "$sum_squares",
                        restrict(ExpressionFactory.TRUE)
                                .add("string_agg", List.of(TextFormat.toText(wide), literal(",")), SqlType.TEXT),
                        literal(true))
                : sum(arithmetic("*", wide, wide));
        return call("$variance", count(value), sum(wide), squareSum, literal(isSample), literal(isRoot));
    }

    private @Nullable Expression expandBinary(String name, List<Expression> arguments) {
        if (name.endsWith("_object_agg") && !isDistinct) {
            Expression member = call(
                    "$json_member",
                    arguments.stream().map(TextFormat::padCharacter).toArray(Expression[]::new));
            return cast(encloseJson("{ ", concatenate(member, member, literal(", ")), " }"), getJsonType(name));
        }
        SqlType parameter = name.equals("string_agg") ? SqlType.TEXT : SqlType.DOUBLE;
        if (!arguments.stream().allMatch(argument -> Types.convertsImplicitly(argument.type(), parameter))) {
            return null;
        }
        List<Expression> converted = arguments.stream()
                .map(argument -> Casts.convert(argument, parameter))
                .toList();
        if (name.equals("string_agg")) {
            if (!(converted.getLast() instanceof Literal)) {
                throw unsupported("string_agg with a separator that is not constant");
            }
            return concatenate(
                    converted.getFirst(), converted.getFirst(), coalesce(List.of(converted.getLast(), literal(""))));
        }
        if (name.equals("regr_count") && !isDistinct) {
            return restrict(and(
                            converted.stream().map(ExpressionFactory::isNotNull).toList()))
                    .countRows(List.of());
        }
        return BIVARIATE_NAMES.contains(name)
                ? add(name, converted, name.equals("regr_count") ? SqlType.BIGINT : SqlType.DOUBLE)
                : null;
    }

    /** Joins the texts of the values in the call's order. DISTINCT sorts the values, as in PostgreSQL. */
    private Expression concatenate(Expression value, Expression text, Expression separator) {
        if (isDistinct && orderBy.stream().anyMatch(key -> !key.value().equals(value))) {
            throw fail(
                    INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
        }
        List<SortKey> keys = isDistinct && orderBy.isEmpty() ? List.of(new SortKey(value, false, false)) : orderBy;
        return add("string_agg", List.of(text, separator), SqlType.TEXT, Comparisons.toKeys(keys));
    }

    private Expression expandArray(Expression value) {
        SqlType type = Types.toArrayType(value.type());
        Expression elements = isDistinct
                ? new AggregateExpander(
                                sink,
                                false,
                                filter,
                                orderBy.isEmpty() ? List.of(new SortKey(value, false, false)) : orderBy)
                        .concatenate(value, call("$array_element", TextFormat.padCharacter(value)), literal(","))
                : concatenate(value, call("$array_element", TextFormat.padCharacter(value)), literal(","));
        Expression array = new Call("array_agg", "('{' || {0} || '}')", List.of(elements), type, false);
        return isDistinct ? call("$remove_repeats", array) : array;
    }

    private static SqlType getJsonType(String functionName) {
        return functionName.startsWith("jsonb") ? SqlType.JSONB : SqlType.JSON;
    }

    private Expression expandJsonArray(Expression value) {
        if (isDistinct) {
            return call("$json_array", expandArray(value));
        }
        // PostgreSQL starts a new line before each array or row, but not before a NULL.
        boolean isStructured = value.type().isArray() || value.isCall("$json_row");
        Expression elements = concatenate(
                value, call("$json_element", TextFormat.padCharacter(value)), literal(isStructured ? ", \n " : ", "));
        return encloseJson(
                "[", isStructured ? call("replace", elements, literal("\n null"), literal("null")) : elements, "]");
    }

    private static Expression encloseJson(String prefix, Expression content, String suffix) {
        return Casts.relabel(call("||", call("||", literal(prefix), content), literal(suffix)), SqlType.JSON);
    }

    private @Nullable Expression expandOrderedSet(String name, List<Expression> arguments) {
        if (orderBy.size() != 1 || arguments.size() != (name.equals("mode") ? 0 : 1)) {
            return null;
        }
        SortKey key = orderBy.getFirst();
        Expression value = Casts.resolveUnknown(key.value());
        Function<Expression, List<SortKey>> toOrder =
                sortable -> List.of(new SortKey(sortable, key.isDescending(), false));
        if (name.equals("mode")) {
            // DuckDB's mode counts the representations of a value separately, and each NaN by itself.
            return Comparisons.needsKey(value.type()) || Types.isFloat(value.type())
                    ? pickKeyedValue(
                            value,
                            keyed -> call(
                                    "$keyed_mode",
                                    new AggregateExpander(
                                                    sink, false, and(List.of(filter, isNotNull(value))), List.of())
                                            .expandArray(keyed),
                                    literal(key.isDescending())))
                    : pickValue(
                            value, sortable -> add(name, List.of(sortable), sortable.type(), toOrder.apply(sortable)));
        }
        Expression fraction = arguments.getFirst();
        if (!(fraction instanceof Literal)) {
            throw unsupported(name + " with a fraction that is not constant");
        }
        if (fraction.type().isArray() && Literals.isNull(fraction)) {
            return nullOf(Types.toArrayType(expand(name, List.of(literal(0))).type()));
        }
        if (fraction.type().isArray()
                && Literals.findValue(cast(fraction, Types.toArrayType(SqlType.DOUBLE))) instanceof List<?> fractions) {
            Expression percentiles = call(
                    "$array",
                    fractions.stream()
                            .map(element -> expand(name, List.of(Literals.of(element, SqlType.DOUBLE))))
                            .toArray(Expression[]::new));
            Expression valueCount =
                    new AggregateExpander(sink, false, filter, List.of()).expand("count", List.of(value));
            return caseWhen(List.of(compare(">", valueCount, literal(0)), percentiles, nullOf(percentiles.type())));
        }
        boolean isContinuous = name.equals("percentile_cont");
        if (isContinuous && value.type().kind() == Kind.INTERVAL) {
            throw unsupported("percentile_cont of intervals");
        }
        if (isContinuous && !Types.convertsImplicitly(value.type(), SqlType.DOUBLE)) {
            return null;
        }
        Expression sorted = isContinuous ? cast(value, SqlType.DOUBLE) : value;
        Expression position = Casts.convertImplicitly(fraction, SqlType.DOUBLE, name);
        if (!(Literals.findValue(position) instanceof Double number)) {
            return new Call(
                    "null", "CAST(NULL AS " + sorted.type().getDuckDbType() + ")", List.of(), sorted.type(), false);
        }
        if (!(number >= 0 && number <= 1)) {
            throw fail(NUMERIC_VALUE_OUT_OF_RANGE, "percentile value %s is not between 0 and 1", number);
        }
        return pickValue(sorted, sortable -> add(name, List.of(position), sortable.type(), toOrder.apply(sortable)));
    }
}
