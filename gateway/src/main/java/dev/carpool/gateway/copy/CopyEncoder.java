package dev.carpool.gateway.copy;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.types.BinaryFormat;
import dev.carpool.gateway.types.Field;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes the data of COPY TO, as PostgreSQL does. */
public final class CopyEncoder {
    /** The text format writes each of these as a backslash and the letter at the same index. */
    static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013\\";

    static final String ESCAPE_LETTERS = "bfnrtv\\";

    private final CopyFormat format;
    private final List<Field> fields;
    private boolean hasWrittenBinaryHeader;

    public CopyEncoder(CopyFormat format, List<Field> fields) {
        this.format = format;
        this.fields = fields;
        for (String name : format.forcedQuoteColumns()) {
            if (!name.equals("*")
                    && fields.stream().noneMatch(field -> field.name().equals(name))) {
                throw fail(ErrorCode.UNDEFINED_COLUMN, "FORCE_QUOTE column \"%s\" does not exist", name);
            }
        }
    }

    public Optional<byte[]> encodeHeader() {
        return format.hasHeader()
                ? Optional.of(encodeLine(
                        fields.stream().<@Nullable String>map(Field::name).toList(), List.of()))
                : Optional.empty();
    }

    public byte[] encodeRow(List<@Nullable String> row) throws IOException {
        if (format.kind() != CopyFormat.Kind.BINARY) {
            return encodeLine(row);
        }
        return encodeTuple(row.size(), row);
    }

    /** Encodes a row of the text or CSV format. Any thread may call it. */
    public byte[] encodeLine(List<@Nullable String> row) {
        return encodeLine(row, format.forcedQuoteColumns());
    }

    public Optional<byte[]> encodeTrailer() throws IOException {
        return format.kind() == CopyFormat.Kind.BINARY ? Optional.of(encodeTuple(-1, List.of())) : Optional.empty();
    }

    /** Drivers expect the header in the same message as the first tuple. */
    private byte[] encodeTuple(int fieldCount, List<@Nullable String> row) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        output.writeBytes(hasWrittenBinaryHeader ? "" : CopyFormat.BINARY_HEADER);
        hasWrittenBinaryHeader = true;
        output.writeShort(fieldCount);
        for (int index = 0; index < row.size(); index++) {
            String text = row.get(index);
            byte[] value = text == null
                    ? new byte[0]
                    : BinaryFormat.encode(fields.get(index).type(), text);
            output.writeInt(text == null ? -1 : value.length);
            output.write(value);
        }
        return bytes.toByteArray();
    }

    private byte[] encodeLine(List<@Nullable String> row, List<String> quotedColumns) {
        StringBuilder line = new StringBuilder(16 * row.size());
        for (int index = 0; index < row.size(); index++) {
            if (index > 0) {
                line.append(format.delimiter());
            }
            String value = row.get(index);
            if (value == null) {
                line.append(format.nullText());
            } else if (format.kind() == CopyFormat.Kind.TEXT) {
                appendEscaped(line, value);
            } else {
                boolean isForced = quotedColumns.contains("*")
                        || quotedColumns.contains(fields.get(index).name());
                line.append(isForced || needsQuotes(value) ? quoteValue(value) : value);
            }
        }
        return line.append('\n').toString().getBytes(StandardCharsets.UTF_8);
    }

    private void appendEscaped(StringBuilder text, String value) {
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            int escapeIndex = ESCAPED_CHARACTERS.indexOf(character);
            text.append(escapeIndex >= 0 || character == format.delimiter() ? "\\" : "")
                    .append(escapeIndex >= 0 ? ESCAPE_LETTERS.charAt(escapeIndex) : character);
        }
    }

    private boolean needsQuotes(String value) {
        char delimiter = format.delimiter();
        char quote = format.quote();
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (character == delimiter || character == quote || character == '\n' || character == '\r') {
                return true;
            }
        }
        return value.equals(format.nullText()) || (fields.size() == 1 && value.equals("\\."));
    }

    private String quoteValue(String value) {
        StringBuilder text = new StringBuilder().append(format.quote());
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (character == format.quote() || character == format.escape()) {
                text.append(format.escape());
            }
            text.append(character);
        }
        return text.append(format.quote()).toString();
    }
}
