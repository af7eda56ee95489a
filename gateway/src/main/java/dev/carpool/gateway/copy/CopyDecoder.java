package dev.carpool.gateway.copy;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.types.BinaryFormat;
import dev.carpool.gateway.types.WireType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the data of COPY FROM, one row at a time. */
public final class CopyDecoder {
    private static final Pattern ESCAPE =
            Pattern.compile("\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|(.))", Pattern.DOTALL);
    private static final Pattern END_MARKER = Pattern.compile("\\\\\\.(?:[\r\n]|\\z)");
    private static final String BYTE_ORDER_MARK = "\357\273\277";

    private final CopyFormat format;
    private final List<WireType> types;

    /** One character for each byte. Delimiters and quotes are ASCII, so values are decoded as UTF-8 after splitting. */
    private final String data;

    private int position;
    /** The end of the first line, once it has been read. */
    private String lineEnd = "";

    public CopyDecoder(CopyFormat format, List<WireType> types, byte[] bytes) {
        this.format = format;
        this.types = types;
        data = new String(bytes, StandardCharsets.ISO_8859_1);
        if (format.kind() == CopyFormat.Kind.BINARY && !accept(CopyFormat.BINARY_HEADER)) {
            throw fail(ErrorCode.BAD_COPY_FILE_FORMAT, "COPY file signature not recognized");
        }
        accept(BYTE_ORDER_MARK);
        if (format.hasHeader()) {
            readLine();
        }
    }

    /** Returns the next row in PostgreSQL's text format, or null at the end. */
    public @Nullable List<@Nullable String> readRow() {
        if (position == data.length()
                || END_MARKER.matcher(data).region(position, data.length()).lookingAt()) {
            return null;
        }
        if (format.kind() == CopyFormat.Kind.BINARY) {
            return readTuple();
        }
        List<@Nullable String> row = readLine();
        checkValueCount(row.size());
        return row;
    }

    private void checkValueCount(int valueCount) {
        if (valueCount != types.size()) {
            throw fail(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "the row has %d values, but %d columns are expected",
                    valueCount,
                    types.size());
        }
    }

    private @Nullable List<@Nullable String> readTuple() {
        int valueCount = readBytes(Short.BYTES).getShort();
        if (valueCount == -1 && position == data.length()) {
            return null;
        }
        checkValueCount(valueCount);
        List<@Nullable String> row = new ArrayList<>();
        for (WireType type : types) {
            int length = readBytes(Integer.BYTES).getInt();
            row.add(length == -1 ? null : BinaryFormat.decode(type, readBytes(length)));
        }
        return row;
    }

    private ByteBuffer readBytes(int length) {
        if (length < 0 || length > data.length() - position) {
            throw fail(ErrorCode.BAD_COPY_FILE_FORMAT, "unexpected end of COPY data");
        }
        position += length;
        return StandardCharsets.ISO_8859_1.encode(data.substring(position - length, position));
    }

    private List<@Nullable String> readLine() {
        List<@Nullable String> row = new ArrayList<>();
        do {
            int start = position;
            String value = format.kind() == CopyFormat.Kind.CSV ? readCsvValue() : readTextValue();
            row.add(decodeUtf8(data.substring(start, position)).equals(format.nullText()) ? null : decodeUtf8(value));
        } while (accept(String.valueOf(format.delimiter())));
        String actualEnd =
                Stream.of("\r\n", "\n", "\r").filter(this::accept).findFirst().orElse(lineEnd);
        lineEnd = lineEnd.isEmpty() ? actualEnd : lineEnd;
        if (!actualEnd.equals(lineEnd)) {
            throw fail(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "%s %s found in data; every line must end like the first",
                    format.kind() == CopyFormat.Kind.CSV ? "unquoted" : "literal",
                    actualEnd.equals("\n") || lineEnd.equals("\r") ? "newline" : "carriage return");
        }
        return row;
    }

    private String readTextValue() {
        int start = position;
        while (!isAtValueEnd()) {
            position = Math.min(data.length(), position + (data.charAt(position) == '\\' ? 2 : 1));
        }
        return ESCAPE.matcher(data.substring(start, position))
                .replaceAll(escape -> Matcher.quoteReplacement(Character.toString(decodeEscape(escape))));
    }

    private static int decodeEscape(MatchResult escape) {
        if (escape.group(3) == null) {
            return escape.group(1) != null
                    ? Integer.parseInt(escape.group(1), 8) & 0xFF
                    : Integer.parseInt(escape.group(2), 16);
        }
        if (escape.group(3).equals(".")) {
            throw fail(ErrorCode.BAD_COPY_FILE_FORMAT, "end-of-copy marker is not alone on its line");
        }
        int letterIndex = CopyEncoder.ESCAPE_LETTERS.indexOf(escape.group(3));
        return letterIndex < 0 ? escape.group(3).charAt(0) : CopyEncoder.ESCAPED_CHARACTERS.charAt(letterIndex);
    }

    private String readCsvValue() {
        StringBuilder value = new StringBuilder();
        boolean isQuoted = false;
        while (isQuoted || !isAtValueEnd()) {
            if (position == data.length()) {
                throw fail(ErrorCode.BAD_COPY_FILE_FORMAT, "unterminated CSV quoted field");
            }
            char character = data.charAt(position++);
            if (isQuoted
                    && character == format.escape()
                    && (accept(String.valueOf(format.quote())) || accept(String.valueOf(format.escape())))) {
                value.append(data.charAt(position - 1));
            } else if (character == format.quote()) {
                isQuoted = !isQuoted;
            } else {
                value.append(character);
            }
        }
        return value.toString();
    }

    private boolean isAtValueEnd() {
        char next = position == data.length() ? '\n' : data.charAt(position);
        return next == format.delimiter() || next == '\r' || next == '\n';
    }

    private boolean accept(String text) {
        boolean isNext = data.startsWith(text, position);
        position += isNext ? text.length() : 0;
        return isNext;
    }

    private static String decodeUtf8(String bytes) {
        return BinaryFormat.decodeText(StandardCharsets.ISO_8859_1.encode(bytes));
    }
}
