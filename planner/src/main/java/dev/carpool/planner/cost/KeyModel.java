package dev.carpool.planner.cost;

import org.jspecify.annotations.Nullable;

/**
 * The keys of a definition that do not derive from the date.
 *
 * @param distribution their joint distribution over all dates, if they were independent
 * @param computedKeys the joint distribution of the keys that are not columns, whose aggregate rows no correction reduces
 * @param valueBits the bits that identify one combination of values
 * @param gapBits the further bits of each distinct value of the finest key, if that is a sparse column
 * @param logClustering the logarithm of measured over modelled values of the finest column in one day's rows
 * @param logDependence the logarithm of the further factor by which the other columns' dependence on it reduces aggregate rows
 * @param spanDays the number of days over which clustering vanishes, and dependence is halved
 * @param finestColumn the distribution of the finest key, if that is a column
 */
record KeyModel(
        Distribution distribution,
        Distribution computedKeys,
        double valueBits,
        double gapBits,
        double logClustering,
        double logDependence,
        int spanDays,
        @Nullable Distribution finestColumn) {
    /** Returns the number of aggregate rows of rowCount rows that come from dayCount days. */
    double estimateAggregateRowCount(double rowCount, double dayCount) {
        double weight = getDailyWeight(dayCount);
        double aggregateRowCount = distribution.estimateDistinctCount(rowCount)
                * Math.exp(logClustering * weight + logDependence * (1 + weight) / 2);
        return Math.min(
                rowCount, Math.max(aggregateRowCount, Math.max(1, computedKeys.estimateDistinctCount(rowCount))));
    }

    /** Returns how many aggregate rows the codec cannot predict from an earlier one with the same value of the finest column. */
    double estimateUnpredictedCount(double rowCount, double dayCount) {
        return finestColumn == null
                ? Double.POSITIVE_INFINITY
                : finestColumn.estimateDistinctCount(rowCount) * Math.exp(logClustering * getDailyWeight(dayCount));
    }

    private double getDailyWeight(double dayCount) {
        return spanDays <= 1 ? 1 : Math.max(0, 1 - Math.log(dayCount) / Math.log(spanDays));
    }
}
