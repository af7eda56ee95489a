package dev.carpool.transport.rpc;

import dev.carpool.core.config.Settings;
import dev.carpool.core.config.TransportSettings;
import java.time.Duration;

/**
 * How a connection detects an unresponsive peer. Any received byte restarts the intervals.
 *
 * @param activePingInterval the time without input before a ping, while calls are pending
 * @param idlePingInterval the same, while no call is pending
 * @param readTimeout the time without input after a ping before the connection closes
 */
public record Liveness(Duration activePingInterval, Duration idlePingInterval, Duration readTimeout) {
    public static final Liveness BACKBONE = forBackbone(Settings.EMPTY);
    public static final Liveness SITE_LINK = forSiteLink(Settings.EMPTY);

    static Liveness forBackbone(Settings settings) {
        return new Liveness(
                Duration.ofMillis(500),
                Duration.ofMillis(500),
                settings.get(TransportSettings.RPC_BACKBONE_READ_TIMEOUT));
    }

    static Liveness forSiteLink(Settings settings) {
        return new Liveness(
                Duration.ofSeconds(2),
                settings.get(TransportSettings.RPC_SITE_LINK_IDLE_PING_INTERVAL),
                settings.get(TransportSettings.RPC_SITE_LINK_READ_TIMEOUT));
    }
}
