package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.NodeStateFile;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The newest users that a node has received. Its file lies beside the bootstrap marker, so neither a restart nor a lost
 * data directory brings back a removed user from node.json.
 */
public final class LiveUsers {
    private static final Logger LOG = LoggerFactory.getLogger(LiveUsers.class);

    private final NodeStateFile<Content> file;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile UserList current;
    private volatile Authenticator authenticator;
    private volatile long storedVersion;

    record Content(UserList received) {}

    public LiveUsers(NodeConfig config) {
        file = new NodeStateFile<>(config, "users", Content.class);
        // A damaged file may have recorded a removal, so the users of node.json cannot replace it.
        current = file.readIfIntact()
                .map(Content::received)
                .orElseGet(() -> new UserList(0, file.exists() ? List.of() : config.users()));
        storedVersion = current.version();
        authenticator = new Authenticator(current.users());
    }

    public UserList get() {
        return current;
    }

    /** Returns the version with which a restart would begin. It is below that of {@link #get} after a failed write. */
    public long getStoredVersion() {
        return storedVersion;
    }

    public Authenticator getAuthenticator() {
        return authenticator;
    }

    /** Calls the listener after each change. It must not block. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /**
     * Switches to the users if they are newer, and stores the current ones unless that has been done. {@link #get} returns
     * them only once they are in force.
     */
    public synchronized void update(UserList received) {
        boolean isNewer = received.version() > current.version();
        if (isNewer) {
            switchUsers(received);
        }
        if (storedVersion < current.version()) {
            try {
                file.write(new Content(current));
                storedVersion = current.version();
            } catch (IOException e) {
                LOG.atLevel(isNewer ? Level.WARN : Level.DEBUG)
                        .log("Cannot write {}; retrying: {}", file, e.toString());
            }
        }
    }

    /** Removes a user from this node alone, until it receives the next version. Throws IO_ERROR if that is not durable. */
    public synchronized void removeUser(String name) {
        List<User> remaining = current.users().stream()
                .filter(user -> !user.name().equals(name))
                .toList();
        switchUsers(new UserList(current.version(), remaining));
        try {
            file.write(new Content(current));
        } catch (IOException e) {
            throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot write %s: %s".formatted(file, e), e);
        }
    }

    private void switchUsers(UserList next) {
        authenticator = new Authenticator(next.users());
        listeners.forEach(Runnable::run);
        current = next;
    }
}
