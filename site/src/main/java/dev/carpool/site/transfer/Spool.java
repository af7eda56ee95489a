package dev.carpool.site.transfer;

import static dev.carpool.transport.protocol.SiteReply.SEGMENT_BYTES;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.protocol.WireWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encoded payloads that hubs pull segment by segment, each at its own rate. Payloads expire when nobody reads them, and
 * the least recently read are evicted when the disk budget is exceeded. A missing or corrupt payload fails with
 * DATA_CORRUPTED, upon which the hub repeats its request and the site computes a new attempt.
 */
final class Spool {
    private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
    private static final long MAX_MEMORY_BYTES = 4 << 20;
    private static final Duration MAX_READ_INTERVAL = Duration.ofMinutes(1);

    private final Path directory;
    private final Limits limits;
    private final InstantSource clock;
    private final LinkedHashMap<Long, Entry> entriesByAccessTime = new LinkedHashMap<>();
    private final Map<Object, Payload> payloadsByKey = new HashMap<>();
    private long memoryBytes;
    private long diskBytes;

    /** The limits of a spool: the size of all files, the size of one payload, and the time without a read. */
    record Limits(long maxDiskBytes, long maxPayloadBytes, Duration expiry) {}

    /**
     * An immutable byte sequence.
     *
     * @param content the bytes of a payload of at most one segment; null if they are in a file
     * @param checksums one for each segment of the file
     */
    @SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
    record Payload(long attemptId, long byteCount, byte @Nullable [] content, List<Integer> checksums) {}

    private record Entry(Object key, Payload payload, long accessedAtMs) {}

    /** Deletes the files of an earlier process. */
    Spool(Path directory, Limits limits, InstantSource clock) {
        this.directory = directory;
        this.limits = limits;
        this.clock = clock;
        try {
            Files.createDirectories(directory);
            try (Stream<Path> files = Files.list(directory)) {
                files.forEach(Spool::deleteFile);
            }
        } catch (IOException e) {
            throw createIoError(e);
        }
    }

