package dev.carpool.storage.value;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text formats of bytea. The hexadecimal format is canonical, and sorts like the bytes. */
public final class ByteaText {
    private static final Pattern ESCAPE_FORMAT_PART =
            Pattern.compile("\\G(?:([^\\\\]++)|\\\\(\\\\)|\\\\([0-3][0-7]{2}))");

    private ByteaText() {}

    public static String formatBytes(byte[] bytes) {
        return "\\x" + HexFormat.of().formatHex(bytes);
    }

    public static byte[] parseBytes(String text) {
        return text.startsWith("\\x") ? parseHex(text.substring(2)) : parseEscaped(text);
    }

    /** Whitespace may separate the pairs of digits. */
    public static byte[] parseHex(String digits) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            for (String group : digits.split("[ \\t\\r\\n]+", -1)) {
                bytes.writeBytes(HexFormat.of().parseHex(group));
            }
        } catch (IllegalArgumentException e) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "invalid hexadecimal data: " + ValueParser.quote(digits), e);
        }
        return bytes.toByteArray();
    }

    public static byte[] parseEscaped(String text) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Matcher part = ESCAPE_FORMAT_PART.matcher(text);
        for (int offset = 0; offset < text.length(); offset = part.end()) {
            if (!part.find()) {
                throw new CarpoolException(
                        ErrorCode.INVALID_TEXT_REPRESENTATION,
                        "invalid input syntax for type bytea: " + ValueParser.quote(text));
            }
            if (part.group(1) != null) {
                bytes.writeBytes(part.group(1).getBytes(StandardCharsets.UTF_8));
            } else {
                bytes.write(part.group(2) != null ? '\\' : Integer.parseInt(part.group(3), 8));
            }
        }
        return bytes.toByteArray();
    }
}
