package dev.carpool.gateway.copy;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.types.BinaryFormat;
import dev.carpool.gateway.types.Field;
import dev.carpool.protocol.PageValues;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes the data of COPY TO, as PostgreSQL does. */
public final class CopyEncoder {
    /** The text format writes each of these as a backslash and the letter at the same index. */
    static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013\\";

    static final String ESCAPE_LETTERS = "bfnrtv\\";

    private static final byte[] END_MARKER = "\\.".getBytes(StandardCharsets.US_ASCII);
    private static final BitSet NO_COLUMNS = new BitSet();

    private final CopyFormat format;
    private final List<Field> fields;
    private final byte[] nullBytes;
    private final BitSet quotedColumns = new BitSet();

    /** By unsigned byte, whether it needs an escape in the text format, or quotes in CSV. All of these are ASCII. */
    private final boolean[] isSpecial = new boolean[1 << Byte.SIZE];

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
        for (int index = 0; index < fields.size(); index++) {
            quotedColumns.set(
                    index,
                    format.forcedQuoteColumns().contains("*")
                            || format.forcedQuoteColumns()
                                    .contains(fields.get(index).name()));
        }
        nullBytes = format.nullText().getBytes(StandardCharsets.UTF_8);
        isSpecial[format.delimiter()] = true;
        (format.kind() == CopyFormat.Kind.TEXT ? ESCAPED_CHARACTERS : "\n\r" + format.quote())
                .chars()
                .forEach(character -> isSpecial[character] = true);
    }

    public Optional<byte[]> encodeHeader() {
        return format.hasHeader()
                ? Optional.of(encodeLine(
                        fields.stream().<@Nullable String>map(Field::name).toList(), NO_COLUMNS))
                : Optional.empty();
    }

    public byte[] encodeRow(List<@Nullable String> row) throws IOException {
        if (format.kind() != CopyFormat.Kind.BINARY) {
            return encodeLine(row, quotedColumns);
        }
        return encodeTuple(row.size(), row);
    }

    /** Writes a row in the text or CSV format. Any thread may call it. */
    public void writeLine(LineBuffer output, PageValues values, int row) {
        writeLine(output, values, row, quotedColumns);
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

    private byte[] encodeLine(List<@Nullable String> row, BitSet forcedColumns) {
        PageValues values = PageValues.fromRows(List.of(row));
        LineBuffer line = new LineBuffer(values.getBytes().length);
        writeLine(line, values, 0, forcedColumns);
        return line.toByteArray();
    }

    private void writeLine(LineBuffer output, PageValues values, int row, BitSet forcedColumns) {
        byte[] bytes = values.getBytes();
        for (int column = 0; column < fields.size(); column++) {
            int index = row * fields.size() + column;
            int start = values.getStart(index);
            int end = values.getEnd(index);
            if (column > 0) {
                output.writeByte(format.delimiter());
            }
            if (values.isNull(index)) {
                output.writeBytes(nullBytes, 0, nullBytes.length);
            } else if (format.kind() == CopyFormat.Kind.TEXT && hasSpecialByte(bytes, start, end)) {
                writeEscaped(output, bytes, start, end);
            } else if (format.kind() == CopyFormat.Kind.CSV
                    && (forcedColumns.get(column) || needsQuotes(values, index))) {
                writeQuoted(output, bytes, start, end);
            } else {
                output.writeBytes(bytes, start, end);
            }
        }
        output.writeByte('\n');
    }

    private boolean hasSpecialByte(byte[] bytes, int start, int end) {
        for (int offset = start; offset < end; offset++) {
            if (isSpecial[Byte.toUnsignedInt(bytes[offset])]) {
                return true;
            }
        }
        return false;
    }

    private boolean needsQuotes(PageValues values, int index) {
        return hasSpecialByte(values.getBytes(), values.getStart(index), values.getEnd(index))
                || values.hasBytes(index, nullBytes, 0, nullBytes.length)
                || (fields.size() == 1 && values.hasBytes(index, END_MARKER, 0, END_MARKER.length));
    }

    private void writeEscaped(LineBuffer output, byte[] bytes, int start, int end) {
        for (int offset = start; offset < end; offset++) {
            byte next = bytes[offset];
            if (isSpecial[Byte.toUnsignedInt(next)]) {
                int escapeIndex = ESCAPED_CHARACTERS.indexOf(next);
                output.writeByte('\\');
                output.writeByte(escapeIndex < 0 ? next : ESCAPE_LETTERS.charAt(escapeIndex));
            } else {
                output.writeByte(next);
            }
        }
    }

    private void writeQuoted(LineBuffer output, byte[] bytes, int start, int end) {
        output.writeByte(format.quote());
        for (int offset = start; offset < end; offset++) {
            if (bytes[offset] == format.quote() || bytes[offset] == format.escape()) {
                output.writeByte(format.escape());
            }
            output.writeByte(bytes[offset]);
        }
        output.writeByte(format.quote());
    }
}
