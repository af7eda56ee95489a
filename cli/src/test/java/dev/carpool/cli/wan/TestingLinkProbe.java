package dev.carpool.cli.wan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;

/** Runs in a new network namespace, and prints the measured Mbit/s, round trip in ms and loss in percent of a link. */
final class TestingLinkProbe {
    private static final int PORT = 7000;
    private static final int DATAGRAM_COUNT = 2000;

    private TestingLinkProbe() {}

    public static void main(String[] arguments) throws Exception {
        LinkProfile profile = LinkProfile.parse(arguments[0], 0);
        var _ = new LinkShaper(
                new WanConfig(List.of(new WanConfig.Link(1, profile)), List.of(PORT), List.of(), Path.of("unused")));
        InetAddress hub = InetAddress.getByName(WanConfig.getLinkAddress(0));
        try (ServerSocket server = new ServerSocket(PORT);
                Socket client = new Socket(hub, PORT);
                Socket accepted = server.accept()) {
            long minRoundTripNanos = Long.MAX_VALUE;
            for (int attempt = 0; attempt < 5; attempt++) {
                long startNanos = System.nanoTime();
                client.getOutputStream().write(1);
                accepted.getOutputStream().write(accepted.getInputStream().read());
                client.getInputStream().skipNBytes(1);
                minRoundTripNanos = Math.min(minRoundTripNanos, System.nanoTime() - startNanos);
            }
            byte[] payload = new byte[(int) (profile.bandwidthMbit() * 1e6 / 8 * Integer.parseInt(arguments[1]))];
            long startNanos = System.nanoTime();
            Thread.startVirtualThread(() -> send(client, payload));
            accepted.getInputStream().skipNBytes(payload.length);
            double bandwidthMbit = payload.length * 8e3 / (double) (System.nanoTime() - startNanos);
            System.out.println(bandwidthMbit + " " + (double) minRoundTripNanos / 1e6 + " " + measureLossPercent(hub));
        }
    }

    private static void send(Socket socket, byte[] payload) {
        try {
            socket.getOutputStream().write(payload);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static double measureLossPercent(InetAddress hub) throws IOException {
        int receivedCount = 0;
        try (DatagramSocket receiver = new DatagramSocket(PORT);
                DatagramSocket sender = new DatagramSocket()) {
            receiver.setSoTimeout(300);
            // Each batch fits into the receiver's socket buffer.
            for (int batch = 0; batch < DATAGRAM_COUNT / 200; batch++) {
                for (int index = 0; index < 200; index++) {
                    sender.send(new DatagramPacket(new byte[1], 1, hub, PORT));
                }
                try {
                    while (true) {
                        receiver.receive(new DatagramPacket(new byte[1], 1));
                        receivedCount++;
                    }
                } catch (SocketTimeoutException _) {
                    // The batch has arrived.
                }
            }
        }
        return 100.0 * (DATAGRAM_COUNT - receivedCount) / DATAGRAM_COUNT;
    }
}
