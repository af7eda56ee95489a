package dev.carpool.cli.wan;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;

/** Carries clients' loopback connections into the network namespace, through a Unix socket. They are not shaped. */
public final class PortForwarder {
    private static final int BACKLOG = 4096;

    private PortForwarder() {}

    /** Runs outside the namespace. Each connection to the Unix socket starts with its port number. */
    public static void listenOutside(WanConfig config) throws IOException {
        for (int port : config.clientPorts()) {
            acceptAll(ServerSocketChannel.open().bind(toLoopback(port), BACKLOG), _ -> {
                SocketChannel inside = SocketChannel.open(UnixDomainSocketAddress.of(config.socketFile()));
                inside.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, port));
                return inside;
            });
        }
    }

    /** Runs inside the namespace. */
    public static void listenInside(WanConfig config) throws IOException {
        Files.createDirectories(
                config.socketFile().getParent(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        acceptAll(
                ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                        .bind(UnixDomainSocketAddress.of(config.socketFile()), BACKLOG),
                outside -> SocketChannel.open(
                        toLoopback(new DataInputStream(Channels.newInputStream(outside)).readInt())));
    }

    private static void acceptAll(ServerSocketChannel server, Connector connector) {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    SocketChannel client = server.accept();
                    Thread.startVirtualThread(() -> forward(client, connector));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static void forward(SocketChannel client, Connector connector) {
        try (client;
                SocketChannel target = connector.connect(client)) {
            Thread.startVirtualThread(() -> copy(client, target));
            copy(target, client);
        } catch (IOException _) {
            // The node is down, which the client sees as a closed connection.
        }
    }

    private static void copy(SocketChannel input, SocketChannel output) {
        try (output) {
            if (output.supportedOptions().contains(StandardSocketOptions.TCP_NODELAY)) {
                output.setOption(StandardSocketOptions.TCP_NODELAY, true);
            }
            Channels.newInputStream(input).transferTo(Channels.newOutputStream(output));
        } catch (IOException _) {
            // One end has closed; closing the output ends the other direction too.
        }
    }

    private static SocketAddress toLoopback(int port) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    private interface Connector {
        SocketChannel connect(SocketChannel client) throws IOException;
    }
}
