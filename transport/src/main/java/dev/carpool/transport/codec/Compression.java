package dev.carpool.transport.codec;

import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteSettings;

/** The trade between bytes and CPU for one chunk. The decoder reads either. */
public enum Compression {
    /** Byte planes and zstd, for the backbone and for disks. */
    FAST,
    /** Prediction and arithmetic coding, for site links. */
    COMPACT;

    /**
     * Returns the compression of the aggregate rows that sites send. FAST is off by default since it sends up to three times the
     * bytes. It encodes about five times faster, so turn it on when cold waits matter more than bytes and sites have
     * little CPU. See journal/chunk-codec.md.
     */
    public static Compression forTransfers(Settings settings) {
        return valueOf(settings.get(SiteSettings.TRANSFER_COMPRESSION));
    }
}
