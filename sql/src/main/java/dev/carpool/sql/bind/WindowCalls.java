package dev.carpool.sql.bind;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.query.WindowTextLimit;
import dev.carpool.sql.function.AggregateExpander;
import dev.carpool.sql.function.AggregateFunctions;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.parser.WindowSpecification;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the calls of one Window operator, without duplicates. */
final class WindowCalls {
    private static final Set<String> CONCATENATING_NAMES = Set.of("string_agg", "$addends");

    /** The argument is the bytes of a row's frame. */
    private static final String LARGE_FRAME_TEMPLATE = "(CASE WHEN {0} > 1048576 THEN 1 END)";

    /** The arguments are a value, the bytes of its row's frame, the rows of its partition, all rows with a large frame, and the limit of their bytes. */
    private static final String TEXT_LIMIT_TEMPLATE =
            "(CASE WHEN {1} > 1048576 AND {1} > {4} / greatest({2}, {3}) THEN " + WindowTextLimit.ERROR_SQL
                    + " ELSE {0} END)";

    private static final long MAX_CALL_BYTES = 256L << 20;

    /** For all calls together. It is what one call's frames can take in a vector. */
    private static final long MAX_OPERATOR_BYTES = 2L << 30;

    /** A frame clause, with the values of the offsets that its bounds have. */
    record Frame(WindowSpecification.Frame syntax, List<Expression> offsets) {}

    /** A bound OVER clause. */
    record Over(
            List<Expression> partitionBy,
            List<SortKey> orderBy,
            @Nullable Frame frame) {}

    private static final Over ALL_ROWS = new Over(List.of(), List.of(), null);

    private final BindContext context;
    private final List<WindowCall> calls = new ArrayList<>();

    /** The frame sizes of the concatenating calls whose texts are copied for each row. */
    private final List<Expression> copiedFrameBytes = new ArrayList<>();

    private @Nullable WindowCalls inputCalls;

    WindowCalls(BindContext context) {
        this.context = context;
    }

    Relation attachTo(Relation input) {
        return calls.isEmpty()
                ? input
                : new Relation.Window(inputCalls == null ? input : inputCalls.attachTo(input), List.copyOf(calls));
    }

    /** Returns the calls that are evaluated before these, and can be their operands. */
    WindowCalls getInputCalls() {
        if (inputCalls == null) {
            inputCalls = new WindowCalls(context);
        }
        return inputCalls;
    }

    /** Adds a function that DuckDB has under the same name. */
    Column add(String name, List<Expression> arguments, Over over, SqlType type) {
        return add(
                type,
                sql -> "CAST(%s(%s)%s AS %s)"
                        .formatted(
                                name,
                                arguments.stream().map(sql).collect(Collectors.joining(", ")),
                                toSql(over, sql),
                                type.getDuckDbType()));
    }

    AggregateExpander.Sink createSink(Over over) {
        return call -> {
            AggregateCall guarded = limitTextSize(Relations.guardOperands(call), over);
            return add(call.output().type(), sql -> AggregateFunctions.toSql(guarded, sql, toSql(over, sql)));
        };
    }

