package dev.carpool.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of a result's rows, as ranges of one UTF-8 array. They are numbered row by row. An export reads them without a String for each. */
public final class PageValues {
    private static final int NULL_OFFSET = -1;
    private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
    private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";

    private final byte[] bytes;

    /** The start and the end of each value. */
    private int[] offsets;

    private int valueCount;
    private int rowCount;

    private PageValues(byte[] bytes, int expectedValueCount) {
        this.bytes = bytes;
        offsets = new int[2 * Math.max(1, expectedValueCount)];
    }

    /** All rows must have the same length. */
    public static PageValues fromRows(List<List<@Nullable String>> rows) {
        if (rows instanceof ResultPage.Rows page) {
            return parseJson(page.decompressPayload());
        }
        PageWriter writer = new PageWriter();
        for (List<@Nullable String> row : rows) {
            writer.startRow();
            row.forEach(writer::addValue);
            writer.finishRow();
        }
        return parseJson(writer.finishPage());
    }

    public int getRowCount() {
        return rowCount;
    }

    /** The caller must not change the array. */
    public byte[] getBytes() {
        return bytes;
    }

    public boolean isNull(int valueIndex) {
        return getStart(valueIndex) == NULL_OFFSET;
    }

    public int getStart(int valueIndex) {
        return offsets[2 * valueIndex];
    }

    public int getEnd(int valueIndex) {
        return offsets[2 * valueIndex + 1];
    }

    /** The value must not be NULL. */
    public String getText(int valueIndex) {
        return new String(
                bytes, getStart(valueIndex), getEnd(valueIndex) - getStart(valueIndex), StandardCharsets.UTF_8);
    }

    /** Returns whether a value that is not NULL has the bytes of {@code other} from start to end. */
    public boolean hasBytes(int valueIndex, byte[] other, int start, int end) {
        return Arrays.equals(bytes, getStart(valueIndex), getEnd(valueIndex), other, start, end);
    }

    /** Parses a valid array of arrays of strings and nulls, and removes the escapes within {@code json}. */
    private static PageValues parseJson(byte[] json) {
        PageValues values = new PageValues(json, Math.min(json.length / Long.BYTES, 1 << 16));
        for (int offset = 1; offset < json.length; offset++) {
            if (json[offset] == '"') {
                int start = ++offset;
                boolean hasEscape = false;
                for (; json[offset] != '"'; offset++) {
                    if (json[offset] == '\\') {
                        hasEscape = true;
                        offset++;
                    }
                }
                values.addValue(start, hasEscape ? removeEscapes(json, start, offset) : offset);
            } else if (json[offset] == '[') {
                values.rowCount++;
            } else if (json[offset] == 'n') {
                values.addValue(NULL_OFFSET, NULL_OFFSET);
            }
        }
        return values;
    }

    /** Returns the new end. No escape is shorter than its UTF-8 bytes. */
    private static int removeEscapes(byte[] json, int start, int end) {
        int output = start;
        for (int offset = start; offset < end; ) {
            if (json[offset] != '\\') {
                json[output++] = json[offset++];
            } else if (json[offset + 1] != 'u') {
                json[output++] = (byte) ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(json[offset + 1]));
                offset += 2;
            } else {
                // Two escapes in a row may be a surrogate pair.
                StringBuilder text = new StringBuilder();
                for (; json[offset] == '\\' && json[offset + 1] == 'u'; offset += 6) {
                    text.append(
                            (char) HexFormat.fromHexDigits(new String(json, offset + 2, 4, StandardCharsets.US_ASCII)));
                }
                for (byte next : text.toString().getBytes(StandardCharsets.UTF_8)) {
                    json[output++] = next;
                }
            }
        }
        return output;
    }

    private void addValue(int start, int end) {
        if (2 * valueCount == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        offsets[2 * valueCount] = start;
        offsets[2 * valueCount++ + 1] = end;
    }
}
