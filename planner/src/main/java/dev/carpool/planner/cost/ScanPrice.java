package dev.carpool.planner.cost;

/**
 * The link bytes that the CPU time of a site's scan is worth. Among plans of similar size, it selects the one with fewer
 * scans. journal/window-search.md has the measurements.
 *
 * @param bytesPerRow for each scanned row
 * @param bytesPerTransfer for each site of a transfer, which costs the site and its hub several milliseconds at any size
 */
public record ScanPrice(double bytesPerRow, double bytesPerTransfer) {
    public static final ScanPrice ZERO = new ScanPrice(0, 0);

    /** The full price of the rows, and none for the transfers. */
    public static final ScanPrice ROWS = new ScanPrice(0.0005, 0);

    private static final double MAX_BYTES_PER_TRANSFER = 2000;

    // Each price rises linearly from 0 to its maximum between two counts.
    private static final int MIN_ROW_PRICE_COUNT = 20;
    private static final int MAX_ROW_PRICE_COUNT = 200;
    private static final int MIN_TRANSFER_PRICE_COUNT = 100;
    private static final int MAX_TRANSFER_PRICE_COUNT = 300;

    /**
     * Returns the price for a window. A few scans do not load a site, so a small window minimizes bytes alone.
     *
     * @param fragmentCount the fragments that need a transfer
     * @param runningCount the transfers of earlier windows that the sites are still computing
     * @param meanSiteBytes the mean size of those fragments at one site. As a limit on the price of a transfer, it bounds
     *     the bytes that this price can add by those of push-down.
     */
    public static ScanPrice forWindow(int fragmentCount, int runningCount, double meanSiteBytes) {
        return new ScanPrice(
                ROWS.bytesPerRow * computeWeight(fragmentCount, MIN_ROW_PRICE_COUNT, MAX_ROW_PRICE_COUNT),
                Math.min(MAX_BYTES_PER_TRANSFER, meanSiteBytes)
                        * computeWeight(
                                fragmentCount + runningCount, MIN_TRANSFER_PRICE_COUNT, MAX_TRANSFER_PRICE_COUNT));
    }

    private static double computeWeight(int count, int minCount, int maxCount) {
        return Math.clamp((double) (count - minCount) / (maxCount - minCount), 0, 1);
    }
}
