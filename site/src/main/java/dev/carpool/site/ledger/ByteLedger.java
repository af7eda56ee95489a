package dev.carpool.site.ledger;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.site.ledger.LedgerFile.Entry;
import dev.carpool.site.ledger.LedgerFile.Update;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The socket bytes of a site's links, in total, per transfer and per query. A crash or power loss loses only what was
 * counted after the last {@link #flush}. Counting never waits for the disk.
 */
public final class ByteLedger {
    private static final Logger LOG = LoggerFactory.getLogger(ByteLedger.class);
    private static final int MAX_ENTRY_COUNT = 500_000;

    private final LedgerFile file;
    private final String siteName;
    private final Duration retention;

    /** It ignores jumps of the wall clock, which would expire every entry. */
    private final InstantSource clock;

    private final LinkedHashMap<Long, Entry> entriesByUpdateTime = new LinkedHashMap<>();
    private final LinkedHashMap<Long, Entry> unflushedEntries = new LinkedHashMap<>();
    private long transferBytesSent;
    private long controlBytesSent;
    private long bytesReceived;
    private long nextId = 1;
    private boolean isDirty;

    /** Totals since the data directory was created. */
    public record Totals(long transferBytesSent, long controlBytesSent, long bytesReceived) {}

    /** The bytes of one transfer or, with a null id, of all expired transfers. */
    public record TransferBytes(
            @Nullable String transferId,
            @Nullable Long snapshotVersion,
            @Nullable String destination,
            long bytesSent,
            List<String> queryIds) {}

    /** A query's share of its transfers or, with a null id, the bytes that served no query or have expired. */
    public record QueryBytes(@Nullable String queryId, long bytesSent) {}

    public ByteLedger(Path path, String siteName, Duration retention, InstantSource wallClock, LongSupplier nanoClock) {
        this.file = new LedgerFile(path);
        this.siteName = siteName;
        this.retention = retention;
        Instant startTime = wallClock.instant();
        long startNanos = nanoClock.getAsLong();
        clock = () -> startTime.plusNanos(nanoClock.getAsLong() - startNanos);
        try {
            for (Update update : file.readUpdates()) {
                transferBytesSent = update.totals().transferBytesSent();
                controlBytesSent = update.totals().controlBytesSent();
                bytesReceived = update.totals().bytesReceived();
                nextId = update.nextId();
                update.entries().forEach(entry -> entriesByUpdateTime.putLast(entry.id(), entry));
            }
            if (file.findDamage().isPresent() && nextId == 1) {
                // The lost entries' ids must not name other transfers.
                nextId = clock.millis();
            }
            removeExpiredEntries();
            file.rewrite(new Update(getTotals(), nextId, getEntries()));
        } catch (IOException e) {
            throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot open byte ledger %s: %s".formatted(path, e), e);
        }
    }

    /** Returns the counter of a new transfer's socket bytes. The transfer is listed once it has sent some. */
    public LongConsumer openTransfer(long snapshotVersion, String destination, List<Long> queryIds) {
        return new TransferCounter(snapshotVersion, destination, List.copyOf(queryIds));
    }

    public synchronized void addControlBytes(long byteCount) {
        controlBytesSent += byteCount;
        isDirty = true;
    }

    public synchronized void addReceivedBytes(long byteCount) {
        bytesReceived += byteCount;
        isDirty = true;
    }

    public synchronized Totals getTotals() {
        return new Totals(transferBytesSent, controlBytesSent, bytesReceived);
    }

    /** Returns entries that add up to transferBytesSent. */
    public List<TransferBytes> getTransfers() {
        Update state = getState();
        List<TransferBytes> transfers = new ArrayList<>();
        long expiredBytes = state.totals().transferBytesSent();
        for (Entry entry : state.entries()) {
            transfers.add(new TransferBytes(
                    siteName + "-" + entry.id(),
                    entry.snapshotVersion(),
                    entry.destination(),
                    entry.bytesSent(),
                    entry.queryIds().stream().map(String::valueOf).toList()));
            expiredBytes -= entry.bytesSent();
        }
        if (expiredBytes > 0) {
            transfers.addFirst(new TransferBytes(null, null, null, expiredBytes, List.of()));
        }
        return transfers;
    }

    /** Returns entries that add up to transferBytesSent. */
    public List<QueryBytes> getQueries() {
        Update state = getState();
        Map<Long, Long> bytesByQueryId = new TreeMap<>();
        for (Entry entry : state.entries()) {
            int queryCount = entry.queryIds().size();
            for (int index = 0; index < queryCount; index++) {
                long share = (entry.bytesSent() + index) / queryCount;
                bytesByQueryId.merge(entry.queryIds().get(index), share, Long::sum);
            }
        }
        List<QueryBytes> queries = new ArrayList<>();
        bytesByQueryId.forEach((queryId, bytesSent) -> queries.add(new QueryBytes(queryId.toString(), bytesSent)));
        long unattributedBytes = state.totals().transferBytesSent()
                - queries.stream().mapToLong(QueryBytes::bytesSent).sum();
        if (unattributedBytes > 0) {
            queries.addFirst(new QueryBytes(null, unattributedBytes));
        }
        return queries;
    }

    /** Returns the result of one of the getters once it is on disk, so that a crash cannot take it back. */
    public <T> T readDurably(Supplier<T> getter) {
        T result = getter.get();
        flush();
        return result;
    }

    /** Returns a public description of the damage that the file had when it was opened. */
    public Optional<String> findDamage() {
        return file.findDamage();
    }

    /** Expires old entries and writes what changed. After a write error, the next call writes the whole state. */
    public void flush() {
        synchronized (file) {
            boolean isRewrite = file.isRewriteDue();
            Update update;
            synchronized (this) {
                removeExpiredEntries();
                if (!isDirty && !isRewrite) {
                    return;
                }
                update = isRewrite
                        ? getState()
                        : new Update(getTotals(), nextId, List.copyOf(unflushedEntries.values()));
                unflushedEntries.clear();
                isDirty = false;
            }
            try {
                if (isRewrite) {
                    file.rewrite(update);
                } else {
                    file.append(update);
                }
            } catch (IOException e) {
                LOG.warn("Cannot write the byte ledger: {}", e.toString());
            }
        }
    }

    private synchronized Update getState() {
        return new Update(getTotals(), nextId, getEntries());
    }

    private List<Entry> getEntries() {
        return List.copyOf(entriesByUpdateTime.values());
    }

    private void removeExpiredEntries() {
        long oldestRetainedMs = clock.millis() - retention.toMillis();
        while (!entriesByUpdateTime.isEmpty()
                && (entriesByUpdateTime.size() > MAX_ENTRY_COUNT
                        || entriesByUpdateTime.firstEntry().getValue().updatedAtMs() < oldestRetainedMs)) {
            entriesByUpdateTime.pollFirstEntry();
        }
    }

    private final class TransferCounter implements LongConsumer {
        private final long snapshotVersion;
        private final String destination;
        private final List<Long> queryIds;
        private long id;
        private long bytesSent;

        TransferCounter(long snapshotVersion, String destination, List<Long> queryIds) {
            this.snapshotVersion = snapshotVersion;
            this.destination = destination;
            this.queryIds = queryIds;
        }

        @Override
        public void accept(long byteCount) {
            synchronized (ByteLedger.this) {
                id = id == 0 ? nextId++ : id;
                bytesSent += byteCount;
                transferBytesSent += byteCount;
                Entry entry = new Entry(id, clock.millis(), snapshotVersion, destination, queryIds, bytesSent);
                entriesByUpdateTime.putLast(id, entry);
                unflushedEntries.putLast(id, entry);
                isDirty = true;
            }
        }
    }
}
