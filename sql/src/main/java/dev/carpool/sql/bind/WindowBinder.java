package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION;
import static dev.carpool.core.ErrorCode.INVALID_ARGUMENT_FOR_NTILE_FUNCTION;
import static dev.carpool.core.ErrorCode.INVALID_PRECEDING_OR_FOLLOWING_SIZE;
import static dev.carpool.core.ErrorCode.NULL_VALUE_NOT_ALLOWED;
import static dev.carpool.core.ErrorCode.UNDEFINED_OBJECT;
import static dev.carpool.core.ErrorCode.WINDOWING_ERROR;
import static dev.carpool.core.ErrorCode.WRONG_OBJECT_TYPE;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.caseWhen;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.function.AggregateExpander;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.Conditionals;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.function.MixedScale;
import dev.carpool.sql.function.SpecialFunctions;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.parser.WindowSpecification;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Binds the window function calls of one SELECT. */
final class WindowBinder {
    private static final Set<String> RANKING_NAMES = Set.of("row_number", "rank", "dense_rank");
    private static final Set<String> FRACTION_NAMES = Set.of("percent_rank", "cume_dist");
    private static final Set<String> POSITIONAL_NAMES = Set.of("row_number", "ntile", "lag", "lead", "first_value");
    private static final Set<String> OTHER_NAMES =
            Set.of("ntile", "lag", "lead", "first_value", "last_value", "nth_value");

    private final ExpressionBinder binder;
    private final Map<String, WindowSpecification> namedWindows = new HashMap<>();
    private final WindowCalls calls;
    private final List<SortKey> inputOrder;

    /** PostgreSQL numbers the rows of a window without ORDER BY in inputOrder, and queries rely on that. */
    WindowBinder(
            ExpressionBinder binder,
            Map<String, WindowSpecification> definitions,
            WindowCalls calls,
            List<SortKey> inputOrder) {
        this.inputOrder = inputOrder;
        this.binder = binder;
        this.calls = calls;
        definitions.forEach((name, definition) -> namedWindows.put(name, inherit(definition)));
    }

    static boolean isWindowFunction(String name) {
        return RANKING_NAMES.contains(name) || FRACTION_NAMES.contains(name) || OTHER_NAMES.contains(name);
    }

    Expression bind(Node.FunctionCall call, WindowSpecification window) {
        String name = call.name();
        if (call.isDistinct() || !call.orderBy().isEmpty()) {
            throw unsupported("DISTINCT, ORDER BY or WITHIN GROUP in a window function");
        }
        WindowCalls.Over over = bindOver(inherit(window));
        WindowCalls.Frame frame = over.frame();
        boolean countsRows = frame == null
                ? POSITIONAL_NAMES.contains(name)
                : frame.syntax().mode().equals("ROWS") && !name.contains("rank") && !name.equals("cume_dist");
        // Without ORDER BY all rows are peers, which inputOrder would change.
        boolean excludesPeers = frame != null
                && frame.syntax().exclusion().matches("GROUP|TIES")
                && (AggregateExpander.isAggregate(name) || name.endsWith("_value"));
        if (countsRows && !excludesPeers && over.orderBy().isEmpty()) {
            over = new WindowCalls.Over(over.partitionBy(), inputOrder, frame);
        }
        if (frame == null || !WindowFrames.isInverted(frame)) {
            return bindCall(call, over);
        }
        // DuckDB computes garbage for a frame that ends before its start.
        Expression emptyResult =
                bindCall(call, new WindowCalls.Over(over.partitionBy(), over.orderBy(), WindowFrames.EMPTY));
        if (!frame.syntax().mode().equals("RANGE")) {
            return emptyResult;
        }
        return caseWhen(List.of(
                WindowFrames.hasEqualBounds(frame, over.orderBy().getFirst()),
                bindCall(
                        call,
                        new WindowCalls.Over(
                                over.partitionBy(),
                                over.orderBy(),
                                WindowFrames.collapseFrame(frame, over.orderBy().getFirst()))),
                emptyResult));
    }

