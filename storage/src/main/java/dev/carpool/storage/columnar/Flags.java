package dev.carpool.storage.columnar;

/**
 * Conditions as the integers 1 and 0. They are computed without branches, since the JIT compiler would choose a branch
 * from one query's data and mispredict it on another's.
 */
final class Flags {
    private Flags() {}

    static long isNonZero(long value) {
        return (value | -value) >>> 63;
    }

    static long isNotNull(long number) {
        return isNonZero(number ^ PackedColumn.NULL);
    }

    /** True is 1, and both false and NULL are even. */
    static long isTrue(long condition) {
        return condition & 1;
    }

    static long isLess(long left, long right) {
        long difference = left - right;
        return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
    }

    static long select(long flag, long ifSet, long otherwise) {
        return otherwise ^ ((ifSet ^ otherwise) & -flag);
    }
}
