package dev.carpool.storage.version;

import dev.carpool.core.Checksums;
import dev.carpool.core.MonotonicClock;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the age of the oldest commit above a version, also after a restart without a reboot. It holds marks, each of which states that
 * every commit above its version was made after its time. A mark stays true for ever, so skipping or losing one can
 * overstate an age but never understate it, and the file needs no fsync. It is not thread-safe.
 */
final class CommitTimeline {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitTimeline.class);

    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MAX_MARK_COUNT = 16_384;

    /** The file is a ring of records: format version, version, monotonic time, boot id, and their CRC-32C. */
    private static final int RECORD_BYTES = 32;

    private static final int FORMAT_VERSION = 2;

    private final Path file;
    private final long bootId;
    private final TreeMap<Long, Long> nanosByVersion = new TreeMap<>();
    private int nextRecordIndex;

    CommitTimeline(Path file, long bootId) {
        this.file = file;
        this.bootId = bootId;
        try {
            if (Files.exists(file)) {
                readMarks(ByteBuffer.wrap(Files.readAllBytes(file)));
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot read {}, so the age of earlier commits is unknown: {}", file, e.toString());
        }
    }

    /** Records that every commit above {@code version} is made after {@code nanos}. */
    void addMark(long version, long nanos) {
        Map.Entry<Long, Long> previous = nanosByVersion.floorEntry(version);
        if (previous != null && nanos - previous.getValue() < RESOLUTION_NANOS) {
            return;
        }
        nanosByVersion.put(version, nanos);
        if (nanosByVersion.size() > MAX_MARK_COUNT) {
            nanosByVersion.tailMap(nanosByVersion.firstKey(), false).pollFirstEntry();
        }
        writeMark(version, nanos);
    }

    /** Returns an instant, on System.nanoTime, before which no commit above {@code version} was made. */
    long getCompleteAtNanos(long version) {
        Map.Entry<Long, Long> mark = nanosByVersion.floorEntry(version);
        return mark == null ? System.nanoTime() - MonotonicClock.UNKNOWN_AGE.toNanos() : mark.getValue();
    }

    private void writeMark(long version, long nanos) {
        ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES)
                .putInt(FORMAT_VERSION)
                .putLong(version)
                .putLong(nanos)
                .putLong(bootId);
        record.putInt(computeChecksum(record));
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
            output.seek((long) nextRecordIndex * RECORD_BYTES);
            output.write(record.array());
            nextRecordIndex = (nextRecordIndex + 1) % MAX_MARK_COUNT;
        } catch (IOException e) {
            LOGGER.debug("Cannot write a mark to {}", file, e);
        }
    }

    /** Skips the marks from before a reboot, since no clock has measured the downtime. Format 1 has no boot id. */
    private void readMarks(ByteBuffer records) {
        long nowNanos = System.nanoTime();
        long minAgeNanos = Long.MAX_VALUE;
        for (int index = 0; index < records.limit() / RECORD_BYTES; index++) {
            ByteBuffer record = records.slice(index * RECORD_BYTES, RECORD_BYTES);
            int formatVersion = record.getInt();
            long version = record.getLong();
            long nanos = record.getLong();
            boolean isSameBoot = formatVersion == FORMAT_VERSION && record.getLong() == bootId;
            if (!isSameBoot || record.getInt() != computeChecksum(record)) {
                continue;
            }
            nanosByVersion.merge(version, nanos, (left, right) -> left - right > 0 ? left : right);
            if (nowNanos - nanos < minAgeNanos) {
                minAgeNanos = nowNanos - nanos;
                nextRecordIndex = (index + 1) % MAX_MARK_COUNT;
            }
        }
    }

    private static int computeChecksum(ByteBuffer record) {
        return Checksums.computeCrc32c(record.slice(0, RECORD_BYTES - Integer.BYTES));
    }
}
