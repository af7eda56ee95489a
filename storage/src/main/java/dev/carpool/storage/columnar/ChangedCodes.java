package dev.carpool.storage.columnar;

import java.util.Arrays;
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

        /** Returns the ascending rows that have a value of a subset. */
        public int[] selectRows(ChangedCodes subset) {
            int[] selected = new int[rows.length];
            int count = 0;
            for (int index = 0; index < rows.length; index++) {
                selected[count] = rows[index];
                count += (rowCodes[index] >= subset.codeCount || subset.codes.get((int) rowCodes[index])) ? 1 : 0;
            }
            return Arrays.copyOf(selected, count);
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
        byte[] flags = new byte[Math.max(Math.max(codeCount, codes.length()), (int) column.maximum + 1)];
        codes.stream().forEach(code -> flags[code] = 1);
        Arrays.fill(flags, codeCount, flags.length, (byte) 1);
        ScanCursor cursor = new ScanCursor(1, null);
        cursor.columns[0] = column;
        RowFunction input = new RowFunction.Input(0);
        IntStream.Builder found = IntStream.builder();
        long[] vector = ScanCursor.borrowVector();
        for (int start = 0; start < block.getRowCount(); start += vector.length) {
            cursor.selectRange(start, Math.min(vector.length, block.getRowCount() - start));
            cursor.retainRows(input, flags, vector);
            for (int index = 0; index < cursor.count; index++) {
                found.add(cursor.getRowList()[index]);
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
}
