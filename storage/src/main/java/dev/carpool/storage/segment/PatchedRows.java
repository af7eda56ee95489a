package dev.carpool.storage.segment;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.ChunkScan.LazyBatch;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of some segments on some dates, after signed changes. */
public final class PatchedRows {
    private final List<String> names;
    private final int dateIndex;
    private final IntRanges dates;
    private final ColumnBatch changedRows;
    private final RowIndex changeIndex;

    /** The net weight of each distinct changed row, at its first occurrence. Each matched row adds 1 to a negative one. */
    private final long[] weights;

    private PatchedRows(@Nullable Segment changes, List<Column> columns, @Nullable String dateName, IntRanges dates) {
        this.dates = dates;
        names = columns.stream().map(Column::name).toList();
        dateIndex = dateName == null ? -1 : names.indexOf(dateName);
        changedRows = changes == null
                ? new ColumnBatch(0, List.of())
                : ColumnBatches.concatenate(readRows(
                        changes,
                        Stream.concat(names.stream(), Stream.of(Segment.WEIGHT.name()))
                                .toList(),
                        dates));
        changeIndex = new RowIndex(columns.stream().map(Column::type).toList(), changedRows);
        weights = new long[changedRows.rowCount()];
        int[] firstRows = changeIndex.findRows(changedRows);
        for (int row = 0; row < weights.length; row++) {
            weights[firstRows[row]] +=
                    ((ColumnVector.Longs) changedRows.columns().getLast()).get(row);
        }
    }

    /**
     * Returns batches that can be read any number of times. Throws DATA_CORRUPTED if a removed row is not there.
     *
     * @param changes has {@link Segment#WEIGHT} and the columns
     * @param columns includes the column dateName, unless that is null
     */
    public static List<LazyBatch> getBatches(
            List<Segment> segments,
            @Nullable Segment changes,
            List<Column> columns,
            @Nullable String dateName,
            IntRanges dates) {
        return new PatchedRows(changes, columns, dateName, dates).applyTo(segments);
    }

    /** Returns the rows of a segment on some dates.  */
    public static List<ColumnBatch> readRows(Segment segment, List<String> names, IntRanges dates) {
        return findBlocks(segment, dates)
                .mapToObj(block -> readBlock(segment, block, names, dates, new BitSet()))
                .toList();
    }

    private List<LazyBatch> applyTo(List<Segment> segments) {
        int[] removals = IntStream.range(0, weights.length)
                .filter(row -> weights[row] < 0)
                .toArray();
        IntRanges removalDates = removals.length == 0
                ? IntRanges.EMPTY
                : dateIndex < 0
                        ? IntRanges.ALL
                        : IntRanges.from(Arrays.stream(removals)
                                .map(row ->
                                        DateRuns.readDate(changedRows.columns().get(dateIndex), row)));
        List<LazyBatch> batches = new ArrayList<>();
        for (Segment segment : segments) {
            findBlocks(segment, dates).forEach(block -> {
                BitSet removed = segment.getDateRuns(block)
                                .getSpan()
                                .intersect(removalDates)
                                .isEmpty()
                        ? new BitSet()
                        : matchRemovals(segment.readBlock(block, names));
                batches.add(new LazyBatch(
                        List.of(),
                        segment.getDateRuns(block).getRowCount(),
                        () -> readBlock(segment, block, names, dates, removed)));
            });
        }
        long missingCount = -Arrays.stream(weights).filter(weight -> weight < 0).sum();
        if (missingCount > 0) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "The changes remove rows that the segments lack: missingCount=" + missingCount);
        }
        int[] insertions = IntStream.range(0, weights.length)
                .flatMap(row -> IntStream.generate(() -> row).limit(weights[row]))
                .toArray();
        if (insertions.length > 0) {
            ColumnBatch inserted = new ColumnBatch(
                            weights.length, changedRows.columns().subList(0, names.size()))
                    .selectRows(insertions);
            batches.add(new LazyBatch(List.of(), insertions.length, () -> inserted));
        }
        return batches;
    }

    private BitSet matchRemovals(ColumnBatch rows) {
        BitSet removed = new BitSet();
        int[] matches = changeIndex.findRows(rows);
        for (int row = 0; row < matches.length; row++) {
            if (matches[row] >= 0 && weights[matches[row]] < 0) {
                weights[matches[row]]++;
                removed.set(row);
            }
        }
        return removed;
    }

    /** A segment may surround the dates without having one of them, and then need not have the columns that are read. */
    private static IntStream findBlocks(Segment segment, IntRanges dates) {
        return IntStream.range(0, segment.getBlockCount())
                .filter(block -> segment.getDateRuns(block).countRows(dates) > 0);
    }

    private static ColumnBatch readBlock(
            Segment segment, int block, List<String> names, IntRanges dates, BitSet removed) {
        ColumnBatch rows = segment.readBlock(block, names);
        DateRuns runs = segment.getDateRuns(block);
        BitSet kept = new BitSet();
        for (int run = 0; run < runs.getRunCount(); run++) {
            kept.set(runs.getStart(run), runs.getStart(run + 1), runs.isSelected(run, dates));
        }
        kept.andNot(removed);
        return kept.cardinality() == rows.rowCount()
                ? rows
                : rows.selectRows(kept.stream().toArray());
    }
}
