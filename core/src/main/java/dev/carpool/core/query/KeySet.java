package dev.carpool.core.query;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Conditions;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link Reduction}'s key query: a superset of the key values that can affect the answer.
 *
 * @param ranges disjoint and ascending, for a reduction with ranges
 * @param values in DuckDB's text form and ascending, for any other
 * @param isComplete false if the key query could not bound the values, so that any value may be needed
 */
public record KeySet(List<Range> ranges, List<String> values, boolean hasNull, boolean isComplete) {
    public static final KeySet UNKNOWN = new KeySet(List.of(), List.of(), true, false);

    /** The most values or ranges that a key query reports. */
    public static final int MAX_SIZE = 2048;

    /** Each range is two comparisons for each row that a site scans. */
    private static final int MAX_RANGE_COUNT = 8;

    /** The integers from low to high inclusive, of which valueCount are keys. */
    public record Range(long low, long high, long valueCount) {
        boolean isDense() {
            return high - low == valueCount - 1;
        }
    }

    /**
     * Reads rows of the least value, the greatest value and the number of values. The NULL key has NULL as its values,
     * and a row with NULL as its number says that the set is incomplete.
     */
    public static KeySet parse(List<List<@Nullable String>> rows, boolean hasRanges) {
        List<Range> ranges = new ArrayList<>();
        List<String> values = new ArrayList<>();
        boolean hasNull = false;
        for (List<@Nullable String> row : rows) {
            String low = row.get(0);
            String high = row.get(1);
            String valueCount = row.get(2);
            if (valueCount == null) {
                return UNKNOWN;
            } else if (low == null || high == null) {
                hasNull = true;
            } else if (hasRanges) {
                ranges.add(new Range(Long.parseLong(low), Long.parseLong(high), Long.parseLong(valueCount)));
            } else {
                values.add(low);
            }
        }
        ranges.sort(Comparator.comparingLong(Range::low));
        values.sort(Comparator.naturalOrder());
        return values.size() > MAX_SIZE ? UNKNOWN : new KeySet(ranges, values, hasNull, true);
    }

    public boolean isEmpty() {
        return !hasNull && getValueCount() == 0;
    }

    public long getValueCount() {
        return values.size() + ranges.stream().mapToLong(Range::valueCount).sum();
    }

    /** Returns a superset of the keys' dates. */
    IntRanges toDates() {
        return ranges.stream()
                .map(range -> IntRanges.range(
                        Math.clamp(range.low(), Integer.MIN_VALUE, DateRanges.LAST_DATE),
                        DateRanges.toDate(range.high()) + 1))
                .reduce(hasNull ? IntRanges.of(DateRanges.NULL_DATE) : IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns a condition that holds for each value of the set; empty for too many values that have no ranges. */
    Optional<Expression> toConjunct(Expression key, int maxListSize) {
        if (values.size() > maxListSize) {
            return Optional.empty();
        }
        List<Expression> terms = new ArrayList<>();
        List<String> listed = new ArrayList<>(values);
        boolean isListed = getValueCount() <= Math.min(maxListSize, MAX_SIZE)
                && (ranges.size() > MAX_RANGE_COUNT || getValueCount() <= 2L * ranges.size())
                && ranges.stream().allMatch(Range::isDense);
        long maxValue = getMaxValue(key.type());
        for (Range range : isListed ? ranges : mergeRanges()) {
            long low = Math.max(range.low(), -maxValue - 1);
            long high = Math.min(range.high(), maxValue);
            if (isListed) {
                LongStream.rangeClosed(low, high).mapToObj(Long::toString).forEach(listed::add);
            } else if (low <= high) {
                terms.add(Conditions.combine("and", List.of(compare(key, ">=", low), compare(key, "<=", high))));
            }
        }
        if (!listed.isEmpty()) {
            terms.add(Conditions.createIn(
                    key,
                    listed.stream().map(text -> new Literal(text, key.type())).toList()));
        }
        if (hasNull || terms.isEmpty()) {
            terms.add(Conditions.createCall("is_null", "({0} IS NULL)", List.of(key)));
        }
        return Optional.of(Conditions.combine("or", terms));
    }

    /** Returns at most MAX_RANGE_COUNT ranges, separated by the widest gaps. */
    private List<Range> mergeRanges() {
        Set<Integer> starts = IntStream.range(1, ranges.size())
                .boxed()
                .sorted(Comparator.comparingDouble(
                        index -> (double) ranges.get(index - 1).high()
                                - ranges.get(index).low()))
                .limit(MAX_RANGE_COUNT - 1)
                .collect(Collectors.toSet());
        List<Range> merged = new ArrayList<>();
        for (int index = 0; index < ranges.size(); index++) {
            Range range = ranges.get(index);
            if (index > 0 && !starts.contains(index)) {
                Range previous = merged.removeLast();
                range = new Range(previous.low(), range.high(), previous.valueCount() + range.valueCount());
            }
            merged.add(range);
        }
        return merged;
    }

    /** The other input of a join can have a wider type than the key. */
    private static long getMaxValue(SqlType type) {
        return switch (type.kind()) {
            case SMALLINT -> Short.MAX_VALUE;
            case INTEGER -> Integer.MAX_VALUE;
            default -> Long.MAX_VALUE;
        };
    }

    private static Expression compare(Expression key, String operator, long value) {
        return Conditions.createCall(
                operator, "({0} " + operator + " {1})", List.of(key, new Literal(Long.toString(value), key.type())));
    }
}
