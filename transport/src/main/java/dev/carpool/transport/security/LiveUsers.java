package dev.carpool.transport.security;

import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.NodeStateFile;
import dev.carpool.core.config.UserList;
import java.io.IOException;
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

    private final NodeStateFile<Content> file;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile UserList current;
    private volatile Authenticator authenticator;

    record Content(UserList received) {}

    public LiveUsers(NodeConfig config) {
        file = new NodeStateFile<>(config, "users", Content.class);
        current = file.read().map(Content::received).orElseGet(() -> new UserList(0, config.users()));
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

    /** Switches to the users if they are newer. {@link #get} returns them only once they are in force. */
    public synchronized void update(UserList received) {
        if (received.version() <= current.version()) {
            return;
        }
        authenticator = new Authenticator(received.users());
        listeners.forEach(Runnable::run);
        try {
            file.write(new Content(received));
        } catch (IOException e) {
            LOG.warn("Cannot write {}, so a restart begins with older users: {}", file, e.toString());
        }
        current = received;
    }
}
