package dev.carpool.transport.codec;

import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteSettings;

/** The trade between bytes and CPU for one chunk. The decoder reads either. */
public enum Compression {
    /** Byte planes and zstd, for the backbone and for disks. */
    FAST,
    /** Prediction and arithmetic coding, for site links. */
    COMPACT;

    /** The link's rate for each of a site's threads above which it is no thin link, and sending takes no time beside encoding. */
    private static final double MAX_COMPACT_MBIT_PER_THREAD = 1000;

    /**
     * Returns the compression of the aggregate rows that a site sends. FAST encodes about five times faster, and sends up
     * to three times the bytes. See journal/chunk-codec.md.
     */
    public static Compression forTransfers(Settings settings, double linkMbit, int threadCount) {
        String name = settings.get(SiteSettings.TRANSFER_COMPRESSION);
        if (name.equals("AUTO")) {
            return linkMbit > MAX_COMPACT_MBIT_PER_THREAD * threadCount ? FAST : COMPACT;
        }
        return valueOf(name);
    }
}
