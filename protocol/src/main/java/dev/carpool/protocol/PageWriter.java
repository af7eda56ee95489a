package dev.carpool.protocol;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes the JSON of a {@link ResultPage} from UTF-8 values, without a String for each. It is not thread-safe. */
public final class PageWriter {
    private static final int INITIAL_CAPACITY = 256;
    private static final int MAX_KEPT_CAPACITY = 4 << 20;
    private static final byte[] NULL_TEXT = "null,".getBytes(StandardCharsets.US_ASCII);

    /** Each value and each row is followed by a comma, which the end of its array replaces. */
    private byte[] json = new byte[INITIAL_CAPACITY];

    private int length;

    public PageWriter() {
        startArray();
    }

    public void startRow() {
        startArray();
    }

    public void addNull() {
        addBytes(NULL_TEXT);
    }

    public void addValue(@Nullable String text) {
        if (text == null) {
            addNull();
        } else {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            var _ = addText(bytes, bytes.length);
        }
    }

    /** Adds the UTF-8 text in the first byteCount bytes, and returns its length in UTF-16 code units. */
    public int addText(byte[] bytes, int byteCount) {
        reserveBytes(byteCount + 3);
        byte[] output = json;
        int offset = length;
        output[offset++] = '"';
        for (int index = 0; index < byteCount; index++) {
            byte next = bytes[index];
            // The bytes of a multibyte character are negative.
            if (next < ' ' || next == '"' || next == '\\') {
                return addEscapedText(new String(bytes, 0, byteCount, StandardCharsets.UTF_8));
            }
            output[offset++] = next;
        }
        output[offset++] = '"';
        output[offset++] = ',';
        length = offset;
        return byteCount;
    }

    public void finishRow() {
        finishArray();
        addByte(',');
    }

    /** Returns the JSON of the finished rows, and starts another page. */
    public byte[] finishPage() {
        finishArray();
        byte[] page = Arrays.copyOf(json, length);
        json = json.length > MAX_KEPT_CAPACITY ? new byte[INITIAL_CAPACITY] : json;
        length = 0;
        startArray();
        return page;
    }

    private int addEscapedText(String text) {
        addByte('"');
        addBytes(JsonStringEncoder.getInstance().quoteAsUTF8(text));
        addByte('"');
        addByte(',');
        return text.length();
    }

    private void startArray() {
        addByte('[');
    }

    private void finishArray() {
        length -= json[length - 1] == ',' ? 1 : 0;
        addByte(']');
    }

    private void addByte(char character) {
        reserveBytes(1);
        json[length++] = (byte) character;
    }

    private void addBytes(byte[] bytes) {
        reserveBytes(bytes.length);
        System.arraycopy(bytes, 0, json, length, bytes.length);
        length += bytes.length;
    }

    private void reserveBytes(int byteCount) {
        if (byteCount > json.length - length) {
            json = Arrays.copyOf(
                    json, Math.addExact(length + byteCount, Math.min(length + INITIAL_CAPACITY, MAX_KEPT_CAPACITY)));
        }
    }
}
