package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Learns the ratio of encoded to modelled bytes from finished column transfers. A sample of part of a day overprices
 * a large site's first columns and underprices its last, so each step has its own ratio. It is thread-safe.
 */
final class SizeCorrections {
    /** The weight of the prior ratio, in bytes. Small transfers are mostly overhead, so they move a ratio little. */
    private static final double TABLE_PRIOR_BYTES = 256 << 10;

    private static final double STEP_PRIOR_BYTES = 64 << 10;
    private static final int MAX_STEP_COUNT = 10_000;

    private final Map<String, ByteTotals> totalsByTable = new ConcurrentHashMap<>();
    private final Cache<Step, ByteTotals> totalsByStep =
            Caffeine.newBuilder().maximumSize(MAX_STEP_COUNT).build();

    /** The transfer of addedColumns to a hub that holds givenColumns. */
    record Step(String table, Set<String> givenColumns, Set<String> addedColumns) {}

    private record ByteTotals(double modelledBytes, double actualBytes) {
        static final ByteTotals ZERO = new ByteTotals(0, 0);

        ByteTotals add(ByteTotals other) {
            return new ByteTotals(modelledBytes + other.modelledBytes, actualBytes + other.actualBytes);
        }

        double computeRatio(double priorRatio, double priorBytes) {
            return (actualBytes + priorRatio * priorBytes) / (modelledBytes + priorBytes);
        }
    }

    /** Returns the factor for a step's modelled bytes. A new step has that of its table. */
    double getFactor(Step step) {
        double tableFactor =
                totalsByTable.getOrDefault(step.table(), ByteTotals.ZERO).computeRatio(1, TABLE_PRIOR_BYTES);
        return Objects.requireNonNullElse(totalsByStep.getIfPresent(step), ByteTotals.ZERO)
                .computeRatio(tableFactor, STEP_PRIOR_BYTES);
    }

    /** modelledBytes must not include a factor, since that may have changed while the transfer was queued. */
    void recordTransfer(Step step, long modelledBytes, long actualBytes) {
        ByteTotals totals = new ByteTotals((double) modelledBytes, (double) actualBytes);
        totalsByTable.merge(step.table(), totals, ByteTotals::add);
        totalsByStep.asMap().merge(step, totals, ByteTotals::add);
    }
}