    /**
     * Makes a concatenation fail before it is computed, if its frames are too large. DuckDB copies the text for each of the
     * 2,048 rows of a vector, and neither its memory limit nor an interrupt applies meanwhile.
     */
    private AggregateCall limitTextSize(AggregateCall call, Over over) {
        if (!CONCATENATING_NAMES.contains(call.name())) {
            return call;
        }
        Expression value = call.arguments().getFirst();
        Expression separator =
                call.arguments().size() > 1 ? call.arguments().getLast() : new Literal(",", SqlType.TEXT);
        Expression valueBytes = new Call(
                "$text_bytes",
                "(strlen(CAST({0} AS VARCHAR)) + strlen({1}))",
                List.of(value, separator),
                SqlType.BIGINT,
                false);
        WindowCalls sizes = getInputCalls().getInputCalls();
        Expression frameBytes = sizes.createSink(over)
                .add(new AggregateCall(
                        context.createColumn(SqlType.BIGINT),
                        "sum",
                        List.of(valueBytes),
                        false,
                        call.filter(),
                        List.of()));
        Expression rowCount =
                sizes.add("count", List.of(), new Over(over.partitionBy(), List.of(), null), SqlType.BIGINT);
        Expression limited = addTextLimit(value, frameBytes, rowCount, MAX_CALL_BYTES);
        // The rows of a vector share the one frame of OVER ().
        if (!over.equals(ALL_ROWS)) {
            if (!copiedFrameBytes.contains(frameBytes)) {
                copiedFrameBytes.add(frameBytes);
            }
            int callCount = copiedFrameBytes.indexOf(frameBytes) + 1;
            // A sum at each of many calls would make the statement quadratic.
            if (callCount > 1 && (callCount < 8 || Integer.bitCount(callCount) == 1)) {
                Expression totalBytes = new Call(
                        "$total_text_bytes",
                        IntStream.range(0, callCount)
                                .mapToObj("coalesce({%d}, 0)"::formatted)
                                .collect(Collectors.joining(", ", "CAST(list_sum([", "]) AS BIGINT)")),
                        List.copyOf(copiedFrameBytes.subList(0, callCount)),
                        SqlType.BIGINT,
                        false);
                limited = addTextLimit(limited, totalBytes, rowCount, MAX_OPERATOR_BYTES);
            }
        }
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.set(0, limited);
        return new AggregateCall(
                call.output(), call.name(), arguments, call.isDistinct(), call.filter(), call.orderBy());
    }

    private Expression addTextLimit(Expression value, Expression frameBytes, Expression rowCount, long maxBytes) {
        // A vector can span many partitions.
        Expression largeFrameCount = getInputCalls()
                .add(
                        "count",
                        List.of(new Call(
                                "$large_frame", LARGE_FRAME_TEMPLATE, List.of(frameBytes), SqlType.INTEGER, false)),
                        ALL_ROWS,
                        SqlType.BIGINT);
        return new Call(
                "$limit_text_bytes",
                TEXT_LIMIT_TEMPLATE,
                List.of(
                        value,
                        frameBytes,
                        rowCount,
                        largeFrameCount,
                        new Literal(Long.toString(maxBytes), SqlType.BIGINT)),
                value.type(),
                true);
    }

    /** The renderer receives a function that gives each operand a placeholder. */
    private Column add(SqlType type, Function<Function<Expression, String>, String> renderer) {
        List<Expression> operands = new ArrayList<>();
        String template = renderer.apply(operand -> {
            operands.add(operand);
            return "{" + (operands.size() - 1) + "}";
        });
        for (WindowCall call : calls) {
            if (call.template().equals(template)
                    && call.operands().equals(operands)
                    && call.output().type().equals(type)) {
                return call.output();
            }
        }
        calls.add(new WindowCall(context.createColumn(type), template, operands));
        return calls.getLast().output();
    }

    private static String toSql(Over over, Function<Expression, String> sql) {
        List<String> clauses = new ArrayList<>();
        if (!over.partitionBy().isEmpty()) {
            clauses.add(over.partitionBy().stream()
                    .map(Comparisons::toKey)
                    .distinct()
                    .map(sql)
                    .collect(Collectors.joining(", ", "PARTITION BY ", "")));
        }
        List<SortKey> keys = Comparisons.toKeys(over.orderBy());
        if (!keys.isEmpty()) {
            clauses.add("ORDER BY " + AggregateFunctions.toOrderSql(keys, sql));
        }
        Frame frame = over.frame();
        if (frame != null) {
            clauses.add(WindowFrames.toSql(frame, sql));
        }
        return " OVER (" + String.join(" ", clauses) + ")";
    }
}
