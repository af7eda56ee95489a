package dev.carpool.transport.protocol;

import java.util.List;
import java.util.Optional;

/**
 * The first chunk of an aggregate in whose other chunks one key has indexes into a dictionary of the site, in place of its
 * values. A dictionary only grows, so a hub reads each value once.
 *
 * @param dictionarySize exceeds every index
 * @param savedBytes an estimate of what the values would have added to the chunks
 */
public record CodedKey(int keyIndex, long dictionaryId, int dictionarySize, long savedBytes) {
    /** No chunk of rows starts with this byte. */
    private static final int MARKER = 0;

    public static Optional<CodedKey> findHeader(List<byte[]> chunks) {
        if (chunks.isEmpty() || chunks.getFirst()[0] != MARKER) {
            return Optional.empty();
        }
        WireReader input = new WireReader(chunks.getFirst());
        input.readUnsigned();
        return Optional.of(new CodedKey(
                input.readIndex(Integer.MAX_VALUE),
                input.readSigned(),
                input.readIndex(Integer.MAX_VALUE),
                input.readUnsigned()));
    }

    public byte[] encode() {
        WireWriter output = new WireWriter();
        output.writeUnsigned(MARKER);
        output.writeUnsigned(keyIndex);
        output.writeSigned(dictionaryId);
        output.writeUnsigned(dictionarySize);
        output.writeUnsigned(savedBytes);
        return output.toByteArray();
    }
}
