package dev.carpool.site.segment;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the current {@link SegmentedTable} of one table, and keeps its log equal to the store's history. It is thread-safe. */
final class TableHolder {
    private static final Logger LOG = LoggerFactory.getLogger(TableHolder.class);

    final TableFiles files;

    private final Database database;
    private final VersionedStore store;
    private final SegmentLimits limits;
    private final AtomicBoolean needsMaintenance = new AtomicBoolean();
    private volatile @Nullable SegmentedTable current;

    /** The dates whose changes up to a version the log has lost, for a partition that is being built from before it. */
    private final NavigableMap<Long, IntRanges> lostDatesByVersion = new TreeMap<>();

    /** The changes after any earlier version are known to exceed the log. */
    private long minLogStartVersion;

    TableHolder(Database database, VersionedStore store, TableFiles files, SegmentLimits limits) {
        this.database = database;
        this.store = store;
        this.files = files;
        this.limits = limits;
    }

    /** Returns the table as it was last used, without blocking. */
    Optional<SegmentedTable> findCurrent() {
        return Optional.ofNullable(current);
    }

    /**
     * Returns the table with a log that is complete between two versions, unless those changes are too many.
     *
     * @param reader pins earlierVersion, and has the identity's incarnation
     */
    Optional<SegmentedTable> openTable(
            StoreReader reader, TableIdentity identity, TableSchema schema, long earlierVersion, long laterVersion) {
        long headVersion = Math.min(laterVersion, reader.getAppliedVersion());
        SegmentedTable table = current;
        if (table != null
                && table.identity.equals(identity)
                && table.headVersion >= headVersion
                && table.getLogStartVersion() <= earlierVersion) {
            return Optional.of(table);
        }
        synchronized (this) {
            SegmentedTable previous = loadTable(reader, identity, schema);
            table = advanceLog(reader, previous, headVersion);
            if (!previous.equals(current)
                    || !table.getDates().equals(previous.getDates())
                    || TableMaintenance.isLogLarge(table, limits)) {
                needsMaintenance.set(true);
            }
            current = table;
            if (table.getLogStartVersion() > earlierVersion) {
                table = extendLog(reader, table, earlierVersion);
                current = table;
            }
            return Optional.of(table).filter(opened -> opened.getLogStartVersion() <= earlierVersion);
        }
    }

    /** Returns true once after {@link #openTable} has dropped partitions or made the log large. */
    boolean takeMaintenanceRequest() {
        return needsMaintenance.getAndSet(false);
    }

    /** Replaces the table by a function of it, unless its identity has changed. */
    synchronized void updateTable(TableIdentity identity, UnaryOperator<SegmentedTable> update) {
        if (current != null && current.identity.equals(identity)) {
            current = update.apply(current);
        }
    }

    /** Adds partitions at the head version of a source, except those whose later changes the log has lost. */
    synchronized void installPartitions(SegmentedTable source, List<Partition> built) {
        lostDatesByVersion.headMap(source.headVersion, true).clear();
        IntRanges lostDates = lostDatesByVersion.values().stream().reduce(IntRanges.EMPTY, IntRanges::union);
        if (!built.isEmpty()) {
            updateTable(source.identity, table -> {
                DateHistogram changes = table.countChangesAfter(source.headVersion);
                return table.putPartitions(built.stream()
                        .filter(partition -> !partition.getDates().intersects(lostDates))
                        .map(partition -> partition.addChanges(changes.countRows(partition.getDates())))
                        .toList());
            });
        }
    }

    /** Removes the partitions with a checksum error, or everything if a read of {@code damaged} has found none in them. */
    synchronized void discardDamaged(SegmentedTable damaged) {
        updateTable(damaged.identity, table -> {
            if (damaged.streamSegments().anyMatch(Segment::isCorrupt)
                    && table.getLog().chunks().stream().noneMatch(Segment::isCorrupt)) {
                return table.removePartitions(
                        partition -> partition.streamSegments().anyMatch(Segment::isCorrupt));
            }
            lostDatesByVersion.put(table.headVersion, IntRanges.ALL);
            return table.clear();
        });
    }

