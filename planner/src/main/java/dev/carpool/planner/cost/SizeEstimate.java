package dev.carpool.planner.cost;

import dev.carpool.planner.cost.TableProfile.SiteVolume;

/** The size of one definition's transfers, as a function of the sites and days. */
public final class SizeEstimate {
    /** The request and the framing of one site's transfer. */
    private static final double OVERHEAD_BYTES = 40;

    /** The bits of a measure over one row. The codec predicts further measures from the first. */
    private static final double FIRST_MEASURE_BITS = 6;

    private static final double FURTHER_MEASURE_BITS = 2;

    private final Distribution keys;
    private final double keyBits;
    private final double daysPerGroup;
    private final double dailyRowFraction;
    private final double cellFraction;
    private final int measureCount;
    private final Calibration calibration;

    /**
     * Creates an estimate.
     *
     * @param keys the joint distribution of the keys that do not derive from the date
     * @param daysPerGroup how many days the date-derived keys put into one group
     * @param dailyRowFraction the share of a site's rows that one day contributes after filtering
     * @param cellFraction the share of the cells that filters on the keys keep
     */
    SizeEstimate(
            Distribution keys,
            double daysPerGroup,
            double dailyRowFraction,
            double cellFraction,
            int measureCount,
            Calibration calibration) {
        this.keys = keys;
        this.keyBits = keys.getEntropyBits();
        this.daysPerGroup = daysPerGroup;
        this.dailyRowFraction = dailyRowFraction;
        this.cellFraction = cellFraction;
        this.measureCount = measureCount;
        this.calibration = calibration;
    }

    /** Returns the compressed bytes over all of the sites. */
    public double getBytes(SiteVolume volume, int dayCount) {
        double bytes = volume.siteCount() * OVERHEAD_BYTES;
        if (volume.nonEmptySiteCount() == 0 || dayCount == 0) {
            return bytes;
        }
        double groupCount = Math.max(1, dayCount / daysPerGroup);
        double groupRows = volume.rowCount() / volume.nonEmptySiteCount() * dailyRowFraction * dayCount / groupCount;
        double groupCells = keys.estimateDistinctCount(groupRows);
        double magnitudeBits = Distribution.log2(Math.max(1, groupRows / groupCells));
        double cellBits = Math.max(1, keyBits - Distribution.log2(Math.max(1, groupCells)) + 2)
                + (1 + magnitudeBits / 2)
                + Math.min(1, measureCount) * (FIRST_MEASURE_BITS + magnitudeBits)
                + Math.max(0, measureCount - 1) * (FURTHER_MEASURE_BITS + 1.3 * magnitudeBits);
        double cellCount = volume.nonEmptySiteCount() * groupCount * groupCells * cellFraction;
        return bytes + cellCount * cellBits / 8 * calibration.getFactor();
    }

    /** Corrects later estimates of definitions with these keys, from an estimate and the observed size. */
    public void observe(double estimatedBytes, double actualBytes, int siteCount) {
        double overhead = siteCount * OVERHEAD_BYTES;
        // Fixed costs, such as a reference column or a delta, would distort the ratio of a small transfer.
        if (estimatedBytes > 50 * overhead && actualBytes > overhead) {
            calibration.observe((actualBytes - overhead) / (estimatedBytes - overhead));
        }
    }

    /** The ratio of observed to modelled bytes, which absorbs the correlations between keys. */
    static final class Calibration {
        private double factor = 1;

        double getFactor() {
            return factor;
        }

        void observe(double ratio) {
            factor = Math.clamp(factor * Math.pow(Math.clamp(ratio, 0.25, 4), 0.25), 0.1, 10);
        }
    }
}
