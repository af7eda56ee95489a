package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentBlock;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A copy of the rows that have some values of one column, such as all lines of some receipts. */
final class ClusterRows {
    /** They fit one block. */
    private static final int MAX_ROW_COUNT = 300_000;

    private final SegmentedTable table;
    private final String name;
    private final ValueSet values;
    private final IntRanges dates;
    private final List<Column> columns;
    private final @Nullable Segment storedRows;

    private ClusterRows(
            SegmentedTable table, Collection<String> columnNames, String name, ValueSet values, IntRanges dates) {
        this.table = table;
        this.name = name;
        this.values = values;
        this.dates = dates;
        columns = table.getSchema().getReadableColumns().stream()
                .filter(column -> !column.name().equals(table.getSchema().siteColumn()))
                .filter(column -> columnNames.contains(column.name())
                        || column.name().equals(name)
                        || table.getSchema().findDateColumn().equals(Optional.of(column)))
                .map(column -> new Column(column.name(), column.type()))
                .toList();
        storedRows = copyRows(table.listSegments(dates), columns, MAX_ROW_COUNT);
    }

    /** Copies the columns that columnNames names, the one that selects the rows, and the date, unless the rows are many. */
    static Optional<ClusterRows> find(
            SegmentedTable table, Collection<String> columnNames, String name, ValueSet values, IntRanges dates) {
        return Optional.of(new ClusterRows(table, columnNames, name, values, dates))
                .filter(rows -> rows.storedRows != null);
    }

    SiteRows readRows(long version) {
        Segment changes = table.getReplica()
                .findChanges(table.getSchema(), version)
                .map(all -> copyRows(
                        List.of(all),
                        Stream.concat(columns.stream(), Stream.of(Segment.WEIGHT))
                                .toList(),
                        Integer.MAX_VALUE))
                .filter(selected -> selected.getRowCount() > 0)
                .orElse(null);
        return new SiteRows(List.of(Objects.requireNonNull(storedRows)), changes, dates);
    }

    /** Returns null if the rows exceed maxRowCount. */
    private @Nullable Segment copyRows(List<Segment> segments, List<Column> copiedColumns, int maxRowCount) {
        long rowCount = 0;
        SegmentWriter writer = new SegmentWriter(copiedColumns, table.getSchema());
        BlockLayout layout = new BlockLayout(copiedColumns, Set.of(), null);
        for (Segment segment : segments) {
            for (int index = 0; index < segment.getBlockCount(); index++) {
                if (segment.getDateRuns(index).countRows(dates) == 0) {
                    continue;
                }
                Block rows = new SegmentBlock(0, segment, index).selectKeys(name, values, null);
                rowCount += rows.getRowCount();
                if (rowCount > maxRowCount) {
                    return null;
                }
                if (rows.getRowCount() > 0) {
                    writer.add(new ColumnBatch(
                            rows.getRowCount(),
                            copiedColumns.stream()
                                    .map(column -> rows.getColumn(layout.getIdentityForm(column))
                                            .toVector(rows.getRowCount()))
                                    .toList()));
                }
            }
        }
        return writer.finish();
    }
}
