package dev.carpool.storage.columnar;

import dev.carpool.core.expression.Expression.Column;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Rows whose columns are those of other blocks, under new names, or constants. It gathers a column when that is first read. */
final class JoinedBlock implements Block {
    private static final int RANGE_ROWS = 4096;

    private final int siteId;
    private final DateRuns dateRuns;
    private final List<Side> sides;
    private final Map<String, Long> constants;
    private final Map<ColumnForm, PackedColumn> columns = new ConcurrentHashMap<>();

    /**
     * The columns from one block.
     *
     * @param storedNames the block's name for each column
     * @param rows the block's row for each row
     */
    private record Side(Block block, Map<String, String> storedNames, RowList rows) {
        String getStoredName(String name) {
            return Objects.requireNonNull(storedNames.get(name));
        }

        ColumnForm getStoredForm(ColumnForm form) {
            return new ColumnForm(getStoredName(form.name()), form.bucket(), form.dictionary());
        }
    }

    /** Row numbers, or all rows if there is no array. */
    static final class RowList {
        static final RowList ALL = new RowList(null);

        private final int @Nullable [] rows;

        RowList(int @Nullable [] rows) {
            this.rows = rows;
        }

        /** Returns the entries at some indexes. */
        int[] selectRows(int[] indexes) {
            if (rows == null) {
                return indexes;
            }
            int[] selected = new int[indexes.length];
            for (int index = 0; index < indexes.length; index++) {
                selected[index] = rows[indexes[index]];
            }
            return selected;
        }
    }

    private JoinedBlock(int siteId, DateRuns dateRuns, List<Side> sides, Map<String, Long> constants) {
        this.siteId = siteId;
        this.dateRuns = dateRuns;
        this.sides = sides;
        this.constants = constants;
    }

    /** Returns all rows of a block, on their dates, with other names for some of its columns. */
    static JoinedBlock renameColumns(int siteId, Block block, List<String> storedNames, List<Column> outputs) {
        Map<String, String> names = new HashMap<>();
        for (int index = 0; index < outputs.size(); index++) {
            names.put(outputs.get(index).name(), storedNames.get(index));
        }
        return new JoinedBlock(siteId, block.getDateRuns(), List.of(new Side(block, names, RowList.ALL)), Map.of());
    }

    /** Returns the rows of several blocks. Its selections share the columns that they gather from those. */
    static JoinedBlock concatenate(int siteId, List<? extends Block> parts, List<Column> outputs) {
        return renameColumns(
                siteId,
                ConcatenatedBlock.concatenate(siteId, List.copyOf(parts)),
                outputs.stream().map(Column::name).toList(),
                outputs);
    }

    /** Returns some rows, in any order and without dates. */
    JoinedBlock selectRows(int[] rows) {
        List<Side> selected = new ArrayList<>(sides.size());
        for (Side side : sides) {
            selected.add(new Side(
                    side.block(), side.storedNames(), new RowList(side.rows().selectRows(rows))));
        }
        return new JoinedBlock(siteId, DateRuns.createUndated(rows.length), selected, constants);
    }

    /** Like {@link #selectRows}, for distinct ascending rows, or null for all. */
    JoinedBlock retainRows(int @Nullable [] rows) {
        return (rows == null || rows.length == getRowCount()) ? this : selectRows(rows);
    }

    /** Adds the columns of a block with as many rows. */
    JoinedBlock addColumns(JoinedBlock other) {
        List<Side> allSides = new ArrayList<>(sides);
        allSides.addAll(other.sides);
        Map<String, Long> allConstants = new HashMap<>(constants);
        allConstants.putAll(other.constants);
        return new JoinedBlock(siteId, dateRuns, allSides, allConstants);
    }

    /** Adds columns that have one number in all rows, or {@link PackedColumn#NULL}. */
    JoinedBlock addConstants(List<Column> outputs, long value) {
        Map<String, Long> allConstants = new HashMap<>(constants);
        outputs.forEach(output -> allConstants.put(output.name(), value));
        JoinedBlock extended = new JoinedBlock(siteId, dateRuns, sides, allConstants);
        extended.columns.putAll(columns);
        return extended;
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
            Side side = findSide(form.name());
            if (side == null) {
                return repeatConstant(form);
            }
            int[] rows = side.rows().rows;
            ColumnForm stored = side.getStoredForm(form);
            return rows == null ? side.block().getColumn(stored) : gatherColumn(side.block(), stored, rows);
        });
    }

    @Override
    public boolean isDecoded(ColumnForm form) {
        Side side = findWholeSide(form.name());
        return side == null || side.block().isDecoded(side.getStoredForm(form));
    }

    @Override
    public long[] readRows(ColumnForm form, int[] rows) {
        Side side = columns.containsKey(form) ? null : findWholeSide(form.name());
        return side == null ? Block.super.readRows(form, rows) : side.block().readRows(side.getStoredForm(form), rows);
    }

    /** The bounds of a selection are those of its block. */
    @Override
    public @Nullable ValueBounds findBounds(String name) {
        Side side = findSide(name);
        return side == null ? null : side.block().findBounds(side.getStoredName(name));
    }

    @Override
    public int @Nullable [] findFewRows(String name, ValueSet values) {
        Side side = findWholeSide(name);
        return side == null ? null : side.block().findFewRows(side.getStoredName(name), values);
    }

    /** Returns null for a constant. */
    private @Nullable Side findSide(String name) {
        for (Side side : sides) {
            if (side.storedNames().containsKey(name)) {
                return side;
            }
        }
        return null;
    }

    /** Returns null unless a column has all rows of its block. */
    private @Nullable Side findWholeSide(String name) {
        Side side = findSide(name);
        return (side != null && side.rows().rows == null) ? side : null;
    }

    private PackedColumn repeatConstant(ColumnForm form) {
        long[] value = {Objects.requireNonNull(constants.get(form.name()), () -> "Unknown column: name=" + form.name())
        };
        if (form.dictionary() != null) {
            form.dictionary().encodeDistinctNumbers(value);
        }
        return PackedColumn.packRanges(
                getRowCount(), ValueBounds.compute(value), form.dictionary(), null, (_, _, _) -> {});
    }

    /** Many rows are gathered in ranges, since an array of all their integers would not fit a core's cache. */
    private static PackedColumn gatherColumn(Block block, ColumnForm form, int[] rows) {
        return (rows.length > RANGE_ROWS && block.isDecoded(form))
                ? block.getColumn(form).selectRows(rows)
                : PackedColumn.pack(
                        rows.length == 0 ? new long[0] : block.readRows(form, rows), form.dictionary(), null);
    }
}
