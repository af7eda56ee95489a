package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The DuckDB table with the cells of one definition: the segment id, the site id, then the columns of {@link Cells}.
 * Rows are only appended, and a reader selects them by segment, so it sees a segment whole or not at all. Methods that
 * run statements belong on a worker thread.
 */
final class CellTable {
    static final Column SEGMENT = new Column("$segment", SqlType.BIGINT);
    static final String SEGMENT_SQL = SqlText.quoteIdentifier(SEGMENT.name());
    static final String SITE_SQL = SqlText.quoteIdentifier(Cells.SITE.name());

    /** The widest decimal that DuckDB backs with 64 bits. */
    private static final int NARROW_PRECISION = 18;

    private static final int MIN_SORTED_ROWS = 50_000;
    private static final int MIN_TRANSCODED_ROWS = 400_000;
    private static final int ESTIMATED_BYTES_PER_VALUE = 2;

    final String name;
    final AggregateDefinition definition;
    final @Nullable Column dateKey;

    private final Database database;
    private final List<Column> wideColumns;

    /** Inserts share it, and statements that replace the table hold it alone. Readers rely on DuckDB's snapshots. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private volatile boolean isCreated;
    private volatile boolean isWide;
    private volatile IntRanges dateSpan = IntRanges.EMPTY;
    private boolean isDropped;

    CellTable(StoreContext context, AggregateDefinition definition, @Nullable Column dateKey) {
        this.name = StoreContext.SCHEMA + ".cells_" + context.sequence.incrementAndGet();
        this.definition = definition;
        this.dateKey = dateKey;
        this.database = context.database;
        this.wideColumns = Stream.concat(Stream.of(SEGMENT, Cells.SITE), Cells.getColumns(definition).stream())
                .toList();
    }

    static String toSegmentPredicateSql(Collection<Long> ids) {
        return ids.isEmpty()
                ? "false"
                : "%1$s BETWEEN %2$d AND %3$d AND %1$s IN (%4$s)"
                        .formatted(SEGMENT_SQL, Collections.min(ids), Collections.max(ids), joinIds(ids));
    }

    static String joinIds(Collection<Long> ids) {
        return ids.stream().map(Object::toString).collect(Collectors.joining(", "));
    }

    /** Returns the columns at their SQL types. Sums are stored narrower until one does not fit. */
    List<Column> getColumns() {
        return wideColumns;
    }

    /** Inserts chunks with the columns of {@link Cells}, each part labelled with a segment id and a site id. */
    void load(List<ChunkScan.Part> parts) {
        long rowCount = parts.stream()
                .mapToLong(part -> ChunkCodec.getRowCount(part.chunks()))
                .sum();
        List<ChunkScan.Part> fastParts = rowCount < MIN_TRANSCODED_ROWS
                ? parts
                : parts.stream().map(CellTable::transcode).toList();
        write(() -> {
            try (ChunkScan scan = ChunkScan.openParts(getStoredColumns(), fastParts)) {
                executeInsert("FROM " + scan.getRelationSql(), rowCount);
            }
        });
    }

    /** Inserts the result of a SELECT with this table's columns. */
    void insert(String selectSql, long estimatedRowCount) {
        write(() -> executeInsert(selectSql, estimatedRowCount));
    }

    /** Returns the segments with the number of rows that they have in this table. */
    List<Segment> countRows(List<Segment> segments) {
        Map<Long, Long> rowCounts = new HashMap<>();
        database.query(
                        "SELECT %s, count(*) FROM %s WHERE %s GROUP BY 1"
                                .formatted(SEGMENT_SQL, name, toSegmentPredicateSql(Segment.getIds(segments))),
                        row -> Map.entry(row.getLong(1), row.getLong(2)))
                .forEach(entry -> rowCounts.put(entry.getKey(), entry.getValue()));
        return segments.stream()
                .map(segment -> segment.withRowCount(rowCounts.getOrDefault(segment.id(), 0L)))
                .toList();
    }

    /** Rewrites the table without some segments, since DuckDB does not reclaim the space of scattered deleted rows. */
    void removeSegments(Collection<Long> ids) {
        lock.writeLock().lock();
        try {
            if (isCreated && !isDropped) {
                database.execute("CREATE OR REPLACE TABLE %1$s AS FROM %1$s WHERE %2$s NOT IN (SELECT unnest([%3$s]))"
                        .formatted(name, SEGMENT_SQL, joinIds(ids)));
            }
        } finally {
            lock.writeLock().unlock();
        }
    }

