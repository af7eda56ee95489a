package dev.carpool.coordinator.table;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.TypedText;
import dev.carpool.sql.value.Values;
import dev.carpool.transport.codec.ColumnVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Objects;

/** Converts between the Java values of {@link Values} and the vectors of table files, which have the layout that a {@link ChunkScan} reads. */
final class StoredValues {
    private static final int MAX_LONG_PRECISION = 18;

    private StoredValues() {}

    /** Returns whether a type is held in {@link ColumnVector.Longs}. */
    static boolean isFixedWidth(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> type.isExactNumber() && type.precision() <= MAX_LONG_PRECISION;
        };
    }

    /** Converts a value of a fixed-width type. A number has the type's scale. */
    static long toLong(Object value, SqlType type) {
        return switch (value) {
            case Long number -> number;
            case BigDecimal number -> number.scaleByPowerOfTen(type.scale()).longValueExact();
            case Boolean flag -> flag ? 1 : 0;
            case Double number ->
                type.kind() == SqlType.Kind.REAL
                        ? Float.floatToIntBits(number.floatValue())
                        : Double.doubleToLongBits(number);
            case LocalDate date -> date.toEpochDay();
            default -> DateTimes.toEpochMicros((LocalDateTime) value);
        };
    }

    /** Converts a value of any other type. */
    static String toText(Object value, SqlType type) {
        return type.isExactNumber()
                ? ((BigDecimal) value)
                        .scaleByPowerOfTen(type.scale())
                        .toBigIntegerExact()
                        .toString()
                : Values.formatStored(value, type);
    }

    /** Returns a value that is not NULL, in the form that {@link Values#compare} needs. */
    static Object getValue(ColumnVector vector, int row, SqlType type) {
        if (vector instanceof ColumnVector.Texts texts) {
            String text = Objects.requireNonNull(texts.get(row));
            if (type.isExactNumber()) {
                return new BigDecimal(new BigInteger(text), type.scale());
            }
            return type.isBlankPadded() ? new TypedText(text, type) : Values.parseStored(text, type);
        }
        long bits = ((ColumnVector.Longs) vector).get(row);
        return switch (type.kind()) {
            case BOOLEAN -> bits != 0;
            case NUMERIC -> BigDecimal.valueOf(bits, type.scale());
            case REAL -> (double) Float.intBitsToFloat((int) bits);
            case DOUBLE -> Double.longBitsToDouble(bits);
            case DATE -> LocalDate.ofEpochDay(bits);
            case TIMESTAMP, TIMESTAMPTZ -> DateTimes.ofEpochMicros(bits);
            default -> bits;
        };
    }
}
