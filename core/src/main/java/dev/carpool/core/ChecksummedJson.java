package dev.carpool.core;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The encoding of small state files: a JSON object whose first member, {@code crc32c}, covers the bytes after it. An
 * object without that member is read unverified. Damage to the member's name leaves an unknown property, which no
 * record accepts.
 */
public final class ChecksummedJson {
    private static final String PREFIX = "{\"crc32c\":\"";
    private static final int HEADER_LENGTH = createHeader(ByteBuffer.allocate(0)).length;

    private ChecksummedJson() {}

    /** Encodes a value whose JSON is an object with at least one member. */
    public static byte[] encode(Object value) throws IOException {
        byte[] json = Json.MAPPER.writeValueAsBytes(value);
        ByteBuffer members = ByteBuffer.wrap(json, 1, json.length - 1);
        return ByteBuffer.allocate(HEADER_LENGTH + members.remaining())
                .put(createHeader(members))
                .put(members)
                .array();
    }

    /** Throws IOException if {@code bytes} are damaged or are not a value of {@code type}. */
    public static <T> T decode(byte[] bytes, Class<T> type) throws IOException {
        byte[] json = bytes;
        if (bytes.length >= HEADER_LENGTH
                && new String(bytes, 0, PREFIX.length(), StandardCharsets.US_ASCII).equals(PREFIX)) {
            byte[] expectedHeader = createHeader(ByteBuffer.wrap(bytes, HEADER_LENGTH, bytes.length - HEADER_LENGTH));
            if (!Arrays.equals(bytes, 0, HEADER_LENGTH, expectedHeader, 0, HEADER_LENGTH)) {
                throw new IOException("crc32c does not match the content");
            }
            json = Arrays.copyOfRange(bytes, HEADER_LENGTH - 1, bytes.length);
            json[0] = '{';
        }
        T value = Json.MAPPER.readValue(json, type);
        if (value == null) {
            throw new IOException("The content is null, expected an object");
        }
        return value;
    }

    private static byte[] createHeader(ByteBuffer members) {
        return (PREFIX + "%08x\",".formatted(Checksums.computeCrc32c(members))).getBytes(StandardCharsets.US_ASCII);
    }
}
