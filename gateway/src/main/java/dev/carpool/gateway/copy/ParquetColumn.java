package dev.carpool.gateway.copy;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.protocol.PageValues;
import dev.carpool.sql.value.DateTimeParser;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.value.ByteaText;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/** The Parquet type of a result's column, and the encoding of its values. A type without an exact counterpart is written as its text. */
final class ParquetColumn {
    private static final int MAX_INT64_PRECISION = 18;
    private static final int DECIMAL_LENGTH = 16;
    private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();
    private static final TimeUnit MICROS = TimeUnit.MICROS(new MicroSeconds());

    private final SchemaElement element;
    private final SqlType type;

    ParquetColumn(String name, SqlType type) {
        this.type = type;
        element = new SchemaElement(name).setRepetition_type(FieldRepetitionType.OPTIONAL);
        switch (type.kind()) {
            case BOOLEAN -> element.setType(Type.BOOLEAN);
            case SMALLINT ->
                setType(Type.INT32, LogicalType.INTEGER(new IntType((byte) Short.SIZE, true)))
                        .setConverted_type(ConvertedType.INT_16);
            case INTEGER -> element.setType(Type.INT32);
            case BIGINT -> element.setType(Type.INT64);
            case REAL -> element.setType(Type.FLOAT);
            case DOUBLE -> element.setType(Type.DOUBLE);
            case DATE -> setType(Type.INT32, LogicalType.DATE(new DateType())).setConverted_type(ConvertedType.DATE);
            case TIME -> setType(Type.INT64, LogicalType.TIME(new TimeType(false, MICROS)));
            case TIMESTAMP, TIMESTAMPTZ ->
                setType(
                        Type.INT64,
                        LogicalType.TIMESTAMP(new TimestampType(type.kind() == SqlType.Kind.TIMESTAMPTZ, MICROS)));
            default -> {
                if (type.kind() == SqlType.Kind.NUMERIC && type.scale() != SqlType.VARIABLE_SCALE) {
                    setDecimalType();
                } else if (type.equals(SqlType.BYTEA)) {
                    element.setType(Type.BYTE_ARRAY);
                } else {
                    setType(Type.BYTE_ARRAY, LogicalType.STRING(new StringType()))
                            .setConverted_type(ConvertedType.UTF8);
                }
            }
        }
    }

    SchemaElement getElement() {
        return element;
    }

