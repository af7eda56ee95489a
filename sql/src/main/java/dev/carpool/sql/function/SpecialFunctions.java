package dev.carpool.sql.function;

import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.function.ExpressionFactory.arithmetic;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.caseWhen;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.coalesce;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.isNotNull;
import static dev.carpool.sql.function.ExpressionFactory.isNull;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.not;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;
import static dev.carpool.sql.function.ExpressionFactory.or;
import static dev.carpool.sql.value.SqlErrors.unsupported;
import static java.util.Objects.requireNonNull;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Node;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.sql.value.SystemTypes;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the functions and operators that users write, including those that are rewrites of others. */
public final class SpecialFunctions {
    private static final String SNAPSHOT_VERSION_SQL = "CAST(" + CompiledQuery.SNAPSHOT_VERSION_TOKEN + " AS BIGINT)";
    private static final List<String> INTERVAL_PARAMETERS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");
    private static final Map<String, SqlType> CLOCK_TYPES = Map.of(
            "now",
            Types.TIMESTAMPTZ,
            "current_timestamp",
            Types.TIMESTAMPTZ,
            "transaction_timestamp",
            Types.TIMESTAMPTZ,
            "statement_timestamp",
            Types.TIMESTAMPTZ,
            "clock_timestamp",
            Types.TIMESTAMPTZ,
            "localtimestamp",
            SqlType.TIMESTAMP,
            "localtime",
            Types.TIME);

    private SpecialFunctions() {}

    /** The names belong to the last arguments. */
    public static Expression createFunction(String name, List<Expression> arguments, List<String> argumentNames) {
        if (name.equals("make_interval")) {
            return createInterval(arguments, argumentNames);
        }
        if (!argumentNames.isEmpty()) {
            throw unsupported("a named argument of " + name);
        }
        if (name.startsWith(FunctionRegistry.INTERNAL_PREFIX) || name.equals("cast")) {
            throw createUndefinedError(name, arguments);
        }
        Expression special = switch (arguments.size()) {
            case 0 -> createWithoutArguments(name);
            case 1 -> createUnary(name, arguments.getFirst());
            default -> null;
        };
        if (special != null) {
            return special;
        }
        int count = arguments.size();
        return switch (count == 0 ? "" : name) {
            case "coalesce" -> coalesce(arguments);
            case "greatest", "least" -> Conditionals.createExtreme(name, arguments);
            case "quote_literal", "quote_nullable" ->
                FunctionRegistry.BUILT_IN.createCall(
                        name, count == 1 ? List.of(cast(arguments.getFirst(), SqlType.TEXT)) : arguments);
            // The first parameter has the type text, and the cast to text removes the padding of character(n).
            case "concat_ws", "format" ->
                FunctionRegistry.BUILT_IN.createCall(
                        name,
                        Stream.concat(
                                        arguments.stream()
                                                .limit(1)
                                                .map(first -> first.type().isBlankPadded()
                                                        ? cast(first, SqlType.TEXT)
                                                        : first),
                                        arguments.stream().skip(1).map(TextFormat::padCharacter))
                                .toList());
            case "concat",
                    "octet_length",
                    "to_json",
                    "to_jsonb",
                    "json_build_object",
                    "jsonb_build_object",
                    "json_build_array",
                    "jsonb_build_array" ->
                FunctionRegistry.BUILT_IN.createCall(
                        name, arguments.stream().map(TextFormat::padCharacter).toList());
            case "array_lower", "array_upper", "array_position" -> {
                Expression subscript = FunctionRegistry.BUILT_IN.createCall(name, arguments);
                yield SystemTypes.isVector(arguments.getFirst().type())
                        ? arithmetic("-", subscript, literal(1))
                        : subscript;
            }
            case "position" -> FunctionRegistry.BUILT_IN.createCall("strpos", arguments);
            case "num_nulls", "num_nonnulls" ->
                arguments.stream()
                        .map(argument -> cast(
                                name.equals("num_nulls") ? isNull(argument) : isNotNull(argument), SqlType.INTEGER))
                        .reduce((sum, term) -> arithmetic("+", sum, term))
                        .orElseThrow();
            case String _
            when name.equals("nullif") && count == 2 ->
                Conditionals.createNullIf(arguments.getFirst(), arguments.getLast());
            case String _ when name.equals("overlaps") && count == 4 -> createOverlaps(arguments);
            default -> FunctionRegistry.BUILT_IN.createCall(name, arguments);
        };
    }

