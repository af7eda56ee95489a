package dev.carpool.storage.version;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Compressed values, each in a file that is named by its SHA-256 digest. A file has that name only once its content is
 * durable. Reads are thread-safe, and the caller serializes the other methods.
 */
final class LargeValueFiles {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int MAX_UNSYNCED_FILE_COUNT = 1024;
    /** Concurrent calls of fsync share the file system's journal commits. */
    private static final int SYNC_THREAD_COUNT = 16;
    /** The digits of a digest that name its subdirectory. */
    private static final int PREFIX_LENGTH = 2;

    private final Path directory;
    private final Set<Path> unsyncedFiles = new HashSet<>();
    private final Set<Path> unsyncedDirectories = new HashSet<>();

    LargeValueFiles(Path directory) {
        this.directory = directory;
    }

    /** Returns the value's digest. The value is readable after {@link #syncFiles}. */
    String writeValue(byte[] value) {
        String digest = computeDigest(value);
        Path file = getFile(digest);
        try {
            // A crash may have left an existing file's name unsynchronized.
            unsyncedDirectories.add(DurableFiles.createDirectories(getSubdirectory(digest)));
            if (Files.notExists(file) && !unsyncedFiles.contains(file)) {
                Files.write(getTemporaryFile(file), Zstd.compress(value, COMPRESSION_LEVEL));
                unsyncedFiles.add(file);
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, file);
        }
        if (unsyncedFiles.size() >= MAX_UNSYNCED_FILE_COUNT) {
            syncFiles();
        }
        return digest;
    }

    /** Makes the written values durable. If it throws, they must be written again. */
    void syncFiles() {
        if (unsyncedDirectories.isEmpty()) {
            return;
        }
        try (ExecutorService executor = Executors.newFixedThreadPool(SYNC_THREAD_COUNT)) {
            runForEach(executor, unsyncedFiles, file -> {
                syncPath(getTemporaryFile(file));
                Files.move(getTemporaryFile(file), file, StandardCopyOption.ATOMIC_MOVE);
            });
            runForEach(executor, unsyncedDirectories, LargeValueFiles::syncPath);
        } finally {
            unsyncedFiles.clear();
            unsyncedDirectories.clear();
        }
    }

    /** Returns nothing if the file is missing or damaged. */
    Optional<byte[]> findValue(String digest, int byteCount) {
        try {
            return Optional.of(Zstd.decompress(Files.readAllBytes(getFile(digest)), byteCount))
                    .filter(value -> computeDigest(value).equals(digest));
        } catch (NoSuchFileException | ZstdException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw DurableFiles.translate(e, getFile(digest));
        }
    }

    /** Deletes all other files than those whose digests {@code findKeptDigests} returns for the prefix of a digest. */
    void retainFiles(Function<String, Set<String>> findKeptDigests) {
        unsyncedFiles.clear();
        if (Files.notExists(directory)) {
            return;
        }
        try {
            for (Path subdirectory : listFiles(directory)) {
                Set<String> keptDigests =
                        findKeptDigests.apply(subdirectory.getFileName().toString());
                for (Path file : listFiles(subdirectory)) {
                    if (!keptDigests.contains(file.getFileName().toString())) {
                        Files.delete(file);
                    }
                }
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
    }

    private interface PathAction {
        void run(Path path) throws IOException;
    }

    private static void runForEach(ExecutorService executor, Set<Path> paths, PathAction action) {
        CarpoolException.joinOrThrow(CompletableFuture.allOf(paths.stream()
                .map(path -> CompletableFuture.runAsync(
                        () -> {
                            try {
                                action.run(path);
                            } catch (IOException e) {
                                throw DurableFiles.translate(e, path);
                            }
                        },
                        executor))
                .toArray(CompletableFuture<?>[]::new)));
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private static List<Path> listFiles(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.toList();
        }
    }

    private Path getSubdirectory(String digest) {
        return directory.resolve(digest.substring(0, PREFIX_LENGTH));
    }

    private Path getFile(String digest) {
        return getSubdirectory(digest).resolve(digest);
    }

    private static Path getTemporaryFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".new");
    }

    private static String computeDigest(byte[] value) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(value));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
