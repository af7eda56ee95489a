package dev.carpool.core.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ChecksummedJson;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A part of the configuration that a node has received from its cluster. The file lies beside the bootstrap marker, and
 * so survives a lost data directory.
 */
public final class NodeStateFile<T> {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStateFile.class);
    /** Earlier versions lack the shards and zones of a topology, or the suspended users. The same reader decodes them. */
    private static final int FORMAT_VERSION = 3;

    private final Path file;
    private final Class<T> type;

    public NodeStateFile(NodeConfig config, String name, Class<T> type) {
        Path marker = config.bootstrapMarker().toAbsolutePath();
        this.file = marker.resolveSibling(marker.getFileName() + "." + name + ".json");
        this.type = type;
    }

    /** Returns the content if the file exists, and throws DATA_CORRUPTED if it is damaged. */
    public Optional<T> read() {
        if (!exists()) {
            return Optional.empty();
        }
        try {
            ObjectNode fields = ChecksummedJson.decode(Files.readAllBytes(file), ObjectNode.class);
            int version = fields.path("format_version").asInt();
            DurableFiles.checkFormatVersion(version, Math.clamp(version, 1, FORMAT_VERSION));
            return Optional.of(Json.MAPPER.treeToValue(fields.without("format_version"), type));
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Cannot read %s: %s. Delete it to start from node.json".formatted(file, e.getMessage()),
                    e);
        }
    }

    /** Like {@link #read}, but returns nothing for a damaged file. Use it for content that the cluster sends again. */
    public Optional<T> readIfIntact() {
        try {
            return read();
        } catch (CarpoolException e) {
            LOG.warn("Ignoring {} until the cluster sends its content again: {}", file, String.valueOf(e.getCause()));
            return Optional.empty();
        }
    }

    public boolean exists() {
        return Files.exists(file);
    }

    public void write(T content) throws IOException {
        ObjectNode fields = Json.MAPPER.valueToTree(content);
        DurableFiles.replacePrivateFile(file, ChecksummedJson.encode(fields.put("format_version", FORMAT_VERSION)));
    }

    @Override
    public String toString() {
        return file.toString();
    }
}
