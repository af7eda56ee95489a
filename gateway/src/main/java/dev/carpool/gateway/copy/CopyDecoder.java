package dev.carpool.gateway.copy;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.gateway.types.BinaryFormat;
import dev.carpool.gateway.types.Field;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the data of COPY FROM, one row at a time. Delimiters and quotes are ASCII, so values are decoded after splitting. */
public final class CopyDecoder {
    private static final Pattern ESCAPE =
            Pattern.compile("\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|(.))", Pattern.DOTALL);
    private static final String BYTE_ORDER_MARK = "\357\273\277";
    private static final String COMMON_DELIMITERS = ",;\t|";

    private final CopyFormat format;
    private final List<Field> fields;
    private final CopyInputBuffer input;
    private final boolean isCsv;

    /** The end of the first line, once it has been read. */
    private String lineEnd = "";

    private long lineNumber;

    /** {@code source} returns the data of each message, and then null. */
    public CopyDecoder(CopyFormat format, List<Field> fields, Supplier<@Nullable ByteBuffer> source) {
        this.format = format;
        this.fields = fields;
        input = new CopyInputBuffer(source);
        isCsv = format.kind() == CopyFormat.Kind.CSV;
    }

    /** Returns the number of the last line or tuple, from 1. A line end in a value does not count. */
    public long getLineNumber() {
        return lineNumber;
    }

    /** Returns the next row in PostgreSQL's text format, or null at the end. */
    public @Nullable List<@Nullable String> readRow() {
        if (++lineNumber == 1) {
            readHeader();
        }
        input.startRow();
        if (input.peekByte(0) == CopyInputBuffer.END || isAtEndMarker()) {
            input.skipRest();
            return null;
        }
        if (format.kind() == CopyFormat.Kind.BINARY) {
            return readTuple();
        }
        List<@Nullable String> row = readLine();
        if (row.size() != fields.size()) {
            throw createValueCountError(row.size(), explainValueCount(row));
        }
        return row;
    }

    /** In CSV, a last line without a line end is data. */
    private boolean isAtEndMarker() {
        return input.peekByte(0) == '\\'
                && input.peekByte(1) == '.'
                && isLineEnd(input.peekByte(2))
                && !(isCsv && input.peekByte(2) == CopyInputBuffer.END);
    }

    private void readHeader() {
        if (format.kind() == CopyFormat.Kind.BINARY && !input.accept(CopyFormat.BINARY_HEADER)) {
            throw fail(ErrorCode.BAD_COPY_FILE_FORMAT, "COPY file signature not recognized");
        }
        if (format.kind() == CopyFormat.Kind.BINARY) {
            return;
        }
        if (input.accept("\377\376") || input.accept("\376\377")) {
            throw fail(ErrorCode.CHARACTER_NOT_IN_REPERTOIRE, "the data is in UTF-16; save it as UTF-8");
        }
        if (input.accept("PK\3\4") || input.accept("\37\213")) {
            throw fail(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "the data is a workbook or a compressed file; save it as plain CSV");
        }
        if (input.accept(BYTE_ORDER_MARK) && !format.charset().equals(StandardCharsets.UTF_8)) {
            throw fail(
                    ErrorCode.CHARACTER_NOT_IN_REPERTOIRE,
                    "the data starts with the byte order mark of UTF-8, but its encoding is \"%s\"; use ENCODING 'UTF8'",
                    format.charset());
        }
        if (format.hasHeader() && input.peekByte(0) != CopyInputBuffer.END) {
            checkHeader(readLine());
            lineNumber++;
        }
    }

    /** PostgreSQL ignores the header without MATCH. One that puts a column's name above another column would fill the wrong one, so it is refused. */
    private void checkHeader(List<@Nullable String> header) {
        List<String> names = Lists.map(fields, Field::name);
        List<String> labels =
                header.stream().map(label -> Objects.toString(label, "")).toList();
        if (format.matchesHeader() && !labels.equals(names)) {
            throw fail(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "the header has the columns %s, but %s are expected",
                    labels,
                    names);
        }
        List<String> foldedNames = Lists.map(names, name -> name.toLowerCase(Locale.ROOT));
        List<String> foldedLabels = Lists.map(labels, label -> label.strip().toLowerCase(Locale.ROOT));
        if (labels.size() == names.size()
                && foldedLabels.containsAll(foldedNames)
                && !foldedLabels.equals(foldedNames)) {
            throw fail(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "the header has the columns in the order %s, but COPY reads them as %s; list them after the table's name",
                    labels,
                    names);
        }
    }

    private CarpoolException createValueCountError(int valueCount, String explanation) {
        return fail(
                ErrorCode.BAD_COPY_FILE_FORMAT,
                "the row has %d values, but %d columns are expected%s",
                valueCount,
                fields.size(),
                explanation);
    }

    private String explainValueCount(List<@Nullable String> row) {
        String line = row.stream().map(value -> Objects.toString(value, "")).collect(Collectors.joining());
        if (line.isBlank()) {
            return "; the line is empty";
        }
        return COMMON_DELIMITERS
                .chars()
                .filter(delimiter -> delimiter != format.delimiter()
                        && line.chars().filter(next -> next == delimiter).count() >= fields.size() - 1
                        && fields.size() > 1)
                .mapToObj(delimiter -> "; the data may need DELIMITER %s"
                        .formatted(delimiter == '\t' ? "E'\\t'" : "'" + (char) delimiter + "'"))
                .findFirst()
                .orElse("");
    }

