package dev.carpool.storage.columnar;

/** The columnar engine cannot compute an aggregate exactly. The caller computes it with SQL instead. */
public final class UnsupportedAggregationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnsupportedAggregationException(String reason) {
        super(reason, null, false, false);
    }
}
