package dev.carpool.transport.codec;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Converts between batches and chunks. A chunk is a format byte, the row and column counts, a body, and a CRC-32C of
 * all that. It decodes by itself, to the same rows in the same order; the SQL types are the reader's knowledge.
 */
public final class ChunkCodec {
    private static final byte PLANE_FORMAT = 1;
    private static final byte PREDICTIVE_FORMAT = 3;

    /** Below this, an adaptive model may cost more to learn than it saves. */
    private static final int MIN_ADAPTIVE_ROWS = 256;

    private ChunkCodec() {}

    public static byte[] encode(ColumnBatch batch, Compression compression) {
        List<IntegerColumn> columns =
                batch.columns().stream().map(IntegerColumn::from).toList();
        if (compression == Compression.FAST || !PredictiveFormat.canWrite(columns)) {
            return encode(PLANE_FORMAT, batch.rowCount(), columns);
        }
        byte[] predictive = encode(PREDICTIVE_FORMAT, batch.rowCount(), columns);
        byte[] planes =
                batch.rowCount() < MIN_ADAPTIVE_ROWS ? encode(PLANE_FORMAT, batch.rowCount(), columns) : predictive;
        return planes.length < predictive.length ? planes : predictive;
    }

    private static byte[] encode(byte format, int rowCount, List<IntegerColumn> columns) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(format);
        Varints.write(output, rowCount);
        Varints.write(output, columns.size());
        if (format == PLANE_FORMAT) {
            PlaneFormat.write(output, columns);
        } else {
            PredictiveFormat.write(output, columns);
        }
        byte[] chunk = Arrays.copyOf(output.toByteArray(), output.size() + Integer.BYTES);
        ByteBuffer.wrap(chunk).putInt(output.size(), computeChecksum(chunk, output.size()));
        return chunk;
    }

    /** Throws DATA_CORRUPTED if the checksum does not match or the format is unknown. */
    public static ColumnBatch decode(byte[] chunk) {
        verifyChecksum(chunk);
        ByteBuffer input = ByteBuffer.wrap(chunk, 0, chunk.length - Integer.BYTES);
        byte format = input.get();
        int rowCount = Varints.readInt(input);
        int columnCount = Varints.readInt(input);
        List<IntegerColumn> columns = switch (format) {
            case PLANE_FORMAT -> PlaneFormat.read(input, rowCount, columnCount);
            case PREDICTIVE_FORMAT -> PredictiveFormat.read(input, rowCount, columnCount);
            default -> throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "Unknown chunk format: format=" + format);
        };
        return new ColumnBatch(
                rowCount, columns.stream().map(IntegerColumn::toVector).toList());
    }

    /** Returns a chunk with the same rows in the format of {@link Compression#FAST}. */
    public static byte[] toFastChunk(byte[] chunk) {
        return chunk[0] == PLANE_FORMAT ? chunk : encode(decode(chunk), Compression.FAST);
    }

    /** Reads the row count from the header, without verifying the chunk. */
    public static int getRowCount(byte[] chunk) {
        return Varints.readInt(ByteBuffer.wrap(chunk, 1, chunk.length - 1));
    }

    public static long getRowCount(List<byte[]> chunks) {
        return chunks.stream().mapToLong(ChunkCodec::getRowCount).sum();
    }

    /** Throws DATA_CORRUPTED if the checksum does not match. */
    public static void verifyChecksum(byte[] chunk) {
        int length = chunk.length - Integer.BYTES;
        if (length <= 0 || ByteBuffer.wrap(chunk).getInt(length) != computeChecksum(chunk, length)) {
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "Chunk checksum mismatch: length=" + chunk.length);
        }
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