    /** The first call reads the files. A later one starts from nothing if the identity has changed. */
    private SegmentedTable loadTable(StoreReader reader, TableIdentity identity, TableSchema schema) {
        SegmentedTable table =
                current != null ? current : files.loadTable(identity, schema).orElse(null);
        if (table != null && table.identity.equals(identity)) {
            return table;
        }
        minLogStartVersion = 0;
        // A build may still be running for an earlier table with this identity.
        lostDatesByVersion.put(reader.getAppliedVersion(), IntRanges.ALL);
        return SegmentedTable.createEmpty(identity, schema, reader.getAppliedVersion());
    }

    private SegmentedTable advanceLog(StoreReader reader, SegmentedTable table, long version) {
        String name = table.identity.table();
        if (version <= table.headVersion || reader.getLastChangeVersion(name) <= table.headVersion) {
            return table.withHeadVersion(version);
        }
        try (StoreReader history = store.openReader(table.headVersion)) {
            long freeBytes = limits.logBytes() - table.getLog().getDecodedBytes();
            Optional<List<ColumnBatch>> rows = readChanges(history, table, table.headVersion, version, freeBytes);
            if (rows.isPresent()) {
                return table.appendChanges(version, rows.get());
            }
            return skipChanges(
                    table,
                    version,
                    history.findChangedDates(table.headVersion, version).getOrDefault(name, IntRanges.ALL));
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            LOG.info("Discarding the segments of table={}, which the history no longer reaches", name);
            return skipChanges(table, version, IntRanges.ALL);
        }
    }

    private SegmentedTable skipChanges(SegmentedTable table, long version, IntRanges changedDates) {
        minLogStartVersion = version;
        lostDatesByVersion.put(version, changedDates);
        return table.skipChanges(version, changedDates);
    }

    private SegmentedTable extendLog(StoreReader reader, SegmentedTable table, long version) {
        if (version < minLogStartVersion) {
            return table;
        }
        Optional<List<ColumnBatch>> rows =
                readChanges(reader, table, version, table.headVersion, limits.logBytes() / 2);
        if (rows.isEmpty()) {
            minLogStartVersion = version + 1;
        }
        return rows.map(batches -> table.replaceChangesAfter(version, batches)).orElse(table);
    }

    /** Returns rows for the log, or nothing if they exceed maxBytes. */
    private Optional<List<ColumnBatch>> readChanges(
            StoreReader reader, SegmentedTable table, long fromVersion, long toVersion, long maxBytes) {
        List<Column> columns = Stream.concat(
                        Stream.of(HistoryTable.VERSION, Segment.WEIGHT), table.identity.columns().stream())
                .toList();
        String sql = "SELECT %s FROM %s"
                .formatted(
                        columns.stream()
                                .map(column -> SqlText.quoteIdentifier(column.name()))
                                .collect(Collectors.joining(", ")),
                        reader.getChangesSql(table.identity.table(), fromVersion, toVersion));
        List<ColumnBatch> batches = new ArrayList<>();
        AtomicLong byteCount = new AtomicLong();
        try {
            database.run(connection -> ChunkIo.exportBatches(
                    connection, sql, columns.stream().map(Column::type).toList(), batch -> {
                        if (byteCount.addAndGet(batch.getDecodedBytes()) > maxBytes) {
                            throw new CarpoolException(
                                    ErrorCode.PROGRAM_LIMIT_EXCEEDED, "The changes exceed max_bytes=" + maxBytes);
                        }
                        PartitionBuilder.STREAMED_ROWS.increment(batch.rowCount());
                        batches.add(batch);
                    }));
            return Optional.of(batches);
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.PROGRAM_LIMIT_EXCEEDED) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
