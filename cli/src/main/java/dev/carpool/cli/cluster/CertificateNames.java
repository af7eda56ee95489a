package dev.carpool.cli.cluster;

import dev.carpool.core.config.Settings;
import dev.carpool.core.config.TransportSettings;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the host names of a node's certificate. */
final class CertificateNames {
    private CertificateNames() {}

    static List<String> listNames(String host, boolean isCoordinator, Settings settings) {
        return Stream.concat(
                        Stream.of(host),
                        isCoordinator ? settings.get(TransportSettings.TLS_COORDINATOR_NAMES).stream() : Stream.empty())
                .toList();
    }
}
