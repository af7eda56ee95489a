package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Ranges of the rows of some source blocks, which form a new block in their order. It holds no reference to the sources. */
public final class RowRanges implements Sized {
    private static final int FIELD_COUNT = 3;

    /** The source's index, the first row and the row count of each range. */
    private final int[] ranges;

    private final DateRuns dateRuns;

    /** Collects ranges in the order of their dates. */
    static final class Builder {
        private final IntStream.Builder ranges = IntStream.builder();
        private final IntStream.Builder dates = IntStream.builder();
        private final IntStream.Builder starts = IntStream.builder();
        private int rowCount;
        private int lastDate;

        void add(int sourceIndex, int date, int start, int end) {
            if (start < end) {
                if (rowCount == 0 || date != lastDate) {
                    dates.add(date);
                    starts.add(rowCount);
                    lastDate = date;
                }
                ranges.add(sourceIndex).add(start).add(end - start);
                rowCount += end - start;
            }
        }

        RowRanges build(boolean isDated) {
            return new RowRanges(
                    ranges.build().toArray(),
                    isDated
                            ? new DateRuns(
                                    dates.build().toArray(),
                                    starts.add(rowCount).build().toArray())
                            : DateRuns.createUndated(rowCount));
        }
    }

    private RowRanges(int[] ranges, DateRuns dateRuns) {
        this.ranges = ranges;
        this.dateRuns = dateRuns;
    }

    /** Selects ascending rows of one block, which may repeat, and the adjacent rows of their dates that equal them in the
     * column of numbers clusterName. */
    public static RowRanges select(Block block, int[] rows, @Nullable String clusterName) {
        PackedColumn cluster = (clusterName == null || rows.length == 0)
                ? null
                : block.getColumn(new ColumnForm(clusterName, null, null));
        DateRuns runs = block.getDateRuns();
        Builder builder = new Builder();
        int run = 0;
        int end = 0;
        int index = 0;
        while (index < rows.length) {
            int row = rows[index];
            while (row >= runs.getStart(run + 1)) {
                end = runs.getStart(++run);
            }
            int start = row;
            while (cluster != null && start > end && cluster.get(start - 1) == cluster.get(row)) {
                start--;
            }
            int runEnd = runs.getStart(run + 1);
            for (end = row; index < rows.length && rows[index] <= end && rows[index] < runEnd; index++) {
                end = Math.max(end, rows[index] + 1);
                while (cluster != null && end < runEnd && cluster.get(end) == cluster.get(end - 1)) {
                    end++;
                }
            }
            builder.add(0, runs.getDate(run), start, end);
        }
        return builder.build(runs.isDated());
    }

    /** Selects one run of one block. */
    public static RowRanges selectRun(DateRuns runs, int run) {
        Builder builder = new Builder();
        builder.add(0, runs.getDate(run), runs.getStart(run), runs.getStart(run + 1));
        return builder.build(runs.isDated());
    }

    static RowRanges selectDates(DateRuns runs, IntRanges dates) {
        Builder builder = new Builder();
        for (int run = 0; run < runs.getRunCount(); run++) {
            builder.add(
                    0,
                    runs.getDate(run),
                    runs.getStart(run),
                    runs.getStart(runs.isSelected(run, dates) ? run + 1 : run));
        }
        return builder.build(runs.isDated());
    }

    public DateRuns getDateRuns() {
        return dateRuns;
    }

    /** Copies one column of the rows. */
    public PackedColumn gatherColumn(List<? extends Block> sources, ColumnForm form) {
        int[] rowCounts = new int[sources.size()];
        for (int index = 0; index < ranges.length; index += FIELD_COUNT) {
            rowCounts[ranges[index]] += ranges[index + 2];
        }
        // Reading all ranges of a source in one loop overlaps their cache misses.
        long[][] sourceValues = new long[sources.size()][];
        Arrays.setAll(
                sourceValues,
                source -> rowCounts[source] == 0
                        ? new long[0]
                        : sources.get(source).readRows(form, listRows(source, rowCounts[source])));
        long[] values = sources.size() == 1 ? sourceValues[0] : interleaveRanges(sourceValues);
        RunBitmap runs = RunBitmap.findRuns(values);
        return PackedColumn.pack(runs == null ? values : runs.selectRunValues(values), form.dictionary(), runs);
    }

    /** Returns these rows of one block. The result keeps the columns that have been read. */
    public Block toBlock(Block source) {
        Map<ColumnForm, PackedColumn> columns = new ConcurrentHashMap<>();
        return new Block() {
            @Override
            public int getSiteId() {
                return source.getSiteId();
            }

            @Override
            public DateRuns getDateRuns() {
                return dateRuns;
            }

            @Override
            public PackedColumn getColumn(ColumnForm form) {
                return columns.computeIfAbsent(form, _ -> gatherColumn(List.of(source), form));
            }
        };
    }

    private int[] listRows(int source, int rowCount) {
        int[] rows = new int[rowCount];
        int count = 0;
        for (int index = 0; index < ranges.length; index += FIELD_COUNT) {
            for (int offset = 0; ranges[index] == source && offset < ranges[index + 2]; offset++) {
                rows[count++] = ranges[index + 1] + offset;
            }
        }
        return rows;
    }

    private long[] interleaveRanges(long[][] sourceValues) {
        long[] values = new long[dateRuns.getRowCount()];
        int[] sourcePositions = new int[sourceValues.length];
        int position = 0;
        for (int index = 0; index < ranges.length; index += FIELD_COUNT) {
            int source = ranges[index];
            System.arraycopy(sourceValues[source], sourcePositions[source], values, position, ranges[index + 2]);
            sourcePositions[source] += ranges[index + 2];
            position += ranges[index + 2];
        }
        return values;
    }

    @Override
    public long getByteCount() {
        return 192 + (long) Integer.BYTES * (ranges.length + 2L * dateRuns.getRunCount());
    }
}
