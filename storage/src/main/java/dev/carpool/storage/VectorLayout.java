package dev.carpool.storage;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.BitSet;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;

/**
 * How values of an SQL type lie in a DuckDB vector. Types that the driver's vectors lack travel as text.
 *
 * <p>The driver's public accessors allocate an object for every decimal, date and timestamp, so fixed-width values are
 * copied through the vector's native buffer. ChunkIoTest holds that against a driver upgrade.
 *
 * @param width the bytes of one value; 0 for text
 */
record VectorLayout(SqlType type, DuckDBColumnType vectorType, int width) {
    static final int WIDE = 16;
    private static final VarHandle READABLE_DATA = findField(DuckDBReadableVector.class, "data");
    private static final VarHandle READABLE_VALIDITY = findField(DuckDBReadableVector.class, "validity");
    private static final VarHandle WRITABLE_DATA = findField(DuckDBWritableVector.class, "data");
    private static final VarHandle WRITABLE_VALIDITY = findField(DuckDBWritableVector.class, "validity");

    static VectorLayout of(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> new VectorLayout(type, DuckDBColumnType.BOOLEAN, 1);
            case SMALLINT -> new VectorLayout(type, DuckDBColumnType.SMALLINT, 2);
            case INTEGER -> new VectorLayout(type, DuckDBColumnType.INTEGER, 4);
            case BIGINT -> new VectorLayout(type, DuckDBColumnType.BIGINT, 8);
            case REAL -> new VectorLayout(type, DuckDBColumnType.FLOAT, 4);
            case DOUBLE -> new VectorLayout(type, DuckDBColumnType.DOUBLE, 8);
            case DATE -> new VectorLayout(type, DuckDBColumnType.DATE, 4);
            case TIMESTAMP, TIMESTAMPTZ -> new VectorLayout(type, DuckDBColumnType.TIMESTAMP, 8);
            default ->
                type.isExactNumber()
                        ? new VectorLayout(type, DuckDBColumnType.DECIMAL, getDecimalWidth(type.precision()))
                        : new VectorLayout(type, DuckDBColumnType.VARCHAR, 0);
        };
    }

    static ByteBuffer getData(DuckDBReadableVector vector) {
        return ((ByteBuffer) READABLE_DATA.get(vector)).order(ByteOrder.nativeOrder());
    }

    /** Returns a bit for each of the 64 rows from {@code 64 * wordIndex} on, which is set if the row is NULL. */
    static long getNullBits(DuckDBReadableVector vector, int wordIndex) {
        ByteBuffer validity = (ByteBuffer) READABLE_VALIDITY.get(vector);
        return validity == null ? 0 : ~validity.getLong(wordIndex * Long.BYTES);
    }

    static ByteBuffer getData(DuckDBWritableVector vector) {
        return ((ByteBuffer) WRITABLE_DATA.get(vector)).order(ByteOrder.nativeOrder());
    }

    /** Copies a duckdb_string_t, whose 16 bytes hold a short text, or point to a longer one. */
    static void copyText(ByteBuffer data, int sourceRow, int targetRow) {
        data.putLong(targetRow * WIDE, data.getLong(sourceRow * WIDE))
                .putLong(targetRow * WIDE + Long.BYTES, data.getLong(sourceRow * WIDE + Long.BYTES));
    }

    /** The driver starts every row as NULL. */
    static void markAllValid(DuckDBWritableVector vector) {
        ByteBuffer validity = (ByteBuffer) WRITABLE_VALIDITY.get(vector);
        for (int offset = 0; offset < validity.capacity(); offset += Long.BYTES) {
            validity.putLong(offset, -1L);
        }
    }

    /** Marks the row {@code offset + i} as NULL for each bit {@code i} of {@code nulls}, a word at a time. */
    static void markNulls(DuckDBWritableVector vector, BitSet nulls, int offset) {
        ByteBuffer validity = (ByteBuffer) WRITABLE_VALIDITY.get(vector);
        long[] words = nulls.toLongArray();
        int shift = offset % Long.SIZE;
        long carriedBits = 0;
        for (int index = 0; index < words.length || carriedBits != 0; index++) {
            long word = index < words.length ? words[index] : 0;
            int position = (offset / Long.SIZE + index) * Long.BYTES;
            validity.putLong(position, validity.getLong(position) & ~(word << shift | carriedBits));
            carriedBits = shift == 0 ? 0 : word >>> (Long.SIZE - shift);
        }
    }

    /** Converts {@code count} values from {@code start} on to the vector's width, and copies them in bulk to its rows from {@code offset} on. */
    void writeValues(long[] values, int start, int count, ByteBuffer data, int offset) {
        switch (width) {
            case Byte.BYTES -> {
                byte[] bytes = new byte[count];
                for (int row = 0; row < count; row++) {
                    bytes[row] = (byte) values[start + row];
                }
                data.put(offset, bytes);
            }
            case Short.BYTES -> {
                short[] shorts = new short[count];
                for (int row = 0; row < count; row++) {
                    shorts[row] = (short) values[start + row];
                }
                data.asShortBuffer().put(offset, shorts);
            }
            case Integer.BYTES -> {
                int[] ints = new int[count];
                for (int row = 0; row < count; row++) {
                    ints[row] = (int) values[start + row];
                }
                data.asIntBuffer().put(offset, ints);
            }
            case Long.BYTES -> data.asLongBuffer().put(offset, values, start, count);
            case WIDE -> {
                long[] words = new long[2 * count];
                for (int row = 0; row < count; row++) {
                    words[2 * row] = values[start + row];
                    words[2 * row + 1] = values[start + row] >> 63;
                }
                data.asLongBuffer().put(2 * offset, words);
            }
            default -> throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "Chunk has numbers in a text column");
        }
    }

    /** Throws NUMERIC_VALUE_OUT_OF_RANGE for a value with too many digits, so that a reader may ask for a narrower decimal. */
    void verifyRange(ColumnVector.Longs vector, int start, int count) {
        if (vectorType == DuckDBColumnType.DECIMAL && width < WIDE) {
            long maximum = Math.powExact(10L, type.precision()) - 1;
            long[] values = vector.getValues();
            // This loop has no branch, so the JIT compiler vectorizes it. A difference wraps only if the other is
            // negative.
            long signs = 0;
            for (int row = start; row < start + count; row++) {
                signs |= (maximum - values[row]) | (maximum + values[row]);
            }
            for (int row = start; signs < 0 && row < start + count; row++) {
                if (values[row] > maximum || values[row] < -maximum) {
                    throw createOverflowException(Long.toString(values[row]));
                }
            }
        }
    }

    /** DuckDB passes on only the message of a function's exception, so the message starts with the SQLSTATE. */
    CarpoolException createOverflowException(String unscaledValue) {
        ErrorCode code = ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
        return new CarpoolException(
                code,
                "%s: Value does not fit %s: unscaledValue=%s"
                        .formatted(code.getSqlState(), type.getDuckDbType(), unscaledValue));
    }

    boolean isText() {
        return width == 0;
    }

    /** Converts an SQL value to the vector's type. */
    String toVectorSql(String valueSql) {
        String typedSql = "CAST(%s AS %s)".formatted(valueSql, type.getDuckDbType());
        return isText() ? "CAST(%s AS VARCHAR)".formatted(typedSql) : typedSql;
    }

    DuckDBLogicalType createLogicalType() throws SQLException {
        return vectorType == DuckDBColumnType.DECIMAL
                ? DuckDBLogicalType.decimal(type.precision(), type.scale())
                : DuckDBLogicalType.of(vectorType);
    }

    private static int getDecimalWidth(int precision) {
        return precision <= 4 ? 2 : precision <= 9 ? 4 : precision <= 18 ? 8 : WIDE;
    }

    private static VarHandle findField(Class<?> owner, String name) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
                    .findVarHandle(owner, name, ByteBuffer.class);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "The DuckDB driver's %s has no field %s".formatted(owner.getName(), name), e);
        }
    }
}
