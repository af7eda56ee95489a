package dev.carpool.storage.segment;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A hash index of the rows of one batch. Two rows match if their values are identical, and NULL matches NULL. */
public final class RowIndex {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final List<SqlType> types;
    private final ColumnBatch rows;
    private final long[] hashes;

    /** Each slot holds a row plus 1, or 0. */
    private final int[] slots;

    private final int[] firstRows;

    /** Only the first {@code types.size()} columns of a batch are compared. */
    public RowIndex(List<SqlType> types, ColumnBatch rows) {
        this.types = types;
        this.rows = rows;
        hashes = computeHashes(rows);
        slots = new int[Integer.highestOneBit(rows.rowCount() + 256) << 2];
        firstRows = new int[hashes.length];
        for (int row = 0; row < hashes.length; row++) {
            int slot = findSlot(rows, row, hashes[row]);
            if (slots[slot] == 0) {
                slots[slot] = row + 1;
            }
            firstRows[row] = slots[slot] - 1;
        }
    }

    /** Returns a shared array with, for each indexed row, the first one that matches it. */
    public int[] getFirstRows() {
        return firstRows;
    }

    /** Returns, for each row of probe, the first indexed row that matches it, or -1. */
    public int[] findRows(ColumnBatch probe) {
        long[] probeHashes = computeHashes(probe);
        int[] matches = new int[probe.rowCount()];
        for (int row = 0; row < matches.length; row++) {
            matches[row] = slots[findSlot(probe, row, probeHashes[row])] - 1;
        }
        return matches;
    }

    private int findSlot(ColumnBatch probe, int row, long hash) {
        int mask = slots.length - 1;
        int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
        while (slots[slot] != 0 && (hashes[slots[slot] - 1] != hash || !isMatch(slots[slot] - 1, probe, row))) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private boolean isMatch(int row, ColumnBatch probe, int probeRow) {
        for (int index = 0; index < types.size(); index++) {
            ColumnVector left = rows.columns().get(index);
            ColumnVector right = probe.columns().get(index);
            boolean isEqual = (left instanceof ColumnVector.Longs first && right instanceof ColumnVector.Longs second)
                    ? first.get(row) == second.get(probeRow) && first.isNull(row) == second.isNull(probeRow)
                    : Objects.equals(ColumnBatches.getText(left, row), ColumnBatches.getText(right, probeRow));
            if (!isEqual) {
                return false;
            }
        }
        return true;
    }

    /** A wide decimal has the same hash in a vector of numbers and in a vector of text. */
    private long[] computeHashes(ColumnBatch batch) {
        long[] result = new long[batch.rowCount()];
        for (int index = 0; index < types.size() && result.length > 0; index++) {
            ColumnVector vector = batch.columns().get(index);
            boolean isNumber = types.get(index).isExactNumber();
            for (int row = 0; row < result.length; row++) {
                long value = vector instanceof ColumnVector.Longs longs
                        ? longs.get(row)
                        : hashText(((ColumnVector.Texts) vector).get(row), isNumber);
                result[row] = (Long.rotateLeft(result[row], 29) + value) * HASH_MULTIPLIER;
            }
        }
        return result;
    }

    private static long hashText(@Nullable String text, boolean isNumber) {
        return text == null ? 0 : isNumber ? new BigInteger(text).longValue() : text.hashCode();
    }
}
