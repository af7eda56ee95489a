package dev.carpool.core.config;

import dev.carpool.core.catalog.Catalog;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node needs to start.
 *
 * @param siteId meaningful for a site only
 * @param listenHost the address to bind; HTTP is encrypted unless it is a loopback address
 * @param postgresPort the PostgreSQL protocol port of a coordinator; 0 otherwise
 * @param dataDirectory the node's state; it may be missing or empty
 * @param importDirectory a site's {@code <table>.parquet} or {@code <table>.csv} files
 * @param bootstrapMarker a file outside dataDirectory that the node creates after its first successful start. If it
 *     exists and dataDirectory is empty, the node has lost its disk.
 */
public record NodeConfig(
        String name,
        Role role,
        int siteId,
        String listenHost,
        int httpPort,
        int postgresPort,
        Path dataDirectory,
        @Nullable Path importDirectory,
        Path bootstrapMarker,
        TlsFiles tls,
        List<User> users,
        Catalog catalog,
        Topology topology,
        Settings settings) {
    /** Returns this site's own value of a setting that has a default, or else the general one. */
    public <T> T getSiteSetting(Setting<T> setting) {
        return settings.findQualified(setting, siteId).orElseThrow();
    }

    public NodeConfig withCatalog(Catalog newCatalog) {
        return new NodeConfig(
                name,
                role,
                siteId,
                listenHost,
                httpPort,
                postgresPort,
                dataDirectory,
                importDirectory,
                bootstrapMarker,
                tls,
                users,
                newCatalog,
                topology,
                settings);
    }
}