    public static CarpoolException createUndefinedError(String name, List<Expression> arguments) {
        return OverloadResolver.createUndefinedError(
                name, arguments.stream().map(Expression::type).toList());
    }

    private static @Nullable Expression createWithoutArguments(String name) {
        SqlType clockType = CLOCK_TYPES.get(name);
        if (clockType != null) {
            return cast(Literals.of(BindingSession.readNow(), Types.TIMESTAMPTZ), clockType);
        }
        // The snapshot is known only where the residual runs, so these count as volatile.
        return switch (name) {
            case "snapshot_version" -> new Call(name, SNAPSHOT_VERSION_SQL, List.of(), SqlType.BIGINT, true);
            case "snapshot_time" ->
                new Call(name, "make_timestamp(" + SNAPSHOT_VERSION_SQL + ")", List.of(), Types.TIMESTAMPTZ, true);
            case "excluded_sites" ->
                new Call(
                        name,
                        "CAST(" + SiteExclusion.TOKEN + " AS VARCHAR)",
                        List.of(),
                        SqlType.INTEGER.toArrayType(),
                        true);
            case "current_date" -> Literals.of(BindingSession.readCurrentDate(), SqlType.DATE);
            case "current_schema" -> literal("public");
            case "current_catalog", "current_database" -> literal("carpool");

            case "current_user", "current_role", "session_user", "user" ->
                literal(BindingSession.findUserName(name.equals("session_user"))
                        .orElseThrow(() -> unsupported(name + " without a user")));
            case "current_time" -> throw unsupported(name + " in a query over tables");
            default -> null;
        };
    }

    private static @Nullable Expression createUnary(String name, Expression argument) {
        Optional<SqlType> castTarget = Types.findByName(name);
        if (castTarget.isPresent()) {
            return Casts.convertExplicitly(argument, castTarget.get());
        }
        if (CLOCK_TYPES.containsKey(name) && Literals.findValue(argument) instanceof Long digits) {
            return BindingSession.recordModifiers(
                    Casts.roundSeconds(requireNonNull(createWithoutArguments(name)), digits),
                    digits < Casts.MAX_TIME_PRECISION ? List.of(digits.intValue()) : List.of());
        }
        return switch (name) {
            case "pg_typeof" -> literal(Types.describe(argument.type()));
            case "enum_range" -> Types.isEnum(argument.type()) ? EnumFunctions.getRange(argument.type()) : null;
            case "age" -> call("age", createFunction("current_date", List.of(), List.of()), argument);
            default -> null;
        };
    }

    private static Expression createInterval(List<Expression> arguments, List<String> argumentNames) {
        List<Expression> fields = new ArrayList<>(Collections.nCopies(INTERVAL_PARAMETERS.size(), literal(0)));
        int positionalCount = arguments.size() - argumentNames.size();
        for (int index = 0; index < arguments.size(); index++) {
            int field = index < positionalCount
                    ? index
                    : INTERVAL_PARAMETERS.indexOf(argumentNames.get(index - positionalCount));
            if (field < 0 || field >= fields.size()) {
                throw createUndefinedError("make_interval", arguments);
            }
            fields.set(field, arguments.get(index));
        }
        return FunctionRegistry.BUILT_IN.createCall("make_interval", fields);
    }

