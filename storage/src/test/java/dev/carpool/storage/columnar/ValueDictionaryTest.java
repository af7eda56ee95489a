package dev.carpool.storage.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

/** The order of a dictionary's values, which must be DuckDB's. */
class ValueDictionaryTest {
    /** In UTF-16, the replacement character follows the last two. */
    @Test
    void textsAreOrderedByCodePoints() {
        assertAscending(
                SqlType.TEXT,
                new ColumnVector.Texts(List.of("", "B", "a", "a ", "é", Character.toString(0xFFFD), "😀", "😁")));
    }

    @Test
    void nanOfEitherSignIsTheGreatestNumber() {
        double negativeNan = Double.longBitsToDouble(Double.doubleToLongBits(Double.NaN) | Long.MIN_VALUE);
        assertAscending(
                SqlType.DOUBLE,
                ColumnVector.Longs.of(
                        DoubleStream.of(Double.NEGATIVE_INFINITY, -2, -1, 0, 1, Double.POSITIVE_INFINITY, negativeNan)
                                .mapToLong(Double::doubleToRawLongBits)
                                .toArray()));
    }

    private static void assertAscending(SqlType type, ColumnVector values) {
        ValueDictionary dictionary = new ValueDictionary(type);
        int[] codes = Arrays.stream(dictionary.encode(values))
                .mapToInt(Math::toIntExact)
                .toArray();
        IntBinaryOperator order = dictionary.createComparator();
        for (int index = 1; index < codes.length; index++) {
            assertThat(order.applyAsInt(codes[index - 1], codes[index])).isNegative();
            assertThat(order.applyAsInt(codes[index], codes[index - 1])).isPositive();
        }
    }
}
