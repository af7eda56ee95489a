package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.NodeStateFile;
import dev.carpool.core.config.Revocations;
import dev.carpool.core.config.UserList;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The newest users that a node has received, less everything that it has ever seen revoked.
 * Its file lies beside the bootstrap marker, so neither a restart nor a lost
 * data directory brings back a removed user from node.json.
 */
public final class LiveUsers {
    /** The version of the empty list that stands for a damaged file. Every list of the cluster replaces it. */
    public static final long UNKNOWN_VERSION = -1;

    private static final Logger LOG = LoggerFactory.getLogger(LiveUsers.class);

    private final NodeStateFile<Content> file;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile UserList current;
    private volatile Authenticator authenticator;
    private volatile UserList stored;

    record Content(UserList received) {}

    public LiveUsers(NodeConfig config) {
        file = new NodeStateFile<>(config, "users", Content.class);
        // A damaged file may have recorded a removal, so the users of node.json cannot replace it.
        UserList initial = file.readIfIntact()
                .map(Content::received)
                .orElseGet(() -> new UserList(0, file.exists() ? List.of() : config.users()));
        // An earlier release has also stored this result of a damaged file.
        boolean isUnknown = initial.version() == 0
                && initial.users().isEmpty()
                && initial.suspendedNames().isEmpty();
        current = isUnknown ? new UserList(UNKNOWN_VERSION, List.of()).addRevocations(initial.revocations()) : initial;
        stored = current;
        authenticator = new Authenticator(current.users());
    }

    public UserList get() {
        return current;
    }

    /** Returns the users with which a restart would begin. They are older than those of {@link #get} after a failed write. */
    public UserList getStored() {
        return stored;
    }

    public Authenticator getAuthenticator() {
        return authenticator;
    }

    /** Calls the listener after each change. It must not block. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Switches to the received users if they are newer, and adds their revocations in any case. It repeats a failed write. */
    public synchronized void update(UserList received) {
        boolean hasChanged = switchUsers(current.merge(received));
        try {
            storeUsers();
        } catch (IOException e) {
            LOG.atLevel(hasChanged ? Level.WARN : Level.DEBUG).log("Cannot write {}; retrying: {}", file, e.toString());
        }
    }

    public synchronized void addRevocations(Revocations revocations) {
        update(current.addRevocations(revocations));
    }

    /** Revokes a user's tokens at this site alone, permanently. Throws IO_ERROR if that is not durable. */
    public synchronized void lockOutUser(String name) {
        long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        authenticator
                .findUser(name)
                .ifPresent(user -> switchUsers(current.addRevocations(Revocations.ofSecrets(user, nowMicros))));
        try {
            storeUsers();
        } catch (IOException e) {
            throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot write %s: %s".formatted(file, e), e);
        }
    }

    private void storeUsers() throws IOException {
        if (!stored.equals(current)) {
            file.write(new Content(current));
            stored = current;
        }
    }

    /** Returns whether next differs from the current users. */
    private boolean switchUsers(UserList next) {
        if (next.equals(current)) {
            return false;
        }
        authenticator = new Authenticator(next.users());
        current = next;
        listeners.forEach(Runnable::run);
        return true;
    }
}
