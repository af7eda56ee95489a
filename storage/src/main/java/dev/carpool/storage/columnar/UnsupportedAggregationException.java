package dev.carpool.storage.columnar;

/** The columnar engine cannot compute an aggregate exactly. The caller computes it with SQL instead. */
public final class UnsupportedAggregationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isOverflow;

    public UnsupportedAggregationException(String reason) {
        this(reason, false);
    }

    UnsupportedAggregationException(String reason, boolean isOverflow) {
        super(reason, null, false, false);
        this.isOverflow = isOverflow;
    }

    /** Returns whether a number can exceed 64 bits. */
    public boolean isOverflow() {
        return isOverflow;
    }
}
