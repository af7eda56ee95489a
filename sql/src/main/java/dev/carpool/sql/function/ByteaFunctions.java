package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.storage.value.ByteaText;
import dev.carpool.storage.value.ValueParser;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** The functions of bytea. */
public final class ByteaFunctions {
    private static final int BASE64_LINE_LENGTH = 76;

    private ByteaFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String name : List.of("length", "octet_length")) {
            registry.define(name + "(bytea) int4", call -> (long) getBytes(call, 0).length)
                    .withSql("CAST(strlen({0}) // 2 - 1 AS INTEGER)");
        }
        registry.define(
                        "||(bytea, bytea) bytea",
                        call -> call.getText(0) + call.getText(1).substring(2))
                .neverFails();
        registry.define("md5(bytea) text", call -> HexFormat.of().formatHex(computeDigest("MD5", getBytes(call, 0))))
                .neverFails();
        for (int bitCount : List.of(224, 256, 384, 512)) {
            registry.define(
                            "sha" + bitCount + "(bytea) bytea",
                            call -> ByteaText.formatBytes(computeDigest("SHA-" + bitCount, getBytes(call, 0))))
                    .neverFails();
        }
        for (String name : List.of("substring", "substr")) {
            for (String count : List.of("", ", int4")) {
                registry.define(
                        name + "(bytea, int4" + count + ") bytea",
                        call -> ByteaText.formatBytes(StringFunctions.getSubstring(
                                        new String(getBytes(call, 0), StandardCharsets.ISO_8859_1),
                                        call.getLong(1),
                                        call.size() > 2 ? call.getLong(2) : 1L << 32)
                                .getBytes(StandardCharsets.ISO_8859_1)));
            }
        }
        registry.define("get_byte(bytea, int4) int4", call -> {
            byte[] bytes = getBytes(call, 0);
            if (call.getInt(1) < 0 || call.getInt(1) >= bytes.length) {
                throw fail(
                        ErrorCode.ARRAY_SUBSCRIPT_ERROR,
                        "index %d out of valid range, 0..%d",
                        call.getInt(1),
                        bytes.length - 1);
            }
            return Byte.toUnsignedLong(bytes[call.getInt(1)]);
        });
        registry.define("$escape(bytea) text", call -> escapeValue(call.getText(0)))
                .neverFails();
        registry.define("$escape(bytea[]) text[]", call -> escapeValue(call.getArray(0)))
                .neverFails();
        registry.define("encode(bytea, text) text", call -> encodeBytes(getBytes(call, 0), call.getText(1)));
        registry.define(
                "decode(text, text) bytea",
                call -> ByteaText.formatBytes(decodeText(call.getText(0), call.getText(1))));
        registry.define(
                "convert_to(text, text) bytea",
                call -> ByteaText.formatBytes(call.getText(0).getBytes(getCharset(call.getText(1)))));
        registry.define("convert_from(bytea, text) text", call -> {
            byte[] bytes = getBytes(call, 0);
            Charset charset = getCharset(call.getText(1));
            String text = new String(bytes, charset);
            if (text.indexOf('\0') >= 0 || !Arrays.equals(text.getBytes(charset), bytes)) {
                throw fail(
                        ErrorCode.CHARACTER_NOT_IN_REPERTOIRE,
                        "invalid byte sequence for encoding \"%s\"",
                        call.getText(1));
            }
            return text;
        });
    }

    /** With {@code bytea_output = escape}, converts bytea to text and bytea[] to text[]. Returns other values unchanged. */
    static Expression applyOutputFormat(Expression value) {
        SqlType type = value.type();
        return BindingSession.escapesBytea() && (type.isArray() ? type.toElementType() : type).equals(SqlType.BYTEA)
                ? ExpressionFactory.call("$escape", value)
                : value;
    }

    /** Returns a bytea value, or a list of them, in the escape format. */
    public static Object escapeValue(Object value) {
        return value instanceof List<?> elements
                ? elements.stream()
                        .map(element -> element == null ? null : escapeValue(element))
                        .toList()
                : escapeBytes(ByteaText.parseBytes(value.toString()), true);
    }

    static byte[] computeDigest(String algorithm, byte[] bytes) {
        try {
            return MessageDigest.getInstance(algorithm).digest(bytes);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("The JDK has no implementation of " + algorithm, exception);
        }
    }

    private static byte[] getBytes(Arguments call, int index) {
        return ByteaText.parseBytes(call.getText(index));
    }

    private static Charset getCharset(String name) {
        if (!name.matches("(?i)utf-?8")) {
            throw unsupported("the encoding " + name);
        }
        return StandardCharsets.UTF_8;
    }

    private static String encodeBytes(byte[] bytes, String format) {
        return switch (format.toLowerCase(Locale.ROOT)) {
            case "hex" -> HexFormat.of().formatHex(bytes);
            // PostgreSQL ends each full line, except one with padding, with a newline.
            case "base64" ->
                Base64.getEncoder().encodeToString(bytes).replaceAll("\\G[^=]{" + BASE64_LINE_LENGTH + "}", "$0\n");
            case "escape" -> escapeBytes(bytes, false);
            default -> throw createFormatError(format);
        };
    }

    private static String escapeBytes(byte[] bytes, boolean escapesControls) {
        StringBuilder result = new StringBuilder();
        for (byte value : bytes) {
            boolean isOctal = value <= 0 || (escapesControls && Character.isISOControl(value));
            result.append(
                    isOctal ? "\\%03o".formatted(value & 0xff) : value == '\\' ? "\\\\" : Character.toString(value));
            StringFunctions.checkGrowth(result.length(), bytes.length);
        }
        return result.toString();
    }

    private static byte[] decodeText(String text, String format) {
        return switch (format.toLowerCase(Locale.ROOT)) {
            case "hex" -> ByteaText.parseHex(text);
            case "base64" -> {
                String symbols = text.replaceAll("[ \\t\\r\\n]", "");
                if (symbols.length() % 4 != 0 || !symbols.matches("[A-Za-z0-9+/]*+={0,2}")) {
                    throw fail(INVALID_PARAMETER_VALUE, "invalid base64 data: %s", ValueParser.quote(text));
                }
                yield Base64.getDecoder().decode(symbols);
            }
            case "escape" -> ByteaText.parseEscaped(text);
            default -> throw createFormatError(format);
        };
    }

    private static CarpoolException createFormatError(String format) {
        return fail(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"%s\"", format);
    }
}