    /** Follows the SQL standard's definition, which also covers NULL bounds. */
    private static Expression createOverlaps(List<Expression> arguments) {
        List<Expression> bounds = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index += 2) {
            Expression first = arguments.get(index);
            Expression second = arguments.get(index + 1);
            bounds.add(first);
            bounds.add(second.type().kind() == Kind.INTERVAL ? arithmetic("+", first, second) : second);
        }
        List<Expression> typed = Conditionals.convertToCommonType("OVERLAPS", bounds);
        List<Expression> starts = new ArrayList<>();
        List<Expression> ends = new ArrayList<>();
        for (List<Expression> period : List.of(typed.subList(0, 2), typed.subList(2, 4))) {
            starts.add(Conditionals.createExtreme("least", period));
            ends.add(caseWhen(List.of(
                    and(period.stream().map(ExpressionFactory::isNotNull).toList()),
                    Conditionals.createExtreme("greatest", period),
                    nullOf(period.getFirst().type()))));
        }
        List<Expression> cases = new ArrayList<>();
        for (int later = 0; later < 2; later++) {
            Expression earlierEnd = ends.get(1 - later);
            cases.add(compare(">", starts.get(later), starts.get(1 - later)));
            cases.add(or(
                    List.of(compare("<", starts.get(later), earlierEnd), compare("<", ends.get(later), earlierEnd))));
        }
        cases.add(or(List.of(
                compare("=", ends.getFirst(), ends.getLast()), compare("<>", ends.getFirst(), ends.getLast()))));
        return caseWhen(cases);
    }

    /** The symbols are those of {@link Node.Operator}. */
    public static Expression createOperator(String symbol, List<Expression> operands) {
        if (operands.size() == 1) {
            return FunctionRegistry.BUILT_IN.createCall(symbol, operands);
        }
        if (Comparisons.isComparison(symbol)) {
            return compare(symbol, operands.getFirst(), operands.getLast());
        }
        if (symbol.startsWith("!~")) {
            return not(createOperator(symbol.substring(1), operands));
        }
        List<Expression> padded = new ArrayList<>(operands);
        padded.set(0, TextFormat.padCharacter(operands.getFirst()));
        boolean isText = operands.stream().allMatch(operand -> operand.type().isString());
        return switch (symbol) {
            case "||" -> createConcatenation(operands.getFirst(), operands.getLast());
            case "~~" ->
                isText
                        ? FunctionRegistry.BUILT_IN.createCall("like", padded)
                        : FunctionRegistry.BUILT_IN.createCall(symbol, operands);
            case "~~*" ->
                isText
                        ? FunctionRegistry.BUILT_IN.createCall(
                                "like",
                                padded.stream()
                                        .map(operand -> call("lower", operand))
                                        .toList())
                        : FunctionRegistry.BUILT_IN.createCall(symbol, operands);
            case "~similar" -> FunctionRegistry.BUILT_IN.createCall("$similar", padded);
            case "~" -> FunctionRegistry.BUILT_IN.createCall(symbol, padded);
            case "~*" -> call("regexp_like", padded.getFirst(), padded.getLast(), literal("i"));
            default -> FunctionRegistry.BUILT_IN.createCall(symbol, operands);
        };
    }

    private static Expression createConcatenation(Expression left, Expression right) {
        boolean isLeftArray = left.type().isArray();
        boolean isRightArray = right.type().isArray();
        if (isLeftArray || isRightArray) {
            boolean joinsArrays =
                    isLeftArray == isRightArray || Types.isUnknown(left.type()) || Types.isUnknown(right.type());
            return call(joinsArrays ? "array_cat" : isLeftArray ? "array_append" : "array_prepend", left, right);
        }
        if (Types.findCommonType(List.of(left.type(), right.type()))
                .filter(List.of(SqlType.BYTEA, SqlType.JSONB)::contains)
                .isPresent()) {
            return call("||", left, right);
        }
        if (!left.type().isString() && !right.type().isString()) {
            throw createUndefinedError("||", List.of(left, right));
        }
        return call("||", Casts.convert(left, SqlType.TEXT), Casts.convert(right, SqlType.TEXT));
    }
}
