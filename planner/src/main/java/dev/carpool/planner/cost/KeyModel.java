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
 * @param transactions present if the key with the most values is constant in each transaction
 */
record KeyModel(
        Distribution distribution,
        Distribution computedKeys,
        double valueBits,
        double gapBits,
        double logClustering,
        double logDependence,
        int spanDays,
        @Nullable Distribution finestColumn,
        @Nullable Transactions transactions) {

    /**
     * The groups of rows that share a determinant, such as the lines of a receipt. Each draws its customer once.
     *
     * @param meanRowCount the rows of one transaction
     * @param varyingKeys the joint distribution of the keys that differ among those rows
     */
    record Transactions(double meanRowCount, Distribution varyingKeys) {
        /** Returns the independent draws of some keys in rowCount rows, which are lineFraction of their transactions. */
        double countDraws(Distribution keys, double rowCount, double lineFraction) {
            double keptRowCount = meanRowCount * lineFraction;
            return rowCount / keptRowCount * keys.estimateDistinctCount(keptRowCount);
        }
    }

    /** Returns the number of aggregate rows of rowCount rows that come from dayCount days. */
    double estimateAggregateRowCount(double rowCount, double dayCount, double lineFraction) {
        if (transactions != null) {
            return Math.max(
                    Math.min(1, rowCount),
                    distribution.estimateDistinctCount(
                            transactions.countDraws(transactions.varyingKeys(), rowCount, lineFraction)));
        }
        double weight = getDailyWeight(dayCount);
        double aggregateRowCount = distribution.estimateDistinctCount(rowCount)
                * Math.exp(logClustering * weight + logDependence * (1 + weight) / 2);
        return Math.min(
                rowCount, Math.max(aggregateRowCount, Math.max(1, computedKeys.estimateDistinctCount(rowCount))));
    }

    /** Returns how many aggregate rows the codec cannot predict from an earlier one with the same value of the finest column. */
    double estimateUnpredictedCount(double rowCount, double dayCount, double lineFraction) {
        if (finestColumn != null && transactions != null) {
            return finestColumn.estimateDistinctCount(
                    transactions.countDraws(Distribution.CONSTANT, rowCount, lineFraction));
        }
        return finestColumn == null
                ? Double.POSITIVE_INFINITY
                : finestColumn.estimateDistinctCount(rowCount) * Math.exp(logClustering * getDailyWeight(dayCount));
    }

    private double getDailyWeight(double dayCount) {
        return spanDays <= 1 ? 1 : Math.max(0, 1 - Math.log(dayCount) / Math.log(spanDays));
    }
}
