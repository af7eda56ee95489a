package dev.carpool.sql.decompose;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads text concatenations, with which BI tools build labels and composite keys. */
final class Concatenations {
    private Concatenations() {}

    /** Returns the values that a text joins, in order and before their conversion to text. Any other value is its only part. */
    static List<Expression> getParts(Expression value) {
        if (!(value instanceof Call call) || !call.type().isString()) {
            return List.of(value);
        }
        List<Expression> arguments = call.arguments();
        Stream<Expression> operands = switch (call.name()) {
            case "||", "concat" -> arguments.stream();
            case "concat_ws" ->
                arguments.stream()
                        .skip(1)
                        .flatMap(argument -> Stream.of(arguments.getFirst(), argument))
                        .skip(1);
            default -> null;
        };
        if (operands != null) {
            return operands.flatMap(operand -> getParts(operand).stream()).toList();
        }
        boolean isRelabelled = call.name().equals("cast") && call.template().equals("{0}");
        if (isRelabelled
                && !call.type().isBlankPadded()
                && !arguments.getFirst().type().isBlankPadded()) {
            return getParts(arguments.getFirst());
        }
        return call.name().equals("to_text") && arguments.getFirst().type().isInteger() ? arguments : List.of(value);
    }

    /**
     * Returns the integers of a text such as {@code site_id || '-' || receipt_id}, which differs for any two of their
     * combinations without a NULL. Returns none for any other value.
     */
    static List<Expression> findSeparatedIntegers(Expression value) {
        List<Expression> parts = getParts(value);
        boolean isSeparated = parts.size() > 1
                && IntStream.range(0, parts.size())
                        .allMatch(index -> index % 2 == 0
                                ? parts.get(index).type().isInteger()
                                : parts.get(index) instanceof Literal(String text, SqlType type)
                                        && type.isString()
                                        && !type.isBlankPadded()
                                        && text != null
                                        && text.matches("[^0-9]+"));
        List<Expression> integers = new ArrayList<>();
        for (int index = 0; isSeparated && index < parts.size(); index += 2) {
            integers.add(parts.get(index));
        }
        return integers;
    }
}
