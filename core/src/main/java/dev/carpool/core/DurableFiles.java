package dev.carpool.core;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** File operations that stored formats share. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Makes the creation or renaming of a file durable. */
    public static void syncParentDirectory(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file.toAbsolutePath().getParent(), StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Creates a directory and its missing ancestors durably, and returns it. */
    public static Path createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            syncParentDirectory(Files.createDirectories(directory));
        }
        return directory;
    }

    /**
     * Writes a file so that a crash leaves either its old or its new content, and the new one once this returns. It
     * creates the directory.
     */
    public static void replaceFile(Path file, byte[] content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
        createParentDirectory(file);
        Files.write(
                temporaryFile,
                content,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncParentDirectory(file);
    }

    /** Like {@link #replaceFile}, for a file that only its owner may read, whatever the umask. */
    public static void replacePrivateFile(Path file, byte[] content) throws IOException {
        // createTempFile sets mode 0600.
        Path temporaryFile = Files.createTempFile(createParentDirectory(file), null, null);
        try {
            Files.write(temporaryFile, content, StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            syncParentDirectory(file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    public static void checkFormatVersion(int actualVersion, int expectedVersion) throws IOException {
        if (actualVersion != expectedVersion) {
            throw new IOException("format_version=%d, expected %d".formatted(actualVersion, expectedVersion));
        }
    }

    public static CarpoolException translate(IOException error, Path file) {
        boolean isFull = String.valueOf(error.getMessage()).contains("No space left on device");
        return new CarpoolException(
                isFull ? ErrorCode.DISK_FULL : ErrorCode.IO_ERROR,
                "Cannot access %s: %s".formatted(file, error),
                error);
    }

    private static Path createParentDirectory(Path file) throws IOException {
        return createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    }
}
