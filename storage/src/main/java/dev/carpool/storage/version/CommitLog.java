package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log that acknowledges commits until they are applied to the tables. Concurrent commits share one
 * fsync. A record is a header (magic number, CRC-32C of the rest, payload length, and the segment's synchronized length
 * when the record was written) and a {@link Commit} as JSON.
 *
 * <p>It uses RandomAccessFile, because an interrupt of one writer would close a FileChannel for all.
 */
final class CommitLog implements AutoCloseable {
    private static final int MAGIC = 0xC4_C0_4C_01;
    private static final String SUFFIX = ".v1.log";
    private static final int HEADER_BYTES = 4 * Integer.BYTES;
    private static final int CHECKED_OFFSET = 2 * Integer.BYTES;
    private static final int SEGMENT_BYTES = 4 << 20;

    private final Path directory;
    /** The last version of each segment that is no longer written. */
    private final Map<Path, Long> sealedSegments = new LinkedHashMap<>();
    /** Taken before this object's monitor, which guards the other fields. */
    private final ReentrantLock syncLock = new ReentrantLock();

    private @Nullable LogFile segment;
    private volatile long syncedVersion;
    private volatile @Nullable CarpoolException failure;

    private static final class LogFile {
        private final Path path;
        private final RandomAccessFile file;
        private int length;
        private int syncedLength;
        private long lastVersion;

        LogFile(Path path) throws IOException {
            this.path = path;
            DurableFiles.syncParentDirectory(Files.write(path, new byte[0]));
            this.file = new RandomAccessFile(path.toFile(), "rw");
        }
    }

    /** Opens the log and passes its commits to {@code replay}, in order. Later commits go to a new segment. */
    CommitLog(Path directory, Consumer<Commit> replay) {
        this.directory = directory;
        try {
            DurableFiles.syncParentDirectory(Files.createDirectories(directory));
            try (Stream<Path> paths = Files.list(directory)) {
                for (Path path : paths.sorted().toList()) {
                    sealedSegments.put(path, replaySegment(path, replay));
                }
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
    }

    /** Writes a commit without waiting for the disk. If it throws, the commit is not in the log. */
    synchronized void append(Commit commit) {
        checkHealthy();
        try {
            if (segment == null) {
                segment =
                        new LogFile(directory.resolve(String.format(Locale.ROOT, "%019d", commit.version()) + SUFFIX));
            }
            byte[] payload = Json.MAPPER.writeValueAsBytes(commit);
            ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + payload.length);
            record.putInt(MAGIC)
                    .putInt(0)
                    .putInt(payload.length)
                    .putInt(segment.syncedLength)
                    .put(payload);
            record.putInt(Integer.BYTES, computeChecksum(record, 0, payload.length));
            // A partial record of a failed write is overwritten by the next one, or ignored as a torn tail.
            segment.file.seek(segment.length);
            segment.file.write(record.array());
            segment.length += record.capacity();
            segment.lastVersion = commit.version();
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
    }

    /** Returns once the appended commits up to {@code version} are durable. */
    void sync(long version) {
        syncLock.lock();
        try {
            if (version > syncedVersion) {
                checkHealthy();
                syncSegment();
            }
        } catch (IOException e) {
            // After a failed fsync the kernel may have dropped the pages, so a later success proves nothing.
            CarpoolException error = DurableFiles.translate(e, directory);
            failure = error;
            throw error;
        } finally {
            syncLock.unlock();
        }
    }

    /** Deletes the segments whose commits are all durable in the tables. */
    synchronized void discardThrough(long appliedVersion) {
        try {
            for (Path path : List.copyOf(sealedSegments.keySet())) {
                if (sealedSegments.getOrDefault(path, 0L) <= appliedVersion) {
                    Files.deleteIfExists(path);
                    sealedSegments.remove(path);
                }
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
    }

    Optional<String> findFailure() {
        return Optional.ofNullable(failure).map(error -> "The commit log failed:  " + error.getMessage());
    }

    @Override
    public synchronized void close() throws IOException {
        failure = new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The site is stopped");
        if (segment != null) {
            segment.file.close();
        }
    }

    private void syncSegment() throws IOException {
        LogFile current;
        int length;
        long version;
        synchronized (this) {
            if (segment == null) {
                return;
            }
            current = segment;
            length = current.length;
            version = current.lastVersion;
            if (length >= SEGMENT_BYTES) {
                current.file.getFD().sync();
                current.file.close();
                sealedSegments.put(current.path, version);
                segment = null;
                syncedVersion = version;
                return;
            }
        }
        current.file.getFD().sync();
        synchronized (this) {
            current.syncedLength = length;
        }
        syncedVersion = version;
    }

    private void checkHealthy() {
        CarpoolException error = failure;
        if (error != null) {
            throw new CarpoolException(error.getCode(), error.getMessage(), error);
        }
    }

    /** Returns the segment's last version. Damage is a torn tail unless a later record shows that it was durable. */
    private static long replaySegment(Path path, Consumer<Commit> replay) throws IOException {
        if (!path.toString().endsWith(SUFFIX)) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED, "%s is not a commit log segment of format 1".formatted(path));
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
        long lastVersion = 0;
        int offset = 0;
        while (isValidRecord(bytes, offset)) {
            int length = bytes.getInt(offset + CHECKED_OFFSET);
            Commit commit = Json.MAPPER.readValue(bytes.array(), offset + HEADER_BYTES, length, Commit.class);
            replay.accept(commit);
            lastVersion = commit.version();
            offset += HEADER_BYTES + length;
        }
        for (int later = offset; later < bytes.limit(); later++) {
            if (isValidRecord(bytes, later) && bytes.getInt(later + CHECKED_OFFSET + Integer.BYTES) > offset) {
                throw new CarpoolException(
                        ErrorCode.DATA_CORRUPTED,
                        "Commit log %s is damaged at offset %d. Restore the data directory.".formatted(path, offset));
            }
        }
        return lastVersion;
    }

    private static boolean isValidRecord(ByteBuffer bytes, int offset) {
        if (bytes.limit() - offset < HEADER_BYTES || bytes.getInt(offset) != MAGIC) {
            return false;
        }
        int length = bytes.getInt(offset + CHECKED_OFFSET);
        return length >= 0
                && length <= bytes.limit() - offset - HEADER_BYTES
                && bytes.getInt(offset + Integer.BYTES) == computeChecksum(bytes, offset, length);
    }

    private static int computeChecksum(ByteBuffer bytes, int recordOffset, int payloadLength) {
        return Checksums.computeCrc32c(
                bytes.slice(recordOffset + CHECKED_OFFSET, HEADER_BYTES - CHECKED_OFFSET + payloadLength));
    }
}
