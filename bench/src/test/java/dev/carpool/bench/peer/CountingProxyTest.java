package dev.carpool.bench.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class CountingProxyTest {
    @Test
    void countsBothDirections() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket listener = new ServerSocket(0, 0, loopback);
                CountingProxy proxy = new CountingProxy(listener.getLocalPort());
                Socket client = new Socket(loopback, proxy.getPort());
                Socket server = listener.accept()) {
            client.getOutputStream().write(new byte[] {1, 2, 3});
            server.getOutputStream().write(new byte[1000]);

            assertThat(server.getInputStream().readNBytes(3)).containsExactly(1, 2, 3);
            assertThat(client.getInputStream().readNBytes(1000)).hasSize(1000);
            assertThat(proxy.getByteCount()).isEqualTo(1003);
        }
    }
}
