package dev.carpool.transport.codec;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The body of a {@link Compression#FAST} chunk: offsets from the minimum or deltas, split into byte planes. */
final class PlaneFormat {
    private static final int HAS_DICTIONARY = 1;
    private static final int HAS_NULLS = 2;
    private static final int HAS_DIVISOR = 4;
    private static final int IS_DELTA = 8;
    private static final int PLANE_COUNT_SHIFT = 4;
    private static final int MIN_COMPRESSED_BYTES = 64;

    /** The rows of a long column from which to choose between offsets and deltas. */
    private static final int MIN_SAMPLED_ROWS = 512;

    private PlaneFormat() {}

    static void write(ByteArrayOutputStream output, List<IntegerColumn> columns) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        columns.forEach(column -> writeColumn(body, column));
        writeCompressed(output, body.toByteArray(), 1);
    }

    static List<IntegerColumn> read(ByteBuffer input, int rowCount, int columnCount) {
        ByteBuffer body = readCompressed(input);
        List<IntegerColumn> columns = new ArrayList<>();
        for (int index = 0; index < columnCount; index++) {
            columns.add(readColumn(body, rowCount));
        }
        return columns;
    }

    /** Writes a block with zstd, or unchanged if that is shorter. The lowest bit of the length says which. */
    static void writeCompressed(ByteArrayOutputStream output, byte[] bytes, int level) {
        byte[] compressed = bytes.length < MIN_COMPRESSED_BYTES ? bytes : ZstdFrames.compress(bytes, level);
        boolean isCompressed = compressed.length < bytes.length;
        byte[] stored = isCompressed ? compressed : bytes;
        Varints.write(output, 2L * stored.length + (isCompressed ? 1 : 0));
        output.writeBytes(stored);
    }

    static ByteBuffer readCompressed(ByteBuffer input) {
        long header = Varints.read(input);
        byte[] stored = new byte[Math.toIntExact(header / 2)];
        input.get(stored);
        return ByteBuffer.wrap(header % 2 == 0 ? stored : ZstdFrames.decompress(stored));
    }

    private static void writeColumn(ByteArrayOutputStream output, IntegerColumn column) {
        long[] values = column.values;
        long minimum = values.length == 0 ? 0 : values[0];
        for (long value : values) {
            minimum = Math.min(minimum, value);
        }
        long offsetBits = 0;
        long deltaBits = 0;
        for (int row = 1, step = (values.length / MIN_SAMPLED_ROWS) | 1; row < values.length; row += step) {
            offsetBits += Long.SIZE - Long.numberOfLeadingZeros(values[row] - minimum);
            deltaBits += Long.SIZE - Long.numberOfLeadingZeros(Varints.toZigzag(values[row] - values[row - 1]));
        }
        boolean isDelta = deltaBits < offsetBits * 0.8;
        long base = isDelta ? values[0] : minimum;
        long[] codes = isDelta ? computeDeltas(values) : values;
        long origin = isDelta ? 0 : minimum;
        long usedBits = 0;
        for (long code : codes) {
            usedBits |= code - origin;
        }
        int planeCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(usedBits), Byte.SIZE);
        output.write((column.dictionary != null ? HAS_DICTIONARY : 0)
                | (column.nulls.isEmpty() ? 0 : HAS_NULLS)
                | (column.divisor != 1 ? HAS_DIVISOR : 0)
                | (isDelta ? IS_DELTA : 0)
                | planeCount << PLANE_COUNT_SHIFT);
        if (column.dictionary != null) {
            IntegerColumn.writeDictionary(output, column.dictionary);
        }
        if (!column.nulls.isEmpty()) {
            output.writeBytes(Arrays.copyOf(column.nulls.toByteArray(), Math.ceilDiv(values.length, Byte.SIZE)));
        }
        if (column.divisor != 1) {
            Varints.write(output, column.divisor);
        }
        Varints.write(output, Varints.toZigzag(base));
        byte[] plane = new byte[values.length];
        for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
            extractPlane(codes, origin, shift, plane);
            output.writeBytes(plane);
        }
    }

    private static long[] computeDeltas(long[] values) {
        long[] deltas = new long[values.length];
        for (int row = 1; row < values.length; row++) {
            deltas[row] = Varints.toZigzag(values[row] - values[row - 1]);
        }
        return deltas;
    }

    private static void extractPlane(long[] codes, long origin, int shift, byte[] plane) {
        for (int row = 0; row < codes.length; row++) {
            plane[row] = (byte) ((codes[row] - origin) >>> shift);
        }
    }

    private static IntegerColumn readColumn(ByteBuffer input, int rowCount) {
        int flags = Byte.toUnsignedInt(input.get());
        List<String> dictionary = (flags & HAS_DICTIONARY) != 0 ? IntegerColumn.readDictionary(input) : null;
        byte[] nulls = new byte[(flags & HAS_NULLS) != 0 ? Math.ceilDiv(rowCount, Byte.SIZE) : 0];
        input.get(nulls);
        long divisor = (flags & HAS_DIVISOR) != 0 ? Varints.read(input) : 1;
        long base = Varints.fromZigzag(Varints.read(input));
        long[] values = new long[rowCount];
        byte[] plane = new byte[rowCount];
        for (int shift = 0; shift < (flags >> PLANE_COUNT_SHIFT) * Byte.SIZE; shift += Byte.SIZE) {
            input.get(plane);
            for (int row = 0; row < rowCount; row++) {
                values[row] |= (plane[row] & 0xffL) << shift;
            }
        }
        for (int row = 0; row < rowCount; row++) {
            if ((flags & IS_DELTA) != 0) {
                base += Varints.fromZigzag(values[row]);
                values[row] = base;
            } else {
                values[row] += base;
            }
        }
        return new IntegerColumn(values, BitSet.valueOf(nulls), divisor, 0, dictionary);
    }
}
