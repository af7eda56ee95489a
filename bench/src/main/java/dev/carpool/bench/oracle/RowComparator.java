package dev.carpool.bench.oracle;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares the oracle's values with an answer in PostgreSQL's text format, row by row and in order. */
final class RowComparator {
    /** DuckDB computes quotients, averages and interpolated percentiles as doubles. All other values are exact. */
    private static final double DOUBLE_RELATIVE_TOLERANCE = 1e-12;

    private RowComparator() {}

    /** Describes the first difference. */
    static Optional<String> findDifference(
            List<List<@Nullable Object>> expectedRows, List<List<@Nullable String>> actualRows) {
        for (int index = 0; index < Math.max(expectedRows.size(), actualRows.size()); index++) {
            List<@Nullable Object> expected = index < expectedRows.size() ? expectedRows.get(index) : null;
            List<@Nullable String> actual = index < actualRows.size() ? actualRows.get(index) : null;
            if (expected == null || actual == null || !isSameRow(expected, actual)) {
                return Optional.of("row %d is %s, expected %s (%d rows, expected %d)"
                        .formatted(
                                index + 1,
                                actual == null ? "missing" : actual,
                                expected == null ? "no row" : expected,
                                actualRows.size(),
                                expectedRows.size()));
            }
        }
        return Optional.empty();
    }

    private static boolean isSameRow(List<@Nullable Object> expected, List<@Nullable String> actual) {
        return expected.size() == actual.size()
                && IntStream.range(0, expected.size())
                        .allMatch(index -> isSameValue(expected.get(index), actual.get(index)));
    }

    private static boolean isSameValue(@Nullable Object expected, @Nullable String actual) {
        if (expected == null || actual == null) {
            return expected == null && actual == null;
        }
        try {
            return switch (expected) {
                case Double number ->
                    Math.abs(Double.parseDouble(actual) - number) <= DOUBLE_RELATIVE_TOLERANCE * Math.abs(number);
                case Number number -> new BigDecimal(actual).compareTo(new BigDecimal(number.toString())) == 0;
                case Boolean flag -> actual.equals(flag ? "t" : "f");
                case LocalDateTime time ->
                    LocalDateTime.parse(actual.replace(' ', 'T')).equals(time);
                default -> actual.equals(expected.toString());
            };
        } catch (NumberFormatException | DateTimeParseException _) {
            return false;
        }
    }
}
