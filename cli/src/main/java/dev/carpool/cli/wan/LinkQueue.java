package dev.carpool.cli.wan;

import java.util.OptionalLong;
import java.util.SplittableRandom;

/** One direction of a link: random loss, a drop-tail queue that drains at the bandwidth, then half the round trip. */
final class LinkQueue {
    private static final long MAX_QUEUE_NANOS = 100_000_000;

    private final SplittableRandom random;
    private long idleAtNanos;

    LinkQueue(long seed, long nowNanos) {
        random = new SplittableRandom(seed);
        idleAtNanos = nowNanos;
    }

    /** Returns the time at which the packet arrives, or empty if it is dropped. */
    OptionalLong schedule(LinkProfile profile, int packetBytes, long nowNanos) {
        long queueNanos = Math.max(0, idleAtNanos - nowNanos);
        if (queueNanos > MAX_QUEUE_NANOS || random.nextDouble(100) < profile.lossPercent()) {
            return OptionalLong.empty();
        }
        idleAtNanos = nowNanos + queueNanos + Math.round(packetBytes * 8_000 / profile.bandwidthMbit());
        return OptionalLong.of(idleAtNanos + Math.round(profile.roundTripMs() * 500_000));
    }
}
