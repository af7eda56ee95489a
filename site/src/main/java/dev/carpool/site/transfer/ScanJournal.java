package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts how often the process has ended during each definition's scan, so that a query cannot end a site at every start.
 * After two crashes a definition is a suspect, and suspects run one at a time. After a third it is refused.
 *
 * <p>The file holds the counts as they are if the process ends now. It needs to outlive only the process, so it is not
 * synchronized, and no error of it fails a scan. It is thread-safe.
 */
final class ScanJournal {
    private static final Logger LOG = LoggerFactory.getLogger(ScanJournal.class);
    private static final int SUSPECT_CRASH_COUNT = 2;
    private static final int REFUSED_CRASH_COUNT = 3;
    private static final int ENTRY_BYTES = Long.BYTES + Byte.BYTES;

    /** The counts are forgotten once the process has run for this long. */
    private static final Duration EXPIRY = Duration.ofHours(1);

    private final Path file;
    private final LongSupplier nanoClock;
    private final long startNanos;
    private final Lock suspectLock = new ReentrantLock(true);
    private final Map<Long, Integer> crashCounts = new HashMap<>();
    private final Map<Long, Integer> runningCounts = new HashMap<>();

    ScanJournal(Path file, LongSupplier nanoClock) {
        this.file = file;
        this.nanoClock = nanoClock;
        startNanos = nanoClock.getAsLong();
        try {
            // A write replaces a prefix of the file, whose first entry with a count of 0 ends the list.
            ByteBuffer entries = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
            while (entries.remaining() >= ENTRY_BYTES && entries.get(entries.position() + Long.BYTES) > 0) {
                crashCounts.put(entries.getLong(), (int) entries.get());
            }
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", file, e.toString());
        }
    }

    /** Returns whether a scan must run outside shared passes. */
    boolean isSuspect(long id) {
        return getCrashCount(id) >= SUSPECT_CRASH_COUNT;
    }

    /** Runs the scan of some definitions, or throws PROGRAM_LIMIT_EXCEEDED if one is refused. */
    void runScan(List<Long> ids, Runnable scan) {
        if (ids.stream().anyMatch(id -> getCrashCount(id) >= REFUSED_CRASH_COUNT)) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "The site's process ended %d times during this scan, so it is refused for up to an hour"
                            .formatted(REFUSED_CRASH_COUNT));
        }
        boolean isSuspect = ids.stream().anyMatch(this::isSuspect);
        if (isSuspect) {
            suspectLock.lock();
        }
        try {
            updateRunningCounts(ids, 1);
            scan.run();
        } finally {
            updateRunningCounts(ids, -1);
            if (isSuspect) {
                suspectLock.unlock();
            }
        }
    }

    /** Clears a definition whose scan has completed. */
    synchronized void recordCompletion(long id) {
        crashCounts.remove(id);
    }

    private synchronized int getCrashCount(long id) {
        if (nanoClock.getAsLong() - startNanos > EXPIRY.toNanos()) {
            crashCounts.clear();
        }
        return crashCounts.getOrDefault(id, 0);
    }

    private synchronized void updateRunningCounts(List<Long> ids, int increment) {
        ids.forEach(id ->
                runningCounts.merge(id, increment, (count, _) -> count + increment == 0 ? null : count + increment));
        Map<Long, Integer> counts = new HashMap<>(crashCounts);
        runningCounts.keySet().forEach(id -> counts.merge(id, 1, Integer::sum));
        ByteBuffer entries = ByteBuffer.allocate((counts.size() + 1) * ENTRY_BYTES);
        counts.forEach((id, count) -> entries.putLong(id).put(count.byteValue()));
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
            output.write(entries.array());
        } catch (IOException e) {
            LOG.debug("Cannot write {}: {}", file, e.toString());
        }
    }
}
