package dev.carpool.engine.table;

import dev.carpool.core.IntRanges;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.segment.Segment;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Some columns of all rows that one site's table has on some dates, at one version. */
public final class ColumnSegment {
    private final IntRanges dates;
    private final long version;
    private final Segment rows;
    private final Set<String> columnNames;

    /** Null until the first read. It only guides eviction. */
    private volatile @Nullable Long readNanos;

    public ColumnSegment(IntRanges dates, long version, Segment rows) {
        this.dates = dates;
        this.version = version;
        this.rows = rows;
        this.columnNames = rows.getColumns().stream().map(Column::name).collect(Collectors.toUnmodifiableSet());
    }

    /** Returns a segment that replaces this one or a part of it, and counts as equally recently read. */
    public ColumnSegment createSuccessor(IntRanges newDates, long newVersion, Segment newRows) {
        ColumnSegment successor = new ColumnSegment(newDates, newVersion, newRows);
        successor.readNanos = readNanos;
        return successor;
    }

    public IntRanges getDates() {
        return dates;
    }

    public long getVersion() {
        return version;
    }

    public Segment getRows() {
        return rows;
    }

    public Set<String> getColumnNames() {
        return columnNames;
    }

    public Optional<Long> findReadNanos() {
        return Optional.ofNullable(readNanos);
    }

    public void markRead(Long nanos) {
        readNanos = nanos;
    }
}
