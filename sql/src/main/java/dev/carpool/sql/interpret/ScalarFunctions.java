package dev.carpool.sql.interpret;

import static dev.carpool.sql.interpret.UnsupportedSqlException.require;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Types;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Plans the calls of DuckDB's functions that generated SQL often has, and of Carpool's Java functions. */
final class ScalarFunctions {
    private static final String JAVA_CALL = "pg_call";

    /** A call of one of {@link #SHORT_FUNCTIONS} takes microseconds if no text is longer. */
    private static final int MAX_CALL_TEXT_LENGTH = 256;

    /** A call costs as much of the budget as this many values. */
    private static final int CALL_WEIGHT = 8;

    private static final Set<String> INFALLIBLE_FUNCTIONS = Set.of("$with_scale", "$sort_key", "abs", "sign");

    /** The Java functions that need no timeout or interrupt. */
    private static final Set<String> SHORT_FUNCTIONS = Set.of(
            "$with_scale",
            "$sort_key",
            "abs",
            "sign",
            "$output",
            "$fit",
            "$variance",
            "+",
            "-",
            "*",
            "/",
            "%",
            "round",
            "trunc",
            "floor",
            "ceil",
            "sqrt",
            "cast",
            "to_char",
            "date_trunc");

    private ScalarFunctions() {}

    static Scalar createCall(String name, List<Scalar> arguments) {
        Scalar first = arguments.getFirst();
        List<@Nullable Object> constants = arguments.stream()
                .skip(1)
                .<@Nullable Object>map(Scalar::findConstant)
                .toList();
        boolean isText = first.type().equals(SqlType.TEXT);
        return switch (name) {
            case JAVA_CALL -> createJavaCall(arguments);
            case "coalesce" -> Logic.createCoalesce(arguments);
            case "least", "greatest" -> Logic.createExtreme(name, arguments);
            case "date_trunc" -> createTruncation(first.findConstant(), arguments.getLast());
            case String _
            when name.equals("abs") && DuckDbValues.isDecimal(first.type()) ->
                first.map(name, first.type(), number -> ((BigDecimal) number).abs());
            // The rest is what TextFormat generates.
            case String _
            when name.equals("left") && isCastOf(first, SqlType.BOOLEAN) && constants.equals(List.of(1L)) ->
                first.map(name, SqlType.TEXT, text -> ((String) text).substring(0, 1));
            case String _
            when name.equals("replace") && isText && constants.equals(List.of("(BC)", "BC")) ->
                first.map(name, SqlType.TEXT, text -> ((String) text).replace("(BC)", "BC"));
            case String _
            when name.equals("regexp_replace")
                    && isCastOf(first, SqlType.TIMESTAMP)
                    && constants.equals(List.of(" \\(BC\\)(.*)", "\\1 BC")) ->
                first.map(name, SqlType.TEXT, text -> moveEraToEnd((String) text));
            default -> throw new UnsupportedSqlException("the function " + name);
        };
    }

    /** Only the concatenation with an empty text, which follows a Java call, is supported. */
    static Scalar createConcatenation(Scalar left, Scalar right) {
        require(left.type().equals(SqlType.TEXT) && "".equals(right.findConstant()), "a concatenation");
        return left;
    }

    /** Returns whether value is a Java call that has checked its result against type, so that a cast to it cannot fail. */
    static boolean returnsStoredText(Scalar value, SqlType type) {
        if (!(value.form() instanceof Scalar.Operation(String id))) {
            return false;
        }
        if (DuckDbValues.isDecimal(type)) {
            return id.startsWith("$fit(")
                    && getLiteralTexts(value).equals(List.of("" + type.precision(), "" + type.scale()));
        }
        return id.matches("\\S+ \\S+ " + Types.getName(type) + "(tz)? .*");
    }

    /** Returns the texts of the arguments after the first, where a variable is "null". */
    private static List<String> getLiteralTexts(Scalar call) {
        return call.operands().stream()
                .skip(1)
                .map(argument -> String.valueOf(argument.findConstant()))
                .toList();
    }

    private static boolean isCastOf(Scalar text, SqlType source) {
        return text.type().equals(SqlType.TEXT)
                && text.isOperation("cast")
                && text.operands().getFirst().type().equals(source);
    }

    private static String moveEraToEnd(String timestamp) {
        return timestamp.contains(" (BC)") ? timestamp.replace(" (BC)", "") + " BC" : timestamp;
    }

    private static Scalar createTruncation(@Nullable Object unit, Scalar value) {
        UnaryOperator<LocalDate> truncation = switch (String.valueOf(unit)) {
            case "year" -> date -> date.withDayOfYear(1);
            case "quarter" ->
                date -> LocalDate.of(date.getYear(), date.getMonth().firstMonthOfQuarter(), 1);
            case "month" -> date -> date.withDayOfMonth(1);
            case "week" -> date -> date.with(DayOfWeek.MONDAY);
            case "day" -> date -> date;
            default -> throw new UnsupportedSqlException("date_trunc to " + unit);
        };
        require(value.type().equals(SqlType.DATE) || value.type().equals(SqlType.TIMESTAMP), "date_trunc of a text");
        return Conversions.createCast(value, SqlType.DATE)
                .map(
                        "date_trunc",
                        SqlType.TIMESTAMP,
                        day -> truncation
                                        .apply(LocalDate.ofEpochDay((Long) day))
                                        .toEpochDay()
                                * Interval.MICROS_PER_DAY);
    }

    private static Scalar createJavaCall(List<Scalar> arguments) {
        String id = String.valueOf(arguments.getFirst().findConstant());
        String name = id.substring(0, Math.max(0, id.indexOf('(')));
        require(SHORT_FUNCTIONS.contains(name), "the Java function " + name);
        require(arguments.stream().allMatch(argument -> argument.type().equals(SqlType.TEXT)), "an implicit cast");
        Function<List<@Nullable String>, @Nullable String> function;
        try {
            function = PostgresFunctions.resolveCall(id);
        } catch (CarpoolException _) {
            throw new UnsupportedSqlException("unknown time zone rules");
        }
        Scalar call = Scalar.createOperation(
                id, SqlType.TEXT, Scalar.requireEvaluated(arguments.subList(1, arguments.size())), readers -> row -> {
                    List<@Nullable String> texts = new ArrayList<>(readers.length);
                    for (RowReader reader : readers) {
                        texts.add(checkLength((String) reader.read(row)));
                    }
                    return checkLength(function.apply(texts));
                });
        boolean canFail = call.canFail() || !INFALLIBLE_FUNCTIONS.contains(name);
        return new Scalar(call.type(), call.form(), call.operands(), canFail, (rows, execution) -> {
            execution.reserveValues((long) CALL_WEIGHT * rows.rowCount());
            return call.binding().bind(rows, execution);
        });
    }

    private static @Nullable String checkLength(@Nullable String text) {
        if (text != null && text.length() > MAX_CALL_TEXT_LENGTH) {
            throw new Execution.BudgetExceededException();
        }
        return text;
    }
}
