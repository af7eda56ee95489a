package dev.carpool.engine.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnForm;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RowOrder;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Signed rows of several blocks and sites as one block, with the further columns {@link #SITE} and {@link Segment#WEIGHT}.
 * It copies a column at its first use. It is thread-safe.
 */
public final class GatheredBlock implements Block, Sized {
    /** Takes the role of {@link AggregateRows#SITE}, which scans treat as constant in a block. */
    public static final Column SITE = new Column("$row_site", SqlType.INTEGER);

    static final int ESTIMATED_ROW_BYTES = 64;

    private static final ColumnForm SITE_FORM = new ColumnForm(SITE.name(), null, null);
    private static final ColumnForm WEIGHT_FORM = new ColumnForm(Segment.WEIGHT.name(), null, null);

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final DateRuns dateRuns;

    /** A superset of the sites of the rows. */
    private final IntRanges siteIds;

    private final Function<ColumnForm, long[]> loader;
    private final Map<ColumnForm, PackedColumn> columns = new ConcurrentHashMap<>();

    /**
     * Some ascending rows of a block. Each has the weight 1 unless the block has a column of weights.
     *
     * @param columns the block's columns; null if it is a GatheredBlock. Another column reads as 0, so the caller must not
     *     scan the block's dates for it.
     */
    @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
    public record Part(
            Block block, int[] rows, int sign, @Nullable List<Column> columns) {
        public static Part of(GatheredBlock block, int sign) {
            return new Part(block, IntStream.range(0, block.getRowCount()).toArray(), sign, null);
        }

        /** Returns the rows of each value of a column of integers, which is not NULL in any of them. */
        public Map<Long, Part> divideByValue(String name) {
            long[] values = rows.length == 0 ? new long[0] : block.readRows(new ColumnForm(name, null, null), rows);
            Map<Long, IntStream.Builder> builders = new HashMap<>();
            for (int index = 0; index < rows.length; index++) {
                builders.computeIfAbsent(values[index], _ -> IntStream.builder())
                        .add(rows[index]);
            }
            Map<Long, Part> parts = new HashMap<>();
            builders.forEach((value, builder) ->
                    parts.put(value, new Part(block, builder.build().toArray(), sign, columns)));
            return parts;
        }

        private IntRanges getSiteIds() {
            return block instanceof GatheredBlock gathered ? gathered.siteIds : IntRanges.of(block.getSiteId());
        }

        private boolean hasColumn(String name) {
            return columns == null
                    || columns.stream().anyMatch(column -> column.name().equals(name));
        }

        private long[] readValues(ColumnForm form) {
            if (form.equals(WEIGHT_FORM)) {
                long[] weights = hasColumn(form.name()) ? block.readRows(form, rows) : repeatValue(1);
                Arrays.setAll(weights, row -> sign * weights[row]);
                return weights;
            }
            return hasColumn(form.name())
                    ? block.readRows(form, rows)
                    : repeatValue(form.equals(SITE_FORM) ? block.getSiteId() : 0);
        }

        private long[] repeatValue(long value) {
            long[] values = new long[rows.length];
            Arrays.fill(values, value);
            return values;
        }

        private long[] readDates() {
            DateRuns runs = block.getDateRuns();
            long[] dates = new long[rows.length];
            int run = 0;
            for (int index = 0; index < rows.length; index++) {
                while (rows[index] >= runs.getStart(run + 1)) {
                    run++;
                }
                dates[index] = runs.getDate(run);
            }
            return dates;
        }
    }

    /** The rows of a table without a date column get the date 0. */
    public GatheredBlock(List<Part> allParts) {
        List<Part> parts =
                allParts.stream().filter(part -> part.rows().length > 0).toList();
        siteIds = parts.stream().map(Part::getSiteIds).reduce(IntRanges.EMPTY, IntRanges::union);
        long[] dates = concatenate(parts, Part::readDates);
        int[] order = RowOrder.sortRows(IntStream.range(0, dates.length).toArray(), dates);
        dateRuns = DateRuns.of(RowOrder.selectValues(dates, order));
        loader = form -> RowOrder.selectValues(concatenate(parts, part -> part.readValues(form)), order);
    }

    /** Returns the rows whose weight has a sign, with the absolute values of their weights. */
    public GatheredBlock selectBySign(int sign) {
        long[] weights = readColumn(WEIGHT_FORM);
        int[] rows = IntStream.range(0, weights.length)
                .filter(row -> weights[row] * sign > 0)
                .toArray();
        return new GatheredBlock(List.of(new Part(this, rows, sign, null)));
    }

    /** Returns true only if every row has one of some sites. */
    public boolean hasOnlySites(IntRanges selectedSiteIds) {
        return selectedSiteIds.containsAll(siteIds);
    }

    /** Returns the rows of some sites. */
    public GatheredBlock selectSites(IntRanges selectedSiteIds) {
        if (hasOnlySites(selectedSiteIds)) {
            return this;
        }
        long[] rowSites = readColumn(SITE_FORM);
        int[] rows = IntStream.range(0, rowSites.length)
                .filter(row -> selectedSiteIds.contains((int) rowSites[row]))
                .toArray();
        return rows.length == rowSites.length ? this : new GatheredBlock(List.of(new Part(this, rows, 1, null)));
    }

    /** Returns the rows on some dates. */
    public GatheredBlock selectDates(IntRanges dates) {
        int[] rows = IntStream.range(0, dateRuns.getRunCount())
                .filter(run -> dateRuns.isSelected(run, dates))
                .flatMap(run -> IntStream.range(dateRuns.getStart(run), dateRuns.getStart(run + 1)))
                .toArray();
        return new GatheredBlock(List.of(new Part(this, rows, 1, null)));
    }

    /**
     * Returns the rows that remain once each negative row has cancelled those that equal it in its site, its date and
     * some columns. Only those columns of the result are meaningful.
     */
    public GatheredBlock cancelRows(List<ColumnForm> forms) {
        long[] weights = readColumn(WEIGHT_FORM);
        if (Arrays.stream(weights).allMatch(weight -> weight > 0)) {
            return this;
        }
        List<long[]> values = new ArrayList<>(List.of(Part.of(this, 1).readDates(), readColumn(SITE_FORM)));
        forms.forEach(form -> values.add(readColumn(form)));
        long[] hashes = new long[weights.length];
        values.forEach(column ->
                Arrays.setAll(hashes, row -> (Long.rotateLeft(hashes[row], 29) + column[row]) * HASH_MULTIPLIER));
        LongIndex removedHashes = new LongIndex();
        IntStream.range(0, weights.length)
                .filter(row -> weights[row] < 0)
                .forEach(row -> removedHashes.add(hashes[row]));
        Map<List<Long>, Integer> firstRows = new HashMap<>();
        for (int row = 0; row < weights.length; row++) {
            if (removedHashes.findIndex(hashes[row]) >= 0) {
                int current = row;
                Integer firstRow = firstRows.putIfAbsent(
                        values.stream().map(column -> column[current]).toList(), row);
                if (firstRow != null) {
                    weights[firstRow] += weights[row];
                    weights[row] = 0;
                }
            }
        }
        int[] rows = IntStream.range(0, weights.length)
                .filter(row -> weights[row] != 0)
                .toArray();
        GatheredBlock remaining = new GatheredBlock(List.of(new Part(this, rows, 1, null)));
        remaining.columns.put(WEIGHT_FORM, PackedColumn.pack(RowOrder.selectValues(weights, rows), null, null));
        return remaining;
    }

    /** Returns the values that a column of numbers has at each site. */
    public Map<Integer, ValueSet> collectValuesBySite(String name) {
        long[] rowSites = readColumn(SITE_FORM);
        long[] values = readColumn(new ColumnForm(name, null, null));
        Map<Integer, LongStream.Builder> builders = new HashMap<>();
        for (int row = 0; row < values.length; row++) {
            builders.computeIfAbsent((int) rowSites[row], _ -> LongStream.builder())
                    .add(values[row]);
        }
        Map<Integer, ValueSet> sets = new HashMap<>();
        builders.forEach((siteId, builder) -> sets.put(
                siteId, ValueSet.of(ColumnVector.Longs.of(builder.build().toArray()))));
        return sets;
    }

    @Override
    public int getSiteId() {
        return 0;
    }

    @Override
    public DateRuns getDateRuns() {
        return dateRuns;
    }

    @Override
    public PackedColumn getColumn(ColumnForm form) {
        return columns.computeIfAbsent(
                form,
                _ -> form.name().equals(SITE.name())
                        ? form.convert(PackedColumn.pack(loader.apply(SITE_FORM), null, null))
                        : PackedColumn.pack(loader.apply(form), form.dictionary(), null));
    }

    @Override
    public long getByteCount() {
        return (long) ESTIMATED_ROW_BYTES * (getRowCount() + 8);
    }

    private long[] readColumn(ColumnForm form) {
        return readRows(form, IntStream.range(0, getRowCount()).toArray());
    }

    private static long[] concatenate(List<Part> parts, Function<Part, long[]> reader) {
        long[] values =
                new long[parts.stream().mapToInt(part -> part.rows().length).sum()];
        int position = 0;
        for (Part part : parts) {
            System.arraycopy(reader.apply(part), 0, values, position, part.rows().length);
            position += part.rows().length;
        }
        return values;
    }
}
