package dev.carpool.coordinator.cluster;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;

/**
 * Chooses the heartbeats that carry padding. An idle link of low bandwidth delays no ordinary heartbeat, so without them it would
 * be found only after a burst has congested it. One hub is probed in each round, which bounds the traffic at any number of hubs.
 */
final class BandwidthProbes {
    /** It makes a heartbeat slow below 1.7 Mbit/s. */
    static final byte[] PADDING = new byte[64 << 10];

    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

    /** TCP's slow start needs up to this many round trips for the padding, whatever the bandwidth. */
    private static final int SLOW_START_ROUND_TRIP_COUNT = 3;

    private BandwidthProbes() {}

    /** Returns the hub whose turn it is. A hub with a slow heartbeat is probed again besides, until one is fast. */
    static Optional<HubState> findDueHub(Collection<HubState> hubs, long nowNanos) {
        return hubs.stream()
                .filter(hub -> hub.isResponsive && !hub.isAwaitingReply)
                .filter(hub -> nowNanos - hub.probedAtNanos >= MIN_INTERVAL.toNanos())
                .max(Comparator.comparingLong(hub -> nowNanos - hub.probedAtNanos));
    }

    /** Returns the part of a padded heartbeat's round trip that the hub's distance explains. */
    static long getSlowStartNanos(HubState hub) {
        return SLOW_START_ROUND_TRIP_COUNT * hub.minRoundTripNanos;
    }
}
