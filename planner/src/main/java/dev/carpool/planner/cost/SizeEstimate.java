package dev.carpool.planner.cost;

import dev.carpool.planner.cost.TableProfile.SiteVolume;
import org.jspecify.annotations.Nullable;

/** The size and the cost of one definition's transfers, as functions of the sites and days. */
public final class SizeEstimate {
    /** The request and the framing of one site's transfer. */
    private static final double OVERHEAD_BYTES = 60;

    /** The bits of a measure over one row, when the codec has seen the aggregate row's keys on an earlier date. */
    private static final double FIRST_MEASURE_BITS = 1.5;

    private static final double FURTHER_MEASURE_BITS = 0.3;

    /** The additional bits of a measure in the first aggregate row with its keys, which nothing predicts. */
    private static final double UNPREDICTED_FIRST_BITS = 7;

    private static final double UNPREDICTED_FURTHER_BITS = 2.5;

    /** The size of an aggregate row of a site-local query with a LIMIT. */
    private static final double LIMITED_AGGREGATE_ROW_BYTES = 5;

    private static final int MEMO_SIZE = 64;

    private final KeyModel keys;
    private final Selectivity selection;
    private final double daysPerGroup;
    private final int measureCount;
    private final double maxSiteBytes;
    private final Calibration calibration;

    /** Concurrent readers may overwrite each other's entries, which are immutable. */
    private final @Nullable Memo[] memos = new Memo[MEMO_SIZE];

    /**
     * The effect of a predicate.
     *
     * @param rowFraction the share of each aggregate row's rows that it keeps
     * @param lineFraction the part of rowFraction that is due to conjuncts which divide a transaction's rows
     * @param aggregateRowFraction the share of the aggregate rows that it keeps
     */
    record Selectivity(double rowFraction, double lineFraction, double aggregateRowFraction) {}

    private record Memo(double siteRowCount, int dayCount, double siteBytes) {}

    /** {@code daysPerGroup} is how many days the date-derived keys put into one group. */
    SizeEstimate(
            KeyModel keys,
            Selectivity selection,
            double daysPerGroup,
            int measureCount,
            long maxAggregateRowCount,
            Calibration calibration) {
        this.keys = keys;
        this.selection = selection;
        this.daysPerGroup = daysPerGroup;
        this.measureCount = measureCount;
        maxSiteBytes = LIMITED_AGGREGATE_ROW_BYTES * maxAggregateRowCount;
        this.calibration = calibration;
    }

    /** Returns the compressed bytes over all of the sites. */
    public double getBytes(SiteVolume volume, int dayCount) {
        double bytes = volume.siteCount() * OVERHEAD_BYTES;
        if (volume.nonEmptySiteCount() == 0 || dayCount == 0) {
            return bytes;
        }
        double siteRowCount = volume.rowCount() / volume.nonEmptySiteCount();
        int slot = ((((int) siteRowCount + dayCount) * 0x9E3779B9) >>> 16) % MEMO_SIZE;
        Memo memo = memos[slot];
        if (memo == null || memo.dayCount != dayCount || memo.siteRowCount != siteRowCount) {
            memo = new Memo(siteRowCount, dayCount, Math.min(maxSiteBytes, computeSiteBytes(siteRowCount, dayCount)));
            memos[slot] = memo;
        }
        return bytes + volume.nonEmptySiteCount() * memo.siteBytes * calibration.getFactor();
    }

    /** Returns what the planner minimizes: the bytes, plus the cost of the sites' scans in bytes. */
    public double getCost(SiteVolume volume, int dayCount) {
        return getCost(volume, dayCount, ScanPrice.ROWS);
    }

    /** Returns the bytes plus the price of the scans. */
    public double getCost(SiteVolume volume, int dayCount, ScanPrice price) {
        return getBytes(volume, dayCount)
                + price.bytesPerTransfer() * volume.siteCount()
                + price.bytesPerRow() * volume.rowCount() * dayCount / keys.spanDays();
    }

    /** Returns the factor by which observations currently correct the model. */
    public double getCalibrationFactor() {
        return calibration.getFactor();
    }

    /** Corrects later estimates of similar definitions, from an estimate made at plannedFactor and the observed size. */
    public void observe(double estimatedBytes, double plannedFactor, double actualBytes, int siteCount) {
        double modelledBytes = estimatedBytes - siteCount * OVERHEAD_BYTES;
        // Fixed costs, such as a chunk's header or a delta, would distort the ratio of a small transfer.
        if (modelledBytes > 5 * siteCount * OVERHEAD_BYTES && actualBytes > 0) {
            calibration.observe(plannedFactor * actualBytes / modelledBytes);
        }
    }

    private double computeSiteBytes(double siteRowCount, int dayCount) {
        double rowCount = siteRowCount * selection.rowFraction * dayCount / keys.spanDays();
        double groupCount = Math.max(1, dayCount / daysPerGroup);
        double groupRows = rowCount / groupCount;
        double regroupRows = keys.estimateAggregateRowCount(groupRows, dayCount / groupCount, selection.lineFraction);
        double aggregateRowCount = groupCount * regroupRows;
        double unpredictedShare = Math.min(
                1, keys.estimateUnpredictedCount(rowCount, dayCount, selection.lineFraction) / aggregateRowCount);
        double magnitudeBits = Distribution.log2(Math.max(1, groupRows / regroupRows));
        double keyBits =
                keys.valueBits() - Distribution.log2(Math.max(1, regroupRows * selection.aggregateRowFraction)) + 1;
        double aggregateRowBits = Math.max(1, keyBits)
                + keys.gapBits() * unpredictedShare
                + (1 + magnitudeBits)
                + Math.min(1, measureCount)
                        * (FIRST_MEASURE_BITS + UNPREDICTED_FIRST_BITS * unpredictedShare + magnitudeBits)
                + Math.max(0, measureCount - 1)
                        * (FURTHER_MEASURE_BITS + UNPREDICTED_FURTHER_BITS * unpredictedShare + magnitudeBits);
        return aggregateRowCount * selection.aggregateRowFraction * aggregateRowBits / 8;
    }
}
