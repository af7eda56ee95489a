package dev.carpool.hub.execute;

import dev.carpool.protocol.ClockHistory;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Builds the {@link ClockHistory} from one sample for each heartbeat. Offsets are relative to the monotonic clock. It is thread-safe. */
final class ClockHistoryRecorder {
    /** Sites report every larger step of their clocks. */
    private static final long MAX_JITTER_MICROS = 100_000;

    /** A clock may have been fast, and been corrected, within a longer time between two samples. */
    private static final Duration MAX_SAMPLE_GAP = Duration.ofSeconds(10);

    /** For this long after a gap, reconnecting sites still report commits from the gap. */
    private static final Duration RECONNECTION_PERIOD = Duration.ofMinutes(1);

    private boolean hasSample;
    private long sampledAtNanos;
    private long observedSinceNanos;
    private long unobservedVersion;

    /** The highest offset since the last step back. */
    private long peakOffsetMicros;

    private long leadOffsetMicros = Long.MIN_VALUE;
    private long leadEndVersion;

    /** {@code siteClockMicros} is the fastest site's clock, or 0 if no site has reported one. */
    synchronized ClockHistory addSample(long nowNanos, long siteClockMicros, long latestCommitVersion) {
        if (siteClockMicros != 0) {
            recordVersion(nowNanos, siteClockMicros, Math.max(siteClockMicros, latestCommitVersion));
        }
        return new ClockHistory(
                unobservedVersion,
                leadEndVersion,
                leadEndVersion == 0 ? 0 : leadOffsetMicros + TimeUnit.NANOSECONDS.toMicros(nowNanos));
    }

    private void recordVersion(long nowNanos, long siteClockMicros, long version) {
        long nowMicros = TimeUnit.NANOSECONDS.toMicros(nowNanos);
        long peakMicros = hasSample ? peakOffsetMicros + nowMicros : version;
        if (!hasSample || nowNanos - sampledAtNanos > MAX_SAMPLE_GAP.toNanos()) {
            observedSinceNanos = nowNanos;
            unobservedVersion = Math.max(unobservedVersion, version);
        } else if (nowNanos - observedSinceNanos < RECONNECTION_PERIOD.toNanos()
                && version - Math.max(peakMicros, siteClockMicros) > MAX_JITTER_MICROS) {
            unobservedVersion = Math.max(unobservedVersion, version);
        }
        if (peakMicros - version > MAX_JITTER_MICROS) {
            leadOffsetMicros = Math.max(leadOffsetMicros, peakOffsetMicros);
            leadEndVersion = Math.max(leadEndVersion, peakMicros);
            peakMicros = version;
        }
        peakOffsetMicros = Math.max(peakMicros, version) - nowMicros;
        sampledAtNanos = nowNanos;
        hasSample = true;
    }
}
