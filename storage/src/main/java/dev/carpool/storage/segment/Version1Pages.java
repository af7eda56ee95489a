package dev.carpool.storage.segment;

import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RunBitmap;
import dev.carpool.storage.columnar.ValueDictionary;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the pages of format version 1, which can only be read whole. Their integers are offsets from the minimum or
 * differences, divided by their common divisor, with one compressed plane for each byte.
 */
final class Version1Pages {
    private static final int RUNS = 1;
    private static final int COMMON_VALUE = 2;
    private static final int PREDICTED_BY_PARENT = 3;
    private static final int HAS_NULLS = 16;
    private static final int IS_DELTA = 32;
    private static final int CONTEXT_MASK = 0xffff;

    private Version1Pages() {}

    /** {@code parentPage} returns the page of the block's parent column. */
    static PackedColumn decode(byte[] page, int rowCount, Supplier<byte[]> parentPage) {
        ByteBuffer input = ByteBuffer.wrap(page);
        ValueDictionary dictionary = readDictionary(input);
        int encoding = input.get();
        RunBitmap runs = encoding == RUNS ? new RunBitmap(readBits(input, rowCount)) : null;
        return PackedColumn.pack(
                readEncoded(input, encoding, runs == null ? rowCount : runs.getRunCount(), parentPage),
                dictionary,
                runs);
    }

    private static @Nullable ValueDictionary readDictionary(ByteBuffer input) {
        int kind = input.get();
        return kind == PageDictionary.NONE
                ? null
                : PageDictionary.parseEntries(
                        kind, readIntegers(input, input.getInt()), readBytes(input, input.getInt()));
    }

    private static long[] readEncoded(ByteBuffer input, int encoding, int count, Supplier<byte[]> parentPage) {
        return switch (encoding) {
            case COMMON_VALUE -> readPredicted(input, new long[count]);
            case PREDICTED_BY_PARENT -> {
                ByteBuffer parent = ByteBuffer.wrap(parentPage.get());
                readDictionary(parent);
                yield readPredicted(input, readEncoded(parent, parent.get(), count, parentPage));
            }
            default -> readIntegers(input, count);
        };
    }

    /** Replaces the parent's values. The page has a prediction for each of their contexts, and then the exceptions. */
    private static long[] readPredicted(ByteBuffer input, long[] values) {
        int[] ranks = new int[CONTEXT_MASK + 2];
        for (long value : values) {
            ranks[((int) value & CONTEXT_MASK) + 1] = 1;
        }
        for (int context = 0; context <= CONTEXT_MASK; context++) {
            ranks[context + 1] += ranks[context];
        }
        long[] predictions = readIntegers(input, ranks[CONTEXT_MASK + 1]);
        Arrays.setAll(values, row -> predictions[ranks[(int) values[row] & CONTEXT_MASK]]);
        int[] exceptionRows =
                BitSet.valueOf(readBits(input, values.length)).stream().toArray();
        long[] exceptions = readIntegers(input, exceptionRows.length);
        for (int index = 0; index < exceptions.length; index++) {
            values[exceptionRows[index]] = exceptions[index];
        }
        return values;
    }

    private static long[] readIntegers(ByteBuffer input, int count) {
        int flags = input.get();
        long minimum = input.getLong();
        long divisor = input.getLong();
        long[] values = new long[count];
        for (int shift = 0; shift < flags % HAS_NULLS * Byte.SIZE; shift += Byte.SIZE) {
            byte[] plane = readBytes(input, count);
            for (int index = 0; index < count; index++) {
                values[index] |= (plane[index] & 0xffL) << shift;
            }
        }
        if ((flags & IS_DELTA) != 0) {
            PackedIntegers.addDifferences(values, count, 0, 1);
        }
        PackedIntegers.scaleCodes(values, count, minimum, divisor, (flags & HAS_NULLS) != 0);
        return values;
    }

    private static long[] readBits(ByteBuffer input, int bitCount) {
        long[] words = new long[Math.ceilDiv(bitCount, Long.SIZE)];
        ByteBuffer.wrap(readBytes(input, Long.BYTES * words.length))
                .asLongBuffer()
                .get(words);
        return words;
    }

    private static byte[] readBytes(ByteBuffer input, int length) {
        byte[] stored = new byte[input.getInt()];
        input.get(stored);
        return PageDictionary.decompressBytes(stored, length);
    }
}
