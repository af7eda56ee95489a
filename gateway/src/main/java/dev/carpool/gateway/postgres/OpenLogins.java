package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.security.LiveUsers;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The authenticated connections. It ends each one whose login a change of the users has invalidated. */
final class OpenLogins {
    private static final Logger LOG = LoggerFactory.getLogger(OpenLogins.class);
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(1);

    private final Map<Socket, Login> loginsBySocket = new ConcurrentHashMap<>();

    OpenLogins(LiveUsers users) {

        users.addListener(() -> loginsBySocket.forEach((socket, login) -> {
            if (!login.isValid().getAsBoolean()) {
                Thread.startVirtualThread(() -> endConnection(socket));
            }
        }));
    }

    /** Checks the login after adding it, so that a change during the authentication is not missed. */
    void addLogin(Socket socket, Login login) {
        loginsBySocket.put(socket, login);
        checkLogin(socket);
    }

    void removeLogin(Socket socket) {
        loginsBySocket.remove(socket);
    }

    /** Ends a connection for pg_terminate_backend. */
    void terminateLogin(Socket socket) {
        if (loginsBySocket.remove(socket) != null) {
            Thread.startVirtualThread(() -> endConnection(socket));
        }
    }

    /** Throws ADMIN_SHUTDOWN if the connection was terminated, or its login is no longer valid. */
    void checkLogin(Socket socket) {
        Login login = loginsBySocket.get(socket);
        if (login == null) {
            throw new CarpoolException(ErrorCode.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
        }
        if (!login.isValid().getAsBoolean()) {
            throw new CarpoolException(
                    ErrorCode.ADMIN_SHUTDOWN,
                    "terminating connection because user \"%s\" was removed, or its password or privileges were changed"
                            .formatted(login.user().name()));
        }
    }

    /** The end of its input wakes the connection's thread, which sends the reason. Closing ends a blocked write. */
    private static void endConnection(Socket socket) {
        try (socket) {
            socket.shutdownInput();
            Thread.sleep(CLOSE_DELAY);
        } catch (IOException | InterruptedException e) {
            LOG.debug("The connection had already ended: {}", e.toString());
        }
    }
}
