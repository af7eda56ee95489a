package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.UserList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest users that a node has received. Its file lies beside the bootstrap marker, so neither a restart nor a lost
 * data directory brings back a removed user from node.json.
 */
public final class LiveUsers {
    private static final Logger LOG = LoggerFactory.getLogger(LiveUsers.class);
    private static final int FORMAT_VERSION = 1;

    private final Path file;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile UserList current;
    private volatile Authenticator authenticator;

    record Content(int formatVersion, UserList received) {}

    public LiveUsers(NodeConfig config) {
        file = config.bootstrapMarker().resolveSibling(config.bootstrapMarker().getFileName() + ".users.json");
        current = Files.exists(file) ? readFile(file) : new UserList(0, config.users());
        authenticator = new Authenticator(current.users());
    }

    public UserList get() {
        return current;
    }

    public Authenticator getAuthenticator() {
        return authenticator;
    }

    /** Calls the listener after each change. It must not block. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Adopts the users if they are newer. {@link #get} returns them only once they are in force. */
    public synchronized void update(UserList received) {
        if (received.version() <= current.version()) {
            return;
        }
        authenticator = new Authenticator(received.users());
        listeners.forEach(Runnable::run);
        try {
            // createTempFile sets mode 0600.
            Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), null, null);
            Files.write(
                    temporaryFile,
                    Json.MAPPER.writeValueAsBytes(new Content(FORMAT_VERSION, received)),
                    StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.warn("Cannot write {}, so a restart begins with older users: {}", file, e.toString());
        }
        current = received;
    }

    private static UserList readFile(Path file) {
        try {
            Content content = Json.MAPPER.readValue(file.toFile(), Content.class);
            if (content.formatVersion() != FORMAT_VERSION) {
                throw new IOException(
                        "format_version=%d, expected %d".formatted(content.formatVersion(), FORMAT_VERSION));
            }
            return content.received();
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Cannot read %s: %s. Delete it to start from the users in node.json"
                            .formatted(file, e.getMessage()),
                    e);
        }
    }
}
