package dev.carpool.cli.cluster;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Reserves loopback ports for local clusters. The ports lie outside the kernel's ephemeral range, so no outgoing
 * connection takes one while its node is stopped. A reservation lasts while its owner's file exists.
 */
final class PortAllocator {
    private static final int FIRST_PORT = 12_000;
    private static final int BLOCK_SIZE = 32;
    private static final int BLOCK_COUNT = 640;

    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    private PortAllocator() {}

    /** Returns the first of portCount consecutive free ports. */
    static synchronized int reserve(int portCount, Path ownerFile) throws IOException {
        Path registry = Files.createDirectories(
                Path.of(System.getProperty("java.io.tmpdir"), "carpool-ports-" + System.getProperty("user.name")));
        int blockCount = Math.ceilDiv(portCount, BLOCK_SIZE);
        try (FileChannel channel = FileChannel.open(
                        registry.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = channel.lock()) {
            IntRanges allowedPorts = findAllowedPorts(portCount);
            // A random start keeps the clusters of different users apart.
            int offset = new Random().nextInt(BLOCK_COUNT);
            for (int attempt = 0; attempt < BLOCK_COUNT; attempt++) {
                int firstBlock = (offset + attempt) % BLOCK_COUNT;
                int firstPort = FIRST_PORT + firstBlock * BLOCK_SIZE;
                List<Path> blockFiles = IntStream.range(firstBlock, firstBlock + blockCount)
                        .mapToObj(block -> registry.resolve(Integer.toString(block)))
                        .toList();
                // Each reservation is a symbolic link to its owner, so it stops existing with the owner.
                if (allowedPorts.containsAll(IntRanges.range(firstPort, firstPort + blockCount * BLOCK_SIZE))
                        && blockFiles.stream().noneMatch(Files::exists)
                        && IntStream.range(firstPort, firstPort + portCount).allMatch(PortAllocator::isFree)) {
                    for (Path blockFile : blockFiles) {
                        Files.deleteIfExists(blockFile);
                        Files.createSymbolicLink(blockFile, ownerFile);
                    }
                    return firstPort;
                }
            }
        }
        throw new CarpoolException(
                ErrorCode.INSUFFICIENT_RESOURCES,
                "No %d consecutive ports are free; delete the directories of unused clusters".formatted(portCount));
    }

    /** Allows ephemeral ports only if the kernel's range leaves too few others. */
    private static IntRanges findAllowedPorts(int portCount) throws IOException {
        IntRanges allPorts = IntRanges.range(FIRST_PORT, FIRST_PORT + BLOCK_COUNT * BLOCK_SIZE);
        // A file under /proc has no size, and must be read in one call.
        String[] bounds = Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s+", -1);
        IntRanges stablePorts =
                allPorts.subtract(IntRanges.range(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]) + 1));
        return stablePorts.getSize() >= 2L * (portCount + BLOCK_SIZE) ? stablePorts : allPorts;
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
