package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the signed rows of one date to the blocks with that date, without copying a column. */
public final class DatePatch {
    private final List<? extends Block> bases;
    private final Block changes;
    private final int date;

    private final long[] weights;

    /** For each base, the rows to remove. */
    private final BitSet[] removedRows;

    /** The rows that replace each base, or nothing where it has not changed. Their sources are the bases, and then the changes. */
    public record Result(List<Optional<RowRanges>> blocks) implements Sized {
        @Override
        public long getByteCount() {
            return 64
                    + blocks.stream()
                            .mapToLong(rows -> rows.map(RowRanges::getByteCount).orElse(8L))
                            .sum();
        }
    }

    private DatePatch(List<? extends Block> bases, Block changes, String weightName) {
        this.bases = bases;
        this.changes = changes;
        date = changes.getDateRuns().getDate(0);
        weights = new long[changes.getRowCount()];
        changes.getColumn(new ColumnForm(weightName, null, null)).readRange(0, weights.length, weights);
        removedRows = Stream.generate(BitSet::new).limit(bases.size()).toArray(BitSet[]::new);
    }

    /**
     * Returns the rows after the changes: those that replace each base, or of one new block without bases.
     *
     * @param bases have the only date of the changes
     * @param forms the columns that identify a removed row. Any column that is read later must be among them.
     * @param clusterName a column of numbers by which the bases are sorted within a date, and the results are to be; or null
     * @throws UnsupportedAggregationException if a removed row is not there
     */
    public static Result apply(
            List<? extends Block> bases,
            Block changes,
            String weightName,
            List<ColumnForm> forms,
            @Nullable String clusterName) {
        DatePatch patch = new DatePatch(bases, changes, weightName);
        ColumnForm cluster = clusterName == null ? null : new ColumnForm(clusterName, null, null);
        patch.findRemovedRows(forms, cluster);
        return patch.mergeInsertions(cluster);
    }

    /**
     * Refines classes of rows by one column after another. A class has removed rows, and the rows of the bases that equal
     * them so far. Once there are only as many candidates as removed rows, the other columns need not be loaded.
     */
    private void findRemovedRows(List<ColumnForm> forms, @Nullable ColumnForm cluster) {
        int[] removals = listChanges(-1);
        if (removals.length == 0) {
            return;
        }
        int[] removalClasses = new int[removals.length];
        long[] keys = cluster == null
                ? new long[] {PackedColumn.NULL}
                : readRows(changes, cluster, removals, removals.length);
        ValueSet keySet = ValueBounds.compute(keys).hasNulls() ? null : ValueSet.of(ColumnVector.Longs.of(keys));
        List<Candidates> candidates = bases.stream()
                .map(base -> new Candidates(
                        base,
                        (cluster == null || keySet == null)
                                ? IntStream.range(getStart(base), getEnd(base)).toArray()
                                : Arrays.stream(base.findRows(cluster.name(), keySet))
                                        .filter(row -> row >= getStart(base) && row < getEnd(base))
                                        .toArray()))
                .toList();
        for (ColumnForm form : forms) {
            if (candidates.stream().mapToInt(rows -> rows.count).sum() <= removals.length) {
                break;
            }
            LongIndex values = new LongIndex();
            LongIndex classes = new LongIndex();
            long[] removedValues = readRows(changes, form, removals, removals.length);
            Arrays.setAll(
                    removalClasses,
                    index -> classes.add(LongIndex.toPairKey(removalClasses[index], values.add(removedValues[index]))));
            candidates.forEach(rows -> rows.refine(form, values, classes));
        }
        int[] missingCounts = new int[removals.length];
        Arrays.stream(removalClasses).forEach(removalClass -> missingCounts[removalClass]++);
        for (int base = 0; base < bases.size(); base++) {
            Candidates rows = candidates.get(base);
            for (int index = 0; index < rows.count; index++) {
                if (missingCounts[rows.classes[index]]-- > 0) {
                    removedRows[base].set(rows.rows[index]);
                }
            }
        }
        if (Arrays.stream(missingCounts).anyMatch(count -> count > 0)) {
            throw new UnsupportedAggregationException("The changes remove a row that the blocks lack: date=" + date);
        }
    }

