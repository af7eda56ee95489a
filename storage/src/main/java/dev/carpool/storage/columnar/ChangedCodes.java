package dev.carpool.storage.columnar;

import java.util.BitSet;
import java.util.stream.IntStream;

/** The values of a coded column whose lookup a change of the reference tables may affect. Instances compare by identity. */
public final class ChangedCodes implements Sized {
    private final ColumnForm form;
    private final BitSet codes;

    /** The codes from this one on were not compared, so they count as changed. */
    private final int codeCount;

    /** The rows of one block that have one of the values, and their codes. */
    public static final class Rows implements Sized {
        private final int[] rows;
        private final long[] rowCodes;

        private Rows(int[] rows, long[] rowCodes) {
            this.rows = rows;
            this.rowCodes = rowCodes;
        }

        /** Sets the bit of each row that has a value of a subset. */
        public void markRows(ChangedCodes subset, BitSet output) {
            for (int index = 0; index < rows.length; index++) {
                if (rowCodes[index] >= subset.codeCount || subset.codes.get((int) rowCodes[index])) {
                    output.set(rows[index]);
                }
            }
        }

        @Override
        public long getByteCount() {
            return 64 + (long) (Integer.BYTES + Long.BYTES) * rows.length;
        }
    }

    ChangedCodes(ColumnForm form, BitSet codes, int codeCount) {
        this.form = form;
        this.codes = codes;
        this.codeCount = codeCount;
    }

    public ColumnForm getForm() {
        return form;
    }

    /**
     * Returns a superset of other's values for the same form: this instance if possible, or else the union unless that
     * has grown large.
     */
    public ChangedCodes include(ChangedCodes other) {
        int maxCodeCount = Math.max(codeCount, other.codeCount);
        BitSet union = (BitSet) codes.clone();
        union.or(other.codes);
        union.set(other.codeCount, maxCodeCount);
        if (union.equals(codes)) {
            return this;
        }
        return isSmall(union, maxCodeCount) ? new ChangedCodes(form, union, maxCodeCount) : other;
    }

    static boolean isSmall(BitSet codes, int codeCount) {
        return codes.cardinality() <= 16 + codeCount / 32;
    }

    /** Scans a block. */
    public Rows findRows(Block block) {
        PackedColumn column = block.getColumn(form);
        BitSet selected = (BitSet) codes.clone();
        selected.set(codeCount, Math.max(codeCount, (int) column.maximum) + 1);
        long[] words = selected.toLongArray();
        IntStream.Builder found = IntStream.builder();
        long[] vector = ScanCursor.borrowVector();
        for (int start = 0; start < block.getRowCount(); start += vector.length) {
            int count = Math.min(vector.length, block.getRowCount() - start);
            column.readRange(start, count, vector);
            for (int index = findNext(words, vector, 0, count);
                    index < count;
                    index = findNext(words, vector, index + 1, count)) {
                found.add(start + index);
            }
        }
        ScanCursor.returnVector(vector);
        int[] rows = found.build().toArray();
        long[] rowCodes = new long[rows.length];
        column.readRows(rows, rows.length, rowCodes);
        return new Rows(rows, rowCodes);
    }

    @Override
    public long getByteCount() {
        return 64L + codes.size() / Byte.SIZE;
    }

    private static int findNext(long[] words, long[] vector, int start, int count) {
        for (int index = start; index < count; index++) {
            int code = (int) vector[index];
            if ((words[code >>> 6] & (1L << code)) != 0) {
                return index;
            }
        }
        return count;
    }
}
