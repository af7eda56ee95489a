package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A block whose columns are all on the heap. */
public final class ColumnBlock implements Block, Sized {
    private static final int OVERHEAD_BYTES = 256;
    private static final long HASH_MULTIPLIER = 0xC2B2AE3D27D4EB4FL;

    private final int siteId;
    private final DateRuns dateRuns;
    private final List<String> names;
    private final List<PackedColumn> columns;

    /** The columns that scans have needed in another representation. The map is replaced, never modified. */
    private volatile Map<ColumnForm, PackedColumn> conversions = Map.of();

    ColumnBlock(int siteId, DateRuns dateRuns, List<String> names, List<PackedColumn> columns) {
        this.siteId = siteId;
        this.dateRuns = dateRuns;
        this.names = names;
        this.columns = columns;
    }

    /**
     * Sorts and packs integers, and may modify their arrays.
     *
     * @param dictionaries returns the dictionary of the column with an index, or null for a column of numbers
     * @param dateIndex the index of the date column, or -1
     */
    static ColumnBlock pack(
            int siteId,
            int rowCount,
            List<String> names,
            List<long[]> values,
            IntFunction<@Nullable ValueDictionary> dictionaries,
            int dateIndex) {
        return sortColumns(
                siteId,
                rowCount,
                names,
                IntStream.range(0, names.size())
                        .mapToObj(index -> PackedColumn.pack(values.get(index), dictionaries.apply(index), null))
                        .toList(),
                dateIndex);
    }

    /** Returns a block of columns, sorted by the one with dateIndex unless that is -1. */
    static ColumnBlock sortColumns(
            int siteId, int rowCount, List<String> names, List<PackedColumn> columns, int dateIndex) {
        if (dateIndex < 0) {
            return new ColumnBlock(siteId, DateRuns.createUndated(rowCount), names, columns);
        }
        long[] values = new long[rowCount];
        columns.get(dateIndex).readRange(0, rowCount, values);
        long[] dates = toDates(values, columns.get(dateIndex).dictionary);
        int[] order = RowOrder.findSortedRows(dates);
        return order == null
                ? new ColumnBlock(siteId, DateRuns.of(dates), names, columns)
                : new ColumnBlock(
                        siteId,
                        DateRuns.of(RowOrder.selectValues(dates, order)),
                        names,
                        columns.stream().map(column -> column.selectRows(order)).toList());
    }

    /** Returns each column in the representation in which it was packed, by name. */
    public Map<String, PackedColumn> getStoredColumns() {
        return IntStream.range(0, names.size()).boxed().collect(Collectors.toMap(names::get, columns::get));
    }

    @Override
    public int getSiteId() {
        return siteId;
    }

    @Override
    public DateRuns getDateRuns() {
        return dateRuns;
    }

    @Override
    public PackedColumn getColumn(ColumnForm form) {
        PackedColumn stored = columns.get(names.indexOf(form.name()));
        PackedColumn column = conversions.isEmpty() ? null : conversions.get(form);
        if (column == null) {
            column = form.convert(stored);
            if (!column.equals(stored)) {
                // A concurrent conversion may be lost, which only repeats it.
                Map<ColumnForm, PackedColumn> extended = new HashMap<>(conversions);
                extended.put(form, column);
                conversions = extended;
            }
        }
        return column;
    }

    @Override
    public int[] findRows(String name, ValueSet values) {
        return columns.get(names.indexOf(name)).findRows(values, getRowCount());
    }

    @Override
    public boolean hasEvictedDictionary() {
        return Stream.concat(columns.stream(), conversions.values().stream())
                .anyMatch(PackedColumn::hasEvictedDictionary);
    }

    @Override
    public long getByteCount() {
        long byteCount = OVERHEAD_BYTES + 3L * Integer.BYTES * dateRuns.getRunCount();
        for (PackedColumn column : columns) {
            byteCount += column.getByteCount();
        }
        return byteCount;
    }

    /** Returns the dates of the rows; all dates without a date column. */
    public IntRanges getDates() {
        return IntStream.range(0, dateRuns.getRunCount())
                .mapToObj(dateRuns::getSpan)
                .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns the number of distinct values of a column in about a thousand evenly spaced rows. */
    public int countSampledValues(int columnIndex) {
        return (int) IntStream.iterate(0, row -> row < getRowCount(), row -> row + 1 + getRowCount() / 1000)
                .mapToLong(columns.get(columnIndex)::get)
                .distinct()
                .count();
    }

    /** Divides an undated block by the hash of a column's values, which does not depend on their representation. */
    public List<ColumnBlock> partition(int columnIndex, int partitionCount) {
        long[] partitions = computeHashes(columnIndex);
        int[] sizes = new int[partitionCount];
        for (int row = 0; row < partitions.length; row++) {
            partitions[row] =
                    (((partitions[row] * HASH_MULTIPLIER) >>> Integer.SIZE) * partitionCount) >>> Integer.SIZE;
            sizes[(int) partitions[row]]++;
        }
        int[][] rows = Arrays.stream(sizes).mapToObj(int[]::new).toArray(int[][]::new);
        for (int row = partitions.length - 1; row >= 0; row--) {
            rows[(int) partitions[row]][--sizes[(int) partitions[row]]] = row;
        }
        return Arrays.stream(rows).map(this::selectRows).toList();
    }

    /** Returns each row's number, or the hash of its text. */
    long[] computeHashes(int columnIndex) {
        PackedColumn column = columns.get(columnIndex);
        long[] hashes = column.getStoredValues();
        if (column.dictionary != null) {
            column.dictionary.replaceWithHashes(hashes);
        }
        return hashes;
    }

    /** Returns the rows in an order in which those with equal values of a column are adjacent within each date. */
    public ColumnBlock clusterRows(int columnIndex) {
        long[] dates = new long[getRowCount()];
        for (int run = 0; run < dateRuns.getRunCount(); run++) {
            Arrays.fill(dates, dateRuns.getStart(run), dateRuns.getStart(run + 1), run);
        }
        long[] values = new long[getRowCount()];
        columns.get(columnIndex).readRange(0, values.length, values);
        int[] order = RowOrder.sortRows(
                RowOrder.sortRows(IntStream.range(0, values.length).toArray(), values), dates);
        return new ColumnBlock(
                siteId,
                dateRuns,
                names,
                columns.stream().map(column -> column.selectRows(order)).toList());
    }

    ColumnBlock selectRows(int[] rows) {
        return new ColumnBlock(
                siteId,
                DateRuns.createUndated(rows.length),
                names,
                columns.stream().map(column -> column.selectRows(rows)).toList());
    }

    /** Returns the rows, without the site column. */
    public ColumnBatch toBatch() {
        return new ColumnBatch(
                getRowCount(),
                columns.stream().map(column -> column.toVector(getRowCount())).toList());
    }

    /** Converts the numbers or codes of a date column to {@link DateRanges dates}. */
    static long[] toDates(long[] values, @Nullable ValueDictionary dictionary) {
        long[] dates = new long[values.length];
        for (int row = 0; row < dates.length; row++) {
            if (row > 0 && values[row] == values[row - 1]) {
                dates[row] = dates[row - 1];
            } else if (dictionary != null && !dictionary.hasOnlyNumbers()) {
                dates[row] = DateRuns.readDate(dictionary.decode(new long[] {values[row]}), 0);
            } else {
                long number = dictionary == null ? values[row] : dictionary.getNumbers()[(int) values[row]];
                dates[row] = number == PackedColumn.NULL ? DateRanges.NULL_DATE : DateRanges.toDate(number);
            }
        }
        return dates;
    }
}
