package dev.carpool.storage.segment;

import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link Prediction} wrote. */
final class PredictedIntegers implements StoredIntegers {
    /** This many lookups of single contexts cost as much as decoding them all. */
    private static final int MAX_CONTEXT_LOOKUPS = 64;

    private final int contextMask;
    private final long commonValue;
    private final SparseIntegers predictions;
    private final SparseIntegers exceptions;
    private final StoredIntegers parent;
    private long[] scratch = {};

    /** The prediction of each context, once that is decoded. */
    private long @Nullable [] table;

    private int lookupCount;
    private int lastContext = -1;
    private long lastPrediction;

    /** {@code parentOpener} is called only if the integers have contexts. */
    PredictedIntegers(PageReader page, int offset, Supplier<StoredIntegers> parentOpener) {
        contextMask = page.readInt(offset);
        commonValue = page.readLong(offset + Integer.BYTES);
        predictions = SparseIntegers.open(page, offset + Integer.BYTES + Long.BYTES);
        exceptions = SparseIntegers.open(page, predictions.values().endOffset);
        parent = contextMask == 0 ? _ -> 0 : parentOpener.get();
    }

    @Override
    public long readValue(int row) {
        return exceptions.indexes().isSet(row)
                ? exceptions.readFloorValue(row)
                : getPrediction((int) parent.readValue(row) & contextMask);
    }

    @Override
    public void readRange(int start, int count, long[] output) {
        if (contextMask == 0) {
            Arrays.fill(output, 0, count, commonValue);
        } else {
            parent.readRange(start, count, output);
            replaceWithPredictions(output, count, getTable());
        }
        scratch = count <= scratch.length ? scratch : new long[count];
        exceptions.overwriteValues(start, count, output, scratch);
    }

    private static void replaceWithPredictions(long[] values, int count, long[] table) {
        for (int index = 0; index < count; index++) {
            values[index] = table[(int) values[index] & (table.length - 1)];
        }
    }

    private long getPrediction(int context) {
        if (context != lastContext) {
            lastContext = context;
            lastPrediction = (table != null || ++lookupCount > MAX_CONTEXT_LOOKUPS)
                    ? getTable()[context]
                    : predictions.indexes().isSet(context) ? predictions.readFloorValue(context) : commonValue;
        }
        return lastPrediction;
    }

    private long[] getTable() {
        if (table == null) {
            long[] decoded = new long[contextMask + 1];
            Arrays.fill(decoded, commonValue);
            predictions.overwriteValues(0, decoded.length, decoded, new long[predictions.values().size]);
            table = decoded;
        }
        return table;
    }
}
