package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The authenticated connections. It ends each one whose login a change of the users has invalidated. */
final class OpenLogins {
    private static final Logger LOG = LoggerFactory.getLogger(OpenLogins.class);
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(1);

    private final Map<Socket, Entry> entriesBySocket = new ConcurrentHashMap<>();

    private record Entry(MessageStream stream, Login login, AtomicBoolean isEnding) {}

    /** Ends each connection whose login is no longer valid. Call it after each change of the users. */
    void endInvalidLogins() {
        entriesBySocket.forEach((socket, entry) -> {
            if (!entry.login().isValid().getAsBoolean()) {
                startEnding(socket, entry, createRevocationError(entry.login()));
            }
        });
    }

    /** Checks the login after adding it, so that a change during the authentication is not missed. */
    void addLogin(Socket socket, MessageStream stream, Login login) {
        entriesBySocket.put(socket, new Entry(stream, login, new AtomicBoolean()));
        checkLogin(socket);
    }

    void removeLogin(Socket socket) {
        entriesBySocket.remove(socket);
    }

    /** Ends a connection for pg_terminate_backend. */
    void terminateLogin(Socket socket) {
        Entry entry = entriesBySocket.remove(socket);
        if (entry != null) {
            startEnding(socket, entry, createTerminationError());
        }
    }

    /** Throws ADMIN_SHUTDOWN if the connection was terminated, or its login is no longer valid. */
    void checkLogin(Socket socket) {
        Entry entry = entriesBySocket.get(socket);
        if (entry == null) {
            throw createTerminationError();
        }
        if (!entry.login().isValid().getAsBoolean()) {
            throw createRevocationError(entry.login());
        }
    }

    private static CarpoolException createTerminationError() {
        return new CarpoolException(ErrorCode.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
    }

    private static CarpoolException createRevocationError(Login login) {
        return new CarpoolException(
                ErrorCode.ADMIN_SHUTDOWN,
                "terminating connection because user \"%s\" was removed, or its password or privileges were changed"
                        .formatted(login.user().name()));
    }

    /** A second shutdown of the input would fail, and so close the socket before the reason is sent. */
    private static void startEnding(Socket socket, Entry entry, CarpoolException reason) {
        if (!entry.isEnding().getAndSet(true)) {
            Thread.startVirtualThread(() -> endConnection(socket, entry.stream(), reason));
        }
    }

    /**
     * The end of its input wakes the connection's thread, which sends the reason. If that thread is busy for CLOSE_DELAY, another
     * sends it. Closing ends a blocked write.
     */
    private static void endConnection(Socket socket, MessageStream stream, CarpoolException reason) {
        try (socket) {
            socket.shutdownInput();
            Thread.sleep(CLOSE_DELAY);
            Thread.startVirtualThread(() -> sendReason(stream, reason)).join(CLOSE_DELAY);
        } catch (IOException | InterruptedException e) {
            LOG.debug("The connection had already ended: {}", e.toString());
        }
    }

    private static void sendReason(MessageStream stream, CarpoolException reason) {
        try {
            stream.sendLastMessage(BackendMessage.createError(reason, true, ""));
        } catch (IOException e) {
            LOG.debug("Cannot send the reason for a connection's end: {}", e.toString());
        }
    }
}