    private @Nullable List<@Nullable String> readTuple() {
        int valueCount = readBytes(Short.BYTES).getShort();
        if (valueCount == -1 && input.peekByte(0) == CopyInputBuffer.END) {
            return null;
        }
        if (valueCount != fields.size()) {
            throw createValueCountError(valueCount, "");
        }
        List<@Nullable String> row = new ArrayList<>();
        for (Field field : fields) {
            int length = readBytes(Integer.BYTES).getInt();
            row.add(length == -1 ? null : BinaryFormat.decode(field.type(), readBytes(length)));
        }
        return row;
    }

    private ByteBuffer readBytes(int length) {
        if (length < 0 || length > 1 << 30 || (length > 0 && input.peekByte(length - 1) == CopyInputBuffer.END)) {
            throw fail(ErrorCode.BAD_COPY_FILE_FORMAT, "unexpected end of COPY data");
        }
        input.skipBytes(length);
        return input.getBytesFrom(input.getOffset() - length);
    }

    private List<@Nullable String> readLine() {
        List<@Nullable String> row = new ArrayList<>(fields.size());
        row.add(readValue(0));
        while (input.peekByte(0) == format.delimiter()) {
            input.skipBytes(1);
            row.add(readValue(row.size()));
        }
        String actualEnd =
                input.accept("\n") ? "\n" : input.accept("\r\n") ? "\r\n" : input.accept("\r") ? "\r" : lineEnd;
        lineEnd = lineEnd.isEmpty() ? actualEnd : lineEnd;
        if (!actualEnd.equals(lineEnd)) {
            throw fail(
                    ErrorCode.BAD_COPY_FILE_FORMAT,
                    "%s %s found in data; every line must end like the first",
                    isCsv ? "unquoted" : "literal",
                    actualEnd.equals("\n") || lineEnd.equals("\r") ? "newline" : "carriage return");
        }
        return row;
    }

    private @Nullable String readValue(int index) {
        int start = input.getOffset();
        int special = isCsv ? format.quote() : '\\';
        boolean isAscii = true;
        int next = input.peekByte(0);
        for (; next != special && !isValueEnd(next); next = input.peekByte(0)) {
            isAscii &= next > 0 && next < 0x80;
            input.skipBytes(1);
        }
        if (next == special) {
            return isCsv ? readQuotedValue(start, index) : readEscapedValue(start);
        }
        String value = isAscii ? input.getTextFrom(start) : decodeText(input.getBytesFrom(start));
        return value.equals(format.nullText()) && !isListed(index, format.forcedNotNullColumns()) ? null : value;
    }

    private @Nullable String readEscapedValue(int start) {
        for (int next = input.peekByte(0); !isValueEnd(next); next = input.peekByte(0)) {
            input.skipBytes(next == '\\' && input.peekByte(1) != CopyInputBuffer.END ? 2 : 1);
        }
        if (decodeText(input.getBytesFrom(start)).equals(format.nullText())) {
            return null;
        }
        return decodeText(StandardCharsets.ISO_8859_1.encode(ESCAPE.matcher(input.getTextFrom(start))
                .replaceAll(escape -> Matcher.quoteReplacement(Character.toString(decodeEscape(escape))))));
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

    private @Nullable String readQuotedValue(int start, int index) {
        StringBuilder bytes = new StringBuilder(input.getTextFrom(start));
        boolean isQuoted = false;
        for (int next = input.peekByte(0); isQuoted || !isValueEnd(next); next = input.peekByte(0)) {
            if (next == CopyInputBuffer.END) {
                throw fail(ErrorCode.BAD_COPY_FILE_FORMAT, "unterminated CSV quoted field");
            }
            input.skipBytes(1);
            if (isQuoted
                    && next == format.escape()
                    && (input.peekByte(0) == format.quote() || input.peekByte(0) == format.escape())) {
                bytes.append((char) input.peekByte(0));
                input.skipBytes(1);
            } else if (next == format.quote()) {
                isQuoted = !isQuoted;
            } else {
                bytes.append((char) next);
            }
        }
        String value = decodeText(ByteBuffer.wrap(bytes.toString().getBytes(StandardCharsets.ISO_8859_1)));
        return value.equals(format.nullText()) && isListed(index, format.forcedNullColumns()) ? null : value;
    }

    private boolean isListed(int index, List<String> columnNames) {
        return index < fields.size() && columnNames.contains(fields.get(index).name());
    }

    private boolean isValueEnd(int next) {
        return next == format.delimiter() || isLineEnd(next);
    }

    private static boolean isLineEnd(int next) {
        return next == '\n' || next == '\r' || next == CopyInputBuffer.END;
    }

    private String decodeText(ByteBuffer bytes) {
        String text;
        try {
            text = format.charset().newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException e) {
            throw new CarpoolException(
                    ErrorCode.CHARACTER_NOT_IN_REPERTOIRE,
                    "invalid byte sequence for encoding \"%s\"; name the data's encoding, as in ENCODING 'WIN1252'"
                            .formatted(format.charset()),
                    e);
        }
        if (text.indexOf('\0') >= 0) {
            throw fail(
                    ErrorCode.CHARACTER_NOT_IN_REPERTOIRE,
                    "invalid byte sequence for encoding \"%s\": 0x00; the data may be in UTF-16",
                    format.charset());
        }
        return text;
    }
}
