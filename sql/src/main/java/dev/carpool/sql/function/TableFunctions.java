package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.core.ErrorCode.PROGRAM_LIMIT_EXCEEDED;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.value.JsonText;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The set-returning functions. */
public final class TableFunctions {
    private static final Pattern JSON_FUNCTION =
            Pattern.compile("(jsonb?)_(array_elements|each|object_keys(?!_))(_text)?");
    private static final Set<String> NAMES =
            Set.of("generate_series", "generate_subscripts", "unnest", "regexp_split_to_table", "string_to_table");

    /** Bounds the series that Java computes: those of numerics, of timestamptz outside UTC, and with a step of mixed signs. */
    private static final int MAX_LISTED_SERIES_LENGTH = 100_000;

    private static final String ZERO_STEP_MESSAGE = "step size cannot equal zero";

    private TableFunctions() {}

    static void register(FunctionRegistry registry) {
        // Hexadecimal elements leave the comma free as a separator. A NULL element is empty.
        registry.define(
                        "$encode_elements(anyarray) text",
                        call -> call.getArray(0).isEmpty()
                                ? null
                                : call.getArray(0).stream()
                                        .map(element -> element == null
                                                ? ""
                                                : "x"
                                                        + HexFormat.of()
                                                                .formatHex(Values.formatStored(
                                                                                element,
                                                                                Types.getElementType(call.types()
                                                                                        .getFirst()))
                                                                        .getBytes(StandardCharsets.UTF_8)))
                                        .collect(Collectors.joining(",")))
                .neverFails();
        registry.define(
                "$series(numeric, numeric, numeric) numeric[]",
                call -> listSeries(
                        call, call.getNumeric(2).signum(), value -> ((BigDecimal) value).add(call.getNumeric(2))));
        for (String type : List.of("timestamp", "timestamptz")) {
            registry.define(
                    "$series(%1$s, %1$s, interval) %1$s[]".formatted(type),
                    call -> listSeries(
                            call,
                            call.getInterval(2).compareTo(Interval.ZERO),
                            value -> DateTimes.add(
                                    (LocalDateTime) value,
                                    call.getInterval(2),
                                    type.equals("timestamp") ? ZoneOffset.UTC : call.zone())));
        }
    }

    private static List<Object> listSeries(Arguments call, int direction, UnaryOperator<Object> step) {
        checkStep(direction);
        List<Object> values = Stream.iterate(
                        call.get(0), value -> Integer.signum(Values.compare(value, call.get(1))) != direction, step)
                .limit(MAX_LISTED_SERIES_LENGTH + 1)
                .toList();
        if (values.size() > MAX_LISTED_SERIES_LENGTH) {
            throw fail(
                    PROGRAM_LIMIT_EXCEEDED,
                    "generate_series of this type is limited to %d rows",
                    MAX_LISTED_SERIES_LENGTH);
        }
        return values;
    }

    private static void checkStep(int direction) {
        if (direction == 0) {
            throw fail(INVALID_PARAMETER_VALUE, ZERO_STEP_MESSAGE);
        }
    }

    public static boolean isTableFunction(String name) {
        return NAMES.contains(name) || JSON_FUNCTION.matcher(name).matches();
    }

    /** Returns the names of the function's value columns. A column without one is named like the function's table. */
    public static List<String> getColumnNames(String name) {
        return name.contains("_each")
                ? List.of("key", "value")
                : name.contains("_array_elements") ? List.of("value") : List.of();
    }

    public static TableFunction create(
            String name, List<Expression> arguments, Function<SqlType, Column> columnFactory) {
        Matcher json = JSON_FUNCTION.matcher(name);
        if (json.matches() && arguments.size() == 1) {
            SqlType type = Types.findByName(json.group(1)).orElseThrow();
            if (Types.convertsImplicitly(arguments.getFirst().type(), type)) {
                return createUnnest(
                        listJsonMembers(
                                Casts.convert(arguments.getFirst(), type), json.group(2), json.group(3) != null),
                        columnFactory);
            }
        }
        if (name.equals("generate_subscripts") && arguments.size() == 2) {
            return createSeries(
                    Stream.of("array_lower", "array_upper")
                            .map(bound -> SpecialFunctions.createFunction(bound, arguments, List.of()))
                            .toList(),
                    columnFactory);
        }
        if (name.equals("generate_series") && (arguments.size() == 2 || arguments.size() == 3)) {
            return createSeries(arguments, columnFactory);
        }
        if (name.equals("unnest")
                && !arguments.isEmpty()
                && arguments.stream().allMatch(argument -> argument.type().isArray())) {
            return createUnnest(arguments, columnFactory);
        }
        if (isTableFunction(name) && name.endsWith("_to_table")) {
            return createUnnest(
                    List.of(FunctionRegistry.BUILT_IN.createCall(name.replace("_to_table", "_to_array"), arguments)),
                    columnFactory);
        }
        throw SpecialFunctions.createUndefinedError(name, arguments);
    }

