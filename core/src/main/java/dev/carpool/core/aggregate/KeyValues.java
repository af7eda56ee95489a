package dev.carpool.core.aggregate;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A superset of the integers of a join key: the values themselves while they are few and sparse, or else their range. It is not thread-safe. */
public final class KeyValues {
    private static final int MAX_LISTED_VALUES = 2048;

    /** Values that fill this share of their range are not listed, since a list costs more to compile than the other rows to read. */
    private static final double MIN_RANGE_DENSITY = 0.7;

    private final Set<Long> values = new HashSet<>();
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;
    private long lastValue;
    private boolean isListed = true;

    /** Returns whether a key is an integer column of the source, so that a scan can skip the rows of other values. */
    public static boolean canRestrict(Expression key) {
        return key instanceof Column && key.type().isInteger() && !key.equals(AggregateRows.SITE);
    }

    public void addValue(long value) {
        if (isListed && (value != lastValue || values.isEmpty())) {
            values.add(value);
            lastValue = value;
            isListed = values.size() <= MAX_LISTED_VALUES;
        }
        minimum = Math.min(minimum, value);
        maximum = Math.max(maximum, value);
    }

    /** Adds a result of {@link #toArray}. */
    public void addArray(long[] encoded) {
        isListed &= encoded[0] != 0;
        Arrays.stream(encoded, 1, encoded.length).forEach(this::addValue);
    }

    /** Returns 1 and the values, or 0 and the bounds. */
    public long[] toArray() {
        return isListed
                ? LongStream.concat(
                                LongStream.of(1),
                                values.stream().mapToLong(Long::longValue).sorted())
                        .toArray()
                : new long[] {0, minimum, maximum};
    }

    /** Returns a definition without the rows whose key has another value. It returns its argument unless {@link #canRestrict}. */
    public AggregateDefinition restrictKey(AggregateDefinition definition, int keyIndex) {
        Expression key = definition.keys().get(keyIndex);
        if (!canRestrict(key)) {
            return definition;
        }
        List<Expression> predicate = new ArrayList<>(definition.predicate());
        if (isListed
                && !values.isEmpty()
                && values.size() < MIN_RANGE_DENSITY * ((double) maximum - (double) minimum + 1)) {
            List<Expression> arguments = Stream.concat(
                            Stream.of(key), values.stream().sorted().map(KeyValues::toLiteral))
                    .toList();
            predicate.add(new Call(
                    "in",
                    IntStream.range(1, arguments.size())
                            .mapToObj(index -> "{" + index + "}")
                            .collect(Collectors.joining(", ", "({0} IN (", "))")),
                    arguments,
                    SqlType.BOOLEAN,
                    false));
        } else {
            // Without values, the bounds reject every row.
            predicate.add(compareKey(key, ">=", minimum > maximum ? 1 : minimum));
            predicate.add(compareKey(key, "<=", minimum > maximum ? 0 : maximum));
        }
        return new AggregateDefinition(
                definition.source(), predicate, definition.keys(), definition.measures(), definition.determinedKeys());
    }

    private static Expression compareKey(Expression key, String operator, long bound) {
        return new Call(operator, "({0} " + operator + " {1})", List.of(key, toLiteral(bound)), SqlType.BOOLEAN, false);
    }

    private static Expression toLiteral(long value) {
        return new Literal(Long.toString(value), SqlType.BIGINT);
    }
}