    /**
     * Returns the bytes that a producer passes to its consumer. A payload of more than one segment is retained under
     * {@code key} at once; a smaller one only by {@link #retain}.
     */
    Payload write(Object key, Consumer<Consumer<byte[]>> producer) {
        Writer writer = new Writer(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE));
        try {
            producer.accept(writer::write);
            Payload payload = writer.finish();
            if (payload.content() == null) {
                addEntry(key, payload);
            }
            return payload;
        } catch (RuntimeException e) {
            deleteFile(getPath(writer.attemptId));
            throw e;
        }
    }

    /** Like {@link #write}, with each of the producer's arrays preceded by its length. */
    Payload writeChunks(Object key, Consumer<Consumer<byte[]>> producer) {
        return write(
                key,
                output -> producer.accept(chunk -> {
                    WireWriter frame = new WireWriter();
                    frame.writeBytes(chunk);
                    output.accept(frame.toByteArray());
                }));
    }

    /** Makes a small payload readable by its attempt id, from memory or, past the memory budget, from disk. */
    synchronized void retain(Object key, Payload payload) {
        byte[] content = payload.content();
        if (content == null || entriesByAccessTime.containsKey(payload.attemptId())) {
            return;
        }
        if (memoryBytes + payload.byteCount() <= MAX_MEMORY_BYTES) {
            addEntry(key, payload);
            return;
        }
        int checksum = appendSegment(payload.attemptId(), content);
        addEntry(key, new Payload(payload.attemptId(), payload.byteCount(), null, List.of(checksum)));
    }

    synchronized Optional<Payload> findPayload(Object key) {
        return Optional.ofNullable(payloadsByKey.get(key)).map(payload -> accessPayload(payload.attemptId()));
    }

    byte[] readSegment(long attemptId, int segmentIndex) {
        Payload payload = accessPayload(attemptId);
        long offset = (long) segmentIndex * SEGMENT_BYTES;
        if (offset < 0 || offset >= payload.byteCount()) {
            throw new CarpoolException(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "segment_index=%d is outside byte_count=%d".formatted(segmentIndex, payload.byteCount()));
        }
        byte[] content = payload.content();
        if (content != null) {
            return content;
        }
        byte[] segment = new byte[(int) Math.min(SEGMENT_BYTES, payload.byteCount() - offset)];
        try (RandomAccessFile file = new RandomAccessFile(getPath(attemptId).toFile(), "r")) {
            file.seek(offset);
            file.readFully(segment);
            if (Checksums.computeCrc32c(segment) != payload.checksums().get(segmentIndex)) {
                throw new IOException("checksum mismatch");
            }
            return segment;
        } catch (IOException e) {
            removeEntry(attemptId);
            String message = "Spool file %s is corrupt at offset=%d: %s".formatted(getPath(attemptId), offset, e);
            LOG.warn(message);
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, message, e);
        }
    }

    synchronized void removeExpiredPayloads() {
        while (!entriesByAccessTime.isEmpty()
                && isEvictable(entriesByAccessTime.firstEntry().getValue())) {
            removeEntry(entriesByAccessTime.firstEntry().getKey());
        }
    }

    /** Running downloads may exceed a maxDiskBytes below maxPayloadBytes, since a large one could otherwise never finish. */
    private boolean isEvictable(Entry entry) {
        long idleMs = clock.millis() - entry.accessedAtMs();
        return idleMs > limits.expiry().toMillis()
                || (diskBytes > limits.maxDiskBytes()
                        && (diskBytes > limits.maxPayloadBytes() || idleMs > MAX_READ_INTERVAL.toMillis()));
    }

    private synchronized Payload accessPayload(long attemptId) {
        Entry entry = entriesByAccessTime.get(attemptId);
        if (entry == null) {
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "attempt_id=%d is not spooled".formatted(attemptId));
        }
        entriesByAccessTime.putLast(attemptId, new Entry(entry.key(), entry.payload(), clock.millis()));
        return entry.payload();
    }

    private synchronized void addEntry(Object key, Payload payload) {
        entriesByAccessTime.putLast(payload.attemptId(), new Entry(key, payload, clock.millis()));
        payloadsByKey.put(key, payload);
        addUsage(payload, 1);
        removeExpiredPayloads();
    }

    private synchronized void removeEntry(long attemptId) {
        Entry entry = entriesByAccessTime.remove(attemptId);
        if (entry != null) {
            payloadsByKey.remove(entry.key(), entry.payload());
            addUsage(entry.payload(), -1);
            deleteFile(getPath(attemptId));
        }
    }

    private void addUsage(Payload payload, int sign) {
        if (payload.content() == null) {
            diskBytes += sign * payload.byteCount();
        } else {
            memoryBytes += sign * payload.byteCount();
        }
    }

    /** Returns the segment's checksum. */
    private int appendSegment(long attemptId, byte[] segment) {
        try {
            Files.write(getPath(attemptId), segment, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            return Checksums.computeCrc32c(segment);
        } catch (IOException e) {
            deleteFile(getPath(attemptId));
            throw createIoError(e);
        }
    }

    private Path getPath(long attemptId) {
        return directory.resolve(Long.toHexString(attemptId));
    }

    private CarpoolException createIoError(IOException cause) {
        return new CarpoolException(ErrorCode.IO_ERROR, "Cannot write spool %s: %s".formatted(directory, cause), cause);
    }

    private static void deleteFile(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("Cannot delete spool file {}: {}", path, e.toString());
        }
    }

    private final class Writer {
        private final long attemptId;
        private final List<Integer> checksums = new ArrayList<>();
        private final ByteArrayOutputStream segment = new ByteArrayOutputStream();
        private long byteCount;

        Writer(long attemptId) {
            this.attemptId = attemptId;
        }

        void write(byte[] bytes) {
            byteCount += bytes.length;
            if (byteCount > limits.maxPayloadBytes()) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "A transfer from one site exceeds transfer.max_mib=%d"
                                .formatted(limits.maxPayloadBytes() >> 20));
            }
            for (int offset = 0; offset < bytes.length; ) {
                if (segment.size() == SEGMENT_BYTES) {
                    flushSegment();
                }
                int length = Math.min(bytes.length - offset, SEGMENT_BYTES - segment.size());
                segment.write(bytes, offset, length);
                offset += length;
            }
        }

        Payload finish() {
            if (checksums.isEmpty()) {
                return new Payload(attemptId, byteCount, segment.toByteArray(), List.of());
            }
            flushSegment();
            return new Payload(attemptId, byteCount, null, List.copyOf(checksums));
        }

        private void flushSegment() {
            checksums.add(appendSegment(attemptId, segment.toByteArray()));
            segment.reset();
        }
    }
}
