package dev.carpool.hub.store;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which roll-up of a cover to materialize, by the rent-or-buy rule: once the cells scanned for fragments that
 * a roll-up would have served reach the cost of building it.
 */
final class RollupAdvisor {
    /** A build finds a group for every cell, so it costs about this many typical scans, which skip or filter some. */
    private static final int BUILD_COST_IN_SCANS = 3;

    /** Producing and packing a cell costs as much as scanning about this many. */
    private static final int OUTPUT_COST_IN_CELLS = 40;

    private static final double MAX_SIZE_RATIO = 1.0 / 6;
    private static final double NEGLIGIBLE_SIZE_RATIO = 1.0 / 50;
    private static final int MAX_WIDENING_TRIALS = 12;
    private static final int MAX_CANDIDATES = 1024;

    private final AggregateDefinition cover;
    private final @Nullable Column dateColumn;
    private final Map<Set<Expression>, Long> scannedRowsByKeys = new HashMap<>();

    /** The sampled size of each candidate, in cells for each cell of the cover. Only the building thread uses it. */
    private final Map<Set<Expression>, Double> sizeRatios = new HashMap<>();

    private long rowsSinceChoice;

    RollupAdvisor(AggregateDefinition cover, DefinitionInputs inputs) {
        this.cover = cover;
        this.dateColumn = inputs.dateKey() == null ? null : inputs.dateColumn();
    }

    /** Charges a scan of the cover to the coarsest roll-up that would have served it. */
    synchronized void recordScan(Rollup rollup, long rowCount) {
        Set<Expression> keys = new HashSet<>();
        Stream.ofNullable(dateColumn).forEach(keys::add);
        rollup.streamExpressions().map(this::toSourceExpression).forEach(expression -> addKeys(expression, keys));
        if (!keys.containsAll(cover.keys())
                && (scannedRowsByKeys.size() < MAX_CANDIDATES || scannedRowsByKeys.containsKey(keys))) {
            scannedRowsByKeys.merge(keys, rowCount, Long::sum);
            rowsSinceChoice += rowCount;
        }
    }

    /** Returns whether enough was scanned since {@link #chooseRollup} last found nothing worth building. */
    synchronized boolean isChoiceDue(long coverRowCount) {
        return rowsSinceChoice >= coverRowCount;
    }

    /**
     * Returns the roll-up whose past savings exceed the cost of its build by the most, or null if none has paid for it.
     * A candidate is widened by others while that raises its net gain and it stays small. Calls must not overlap.
     *
     * @param canLookUp whether the reference tables are at hand
     * @param sampler estimates the cells of a roll-up for each cell of the cover
     */
    @Nullable
    AggregateDefinition chooseRollup(
            long coverRowCount, boolean canLookUp, ToDoubleFunction<AggregateDefinition> sampler) {
        Map<Set<Expression>, Long> rents = new HashMap<>();
        synchronized (this) {
            rents.putAll(scannedRowsByKeys);
            rowsSinceChoice = 0;
        }
        rents.keySet().removeIf(keys -> !canLookUp && needsLookups(keys));
        if (sizeRatios.size() > MAX_CANDIDATES) {
            sizeRatios.clear();
        }
        ToDoubleFunction<Set<Expression>> sizeRatio =
                keys -> sizeRatios.computeIfAbsent(keys, _ -> sampler.applyAsDouble(define(keys)));
        ToDoubleFunction<Set<Expression>> gain =
                keys -> estimateGain(keys, sizeRatio.applyAsDouble(keys), rents, coverRowCount);
        List<Set<Expression>> candidates = rents.entrySet().stream()
                .sorted(Map.Entry.<Set<Expression>, Long>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .filter(keys -> sizeRatio.applyAsDouble(keys) <= MAX_SIZE_RATIO)
                .limit(1 + MAX_WIDENING_TRIALS)
                .toList();
        Set<Expression> best =
                candidates.stream().max(Comparator.comparingDouble(gain)).orElse(null);
        if (best == null) {
            return null;
        }
        double maxRatio = Math.clamp(2 * sizeRatio.applyAsDouble(best), NEGLIGIBLE_SIZE_RATIO, MAX_SIZE_RATIO);
        for (Set<Expression> candidate : candidates) {
            Set<Expression> union = new HashSet<>(best);
            if (union.addAll(candidate)
                    && sizeRatio.applyAsDouble(union) <= maxRatio
                    && gain.applyAsDouble(union) > gain.applyAsDouble(best)) {
                best = union;
            }
        }
        if (gain.applyAsDouble(best) < 0) {
            return null;
        }
        synchronized (this) {
            scannedRowsByKeys.keySet().removeIf(best::containsAll);
            // Another candidate may have paid for its build too.
            rowsSinceChoice = coverRowCount;
        }
        return define(best);
    }

    /** Returns the scanned cells that a roll-up would have saved, minus the cost of building it. */
    private static double estimateGain(
            Set<Expression> keys, double sizeRatio, Map<Set<Expression>, Long> rents, long coverRowCount) {
        long servedRowCount = rents.entrySet().stream()
                .filter(rent -> keys.containsAll(rent.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        return servedRowCount * (1 - sizeRatio)
                - coverRowCount * (BUILD_COST_IN_SCANS + OUTPUT_COST_IN_CELLS * sizeRatio);
    }

    private boolean needsLookups(Set<Expression> keys) {
        return keys.stream()
                .anyMatch(key -> !cover.keys().contains(key)
                        && Expressions.streamLookups(key).findAny().isPresent());
    }

    private AggregateDefinition define(Set<Expression> keys) {
        return new AggregateDefinition(
                cover.source(),
                cover.predicate(),
                List.copyOf(keys),
                cover.measures().stream()
                        .filter(measure -> measure.kind() != Measure.Kind.COUNT_DISTINCT)
                        .toList());
    }

    /** Adds the coarsest values that an expression needs. Those that the site and the date determine are free. */
    private void addKeys(Expression expression, Set<Expression> keys) {
        if (Expressions.streamColumns(expression)
                        .allMatch(column -> column.equals(Cells.SITE) || column.equals(dateColumn))
                && cover.keys().stream()
                        .noneMatch(key -> expression.streamNodes().anyMatch(key::equals) && !key.equals(dateColumn))) {
            return;
        }
        // An inner join tests its key for NULL, which needs two values rather than every key.
        boolean isNullTest = expression instanceof Call call
                && (call.name().equals("is_not_null") || call.name().equals("is_null"));
        if (isNullTest || expression instanceof Lookup || cover.keys().contains(expression)) {
            keys.add(expression);
        } else {
            expression.getChildren().forEach(child -> addKeys(child, keys));
        }
    }

    private Expression toSourceExpression(Expression overCells) {
        int index = overCells instanceof Column ? Cells.getColumns(cover).indexOf(overCells) : -1;
        return index >= 0 ? cover.keys().get(index) : overCells.mapChildren(this::toSourceExpression);
    }
}