    private static List<Expression> listJsonMembers(Expression json, String operation, boolean returnsText) {
        Expression expectedType =
                literal((operation.equals("array_elements") ? JsonText.Type.ARRAY : JsonText.Type.OBJECT).name());
        Expression keys = call("$json_keys", json, expectedType);
        Expression values = call(returnsText ? "$json_texts" : "$json_values", json, expectedType);
        return switch (operation) {
            case "each" -> List.of(keys, values);
            case "object_keys" -> List.of(keys);
            default -> List.of(values);
        };
    }

    private static TableFunction createUnnest(List<Expression> arrays, Function<SqlType, Column> columnFactory) {
        String template =
                "list_transform(string_split({0}, ','), lambda element: CASE WHEN element <> '' THEN decode(unhex(element[2:])) END)";
        return new TableFunction(
                arrays.stream()
                        .map(array -> createList(template, List.of(call("$encode_elements", array))))
                        .toList(),
                null,
                Stream.concat(
                                arrays.stream().map(array -> Types.getElementType(array.type())),
                                Stream.of(SqlType.BIGINT))
                        .map(columnFactory)
                        .toList());
    }

    private static Expression createList(String template, List<Expression> operands) {
        return new Call("$list", template, operands, SqlType.TEXT, true);
    }

    private static TableFunction createSeries(List<Expression> arguments, Function<SqlType, Column> columnFactory) {
        List<SqlType> types = arguments.stream().map(Expression::type).toList();
        boolean isTemporal = types.stream()
                .anyMatch(type -> Types.getCategory(type) == Types.Category.DATETIME || type.kind() == Kind.INTERVAL);
        List<Expression> operands = new ArrayList<>(arguments);
        SqlType type;
        if (isTemporal) {
            boolean isLocal = types.contains(SqlType.TIMESTAMP) && !types.contains(Types.TIMESTAMPTZ);
            type = isLocal ? SqlType.TIMESTAMP : Types.TIMESTAMPTZ;
        } else {
            if (operands.size() == 2) {
                operands.add(literal(1));
            }
            type = Types.findCommonType(Stream.concat(types.stream(), Stream.of(SqlType.INTEGER))
                            .toList())
                    .filter(common -> !Types.isFloat(common))
                    .orElse(SqlType.INTEGER);
        }
        List<SqlType> parameters = List.of(type, type, isTemporal ? Types.INTERVAL : type);
        if (operands.size() != 3
                || IntStream.range(0, 3)
                        .anyMatch(index ->
                                !Types.convertsImplicitly(operands.get(index).type(), parameters.get(index)))) {
            throw SpecialFunctions.createUndefinedError("generate_series", arguments);
        }
        List<Expression> converted = IntStream.range(0, 3)
                .mapToObj(index -> Casts.convert(operands.get(index), parameters.get(index)))
                .toList();
        Object step = Literals.findValue(converted.getLast());
        boolean hasMixedSigns = step instanceof Interval(int months, int days, long micros)
                && (months < 0 || days < 0 || micros < 0)
                && (months > 0 || days > 0 || micros > 0);
        if (type.kind() == Kind.NUMERIC
                || hasMixedSigns
                || (type.kind() == Kind.TIMESTAMPTZ && !BindingSession.isUtc())) {
            return createUnnest(List.of(FunctionRegistry.BUILT_IN.createCall("$series", converted)), columnFactory);
        }

        if (step != null) {
            checkStep(Values.compare(step, isTemporal ? Interval.ZERO : (Object) 0L));
        }
        // DuckDB returns an empty series for a step of zero.
        String stepSql = step != null
                ? "{2}"
                : "CASE WHEN {2} = %s AND {0} IS NOT NULL AND {1} IS NOT NULL THEN error('%s: %s') ELSE {2} END"
                        .formatted(
                                isTemporal ? "INTERVAL 0 DAY" : "0",
                                INVALID_PARAMETER_VALUE.getSqlState(),
                                ZERO_STEP_MESSAGE);
        String seriesSql = "generate_series({0}, {1}, " + stepSql + ")";
        String streamTemplate = isTemporal || step == null
                ? null
                : "SELECT CAST(element AS " + type.getDuckDbType() + "), (element - {0}) // {2} + 1 FROM " + seriesSql
                        + " AS series(element)";
        return new TableFunction(
                List.of(createList(seriesSql, converted)),
                streamTemplate,
                List.of(columnFactory.apply(type), columnFactory.apply(SqlType.BIGINT)));
    }
}
