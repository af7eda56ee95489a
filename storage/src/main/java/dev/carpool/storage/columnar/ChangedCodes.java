package dev.carpool.storage.columnar;

import java.util.Arrays;
import java.util.BitSet;

/** The values of a coded column whose lookup a change of the reference tables may affect. Instances compare by identity. */
public final class ChangedCodes implements Sized {
    private final ColumnForm form;
    private final long[] words;

    /** The codes from this one on were not compared, so they count as changed. */
    private final int codeCount;

    ChangedCodes(ColumnForm form, BitSet codes, int codeCount) {
        this.form = form;
        this.codeCount = codeCount;
        words = Arrays.copyOf(codes.toLongArray(), Math.ceilDiv(codeCount, Long.SIZE));
    }

    /** Sets the bit of each row of a block that has one of the values. */
    public void markRows(Block block, BitSet rows) {
        PackedColumn column = block.getColumn(form);
        if (column.maximum >= codeCount) {
            rows.set(0, block.getRowCount());
            return;
        }
        long[] codes = ScanCursor.borrowVector();
        for (int start = 0; start < block.getRowCount(); start += codes.length) {
            int count = Math.min(codes.length, block.getRowCount() - start);
            column.readRange(start, count, codes);
            for (int index = 0; index < count; index++) {
                int code = (int) codes[index];
                if ((words[code >>> 6] & (1L << code)) != 0) {
                    rows.set(start + index);
                }
            }
        }
        ScanCursor.returnVector(codes);
    }

    @Override
    public long getByteCount() {
        return 64 + (long) Long.BYTES * words.length;
    }
}
