package dev.carpool.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScalarOperatorTest {
    private final Random random = new Random(Long.getLong("carpool.seed", 1));

    @ParameterizedTest
    @EnumSource(ScalarOperator.class)
    void resultsMatchBigDecimalAtEveryMagnitude(ScalarOperator operator) {
        for (long divisor :
                new long[] {1, 2, 3, 7, 10, 1000, (1L << 32) + 1, 999_999_999_999_999_999L, Long.MAX_VALUE}) {
            long[] values = LongStream.concat(
                            LongStream.of(PackedColumn.NULL, 0, Long.MAX_VALUE, divisor, divisor / 2, divisor - 1),
                            LongStream.generate(() -> random.nextLong(Long.MAX_VALUE) >> random.nextInt(63))
                                    .limit(120)
                                    .flatMap(value -> LongStream.of(value, value - value % divisor)))
                    .flatMap(value -> LongStream.of(value, -value))
                    .toArray();
            long[] results = values.clone();

            operator.apply(results, results.length, divisor);

            assertThat(results)
                    .as("divisor=%d", divisor)
                    .isEqualTo(Arrays.stream(values)
                            .map(value -> value == PackedColumn.NULL ? value : computeResult(operator, value, divisor))
                            .toArray());
        }
    }

    private static long computeResult(ScalarOperator operator, long value, long divisor) {
        return switch (operator) {
            case ABSOLUTE_VALUE -> Math.absExact(value);
            case SIGN -> Long.signum(value);
            case REMAINDER -> value % divisor;
            case TRUNCATED_QUOTIENT -> value / divisor;
            case FLOOR_QUOTIENT -> Math.floorDiv(value, divisor);
            case CEILING_QUOTIENT -> Math.ceilDiv(value, divisor);
            case ROUNDED_QUOTIENT ->
                BigDecimal.valueOf(value)
                        .divide(BigDecimal.valueOf(divisor), 0, RoundingMode.HALF_UP)
                        .longValueExact();
        };
    }
}
