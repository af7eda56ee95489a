package dev.carpool.sql.interpret;

import static dev.carpool.sql.interpret.UnsupportedSqlException.require;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.Values;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A planned call of an aggregate function. {@code argument} is NULL in the rows that the call's FILTER rejects. */
record AggregateFunction(Kind kind, Scalar argument, boolean isDistinct) {
    /** DuckDB sums in 128 bits. A sum with fewer digits than this cannot overflow them. */
    private static final int MAX_UNCHECKED_PRECISION = SqlType.MAX_PRECISION;

    /** The supported functions. */
    enum Kind {
        COUNT,
        SUM,
        MIN,
        MAX
    }

    AggregateFunction {
        require(
                kind != Kind.SUM || argument.type().isExactNumber(),
                "a sum of " + argument.type().kind());
    }

    static Optional<Kind> findKind(String name) {
        return Optional.ofNullable(
                switch (name) {
                    case "count" -> Kind.COUNT;
                    case "sum" -> Kind.SUM;
                    case "min", "bool_and" -> Kind.MIN;
                    case "max", "bool_or" -> Kind.MAX;
                    default -> null;
                });
    }

    SqlType getType() {
        return switch (kind) {
            case COUNT -> SqlType.BIGINT;
            case SUM -> SqlType.numeric(SqlType.MAX_PRECISION, argument.type().scale());
            case MIN, MAX -> argument.type();
        };
    }

    /** Returns the result over no rows. */
    @Nullable
    Object getInitialResult() {
        return kind == Kind.COUNT ? 0L : null;
    }

    /** Returns the result over the rows of {@code result} and one more. */
    @Nullable
    Object addValue(@Nullable Object result, @Nullable Object value) {
        if (value == null) {
            return result;
        }
        if (result == null) {
            return kind == Kind.SUM ? DuckDbValues.toDecimal(value) : value;
        }
        return switch (kind) {
            case COUNT -> (Long) result + 1;
            case SUM -> checkSum(((BigDecimal) result).add(DuckDbValues.toDecimal(value)));
            case MIN -> DuckDbValues.compareValues(value, result) < 0 ? value : result;
            case MAX -> DuckDbValues.compareValues(value, result) > 0 ? value : result;
        };
    }

    private BigDecimal checkSum(BigDecimal sum) {
        if (sum.precision() > MAX_UNCHECKED_PRECISION && sum.unscaledValue().bitLength() >= 2 * Long.SIZE) {
            throw Values.createRangeError(getType());
        }
        return sum;
    }

    /** Returns the result of each group, where {@code values} are those of the argument. */
    @Nullable
    Object[] aggregateGroups(@Nullable Object[] values, Grouping grouping) {
        @Nullable Object[] results = new Object[grouping.groupCount()];
        Arrays.fill(results, getInitialResult());
        int[] groups = grouping.groups();
        int[] distinctRows = isDistinct ? grouping.splitGroups(values).findFirstRows() : null;
        int count = distinctRows == null ? values.length : distinctRows.length;
        for (int index = 0; index < count; index++) {
            int row = distinctRows == null ? index : distinctRows[index];
            results[groups[row]] = addValue(results[groups[row]], values[row]);
        }
        return results;
    }
}
