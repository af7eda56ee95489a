package dev.carpool.storage.version;

import dev.carpool.core.Checksums;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the age of the oldest commit above a version, also after a restart. It holds marks, each of which states that
 * every commit above its version was made after its time. A mark stays true for ever, so skipping or losing one can
 * overstate an age but never understate it, and the file needs no fsync. It is not thread-safe.
 */
final class CommitTimeline {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitTimeline.class);

    /** The age that is reported for a version that precedes every mark. */
    private static final long UNKNOWN_AGE_NANOS = TimeUnit.DAYS.toNanos(1);

    /** The wall clock alone cannot prove that an answer is fresh, so an age that rests on it counts as at least this. */
    private static final long MIN_WALL_CLOCK_AGE_NANOS = TimeUnit.SECONDS.toNanos(61);

    private static final long MAX_CLOCK_DRIFT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MAX_MARK_COUNT = 16_384;

    /** The file is a ring of records: format version, version, monotonic time, wall clock, and their CRC-32C. */
    private static final int RECORD_BYTES = 32;

    private static final int FORMAT_VERSION = 1;

    private final Path file;
    private final LongSupplier wallMicros;
    private final TreeMap<Long, Long> nanosByVersion = new TreeMap<>();
    private int nextRecordIndex;

    CommitTimeline(Path file, LongSupplier wallMicros) {
        this.file = file;
        this.wallMicros = wallMicros;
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
        return mark == null ? System.nanoTime() - UNKNOWN_AGE_NANOS : mark.getValue();
    }

    private void writeMark(long version, long nanos) {
        long ageMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - nanos);
        ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES)
                .putInt(FORMAT_VERSION)
                .putLong(version)
                .putLong(nanos)
                .putLong(wallMicros.getAsLong() - ageMicros);
        record.putInt(computeChecksum(record));
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
            output.seek((long) nextRecordIndex * RECORD_BYTES);
            output.write(record.array());
            nextRecordIndex = (nextRecordIndex + 1) % MAX_MARK_COUNT;
        } catch (IOException e) {
            LOGGER.debug("Cannot write a mark to {}", file, e);
        }
    }

    /** The monotonic clock outlives a process. It agrees with the wall clock unless the machine rebooted or its clock was set. */
    private void readMarks(ByteBuffer records) {
        long nowMicros = wallMicros.getAsLong();
        long nowNanos = System.nanoTime();
        long minWallAgeNanos = Long.MAX_VALUE;
        for (int index = 0; index < records.limit() / RECORD_BYTES; index++) {
            ByteBuffer record = records.slice(index * RECORD_BYTES, RECORD_BYTES);
            if (record.getInt() != FORMAT_VERSION
                    || record.getInt(RECORD_BYTES - Integer.BYTES) != computeChecksum(record)) {
                continue;
            }
            long version = record.getLong();
            long monotonicAgeNanos = nowNanos - record.getLong();
            long wallAgeNanos = TimeUnit.MICROSECONDS.toNanos(nowMicros - record.getLong());
            boolean isExact = Math.abs(wallAgeNanos - monotonicAgeNanos) <= MAX_CLOCK_DRIFT_NANOS;
            long ageNanos = isExact
                    ? monotonicAgeNanos
                    : Math.max(MIN_WALL_CLOCK_AGE_NANOS, Math.max(wallAgeNanos, monotonicAgeNanos));
            nanosByVersion.merge(version, nowNanos - ageNanos, (left, right) -> left - right > 0 ? left : right);
            if (wallAgeNanos < minWallAgeNanos) {
                minWallAgeNanos = wallAgeNanos;
                nextRecordIndex = (index + 1) % MAX_MARK_COUNT;
            }
        }
    }

    private static int computeChecksum(ByteBuffer record) {
        return Checksums.computeCrc32c(record.slice(0, RECORD_BYTES - Integer.BYTES));
    }
}
