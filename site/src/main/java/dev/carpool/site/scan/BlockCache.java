package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.site.preaggregate.Preaggregates.OpenAggregateRows;
import dev.carpool.site.scan.BlockFile.StoredBlock;
import dev.carpool.storage.columnar.Block;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The stored aggregate rows of pre-aggregates as packed blocks on disk, which read about ten times faster than DuckDB streams
 * them. Dates are added as they are read, until the cache is full. It is thread-safe.
 */
final class BlockCache implements AutoCloseable {
    private static final int ESTIMATED_VALUE_BYTES = 2;

    /** Each append to a pre-aggregate adds a small block. Loading the aggregate rows again merges them. */
    private static final int MAX_APPEND_COUNT = 512;

    private final Path directory;
    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Map<Long, Entry> entriesById = new ConcurrentHashMap<>();

    /** The stored aggregate rows of some dates of one pre-aggregate, up to a version. Its monitor guards the changing fields. */
    final class Entry {
        final BlockSource source;
        private final long id;
        private final BlockFile file;
        private final List<StoredBlock> blocks = new ArrayList<>();
        private volatile IntRanges dates = IntRanges.EMPTY;
        private volatile int appendCount;
        private long version;

        private Entry(long id, BlockSource source) {
            this.id = id;
            this.source = source;
            this.file = createFile();
        }

        /** Passes on blocks whose rows of some dates add up to the aggregate rows. They may have rows of other dates too. */
        void readBlocks(
                Connection connection, OpenAggregateRows aggregateRows, IntRanges readDates, Consumer<Block> output) {
            Snapshot snapshot = load(connection, aggregateRows, readDates);
            snapshot.blocks().stream()
                    .filter(block -> block.dates().intersects(readDates))
                    .map(file::openBlock)
                    .forEach(output);
            IntRanges missingDates = readDates.subtract(snapshot.dates());
            if (!missingDates.isEmpty()) {
                source.streamBlocks(
                        connection, aggregateRows.getStoredSql(0, snapshot.version(), missingDates), output);
            }
            aggregateRows
                    .findDifferenceSql(snapshot.version(), readDates)
                    .ifPresent(sql -> source.streamBlocks(connection, sql, output));
        }

        /** Catches up with the appended aggregate rows, and adds the missing dates if they fit. */
        synchronized Snapshot load(Connection connection, OpenAggregateRows aggregateRows, IntRanges readDates) {
            if (aggregateRows.getStoredVersion() > version) {
                if (!dates.isEmpty()) {
                    addAggregateRows(
                            connection, aggregateRows.getStoredSql(version, aggregateRows.getStoredVersion(), dates));
                    appendCount++;
                }
                version = aggregateRows.getStoredVersion();
            }
            IntRanges missingDates = readDates.subtract(dates);
            if (!missingDates.isEmpty() && canHold(aggregateRows, readDates)) {
                addAggregateRows(connection, aggregateRows.getStoredSql(0, version, missingDates));
                dates = dates.union(missingDates);
            }
            return new Snapshot(List.copyOf(blocks), dates, version);
        }

        private void addAggregateRows(Connection connection, String aggregateRowsSql) {
            blocks.addAll(file.appendBlocks(output -> source.streamBlocks(connection, aggregateRowsSql, output)));
        }

        /** A pass that still reads the file fails, and its tasks run in SQL. */
        private void drop() {
            entriesById.remove(id, this);
            file.close();
        }
    }

    record Snapshot(List<StoredBlock> blocks, IntRanges dates, long version) {}

    BlockCache(Path directory, long maxBytes) {
        this.directory = directory;
        this.maxBytes = maxBytes;
    }

    Entry getEntry(long preaggregateId, Supplier<BlockSource> sourceFactory) {
        return entriesById.compute(
                preaggregateId,
                (id, entry) -> entry != null && entry.file.isOpen() ? entry : new Entry(id, sourceFactory.get()));
    }

    /** Returns whether some dates of a pre-aggregate are cached, or are estimated to fit. */
    boolean canHold(OpenAggregateRows aggregateRows, IntRanges dates) {
        Entry entry = entriesById.get(aggregateRows.getId());
        IntRanges missingDates = entry == null ? dates : dates.subtract(entry.dates);
        return missingDates.isEmpty()
                || aggregateRows.estimateAggregateRowCount(missingDates)
                                * aggregateRows.getColumns().size()
                        < estimateFreeValueCount();
    }

    /** Returns an empty file, whose size counts towards the cache's limit. */
    BlockFile createFile() {
        return new BlockFile(directory, usedBytes);
    }

    /** The rows of one table get at most a quarter of the cache, since pre-aggregates serve more scans for their size. */
    long estimateFreeValueCount(BlockFile rowFile) {
        return Math.clamp((maxBytes / 4 - rowFile.getByteCount()) / ESTIMATED_VALUE_BYTES, 0, estimateFreeValueCount());
    }

    private long estimateFreeValueCount() {
        return Math.max(0, maxBytes - usedBytes.get()) / ESTIMATED_VALUE_BYTES;
    }

    /** Drops the entries of all other pre-aggregates, and those with many appends. */
    void retainEntries(Collection<Long> preaggregateIds) {
        entriesById.values().stream()
                .filter(entry -> !preaggregateIds.contains(entry.id) || entry.appendCount > MAX_APPEND_COUNT)
                .toList()
                .forEach(Entry::drop);
    }

    @Override
    public void close() {
        retainEntries(List.of());
    }
}
