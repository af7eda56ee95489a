package dev.carpool.transport.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Compresses or expands the packets of one connection in their order, with the earlier ones as the dictionary. A packet
 * that would not shrink stays as it is, so no packet may start with {@link #COMPRESSED}.
 */
final class PacketCompressor {
    private static final int COMPRESSED = 127;
    private static final int MIN_COMPRESSED_BYTES = 48;
    private static final int HISTORY_BYTES = 32 * 1024;
    private static final int BUFFER_BYTES = 4096;

    private byte[] history = {};

    byte[] compress(byte[] packet) {
        if (packet.length < MIN_COMPRESSED_BYTES) {
            return packet;
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(COMPRESSED);
        try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true)) {
            deflater.setDictionary(history);
            deflater.setInput(packet);
            deflater.finish();
            byte[] buffer = new byte[BUFFER_BYTES];
            while (!deflater.finished()) {
                output.write(buffer, 0, deflater.deflate(buffer));
            }
        }
        addHistory(packet);
        return output.size() < packet.length ? output.toByteArray() : packet;
    }

    byte[] expand(byte[] bytes) {
        byte[] packet = bytes.length > 0 && bytes[0] == COMPRESSED ? inflate(bytes) : bytes;
        if (packet.length >= MIN_COMPRESSED_BYTES) {
            addHistory(packet);
        }
        return packet;
    }

    private byte[] inflate(byte[] bytes) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (Inflater inflater = new Inflater(true)) {
            inflater.setDictionary(history);
            inflater.setInput(bytes, 1, bytes.length - 1);
            byte[] buffer = new byte[BUFFER_BYTES];
            while (!inflater.finished()) {
                int length = inflater.inflate(buffer);
                if ((length == 0 && !inflater.finished()) || output.size() > LinkProtocol.MAX_PAYLOAD_BYTES) {
                    throw new DataFormatException("It is truncated or too long, at byte_count=" + output.size());
                }
                output.write(buffer, 0, length);
            }
        } catch (DataFormatException e) {
            throw new CarpoolException(ErrorCode.PROTOCOL_VIOLATION, "Cannot expand a packet: " + e.getMessage(), e);
        }
        return output.toByteArray();
    }

    private void addHistory(byte[] packet) {
        byte[] joined = Arrays.copyOf(history, history.length + packet.length);
        System.arraycopy(packet, 0, joined, history.length, packet.length);
        history = Arrays.copyOfRange(joined, Math.max(0, joined.length - HISTORY_BYTES), joined.length);
    }
}
