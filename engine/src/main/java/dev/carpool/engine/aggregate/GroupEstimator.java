package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.scan.GatheredBlock;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.transport.codec.ColumnVector;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Estimates the number of groups that some dimensions form, from samples of the rows of a period. It is not thread-safe. */
public final class GroupEstimator {
    static final int SAMPLE_ROWS = 32_768;
    private static final int MAX_DIMENSION_COUNT = 256;
    private static final int MAX_ESTIMATE_COUNT = 10_000;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    final List<Column> columns;

    private final Function<Grain, GatheredBlock> sampler;
    private final Map<Grain, GatheredBlock> samples = new HashMap<>();
    private final Map<Sampled<Expression>, int[]> hashesByDimension = new HashMap<>();
    private final Map<Sampled<Set<Expression>>, Frequencies> frequenciesByDimensions = new HashMap<>();

    /** The rows that one site, or all sites together, have in a period. */
    public record Grain(boolean hasSiteKey, int periodLength) {}

    private record Sampled<T>(Grain grain, T value) {}

    /** The numbers of all groups of the sample, of those with one row, and of those with two. */
    private record Frequencies(int groupCount, int singletonCount, int pairCount) {}

    /** {@code sampler} returns at most {@link #SAMPLE_ROWS} rows with the columns. */
    GroupEstimator(List<Column> columns, Function<Grain, GatheredBlock> sampler) {
        this.columns = columns;
        this.sampler = sampler;
    }

    public List<Column> getColumns() {
        return columns;
    }

    /**
     * Returns the groups for each row, among some rows. It takes the geometric mean of two extrapolations: one that assumes
     * a power law and is too high, and Chao's, which is too low for skewed values.
     *
     * @throws UnsupportedAggregationException if the engine cannot evaluate a dimension
     */
    public double estimateGroupsPerRow(
            ScanSource.StoredRows table, Set<Expression> dimensions, Grain grain, double rowCount) {
        if (hashesByDimension.size() > MAX_DIMENSION_COUNT || frequenciesByDimensions.size() > MAX_ESTIMATE_COUNT) {
            hashesByDimension.clear();
            frequenciesByDimensions.clear();
        }
        Frequencies frequencies = getFrequencies(table, dimensions, grain);
        double groupCount = frequencies.groupCount();
        double singletonCount = frequencies.singletonCount();
        double scale = rowCount / getSample(grain).getRowCount();
        double estimate = groupCount * Math.pow(scale, singletonCount / groupCount);
        if (scale > 1 && singletonCount > 0) {
            double unseenCount = singletonCount * singletonCount / (2.0 * (frequencies.pairCount() + 1));
            estimate = Math.sqrt(
                    estimate * (groupCount - unseenCount * Math.expm1(-singletonCount * (scale - 1) / unseenCount)));
        }
        return Math.min(1, estimate / rowCount);
    }

    /** Returns the product of the numbers of values that the dimensions have in the sample. */
    public double multiplyValueCounts(ScanSource.StoredRows table, Set<Expression> dimensions, Grain grain) {
        return dimensions.stream()
                .mapToDouble(dimension ->
                        getFrequencies(table, Set.of(dimension), grain).groupCount())
                .reduce(1, (product, count) -> product * count);
    }

    /** Returns the two dimensions with the most values. */
    public Set<Expression> selectWidest(ScanSource.StoredRows table, Set<Expression> dimensions, Grain grain) {
        return dimensions.stream()
                .sorted(Comparator.comparingInt(dimension ->
                        -getFrequencies(table, Set.of(dimension), grain).groupCount()))
                .limit(2)
                .collect(Collectors.toSet());
    }

    private Frequencies getFrequencies(ScanSource.StoredRows table, Set<Expression> dimensions, Grain grain) {
        return frequenciesByDimensions.computeIfAbsent(
                new Sampled<>(grain, dimensions), _ -> countFrequencies(table, dimensions, grain));
    }

    private GatheredBlock getSample(Grain grain) {
        return samples.computeIfAbsent(grain, sampler);
    }

    private Frequencies countFrequencies(ScanSource.StoredRows table, Set<Expression> dimensions, Grain grain) {
        GatheredBlock sample = getSample(grain);
        long[] hashes = new long[sample.getRowCount()];
        for (Expression dimension : dimensions) {
            int[] values = hashesByDimension.computeIfAbsent(
                    new Sampled<>(grain, dimension), _ -> hashValues(table, dimension, sample));
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] = (Long.rotateLeft(hashes[row], 29) + values[row]) * HASH_MULTIPLIER;
            }
        }
        // The hashes are well mixed, so their high bits choose the slots.
        int mask = 2 * SAMPLE_ROWS - 1;
        long[] slots = new long[mask + 1];
        int[] rowCounts = new int[mask + 1];
        for (long hash : hashes) {
            int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
            while (rowCounts[slot] > 0 && slots[slot] != hash) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = hash;
            rowCounts[slot]++;
        }
        int[] groupCounts = new int[4];
        for (int rowCount : rowCounts) {
            groupCounts[Math.min(3, rowCount)]++;
        }
        return new Frequencies(slots.length - groupCounts[0], groupCounts[1], groupCounts[2]);
    }

    private static int[] hashValues(ScanSource.StoredRows table, Expression dimension, GatheredBlock sample) {
        ColumnVector values = table.plan(
                        new AggregateDefinition(
                                new Source.Table(table.table()), List.of(), List.of(dimension), List.of()),
                        table.context().references())
                .projectRows(sample, IntRanges.ALL)
                .columns()
                .getFirst();
        return IntStream.range(0, values.size())
                .map(row -> values.isNull(row)
                        ? Integer.MIN_VALUE
                        : values instanceof ColumnVector.Longs longs
                                ? Long.hashCode(longs.get(row))
                                : Objects.hashCode(ColumnBatches.getText(values, row)))
                .toArray();
    }
}