    void drop() {
        lock.writeLock().lock();
        try {
            isDropped = true;
            if (isCreated) {
                database.execute("DROP TABLE IF EXISTS " + name);
            }
        } finally {
            lock.writeLock().unlock();
        }
    }

    long estimateBytes(long rowCount) {
        return rowCount * (wideColumns.size() - 2) * ESTIMATED_BYTES_PER_VALUE;
    }

    /** Estimates how many rows of some segments have one of the dates. */
    long estimateRows(List<Segment> segments, IntRanges dates) {
        IntRanges span = dateSpan;
        double rowCount = 0;
        for (Segment segment : segments) {
            IntRanges segmentDates = segment.dates().intersect(span);
            rowCount += segmentDates.isEmpty()
                    ? segment.rowCount()
                    : (double) segment.rowCount()
                            * segmentDates.intersect(dates).getSize()
                            / segmentDates.getSize();
        }
        return (long) rowCount;
    }

    /** Runs the slow decoder on all cores, and outside the transaction, which would hold back a checkpoint. */
    private static ChunkScan.Part transcode(ChunkScan.Part part) {
        return new ChunkScan.Part(
                part.labels(),
                part.chunks().parallelStream().map(ChunkCodec::toFastChunk).toList());
    }

    private void executeInsert(String selectSql, long rowCount) {
        // Queries select sites and date ranges, so large segments are clustered by both.
        boolean isSorted = dateKey != null && rowCount >= MIN_SORTED_ROWS;
        String order = isSorted ? " ORDER BY 1, " + (wideColumns.indexOf(dateKey) + 1) : "";
        database.execute("INSERT INTO %s FROM (%s)%s".formatted(name, selectSql, order));
        if (dateKey != null && isSorted) {
            dateSpan = database.query(
                            "SELECT min(%1$s) - DATE '1970-01-01', max(%1$s) - DATE '1970-01-01' FROM %2$s"
                                    .formatted(dateKey.name(), name),
                            row -> IntRanges.range((int) row.getLong(1), (int) row.getLong(2) + 1))
                    .getFirst();
        }
    }

    private void write(Runnable insert) {
        if (!isCreated) {
            create(false);
        }
        boolean wasWide;
        lock.readLock().lock();
        try {
            wasWide = isWide;
            try {
                insert.run();
                return;
            } catch (CarpoolException e) {
                if (wasWide || e.getCode() != ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE) {
                    throw e;
                }
            }
        } finally {
            lock.readLock().unlock();
        }
        create(true);
        write(insert);
    }

    private void create(boolean shouldBeWide) {
        lock.writeLock().lock();
        try {
            if (!isDropped && !(isCreated && (isWide || !shouldBeWide))) {
                String outputs = (shouldBeWide ? wideColumns : getStoredColumns())
                        .stream()
                                .map(column -> "CAST(%s AS %s) AS %s"
                                        .formatted(
                                                isCreated ? SqlText.quoteIdentifier(column.name()) : "NULL",
                                                column.type().getDuckDbType(),
                                                SqlText.quoteIdentifier(column.name())))
                                .collect(Collectors.joining(", "));
                database.execute("CREATE OR REPLACE TABLE %s AS SELECT %s %s"
                        .formatted(name, outputs, isCreated ? "FROM " + name : "LIMIT 0"));
                isWide = shouldBeWide;
                isCreated = true;
            }
        } finally {
            lock.writeLock().unlock();
        }
    }

    private List<Column> getStoredColumns() {
        List<Column> columns = new ArrayList<>(wideColumns);
        int firstMeasure = columns.size() - definition.measures().size();
        for (int index = firstMeasure; index < columns.size() && !isWide; index++) {
            Column column = columns.get(index);
            if (definition.measures().get(index - firstMeasure).kind() == Measure.Kind.SUM
                    && column.type().scale() < NARROW_PRECISION) {
                columns.set(
                        index,
                        new Column(
                                column.name(),
                                SqlType.numeric(NARROW_PRECISION, column.type().scale())));
            }
        }
        return columns;
    }
}