    private Expression bindCall(Node.FunctionCall call, WindowCalls.Over over) {
        String name = call.name();
        if (AggregateExpander.isAggregate(name)) {
            return Aggregation.expand(call, binder, List.of(), calls.createSink(over));
        }
        if (!isWindowFunction(name)) {
            throw fail(
                    WRONG_OBJECT_TYPE,
                    "OVER specified, but %s is not a window function nor an aggregate function",
                    name);
        }
        if (call.filter() != null) {
            throw unsupported("FILTER for a non-aggregate window function");
        }
        List<Expression> arguments = call.arguments().stream().map(binder::bind).toList();
        int count = arguments.size();
        boolean isValid = switch (name) {
            case "lag", "lead" -> count >= 1 && count <= 3;
            case "nth_value" -> count == 2;
            default -> count == (OTHER_NAMES.contains(name) ? 1 : 0);
        };
        int integerIndex = name.equals("ntile") ? 0 : 1;
        if (!isValid
                || (integerIndex < count
                        && !Types.convertsImplicitly(arguments.get(integerIndex).type(), SqlType.INTEGER))) {
            throw SpecialFunctions.createUndefinedError(name, arguments);
        }
        if (count == 0) {
            return calls.add(name, arguments, over, RANKING_NAMES.contains(name) ? SqlType.BIGINT : SqlType.DOUBLE);
        }
        if (name.equals("ntile")) {
            Expression bucketCount = cast(arguments.getFirst(), SqlType.INTEGER);
            return bucketCount instanceof Literal
                    ? calls.add(name, List.of(checkPositive(bucketCount, name)), over, SqlType.INTEGER)
                    : bindVariableNtile(bucketCount, over);
        }
        List<Expression> operands = new ArrayList<>(Conditionals.convertToOneType(
                name, count == 3 ? List.of(arguments.getFirst(), arguments.getLast()) : List.of(arguments.getFirst())));
        if (count > 1) {
            operands.add(
                    1,
                    name.equals("nth_value")
                            ? checkPositive(arguments.get(1), name)
                            : cast(arguments.get(1), SqlType.INTEGER));
        }
        SqlType type = operands.getFirst().type();
        if (name.equals("first_value") && over.frame() != null) {
            // Without PARTITION BY and ORDER BY, DuckDB's first_value ignores the frame.
            return calls.add("nth_value", List.of(operands.getFirst(), literal(1)), over, type);
        }
        return calls.add(name, operands, over, type);
    }

    /** PostgreSQL takes the first bucketCount of a partition that is not NULL, and starts to count at that row. */
    private Expression bindVariableNtile(Expression bucketCount, WindowCalls.Over over) {
        Expression number = calls.getInputCalls()
                .add(
                        "row_number",
                        List.of(),
                        new WindowCalls.Over(over.partitionBy(), over.orderBy(), null),
                        SqlType.BIGINT);
        WindowCalls.Over partition = new WindowCalls.Over(over.partitionBy(), List.of(), null);
        Expression firstCount = calls.add("arg_min", List.of(bucketCount, number), partition, SqlType.INTEGER);
        Expression firstNumber = calls.add(
                "arg_min",
                List.of(
                        caseWhen(List.of(ExpressionFactory.isNull(bucketCount), nullOf(SqlType.BIGINT), number)),
                        number),
                partition,
                SqlType.BIGINT);
        return call(
                "$ntile",
                checkPositive(firstCount, "ntile"),
                ExpressionFactory.arithmetic("-", number, firstNumber),
                calls.add("count", List.of(number), partition, SqlType.BIGINT));
    }

