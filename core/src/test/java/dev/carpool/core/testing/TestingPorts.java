package dev.carpool.core.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Reserves loopback ports until this JVM exits, so that nothing takes the port of a server that is stopped or not yet
 * started. The ports lie below those of local clusters and below the ephemeral range. A lock on one byte of a shared file
 * keeps each from the other test JVMs.
 */
public final class TestingPorts {
    private static final int FIRST_PORT = 6_000;
    private static final int END_PORT = 11_900;

    /** The ports from END_PORT on, which stored clusters have in their logs and so cannot change. */
    private static final int FIXED_PORT_COUNT = 100;

    /** Stays open, since closing any channel of a file releases the process's locks on it. */
    private static final FileChannel LOCK_CHANNEL = openLockFile();

    private static final List<FileLock> LOCKS = new ArrayList<>();
    private static int nextPort = FIRST_PORT;

    private TestingPorts() {}

    public static synchronized int reservePort() throws IOException {
        while (nextPort < END_PORT) {
            int port = nextPort++;
            FileLock lock = LOCK_CHANNEL.tryLock(port, 1, false);
            if (lock != null) {
                LOCKS.add(lock);
                if (isFree(port)) {
                    return port;
                }
            }
        }
        throw new IOException("No port from %d to %d is free".formatted(FIRST_PORT, END_PORT - 1));
    }

    /** Waits until no other test JVM uses the fixed ports, and keeps them until the lock is released. */
    public static FileLock lockFixedPorts() throws IOException {
        return LOCK_CHANNEL.lock(END_PORT, FIXED_PORT_COUNT, false);
    }

    private static FileChannel openLockFile() {
        Path file =
                Path.of(System.getProperty("java.io.tmpdir"), "carpool-test-ports-" + System.getProperty("user.name"));
        try {
            return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
