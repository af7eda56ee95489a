package dev.carpool.gateway.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.User;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenLoginsTest {
    private static final User USER = Credentials.createUser("ann", User.UserRole.ANALYST, 0, "token", "password");

    /** No thread serves the connection, as if its session were compiling a query. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void busySessionEndsWithItsReason(boolean isRevoked) throws IOException {
        OpenLogins logins = new OpenLogins();
        AtomicBoolean isValid = new AtomicBoolean(true);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
                Socket server = listener.accept()) {
            logins.addLogin(server, new MessageStream(server), new Login(USER, isValid::get));
            if (isRevoked) {
                isValid.set(false);
                logins.endInvalidLogins();
                logins.endInvalidLogins();
            } else {
                logins.terminateLogin(server);
            }

            assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("E")
                    .contains("FATAL", "57P01", isRevoked ? "was removed" : "administrator command");
        }
    }
}
