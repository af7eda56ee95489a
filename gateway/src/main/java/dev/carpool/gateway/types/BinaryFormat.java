package dev.carpool.gateway.types;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.sql.value.DateTimeParser;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.value.ByteaText;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts values between PostgreSQL's text format, which Carpool uses inside, and its binary format. */
public final class BinaryFormat {
    private static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);

    private static final String JSONB_VERSION = "\1";

    private BinaryFormat() {}

    public static byte[] encode(WireType type, String text) {
        if (type.scalar() == ScalarType.TIME && !type.isArray()) {
            return encodeLong(DateTimeParser.parseTimeMicros(text));
        }
        Object value = Values.parseInput(text, type.toSqlType(), ZoneOffset.UTC);
        return value instanceof List<?> elements
                ? encodeArray(type.scalar(), elements)
                : encodeScalar(type.scalar(), value);
    }

    /** Returns the text of a parameter, or throws INVALID_BINARY_REPRESENTATION. */
    public static String decode(WireType type, ByteBuffer buffer) {
        try {
            Object value = type.isArray() ? decodeArray(type.scalar(), buffer) : decodeScalar(type.scalar(), buffer);
            return Values.formatOutput(value, type.toSqlType(), ZoneOffset.UTC);
        } catch (BufferUnderflowException
                | IndexOutOfBoundsException
                | IllegalArgumentException
                | ArithmeticException
                | DateTimeException e) {
            throw new CarpoolException(
                    ErrorCode.INVALID_BINARY_REPRESENTATION,
                    "incorrect or unsupported binary data for type "
                            + type.scalar().getSqlName(),
                    e);
        }
    }

    /** Returns whether a parameter is an array whose subscripts do not start at 1. {@link #decode} drops that bound. */
    public static boolean hasOtherLowerBound(WireType type, ByteBuffer buffer) {
        int start = buffer.position();
        return type.isArray()
                && buffer.remaining() >= 5 * Integer.BYTES
                && buffer.getInt(start) == 1
                && buffer.getInt(start + 3 * Integer.BYTES) > 0
                && buffer.getInt(start + 4 * Integer.BYTES) != 1;
    }

    /** Decodes UTF-8, and refuses malformed sequences and NUL as PostgreSQL does. */
    public static String decodeText(ByteBuffer buffer) {
        String message = "invalid byte sequence for encoding \"UTF8\"";
        try {
            String text = StandardCharsets.UTF_8.newDecoder().decode(buffer).toString();
            if (text.indexOf('\0') >= 0) {
                throw new CarpoolException(ErrorCode.CHARACTER_NOT_IN_REPERTOIRE, message + ": 0x00");
            }
            return text;
        } catch (CharacterCodingException e) {
            throw new CarpoolException(ErrorCode.CHARACTER_NOT_IN_REPERTOIRE, message, e);
        }
    }

    private static byte[] encodeScalar(ScalarType type, Object value) {
        return switch (type) {
            case BOOL -> new byte[] {(byte) ((Boolean) value ? 1 : 0)};
            case INT2 ->
                ByteBuffer.allocate(2).putShort(((Long) value).shortValue()).array();
            case INT4, OID -> encodeInt(((Long) value).intValue());
            case INT8 -> encodeLong((Long) value);
            case FLOAT4 -> encodeInt(Float.floatToIntBits(((Double) value).floatValue()));
            case FLOAT8 -> encodeLong(Double.doubleToLongBits((Double) value));
            case NUMERIC -> BinaryNumeric.encode((BigDecimal) value);
            case DATE -> encodeInt(Math.toIntExact(ChronoUnit.DAYS.between(EPOCH.toLocalDate(), (LocalDate) value)));
            case TIME -> encodeLong(DateTimes.toMicros((LocalTime) value));
            case TIMESTAMP, TIMESTAMPTZ -> encodeLong(ChronoUnit.MICROS.between(EPOCH, (LocalDateTime) value));
            case INTERVAL -> {
                Interval interval = (Interval) value;
                yield ByteBuffer.allocate(16)
                        .putLong(interval.micros())
                        .putInt(interval.days())
                        .putInt(interval.months())
                        .array();
            }
            case UUID -> HexFormat.of().parseHex(((String) value).replace("-", ""));
            case BYTEA -> ByteaText.parseBytes((String) value);
            case JSONB -> (JSONB_VERSION + value).getBytes(StandardCharsets.UTF_8);
            case TEXT, VARCHAR, NAME, JSON, BPCHAR -> value.toString().getBytes(StandardCharsets.UTF_8);
        };
    }

    private static Object decodeScalar(ScalarType type, ByteBuffer buffer) {
        Object value = switch (type) {
            case BOOL -> buffer.get() != 0;
            case INT2 -> (long) buffer.getShort();
            case INT4 -> (long) buffer.getInt();
            case OID -> Integer.toUnsignedLong(buffer.getInt());
            case INT8 -> buffer.getLong();
            case FLOAT4 -> (double) buffer.getFloat();
            case FLOAT8 -> buffer.getDouble();
            case NUMERIC -> BinaryNumeric.decode(buffer);
            case DATE -> EPOCH.toLocalDate().plusDays(buffer.getInt());
            case TIME -> LocalTime.ofNanoOfDay(Math.multiplyExact(buffer.getLong(), 1000));
            case TIMESTAMP, TIMESTAMPTZ -> EPOCH.plus(buffer.getLong(), ChronoUnit.MICROS);
            case INTERVAL -> {
                long micros = buffer.getLong();
                int days = buffer.getInt();
                yield new Interval(buffer.getInt(), days, micros);
            }
            case UUID -> new UUID(buffer.getLong(), buffer.getLong()).toString();
            case BYTEA -> {
                byte[] bytes = new byte[buffer.remaining()];
                buffer.get(bytes);
                yield ByteaText.formatBytes(bytes);
            }
            case JSONB -> {
                if (buffer.get() != JSONB_VERSION.charAt(0)) {
                    throw new IllegalArgumentException("Unknown jsonb version");
                }
                yield decodeText(buffer);
            }
            case TEXT, VARCHAR, NAME, JSON, BPCHAR -> decodeText(buffer);
        };
        checkConsumed(buffer);
        return value;
    }

    private static byte[] encodeArray(ScalarType elementType, List<?> elements) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.writeBytes(encodeInt(elements.isEmpty() ? 0 : 1));
        output.writeBytes(encodeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0));
        output.writeBytes(encodeInt(elementType.getOid()));
        if (!elements.isEmpty()) {
            output.writeBytes(encodeInt(elements.size()));
            output.writeBytes(encodeInt(1));
        }
        for (Object element : elements) {
            byte[] bytes = element == null ? new byte[0] : encodeScalar(elementType, element);
            output.writeBytes(encodeInt(element == null ? -1 : bytes.length));
            output.writeBytes(bytes);
        }
        return output.toByteArray();
    }

    private static List<@Nullable Object> decodeArray(ScalarType elementType, ByteBuffer buffer) {
        int dimensionCount = Objects.checkIndex(buffer.getInt(), 2);
        buffer.getLong(); // The null flag and the element type.
        int elementCount = 0;
        if (dimensionCount == 1) {
            elementCount = buffer.getInt();
            buffer.getInt(); // The lower bound.
        }
        List<@Nullable Object> elements = new ArrayList<>();
        for (int index = 0; index < elementCount; index++) {
            int length = buffer.getInt();
            elements.add(length < 0 ? null : decodeScalar(elementType, buffer.slice(buffer.position(), length)));
            buffer.position(buffer.position() + Math.max(length, 0));
        }
        checkConsumed(buffer);
        return elements;
    }

    private static void checkConsumed(ByteBuffer buffer) {
        if (buffer.hasRemaining()) {
            throw new IllegalArgumentException(buffer.remaining() + " trailing bytes");
        }
    }

    private static byte[] encodeInt(int value) {
        return ByteBuffer.allocate(4).putInt(value).array();
    }

    private static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(8).putLong(value).array();
    }
}
