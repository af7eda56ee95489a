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

    /** Only site links carry this format, so it can change with their protocol version. */
    private static final byte PREDICTIVE_FORMAT = 4;

    private ChunkCodec() {}

    public static byte[] encode(ColumnBatch batch, Compression compression) {
        return encode(batch, compression, List.of());
    }

    /**
     * Encodes a batch for a reader that has {@code givenColumns}, which are further columns of the same rows. They
     * predict the batch's columns, and the reader must pass exactly the same ones to {@link #decode(byte[], List)}.
     */
    public static byte[] encode(ColumnBatch batch, Compression compression, List<ColumnVector> givenColumns) {
        List<IntegerColumn> columns = toIntegerColumns(batch.columns());
        List<IntegerColumn> given = toIntegerColumns(givenColumns);
        byte format = compression == Compression.COMPACT && PredictiveFormat.canWrite(columns)
                ? PREDICTIVE_FORMAT
                : PLANE_FORMAT;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(format);
        Varints.write(output, batch.rowCount());
        Varints.write(output, columns.size());
        if (format == PLANE_FORMAT) {
            PlaneFormat.write(output, columns);
        } else {
            PredictiveFormat.write(output, columns, given);
        }
        byte[] chunk = Arrays.copyOf(output.toByteArray(), output.size() + Integer.BYTES);
        ByteBuffer.wrap(chunk).putInt(output.size(), computeChecksum(chunk, output.size(), given));
        return chunk;
    }

    /** Encodes each batch with {@link Compression#FAST}. */
    public static List<byte[]> encodeFast(List<ColumnBatch> batches) {
        return batches.stream().map(batch -> encode(batch, Compression.FAST)).toList();
    }

    public static List<ColumnBatch> decodeAll(List<byte[]> chunks) {
        return chunks.stream().map(ChunkCodec::decode).toList();
    }

    /** Throws DATA_CORRUPTED if the checksum does not match or the format is unknown. */
    public static ColumnBatch decode(byte[] chunk) {
        return decode(chunk, List.of());
    }

    /** Decodes a chunk that was encoded with {@code givenColumns}, which its checksum covers too. */
    public static ColumnBatch decode(byte[] chunk, List<ColumnVector> givenColumns) {
        List<IntegerColumn> given = toIntegerColumns(givenColumns);
        verifyChecksum(chunk, given);
        ByteBuffer input = ByteBuffer.wrap(chunk, 0, chunk.length - Integer.BYTES);
        byte format = input.get();
        int rowCount = Varints.readInt(input);
        int columnCount = Varints.readInt(input);
        List<IntegerColumn> columns = switch (format) {
            case PLANE_FORMAT -> PlaneFormat.read(input, rowCount, columnCount);
            case PREDICTIVE_FORMAT -> PredictiveFormat.read(input, rowCount, columnCount, given);
            default -> throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "Unknown chunk format: format=" + format);
        };
        return new ColumnBatch(
                rowCount, columns.stream().map(IntegerColumn::toVector).toList());
    }

    /** Reads the row count from the header, without verifying the chunk. */
    public static int getRowCount(byte[] chunk) {
        return Varints.readInt(ByteBuffer.wrap(chunk, 1, chunk.length - 1));
    }

    public static long getRowCount(List<byte[]> chunks) {
        return chunks.stream().mapToLong(ChunkCodec::getRowCount).sum();
    }

    public static long getByteCount(List<byte[]> chunks) {
        return chunks.stream().mapToLong(chunk -> chunk.length).sum();
    }

    private static void verifyChecksum(byte[] chunk, List<IntegerColumn> given) {
        int length = chunk.length - Integer.BYTES;
        if (length <= 0 || ByteBuffer.wrap(chunk).getInt(length) != computeChecksum(chunk, length, given)) {
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "Chunk checksum mismatch: length=" + chunk.length);
        }
    }

    private static List<IntegerColumn> toIntegerColumns(List<ColumnVector> vectors) {
        return vectors.stream().map(IntegerColumn::from).toList();
    }

    private static int computeChecksum(byte[] bytes, int length, List<IntegerColumn> given) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        for (IntegerColumn column : given) {
            ByteBuffer values = ByteBuffer.allocate(Long.BYTES * column.values.length);
            values.asLongBuffer().put(column.values);
            checksum.update(values);
            checksum.update(column.nulls.toByteArray());
        }
        return (int) checksum.getValue();
    }
}
