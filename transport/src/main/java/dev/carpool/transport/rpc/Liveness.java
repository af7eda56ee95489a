package dev.carpool.transport.rpc;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Settings;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * How a connection detects an unresponsive peer. Any received byte restarts the intervals.
 *
 * @param activePingInterval the time without input before a ping, while calls are pending
 * @param idlePingInterval the same, while no call is pending
 * @param readTimeout the time without input after a ping before the connection closes
 */
public record Liveness(Duration activePingInterval, Duration idlePingInterval, Duration readTimeout) {
    public static final Liveness BACKBONE =
            new Liveness(Duration.ofMillis(500), Duration.ofMillis(500), Duration.ofSeconds(2));
    public static final Liveness SITE_LINK =
            new Liveness(Duration.ofSeconds(2), Duration.ofSeconds(45), Duration.ofSeconds(8));

    public Liveness {
        if (Stream.of(activePingInterval, idlePingInterval, readTimeout)
                .anyMatch(duration -> duration.toMillis() < 10)) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "RPC intervals must be at least 10 ms: activePingInterval=%s, idlePingInterval=%s, readTimeout=%s"
                            .formatted(activePingInterval, idlePingInterval, readTimeout));
        }
    }

    Liveness withSettings(Settings settings, String prefix) {
        return new Liveness(
                Duration.ofMillis(settings.getLong(prefix + "ping_interval_ms", activePingInterval.toMillis())),
                Duration.ofMillis(settings.getLong(prefix + "idle_ping_interval_ms", idlePingInterval.toMillis())),
                Duration.ofMillis(settings.getLong(prefix + "read_timeout_ms", readTimeout.toMillis())));
    }
}
