package dev.carpool.storage.columnar;

import dev.carpool.core.expression.Expression.Column;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Undated rows whose columns are those of other blocks, under new names. It gathers a column when that is first read. */
final class JoinedBlock implements Block {
    private static final int RANGE_ROWS = 4096;

    private final int siteId;
    private final DateRuns dateRuns;
    private final List<Side> sides;
    private final Map<ColumnForm, PackedColumn> columns = new ConcurrentHashMap<>();

    /**
     * The columns from one block.
     *
     * @param storedNames the block's name for each column
     * @param rows the block's row for each row, or -1 where the columns are NULL
     */
    record Side(Block block, Map<String, String> storedNames, RowList rows) {}

    /** Row numbers, or all rows if there is no array. */
    static final class RowList {
        static final RowList ALL = new RowList(null);

        private final int @Nullable [] rows;

        RowList(int @Nullable [] rows) {
            this.rows = rows;
        }

        /** Returns the entries at some indexes, and -1 for the index -1. */
        int[] selectRows(int[] indexes) {
            if (rows == null) {
                return indexes;
            }
            int[] selected = new int[indexes.length];
            for (int index = 0; index < indexes.length; index++) {
                selected[index] = indexes[index] < 0 ? -1 : rows[indexes[index]];
            }
            return selected;
        }
    }

    private JoinedBlock(int siteId, int rowCount, List<Side> sides) {
        this.siteId = siteId;
        this.sides = sides;
        dateRuns = DateRuns.createUndated(rowCount);
    }

    /** Returns all rows of a block, with other names for some of its columns. */
    static JoinedBlock renameColumns(int siteId, Block block, List<String> storedNames, List<Column> outputs) {
        Map<String, String> names = new HashMap<>();
        for (int index = 0; index < outputs.size(); index++) {
            names.put(outputs.get(index).name(), storedNames.get(index));
        }
        return new JoinedBlock(siteId, block.getRowCount(), List.of(new Side(block, names, RowList.ALL)));
    }

    /** Returns some rows, in which -1 stands for a row of NULLs. */
    JoinedBlock selectRows(int[] rows) {
        return new JoinedBlock(
                siteId,
                rows.length,
                sides.stream()
                        .map(side -> new Side(
                                side.block(),
                                side.storedNames(),
                                new RowList(side.rows().selectRows(rows))))
                        .toList());
    }

    /** Adds the columns of a block with as many rows. */
    JoinedBlock addColumns(JoinedBlock other) {
        return new JoinedBlock(
                siteId,
                getRowCount(),
                Stream.concat(sides.stream(), other.sides.stream()).toList());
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
        return columns.computeIfAbsent(form, _ -> {
            Side side = sides.stream()
                    .filter(candidate -> candidate.storedNames().containsKey(form.name()))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("Unknown column: name=" + form.name()));
            ColumnForm stored = new ColumnForm(
                    Objects.requireNonNull(side.storedNames().get(form.name())), form.bucket(), form.dictionary());
            int[] rows = side.rows().rows;
            return rows == null ? side.block().getColumn(stored) : gatherColumn(side.block(), stored, rows);
        });
    }

    /** Many rows are gathered in ranges, since an array of all their integers would not fit a core's cache. */
    private static PackedColumn gatherColumn(Block block, ColumnForm form, int[] rows) {
        int[] sizes = IntStream.iterate(0, start -> start < rows.length, start -> start + RANGE_ROWS)
                .map(start -> Math.min(RANGE_ROWS, rows.length - start))
                .toArray();
        if (sizes.length <= 1 || !block.isDecoded(form)) {
            return PackedColumn.pack(readNullableRows(block, form, rows), form.dictionary(), null);
        }
        return PackedColumn.concatenate(
                IntStream.range(0, sizes.length)
                        .mapToObj(range -> PackedColumn.pack(
                                readNullableRows(
                                        block,
                                        form,
                                        Arrays.copyOfRange(
                                                rows, range * RANGE_ROWS, range * RANGE_ROWS + sizes[range])),
                                form.dictionary(),
                                null))
                        .toList(),
                sizes,
                form.dictionary());
    }

    private static long[] readNullableRows(Block block, ColumnForm form, int[] rows) {
        int[] presentRows = new int[rows.length];
        int count = 0;
        for (int row : rows) {
            presentRows[count] = row;
            count += ~row >>> (Integer.SIZE - 1);
        }
        if (count == rows.length) {
            return count == 0 ? new long[0] : block.readRows(form, rows);
        }
        long[] nullValue = {PackedColumn.NULL};
        if (form.dictionary() != null) {
            form.dictionary().encodeDistinctNumbers(nullValue);
        }
        long[] values = count == 0
                ? new long[rows.length]
                : Arrays.copyOf(block.readRows(form, Arrays.copyOf(presentRows, count)), rows.length);
        for (int index = rows.length - 1; index >= 0; index--) {
            values[index] = rows[index] < 0 ? nullValue[0] : values[--count];
        }
        return values;
    }
}