    /** An inserted row goes to the first base whose last key is not less than its own, or else to the last one. */
    private Result mergeInsertions(@Nullable ColumnForm cluster) {
        int[] insertions = listChanges(1);
        long[] keys = cluster == null
                ? new long[insertions.length]
                : readRows(changes, cluster, insertions, insertions.length);
        int[] order = RowOrder.sortRows(IntStream.range(0, insertions.length).toArray(), keys);
        List<Optional<RowRanges>> blocks = new ArrayList<>();
        int next = 0;
        for (int base = 0; base < Math.max(1, bases.size()); base++) {
            RowRanges.Builder builder = new RowRanges.Builder();
            int firstInsertion = next;
            if (!bases.isEmpty()) {
                int start = getStart(bases.get(base));
                int end = getEnd(bases.get(base));
                PackedColumn baseKeys = (cluster == null || next == order.length)
                        ? null
                        : bases.get(base).getColumn(cluster);
                for (; baseKeys != null && next < order.length && keys[order[next]] <= baseKeys.get(end - 1); next++) {
                    int position = findFirstGreater(baseKeys, start, end, keys[order[next]]);
                    addKeptRows(builder, base, start, position);
                    start = position;
                    builder.add(bases.size(), date, insertions[order[next]], insertions[order[next]] + 1);
                }
                addKeptRows(builder, base, start, end);
            }
            for (; base >= bases.size() - 1 && next < order.length; next++) {
                builder.add(bases.size(), date, insertions[order[next]], insertions[order[next]] + 1);
            }
            boolean isUnchanged = !bases.isEmpty() && next == firstInsertion && removedRows[base].isEmpty();
            blocks.add(
                    isUnchanged
                            ? Optional.empty()
                            : Optional.of(builder.build(changes.getDateRuns().isDated())));
        }
        return new Result(blocks);
    }

    private void addKeptRows(RowRanges.Builder builder, int base, int start, int end) {
        int keptStart = start;
        for (int row = removedRows[base].nextSetBit(start);
                row >= 0 && row < end;
                row = removedRows[base].nextSetBit(row + 1)) {
            builder.add(base, date, keptStart, row);
            keptStart = row + 1;
        }
        builder.add(base, date, keptStart, end);
    }

    /** Returns each row of the changes whose weight has a sign, as often as the weight says. */
    private int[] listChanges(int sign) {
        IntStream.Builder rows = IntStream.builder();
        for (int index = 0; index < weights.length; index++) {
            for (long copy = 0; copy < weights[index] * sign; copy++) {
                rows.add(index);
            }
        }
        return rows.build().toArray();
    }

    private int getStart(Block base) {
        return base.getDateRuns().getStart(base.getDateRuns().findRun(date));
    }

    private int getEnd(Block base) {
        return base.getDateRuns().getStart(base.getDateRuns().findRun(date) + 1);
    }

    private static int findFirstGreater(PackedColumn keys, int start, int end, long key) {
        int low = start;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (keys.get(middle) > key) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static long[] readRows(Block block, ColumnForm form, int[] rows, int count) {
        return block.readRows(form, Arrays.copyOf(rows, count));
    }

    /** The rows of one base that may still be removed, and their classes. */
    private static final class Candidates {
        final Block base;
        final int[] rows;
        final int[] classes;
        int count;

        Candidates(Block base, int[] rows) {
            this.base = base;
            this.rows = rows;
            classes = new int[rows.length];
            count = rows.length;
        }

        void refine(ColumnForm form, LongIndex values, LongIndex refinedClasses) {
            long[] rowValues = count == 0 ? new long[0] : readRows(base, form, rows, count);
            count = 0;
            for (int index = 0; index < rowValues.length; index++) {
                int value = values.findIndex(rowValues[index]);
                int refinedClass =
                        value < 0 ? -1 : refinedClasses.findIndex(LongIndex.toPairKey(classes[index], value));
                if (refinedClass >= 0) {
                    rows[count] = rows[index];
                    classes[count++] = refinedClass;
                }
            }
        }
    }
}
