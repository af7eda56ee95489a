package dev.carpool.transport.codec;

/** The trade between bytes and CPU for one chunk. The decoder reads either. */
public enum Compression {
    /** Byte planes and zstd, for the backbone and for disks. */
    FAST,
    /** Prediction and arithmetic coding, for site links. */
    COMPACT
}
