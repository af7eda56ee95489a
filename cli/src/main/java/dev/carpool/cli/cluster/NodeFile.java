package dev.carpool.cli.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.DateKeys;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/** node.json: a {@link NodeConfig} and a format version. Relative paths start at the file's directory. */
public final class NodeFile {
    /** Version 2 added the shards and zones of the topology. The same reader decodes version 1. */
    private static final int FORMAT_VERSION = 2;

    private NodeFile() {}

    static void write(Path file, NodeConfig config) throws IOException {
        ObjectNode fields = Json.MAPPER.valueToTree(config);
        JsonFiles.write(
                file,
                Json.MAPPER
                        .createObjectNode()
                        .put("format_version", FORMAT_VERSION)
                        .setAll(fields));
    }

    public static NodeConfig read(Path file) throws IOException {
        ObjectNode fields = JsonFiles.read(file, ObjectNode.class);
        int version = fields.path("format_version").asInt();
        JsonFiles.checkFormatVersion(version, Math.clamp(version, 1, FORMAT_VERSION));
        fields.remove("format_version");
        NodeConfig config = Json.MAPPER.treeToValue(fields, NodeConfig.class);
        // A file that predates date keys gets those that its names show. All nodes choose the same ones.
        Catalog catalog = fields.at("/catalog/tables/0").has("date_key")
                        || config.catalog().getSnapshot().version() > 0
                ? config.catalog()
                : Catalog.of(DateKeys.assignKeys(config.catalog().tables(), Set.of()));
        Path absoluteFile = file.toAbsolutePath();
        Path importDirectory = config.importDirectory();
        return new NodeConfig(
                config.name(),
                config.role(),
                config.siteId(),
                config.listenHost(),
                config.httpPort(),
                config.postgresPort(),
                absoluteFile.resolveSibling(config.dataDirectory()),
                importDirectory == null ? null : absoluteFile.resolveSibling(importDirectory),
                absoluteFile.resolveSibling(config.bootstrapMarker()),
                new TlsFiles(
                        absoluteFile.resolveSibling(config.tls().caFile()),
                        absoluteFile.resolveSibling(config.tls().certificateFile()),
                        absoluteFile.resolveSibling(config.tls().keyFile())),
                config.users(),
                catalog,
                config.topology(),
                config.settings());
    }
}
