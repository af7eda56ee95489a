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
    /** Building groups and writes, so it costs about this many scans. */
    private static final int BUILD_COST_IN_SCANS = 2;

    private static final double MAX_SIZE_RATIO = 1.0 / 3;
    private static final double NEGLIGIBLE_SIZE_RATIO = 1.0 / 50;
    private static final int MAX_WIDENING_TRIALS = 8;
    private static final int MAX_CANDIDATES = 1024;

    private final AggregateDefinition cover;
    private final @Nullable Column dateColumn;
    private final Map<Set<Expression>, Long> scannedRowsByKeys = new HashMap<>();
    private final Set<Set<Expression>> rejectedKeys = new HashSet<>();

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
                && !rejectedKeys.contains(keys)
                && scannedRowsByKeys.size() < MAX_CANDIDATES) {
            scannedRowsByKeys.merge(keys, rowCount, Long::sum);
        }
    }

    /** Without canLookUp, only the candidates that need no reference table count. */
    synchronized boolean isBuildDue(long coverRowCount, boolean canLookUp) {
        return streamCandidates(canLookUp).mapToLong(Map.Entry::getValue).sum()
                >= BUILD_COST_IN_SCANS * Math.max(1, coverRowCount);
    }

    /**
     * Returns the roll-up that would have saved the most, widened by other candidates while it stays small; null if it
     * is nearly as large as the cover. A build must be due.
     *
     * @param canLookUp whether the reference tables are at hand
     * @param sizeRatio estimates the cells of a roll-up for each cell of the cover
     */
    @Nullable
    AggregateDefinition chooseRollup(boolean canLookUp, ToDoubleFunction<AggregateDefinition> sizeRatio) {
        List<Set<Expression>> candidates;
        synchronized (this) {
            candidates = streamCandidates(canLookUp)
                    .sorted(Map.Entry.<Set<Expression>, Long>comparingByValue().reversed())
                    .map(Map.Entry::getKey)
                    .limit(1 + MAX_WIDENING_TRIALS)
                    .toList();
            scannedRowsByKeys.remove(candidates.getFirst());
        }
        Set<Expression> keys = candidates.getFirst();
        double ratio = sizeRatio.applyAsDouble(define(keys));
        if (ratio > MAX_SIZE_RATIO) {
            synchronized (this) {
                rejectedKeys.add(keys);
            }
            return null;
        }
        double maxRatio = Math.clamp(2 * ratio, NEGLIGIBLE_SIZE_RATIO, MAX_SIZE_RATIO);
        for (Set<Expression> candidate : candidates) {
            Set<Expression> union = new HashSet<>(keys);
            if (union.addAll(candidate) && sizeRatio.applyAsDouble(define(union)) <= maxRatio) {
                keys = union;
            }
        }
        synchronized (this) {
            scannedRowsByKeys.keySet().removeIf(keys::containsAll);
        }
        return define(keys);
    }

    private Stream<Map.Entry<Set<Expression>, Long>> streamCandidates(boolean canLookUp) {
        return scannedRowsByKeys.entrySet().stream().filter(entry -> canLookUp || !needsLookups(entry.getKey()));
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
