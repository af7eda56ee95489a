package dev.carpool.core.config;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest topology that a node has received. It decides only whom the node dials and accepts, so an outdated one
 * costs time and never exactness. Its file lies beside the bootstrap marker, and so survives a lost data directory.
 */
public final class LiveTopology {
    private static final Logger LOG = LoggerFactory.getLogger(LiveTopology.class);
    private static final int FORMAT_VERSION = 1;

    private final Path file;
    private final Topology configured;
    private final List<Consumer<Topology>> listeners = new ArrayList<>();
    private volatile Versioned current;

    /** A topology and the {@link Membership#version} that it belongs to; 0 for a configured one. */
    public record Versioned(long version, Topology topology) {}

    record Content(int formatVersion, Topology configured, Versioned received) {}

    public LiveTopology(NodeConfig config) {
        file = config.bootstrapMarker().resolveSibling(config.bootstrapMarker().getFileName() + ".topology.json");
        configured = config.topology();
        current = Files.exists(file) ? readFile() : new Versioned(0, configured);
    }

    public Topology get() {
        return current.topology();
    }

    public Versioned getVersioned() {
        return current;
    }

    public boolean isHub(String name) {
        return get().hubs().stream().anyMatch(hub -> hub.name().equals(name));
    }

    public boolean isCoordinator(String name) {
        return get().coordinators().stream().anyMatch(node -> node.name().equals(name));
    }

    /** Calls the listener now and after each change, one call at a time. It must not block. */
    public synchronized void subscribe(Consumer<Topology> listener) {
        listeners.add(listener);
        listener.accept(get());
    }

    /** Adopts a topology if it is newer than the current one. */
    public synchronized void update(Versioned received) {
        if (received.version() <= current.version()) {
            return;
        }
        boolean hasChanged = !received.topology().equals(get());
        current = received;
        if (hasChanged) {
            LOG.info("The topology has changed: membership_version={}", received.version());
            listeners.forEach(listener -> listener.accept(received.topology()));
        }
        try {
            Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
            byte[] bytes = Json.MAPPER.writeValueAsBytes(new Content(FORMAT_VERSION, configured, received));
            Files.write(temporaryFile, bytes, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
            Files.move(temporaryFile, file, ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.warn("Cannot write {}, so a restart begins with an older topology: {}", file, e.toString());
        }
    }

    private Versioned readFile() {
        Content content;
        try {
            content = Json.MAPPER.readValue(file.toFile(), Content.class);
            if (content.formatVersion() != FORMAT_VERSION) {
                throw new IOException(
                        "format_version=%d, expected %d".formatted(content.formatVersion(), FORMAT_VERSION));
            }
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Cannot read %s: %s. Delete it to start from the configured topology"
                            .formatted(file, e.getMessage()),
                    e);
        }
        Versioned received = content.received();
        // A replaced node.json may be older or newer than the file, so the nodes of both are accepted. The lower
        // version makes the cluster send its topology again.
        return content.configured().equals(configured)
                ? received
                : new Versioned(received.version() - 1, configured.union(received.topology()));
    }
}