    /** Returns the uncompressed body of a data page: the definition levels as one bit-packed run, then the PLAIN values. */
    byte[] encodeValues(PageValues page, int columnIndex, int columnCount) {
        byte[] levels = new byte[Math.ceilDiv(page.getRowCount(), Byte.SIZE)];
        ByteBuf values = Unpooled.buffer(Long.BYTES * page.getRowCount());
        int valueCount = 0;
        int previousIndex = -1;
        long previousValue = 0;
        for (int row = 0, index = columnIndex; row < page.getRowCount(); row++, index += columnCount) {
            if (page.isNull(index)) {
                continue;
            }
            levels[row / Byte.SIZE] |= (byte) (1 << row % Byte.SIZE);
            if (element.getType() == Type.INT32 || element.getType() == Type.INT64) {
                // Dates are slow to parse, and often repeat.
                boolean isRepeated = !type.isExactNumber()
                        && previousIndex >= 0
                        && page.hasBytes(
                                index, page.getBytes(), page.getStart(previousIndex), page.getEnd(previousIndex));
                previousValue = isRepeated ? previousValue : parseInteger(page, index);
                previousIndex = index;
                var _ = element.getType() == Type.INT32
                        ? values.writeIntLE(Math.toIntExact(previousValue))
                        : values.writeLongLE(previousValue);
            } else {
                writeValue(values, valueCount++, page, index);
            }
        }
        ByteBuf runHeader = Unpooled.buffer();
        int header = levels.length << 1 | 1;
        for (; header > 0x7F; header >>>= 7) {
            runHeader.writeByte(header | 0x80);
        }
        runHeader.writeByte(header);
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(
                Unpooled.buffer().writeIntLE(runHeader.readableBytes() + levels.length),
                runHeader,
                Unpooled.wrappedBuffer(levels),
                values));
    }

    private void writeValue(ByteBuf output, int valueIndex, PageValues page, int index) {
        if (element.getType() == Type.BYTE_ARRAY && element.isSetLogicalType()) {
            int length = page.getEnd(index) - page.getStart(index);
            output.writeIntLE(length).writeBytes(page.getBytes(), page.getStart(index), length);
            return;
        }
        String text = page.getText(index);
        switch (element.getType()) {
            case BYTE_ARRAY -> {
                byte[] bytes = ByteaText.parseBytes(text);
                output.writeIntLE(bytes.length).writeBytes(bytes);
            }
            case BOOLEAN -> {
                if (valueIndex % Byte.SIZE == 0) {
                    output.writeByte(0);
                }
                int byteIndex = valueIndex / Byte.SIZE;
                output.setByte(
                        byteIndex, output.getByte(byteIndex) | (text.equals("t") ? 1 : 0) << valueIndex % Byte.SIZE);
            }
            case FIXED_LEN_BYTE_ARRAY -> {
                BigInteger unscaled = parseUnscaled(text).toBigIntegerExact();
                output.writeLong(unscaled.shiftRight(Long.SIZE).longValueExact())
                        .writeLong(unscaled.longValue());
            }
            case FLOAT -> output.writeFloatLE(Float.parseFloat(text));
            default -> output.writeDoubleLE(Double.parseDouble(text));
        }
    }

    /** Reads a number from its bytes if it has at most 18 digits, and exactly the type's scale. */
    private long parseInteger(PageValues page, int index) {
        byte[] bytes = page.getBytes();
        int start = page.getStart(index);
        int end = page.getEnd(index);
        int pointOffset = type.scale() > 0 ? end - type.scale() - 1 : end;
        boolean isPlain =
                type.isExactNumber() && type.scale() >= 0 && pointOffset > start && end - start <= MAX_INT64_PRECISION;
        boolean isNegative = isPlain && bytes[start] == '-';
        long value = 0;
        for (int offset = isNegative ? start + 1 : start; isPlain && offset < end; offset++) {
            int digit = bytes[offset] - '0';
            isPlain = offset == pointOffset ? bytes[offset] == '.' : digit >= 0 && digit <= 9;
            value = offset == pointOffset ? value : 10 * value + digit;
        }
        return isPlain ? (isNegative ? -value : value) : parseInteger(page.getText(index));
    }

    private long parseInteger(String text) {
        return switch (type.kind()) {
            case NUMERIC -> parseUnscaled(text).longValueExact();
            case DATE -> ((LocalDate) Values.parseInput(text, type, ZoneOffset.UTC)).toEpochDay();
            case TIME -> DateTimeParser.parseTimeMicros(text);
            case TIMESTAMP, TIMESTAMPTZ ->
                ChronoUnit.MICROS.between(EPOCH, (LocalDateTime) Values.parseInput(text, type, ZoneOffset.UTC));
            default -> Long.parseLong(text);
        };
    }

    private BigDecimal parseUnscaled(String text) {
        return new BigDecimal(text).scaleByPowerOfTen(type.scale());
    }

    private void setDecimalType() {
        int precision = type.precision() == 0 ? SqlType.MAX_PRECISION : type.precision();
        setType(
                        precision <= MAX_INT64_PRECISION ? Type.INT64 : Type.FIXED_LEN_BYTE_ARRAY,
                        LogicalType.DECIMAL(new DecimalType(type.scale(), precision)))
                .setConverted_type(ConvertedType.DECIMAL)
                .setPrecision(precision)
                .setScale(type.scale());
        if (precision > MAX_INT64_PRECISION) {
            element.setType_length(DECIMAL_LENGTH);
        }
    }

    private SchemaElement setType(Type physicalType, LogicalType logicalType) {
        return element.setType(physicalType).setLogicalType(logicalType);
    }
}
