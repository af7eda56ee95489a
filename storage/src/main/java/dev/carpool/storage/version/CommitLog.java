package dev.carpool.storage.version;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.WriteTracker;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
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
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log that acknowledges commits until they are applied to the tables. Concurrent commits share one
 * fsync. A record is a header (magic number, CRC-32C of the rest, payload length, and the segment's synchronized length
 * when the record was written) and a {@link Commit} as JSON.
 *
 * <p>It uses RandomAccessFile, because an interrupt of one writer would close a FileChannel for all.
 */
final class CommitLog implements AutoCloseable {
    static final int MAGIC = 0xC4_C0_4C_01;
    static final String SUFFIX = ".v1.log";
    static final int HEADER_BYTES = 4 * Integer.BYTES;
    static final int CHECKED_OFFSET = 2 * Integer.BYTES;

    private static final int SEGMENT_BYTES = 4 << 20;
    private static final ObjectWriter PAYLOAD_WRITER =
            Json.MAPPER.writer().without(JsonGenerator.Feature.AUTO_CLOSE_TARGET);

    private final Path directory;
    private final WriteTracker writes;
    /** The last version of each segment that is no longer written. */
    private final Map<Path, Long> sealedSegments;
    /** Taken before this object's monitor, which guards the other fields. */
    private final ReentrantLock syncLock = new ReentrantLock();

    private @Nullable LogFile segment;
    private volatile long syncedVersion;
    private volatile @Nullable CarpoolException failure;

    private static final class LogFile {
        private final Path path;
        private final RandomAccessFile file;
        /** Writes at the position of {@link #file}. */
        private final OutputStream output;

        private int length;
        private int syncedLength;
        private long lastVersion;

        LogFile(Path path) throws IOException {
            this.path = path;
            DurableFiles.syncParentDirectory(Files.write(path, new byte[0]));
            this.file = new RandomAccessFile(path.toFile(), "rw");
            this.output = new FileOutputStream(file.getFD());
        }
    }

    /** {@code sealedSegments} gives the last version of each existing segment. Later commits go to a new one. */
    CommitLog(Path directory, Map<Path, Long> sealedSegments, WriteTracker writes) {
        this.directory = directory;
        this.sealedSegments = new LinkedHashMap<>(sealedSegments);
        this.writes = writes;
    }

    /** Writes a commit without waiting for the disk. If it throws, the commit is not in the log. */
    synchronized void append(Commit commit) {
        checkHealthy();
        try {
            if (segment == null) {
                segment =
                        new LogFile(directory.resolve(String.format(Locale.ROOT, "%019d", commit.version()) + SUFFIX));
            }
            // The payload is measured first, since a buffer for it could exceed the heap.
            DataOutputStream counter = new DataOutputStream(OutputStream.nullOutputStream());
            Json.MAPPER.writeValue((OutputStream) counter, commit);
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                    .putInt(MAGIC)
                    .putInt(0)
                    .putInt(counter.size())
                    .putInt(segment.syncedLength);
            CRC32C checksum = new CRC32C();
            checksum.update(header.array(), CHECKED_OFFSET, HEADER_BYTES - CHECKED_OFFSET);
            // A partial record of a failed write is overwritten by the next one, or ignored as a torn tail.
            segment.file.seek(segment.length + HEADER_BYTES);
            PAYLOAD_WRITER.writeValue(new CheckedOutputStream(segment.output, checksum), commit);
            segment.file.seek(segment.length);
            segment.file.write(
                    header.putInt(Integer.BYTES, (int) checksum.getValue()).array());
            segment.length += HEADER_BYTES + counter.size();
            segment.lastVersion = commit.version();
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
    }

    /** Returns once the appended commits up to {@code version} are durable. */
    void sync(long version) {
        syncLock.lock();
        try (var _ = writes.beginWrite()) {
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
                    // DuckDB does not synchronize the directory in which it creates its own log.
                    DurableFiles.syncParentDirectory(directory);
                    Files.deleteIfExists(path);
                    sealedSegments.remove(path);
                }
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
    }

    /** Moves the sealed segments to a new directory, where an operator can still read them. */
    synchronized void moveSegments(Path targetDirectory) {
        try {
            for (Path path : List.copyOf(sealedSegments.keySet())) {
                Files.move(path, DurableFiles.createDirectories(targetDirectory).resolve(path.getFileName()));
                sealedSegments.remove(path);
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
}