    private static Expression checkPositive(Expression argument, String name) {
        ErrorCode code =
                name.equals("ntile") ? INVALID_ARGUMENT_FOR_NTILE_FUNCTION : INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION;
        String message = "argument of %s must be greater than zero".formatted(name);
        Expression value = cast(argument, SqlType.INTEGER);
        if (Literals.findValue(value) instanceof Long number && number <= 0) {
            throw fail(code, "%s", message);
        }
        return caseWhen(List.of(
                compare("<=", value, literal(0)),
                cast(call("$raise_error", literal(code.name()), literal(message)), SqlType.INTEGER),
                value));
    }

    private WindowSpecification inherit(WindowSpecification window) {
        String name = window.baseName();
        if (name == null) {
            return window;
        }
        WindowSpecification base = namedWindows.get(name);
        if (base == null) {
            throw fail(UNDEFINED_OBJECT, "window \"%s\" does not exist", name);
        }
        if (window.isReference()) {
            return base;
        }
        if (!window.partitionBy().isEmpty()
                || base.frame() != null
                || (!window.orderBy().isEmpty() && !base.orderBy().isEmpty())) {
            throw fail(WINDOWING_ERROR, "cannot override a clause of window \"%s\" or copy its frame", name);
        }
        return new WindowSpecification(
                null,
                false,
                base.partitionBy(),
                window.orderBy().isEmpty() ? base.orderBy() : window.orderBy(),
                window.frame());
    }

    private WindowCalls.Over bindOver(WindowSpecification window) {
        List<SortKey> orderBy = binder.bindSortKeys(window.orderBy());
        WindowSpecification.Frame frame = window.frame();
        return new WindowCalls.Over(
                window.partitionBy().stream().map(binder::bind).toList(),
                orderBy,
                frame == null ? null : bindFrame(frame, orderBy));
    }

    private WindowCalls.Frame bindFrame(WindowSpecification.Frame frame, List<SortKey> orderBy) {
        if (frame.mode().equals("GROUPS") && orderBy.isEmpty()) {
            throw fail(WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        List<Expression> offsets = new ArrayList<>();
        for (WindowSpecification.Bound bound : List.of(frame.start(), frame.end())) {
            Node offset = bound.offset();
            if (offset != null) {
                offsets.add(bindOffset(
                        offset, frame.mode().equals("RANGE") ? getRangeOffsetType(orderBy) : SqlType.BIGINT));
            }
        }
        return new WindowCalls.Frame(frame, offsets);
    }

    private static SqlType getRangeOffsetType(List<SortKey> orderBy) {
        if (orderBy.size() != 1) {
            throw fail(WINDOWING_ERROR, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        Expression key = MixedScale.getValue(orderBy.getFirst().value());
        SqlType type = key.type();
        if (Types.isInteger(type)) {
            return SqlType.BIGINT;
        }
        if (!(key instanceof Literal) && (type.isExactNumber() || Types.isFloat(type))) {
            return Types.isFloat(type) ? SqlType.DOUBLE : Types.NUMERIC;
        }
        if (type.kind() == Kind.DATE
                || type.kind() == Kind.TIMESTAMP
                || (type.kind() == Kind.TIMESTAMPTZ && BindingSession.isUtc())) {
            return Types.INTERVAL;
        }
        throw unsupported("RANGE with an offset over this ORDER BY value of type " + type.getPostgresName());
    }

    private Expression bindOffset(Node node, SqlType type) {
        if (!(binder.bindAs(node, type) instanceof Literal offset)) {
            throw unsupported("a frame offset that is not a valid constant");
        }
        Object value = Literals.findValue(offset);
        if (value == null && binder.queries().getContext().isDescribing()) {
            return cast(literal("0"), type);
        }
        if (value == null) {
            throw fail(NULL_VALUE_NOT_ALLOWED, "a frame offset must not be null");
        }
        if (value instanceof Number number ? number.doubleValue() < 0 : Values.compare(value, Interval.ZERO) < 0) {
            throw fail(INVALID_PRECEDING_OR_FOLLOWING_SIZE, "a frame offset must not be negative");
        }
        return offset;
    }
}
