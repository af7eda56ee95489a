package dev.carpool.transport.codec;

/**
 * The fast path for frequent contexts. A context counts its symbols while a slower model codes them. Once it is mature,
 * it codes a value in one step from those counts, or escapes to the slower model.
 */
final class SymbolTable {
    /** Stands for a value without a symbol, or with one that its context has not counted. */
    static final int ESCAPE = 0;

    /** Is counted in every context, so it never escapes. */
    static final int MATCH = 1;

    private static final int MATURE_TOTAL = 64;
    private static final int MAX_TOTAL = 30_000;
    private static final int MAX_ROW_BITS = 12;
    private static final int INCREMENT = 2;

    /** A row has its key, its total, and then entries by descending count. An entry is a count and a symbol. */
    private static final int ROW_LENGTH = 32;

    private static final int TOTAL = 1;
    private static final int FIRST_ENTRY = 2;
    private static final int SYMBOL_BITS = 8;
    private static final int SYMBOL_MASK = (1 << SYMBOL_BITS) - 1;

    private final RangeCoder coder;
    private final int[] rows;
    private final int hashShift;

    SymbolTable(RangeCoder coder, int valueCount) {
        int rowBits = Math.clamp(RangeCoder.getLength(valueCount) - 5L, 1, MAX_ROW_BITS);
        this.coder = coder;
        this.rows = new int[ROW_LENGTH << rowBits];
        this.hashShift = Integer.SIZE - rowBits;
    }

    /** Returns the symbol of a residual, which is MATCH for 0. Symbols above those of residuals are free. */
    static int toSymbol(long residual) {
        return residual >= -63 && residual <= 63 ? (int) Varints.toZigzag(residual) + MATCH : ESCAPE;
    }

    static long toResidual(int symbol) {
        return Varints.fromZigzag(symbol - MATCH);
    }

    /** Returns the row of a context, or -1 if two other contexts have taken its slots. {@code key} is not negative. */
    int findRow(int key) {
        int row = ((key * 0x9e3779b1) >>> hashShift) * ROW_LENGTH;
        return rows[row] == ~key ? row : claimRow(row, ~key);
    }

    boolean isMature(int row) {
        return row >= 0 && rows[row + TOTAL] >= INCREMENT * MATURE_TOTAL;
    }

    /** Codes a symbol in a mature row, and returns it or ESCAPE. After an escape, call {@link #addSymbol}. */
    int codeSymbol(int row, int symbol) {
        int[] table = rows;
        int total = table[row + TOTAL];
        int index = row + FIRST_ENTRY;
        int start = 0;
        long step = coder.getRange() / total;
        if (coder.isDecoder()) {
            long position = coder.getPosition();
            for (int end = table[index] >> SYMBOL_BITS; end * step <= position; end += table[++index] >> SYMBOL_BITS) {
                start = end;
            }
        } else {
            int found = findEntry(row, symbol);
            for (int end = table[found] == 0 ? findEntry(row, ESCAPE) : found; index < end; index++) {
                start += table[index] >> SYMBOL_BITS;
            }
        }
        int entry = table[index];
        coder.selectInterval(start * step, (entry >> SYMBOL_BITS) * step);
        incrementEntry(row, index);
        return entry & SYMBOL_MASK;
    }

    /** Counts a symbol that the slower model has coded. */
    void addSymbol(int row, int symbol) {
        if (row < 0 || (symbol == ESCAPE && isMature(row))) {
            return;
        }
        int index = findEntry(row, symbol);
        if (rows[index] != 0) {
            incrementEntry(row, index);
        } else if (index < row + ROW_LENGTH - 1) {
            rows[index] = symbol;
            incrementEntry(row, index);
        }
    }

    /** Returns the index of a symbol's entry, or of the 0 that ends the row. */
    private int findEntry(int row, int symbol) {
        int index = row + FIRST_ENTRY;
        while ((rows[index] & SYMBOL_MASK) != symbol && rows[index] != 0) {
            index++;
        }
        return index;
    }

    private void incrementEntry(int row, int index) {
        int[] table = rows;
        int entry = table[index] + (INCREMENT << SYMBOL_BITS);
        if (index > row + FIRST_ENTRY && entry > table[index - 1]) {
            table[index] = table[index - 1];
            table[index - 1] = entry;
        } else {
            table[index] = entry;
        }
        table[row + TOTAL] += INCREMENT;
        if (table[row + TOTAL] > MAX_TOTAL) {
            halveCounts(row);
        }
    }

    private void halveCounts(int row) {
        rows[row + TOTAL] = 0;
        for (int index = row + FIRST_ENTRY; rows[index] != 0; index++) {
            int count = ((rows[index] >> SYMBOL_BITS) + 1) / 2;
            rows[index] = count << SYMBOL_BITS | (rows[index] & SYMBOL_MASK);
            rows[row + TOTAL] += count;
        }
    }

    /** Looks in the neighbouring slot, and otherwise takes a slot that is free or whose context was seen rarely. */
    private int claimRow(int first, int tag) {
        int second = first ^ ROW_LENGTH;
        if (rows[second] == tag) {
            return second;
        }
        int row = rows[first + TOTAL] <= rows[second + TOTAL] ? first : second;
        if (rows[row + TOTAL] > INCREMENT * MATURE_TOTAL / 8) {
            return -1;
        }
        for (int index = row + FIRST_ENTRY; rows[index] != 0; index++) {
            rows[index] = 0;
        }
        rows[row] = tag;
        rows[row + TOTAL] = 2;
        rows[row + FIRST_ENTRY] = 1 << SYMBOL_BITS | MATCH;
        rows[row + FIRST_ENTRY + 1] = 1 << SYMBOL_BITS | ESCAPE;
        return row;
    }
}
