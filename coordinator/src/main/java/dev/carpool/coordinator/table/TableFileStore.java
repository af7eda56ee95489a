package dev.carpool.coordinator.table;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.codec.ChunkCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table files on this coordinator's disk. A file is a format byte, each column's chunk after its length, and a CRC-32C
 * of all that and of the file's id.
 */
final class TableFileStore {
    private static final Logger LOG = LoggerFactory.getLogger(TableFileStore.class);
    private static final byte FORMAT_VERSION = 1;

    /** The query log shares the disk, so table files leave it this much. */
    private static final long RESERVED_DISK_BYTES = 256L << 20;

    private final Path directory;
    private final LongSupplier nanoClock;
    private final Map<UUID, Entry> entries = new ConcurrentHashMap<>();

    /**
     * The reasons to keep a file that no table has.
     *
     * @param isStaged whether a session of this node owns the file
     * @param heldVersion the last version of the views at which a commit may add the file; 0 if none may, and
     *     UNKNOWN_VERSION for a file from before this process
     */
    private record Entry(boolean isStaged, long heldVersion, long lastUseNanos) {
        static final long UNKNOWN_VERSION = Long.MAX_VALUE;
    }

    TableFileStore(Path directory, LongSupplier nanoClock) {
        this.directory = directory;
        this.nanoClock = nanoClock;
        try (Stream<Path> paths = Files.list(DurableFiles.createDirectories(directory))) {
            for (Path path : paths.toList()) {
                String name = path.getFileName().toString();
                if (name.endsWith(".new")) {
                    Files.delete(path);
                } else if (name.matches("[0-9a-f-]{36}")) {
                    entries.put(UUID.fromString(name), new Entry(false, Entry.UNKNOWN_VERSION, nanoClock.getAsLong()));
                }
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
    }

    boolean hasFile(UUID id) {
        return entries.containsKey(id);
    }

    int getFileCount() {
        return entries.size();
    }

    /** Returns the files that a commit at minViewVersion or later may add, and possibly others. */
    List<UUID> listHeldFiles(long minViewVersion) {
        return entries.entrySet().stream()
                .filter(entry -> entry.getValue().heldVersion >= Math.max(1, minViewVersion))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Writes a session's file, which stays until {@link #releaseFile}. It is not durable before {@link #holdFile}. */
    void stageFile(UUID id, List<byte[]> chunks) {
        writeFile(id, chunks, new Entry(true, 0, nanoClock.getAsLong()));
    }

    /** Writes a copy of another coordinator's file. */
    void storeFile(UUID id, List<byte[]> chunks) {
        writeFile(id, chunks, new Entry(false, 0, nanoClock.getAsLong()));
    }

    /**
     * Makes a file durable, and keeps it at least until the views are past viewVersion, so that a commit which expects
     * that version can add it. Returns false if the file is missing.
     */
    boolean holdFile(UUID id, long viewVersion) {
        if (entries.computeIfPresent(
                        id,
                        (_, entry) -> new Entry(
                                entry.isStaged, Math.max(entry.heldVersion, viewVersion), nanoClock.getAsLong()))
                == null) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(getPath(id), StandardOpenOption.READ)) {
            channel.force(true);
            DurableFiles.syncParentDirectory(getPath(id));
            return true;
        } catch (NoSuchFileException e) {
            entries.remove(id);
            return false;
        } catch (IOException e) {
            throw DurableFiles.translate(e, getPath(id));
        }
    }

    /** Ends a session's ownership, and deletes the file unless a commit may have added it. */
    void releaseFile(UUID id) {
        entries.computeIfPresent(
                id,
                (_, entry) -> entry.heldVersion == 0 && deleteFile(id)
                        ? null
                        : new Entry(false, entry.heldVersion, nanoClock.getAsLong()));
    }

    /** Returns all chunks of a file. A damaged file counts as missing, so that a repair replaces it. */
    Optional<List<byte[]>> findChunks(UUID id) {
        if (!hasFile(id)) {
            return Optional.empty();
        }
        ByteBuffer content;
        try {
            content = ByteBuffer.wrap(Files.readAllBytes(getPath(id)));
        } catch (NoSuchFileException e) {
            content = ByteBuffer.allocate(0);
        } catch (IOException e) {
            throw DurableFiles.translate(e, getPath(id));
        }
        int length = content.capacity() - Integer.BYTES;
        if (length < 1
                || content.getInt(length) != computeChecksum(id, content.array(), length)
                || content.get() != FORMAT_VERSION) {
            if (entries.remove(id) != null) {
                LOG.warn("A table file is missing or damaged: path={}", getPath(id));
            }
            return Optional.empty();
        }
        List<byte[]> chunks = new ArrayList<>();
        while (content.position() < length) {
            chunks.add(new byte[content.getInt()]);
            content.get(chunks.getLast());
        }
        return Optional.of(chunks);
    }

    /** Records a version of the views that is at least that of every {@link #holdFile} before this process. */
    void setStartVersion(long viewVersion) {
        entries.replaceAll((_, entry) -> entry.heldVersion == Entry.UNKNOWN_VERSION
                ? new Entry(entry.isStaged, viewVersion, entry.lastUseNanos)
                : entry);
    }

    /** Deletes the files that have been unused for {@code retention}. usedIds are those of the views at viewVersion, and of the active queries. */
    void deleteUnusedFiles(Set<UUID> usedIds, long viewVersion, Duration retention) {
        long nowNanos = nanoClock.getAsLong();
        for (UUID id : entries.keySet()) {
            entries.computeIfPresent(id, (_, entry) -> {
                if (usedIds.contains(id)) {
                    return new Entry(entry.isStaged, entry.heldVersion, nowNanos);
                }
                boolean isUnused = !entry.isStaged
                        && entry.heldVersion < viewVersion
                        && nowNanos - entry.lastUseNanos >= retention.toNanos();
                return isUnused && deleteFile(id) ? null : entry;
            });
        }
    }

    private void writeFile(UUID id, List<byte[]> chunks, Entry entry) {
        int length = Math.toIntExact(1 + (long) Integer.BYTES * chunks.size() + ChunkCodec.getByteCount(chunks));
        ByteBuffer content = ByteBuffer.allocate(length + Integer.BYTES).put(FORMAT_VERSION);
        chunks.forEach(chunk -> content.putInt(chunk.length).put(chunk));
        content.putInt(computeChecksum(id, content.array(), length));
        if (directory.toFile().getUsableSpace() - length < RESERVED_DISK_BYTES) {
            throw new CarpoolException(
                    ErrorCode.DISK_FULL,
                    "The coordinator's disk has less than %d MiB free: path=%s"
                            .formatted(RESERVED_DISK_BYTES >> 20, directory));
        }
        Path temporaryPath = directory.resolve(UUID.randomUUID() + ".new");
        try {
            try {
                Files.write(temporaryPath, content.array());
                // A copy that is already there may be durable, and the new one is not.
                entries.computeIfAbsent(id, _ -> moveFile(temporaryPath, id, entry));
            } finally {
                Files.deleteIfExists(temporaryPath);
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, getPath(id));
        }
    }

    private Entry moveFile(Path source, UUID id, Entry entry) {
        try {
            Files.move(source, getPath(id), StandardCopyOption.ATOMIC_MOVE);
            return entry;
        } catch (IOException e) {
            throw DurableFiles.translate(e, getPath(id));
        }
    }

    private boolean deleteFile(UUID id) {
        try {
            Files.deleteIfExists(getPath(id));
            return true;
        } catch (IOException e) {
            LOG.warn("Cannot delete a table file: path={}, error={}", getPath(id), e.toString());
            return false;
        }
    }

    private Path getPath(UUID id) {
        return directory.resolve(id.toString());
    }

    private static int computeChecksum(UUID id, byte[] content, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(id.toString().getBytes(StandardCharsets.US_ASCII));
        checksum.update(content, 0, length);
        return (int) checksum.getValue();
    }
}
