package dev.carpool.cli.wan;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shapes the packets between sites and hubs in the current network namespace, without netem or root. Packets for a
 * link's address are routed to a TUN device. They come back with their source and destination swapped, which keeps
 * their checksums valid and delivers them to the other end on loopback. Both ends run the kernel's real TCP.
 */
public final class LinkShaper {
    private static final String DEVICE = "wan0";
    private static final int WRITER_COUNT = 4;
    private static final int SOURCE_OFFSET = 12;
    private static final int DESTINATION_OFFSET = 16;

    private final TunDevice device = new TunDevice(DEVICE);
    private final List<DelayQueue<Packet>> inFlight =
            Stream.generate(DelayQueue<Packet>::new).limit(WRITER_COUNT).toList();
    private volatile WanConfig config;

    /** Needs CAP_NET_ADMIN in the namespace, and shapes packets until the process ends. */
    public LinkShaper(WanConfig config) throws IOException, InterruptedException {
        this.config = config;
        runIp("link set lo up");
        Files.writeString(Path.of("/proc/sys/net/ipv4/conf", DEVICE, "route_localnet"), "1");
        runIp("link set " + DEVICE + " mtu " + TunDevice.MTU + " txqueuelen 20000 up");
        runIp("route add " + WanConfig.SUBNET + " dev " + DEVICE + " src 127.0.0.1");
        Thread.ofPlatform().daemon().name("wan-reader").start(this::readPackets);
        inFlight.forEach(
                queue -> Thread.ofPlatform().daemon().name("wan-writer").start(() -> writePackets(queue)));
    }

    public void setConfig(WanConfig newConfig) {
        config = newConfig;
    }

    private void readPackets() {
        MemorySegment buffer = Arena.global().allocate(TunDevice.MTU);
        Set<Integer> hubPorts = Set.copyOf(config.hubPorts());
        List<LinkQueue> queues = IntStream.range(0, 2 * config.links().size())
                .mapToObj(index -> new LinkQueue(index, System.nanoTime()))
                .toList();
        while (true) {
            int length = device.read(buffer);
            if (length < 24 || (buffer.get(ValueLayout.JAVA_BYTE, 0) & 0xf0) != 0x40) {
                continue;
            }
            ByteBuffer packet = ByteBuffer.wrap(buffer.asSlice(0, length).toArray(ValueLayout.JAVA_BYTE));
            int destination = packet.getInt(DESTINATION_OFFSET);
            int linkIndex = WanConfig.getLinkIndex(destination);
            if (linkIndex < 0 || linkIndex >= config.links().size()) {
                continue;
            }
            packet.putInt(DESTINATION_OFFSET, packet.getInt(SOURCE_OFFSET)).putInt(SOURCE_OFFSET, destination);
            int destinationPort = packet.getChar((packet.get(0) & 0xf) * 4 + 2);
            queues.get(2 * linkIndex + (hubPorts.contains(destinationPort) ? 0 : 1))
                    .schedule(config.links().get(linkIndex).profile(), length, System.nanoTime())
                    .ifPresent(arrivalNanos ->
                            inFlight.get(linkIndex % WRITER_COUNT).add(new Packet(packet, arrivalNanos)));
        }
    }

    private void writePackets(DelayQueue<Packet> queue) {
        MemorySegment buffer = Arena.global().allocate(TunDevice.MTU);
        try {
            while (true) {
                ByteBuffer packet = queue.take().bytes();
                buffer.copyFrom(MemorySegment.ofBuffer(packet));
                device.write(buffer, packet.limit());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static void runIp(String arguments) throws IOException, InterruptedException {
        // A user's PATH often lacks the sbin directories.
        String script = "PATH=$PATH:/usr/sbin:/sbin; exec ip " + arguments;
        if (new ProcessBuilder("sh", "-c", script).inheritIO().start().waitFor() != 0) {
            throw new IOException("Command failed: ip " + arguments);
        }
    }

    private record Packet(ByteBuffer bytes, long arrivalNanos) implements Delayed {
        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(arrivalNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }

        @Override
        public int compareTo(Delayed other) {
            return Long.signum(arrivalNanos - ((Packet) other).arrivalNanos);
        }
    }
}
