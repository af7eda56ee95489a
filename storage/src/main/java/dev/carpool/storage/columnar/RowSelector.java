package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.AggregationPlan.KeyPart;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Narrows a block to the few rows that can pass a plan's filters, so that a scan decodes and reads no others. */
final class RowSelector {
    /** Reading one row of a column costs about as much as decoding this many in sequence. */
    private static final int ROWS_PER_SELECTED_ROW = 24;

    /** A filter is abandoned once it has accepted this many more rows than its share. */
    private static final int MAX_EXCESS_ROWS = 128;

    /** Rows that have been found by their keys are worth selecting up to this share, since the filter then reads no others. */
    private static final int ROWS_PER_FOUND_ROW = 12;

    private static final int MIN_ROWS = 4096;

    private final AggregationPlan plan;
    private final List<Restriction> restrictions;

    /** The source's row for each row of the narrowed block; null if that has all rows. */
    int @Nullable [] selectedRows;

    RowSelector(AggregationPlan plan, List<Restriction> furtherRestrictions) {
        this.plan = plan;
        restrictions = furtherRestrictions.isEmpty()
                ? plan.steps.restrictions()
                : Stream.concat(plan.steps.restrictions().stream(), furtherRestrictions.stream())
                        .toList();
    }

    /** Returns a block that has all accepted rows on some dates, or null if there are none. */
    @Nullable
    Block narrowBlock(Block block, IntRanges dates) {
        for (Restriction restriction : restrictions) {
            if (!restriction.mayMatch(block)) {
                return null;
            }
        }
        if (block.getRowCount() < MIN_ROWS || (plan.rollup.predicate().isEmpty() && restrictions.isEmpty())) {
            return block;
        }
        for (Restriction restriction : restrictions) {
            ValueBounds bounds = block.findBounds(restriction.name());
            if (bounds != null && restriction.estimateShare(bounds) * ROWS_PER_FOUND_ROW <= 1) {
                int[] rows = block.findFewRows(restriction.name(), restriction.values());
                if (rows != null && rows.length <= block.getRowCount() / ROWS_PER_FOUND_ROW) {
                    return selectRows(block, rows);
                }
            }
        }
        return filterBeforeDecoding(block, dates);
    }

    /** Tries each filter that does not itself read every column that remains to be decoded. */
    private @Nullable Block filterBeforeDecoding(Block block, IntRanges dates) {
        List<ColumnForm> inputs = plan.steps.inputs();
        BitSet undecoded = new BitSet();
        BitSet constants = new BitSet();
        for (int index = 0; index < inputs.size(); index++) {
            constants.set(index, plan.layout.isConstant(inputs.get(index).name()));
            undecoded.set(index, !constants.get(index) && !block.isDecoded(inputs.get(index)));
        }
        if (undecoded.isEmpty()) {
            return block;
        }
        ScanCursor cursor = new ScanCursor(inputs.size(), plan.tables);
        Map<ColumnForm, PackedColumn> decoded = new HashMap<>();
        for (KeyPart part : plan.steps.parts()) {
            BitSet operands = new BitSet();
            part.codes().collectInputs(operands);
            if (part.map().hasConjuncts()
                    && !operands.intersects(constants)
                    && undecoded.stream().anyMatch(index -> !operands.get(index))) {
                operands.stream()
                        .forEach(index -> cursor.columns[index] =
                                decoded.computeIfAbsent(inputs.get(index), form -> plan.readColumn(block, form)));
                int[] rows = findAcceptedRows(part, cursor, block.getDateRuns(), dates);
                if (rows != null) {
                    return selectRows(new PartlyDecodedBlock(block, decoded), rows);
                }
            }
        }
        return new PartlyDecodedBlock(block, decoded);
    }

    /** Returns null unless a filter accepts few rows. */
    private int @Nullable [] findAcceptedRows(KeyPart part, ScanCursor cursor, DateRuns runs, IntRanges dates) {
        double maxCode = part.codes().getMagnitude(cursor);
        BlockScan.verifyNoOverflow(Double.isFinite(maxCode));
        var _ = part.map().getEntries((int) maxCode + 1, plan.tables);
        long[] bitmap = part.codes() instanceof RowFunction.Input(int inputIndex)
                ? plan.indexes.findAcceptedRows(cursor.columns[inputIndex], part.map(), runs.countRows(dates))
                : null;
        bitmap = bitmap != null ? bitmap : RunFilter.findAcceptedRows(part, cursor, runs, dates);
        int[] rows = {};
        int count = 0;
        long[] codes = ScanCursor.borrowVector();
        for (int run = 0; run < runs.getRunCount(); run++) {
            int end = runs.isSelected(run, dates) ? runs.getStart(run + 1) : 0;
            for (int row = runs.getStart(run); row < end; ) {
                row = bitmap != null
                        ? cursor.selectMarkedRows(bitmap, row, end)
                        : cursor.selectFlaggedRows(part.codes(), part.map().getFlags(), codes, row, end);
                if (count + cursor.count > MAX_EXCESS_ROWS + row / ROWS_PER_SELECTED_ROW) {
                    ScanCursor.returnVector(codes);
                    return null;
                }
                rows = count + cursor.count <= rows.length ? rows : Arrays.copyOf(rows, 2 * (count + cursor.count));
                cursor.copyRows(rows, count);
                count += cursor.count;
            }
        }
        ScanCursor.returnVector(codes);
        return Arrays.copyOf(rows, count);
    }

    private @Nullable Block selectRows(Block block, int[] rows) {
        selectedRows = rows;
        return rows.length == 0 ? null : RowRanges.select(block, rows, null).toBlock(block);
    }

    /** A block that keeps the columns that a filter has read. */
    private record PartlyDecodedBlock(Block source, Map<ColumnForm, PackedColumn> columns) implements Block {
        @Override
        public int getSiteId() {
            return source.getSiteId();
        }

        @Override
        public DateRuns getDateRuns() {
            return source.getDateRuns();
        }

        @Override
        public PackedColumn getColumn(ColumnForm form) {
            PackedColumn column = columns.get(form);
            return column != null ? column : source.getColumn(form);
        }

        @Override
        public long[] readRows(ColumnForm form, int[] rows) {
            return columns.containsKey(form) ? Block.super.readRows(form, rows) : source.readRows(form, rows);
        }
    }
}
