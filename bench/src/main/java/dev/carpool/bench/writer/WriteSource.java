package dev.carpool.bench.writer;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One endless sequence of transactions. One thread drives it. */
public interface WriteSource {
    /** Returns the rate that the volume of a peak hour requires. */
    double getStepsPerHour();

    /** Returns the longest time between two commits, which applies when the volume is low. */
    default double getMaxIntervalMs() {
        return Double.POSITIVE_INFINITY;
    }

    /** Returns the time between two commits. A rateMultiplier below 1 also lengthens the maximum interval. */
    default double getIntervalMs(double rateMultiplier) {
        return Math.min(
                3_600_000 / (getStepsPerHour() * rateMultiplier), getMaxIntervalMs() / Math.min(1, rateMultiplier));
    }

    /** Commits the next transaction, which is due traceTimeMs after the start. */
    void commitNext(long traceTimeMs, SplittableRandom random, TransactionSink sink) throws InterruptedException;

    /**
     * Returns the sources of the whole chain: each store's tills and replenishment, and the head office.
     *
     * @param firstId a receipt and shipment id above those of the history and of earlier runs
     */
    static List<WriteSource> createAll(Chain chain, long firstId) {
        List<LiveStock> stocks = chain.getSites().stream()
                .map(site -> new LiveStock(chain, site))
                .toList();
        List<WriteSource> sources = new ArrayList<>(List.of(new HeadOfficeSource(chain)));
        for (Site store : chain.getStores()) {
            LiveStock storeStock = stocks.get(store.id() - 1);
            sources.add(new TillSource(chain, store, storeStock, firstId));
            Integer warehouseId = store.warehouseId();
            if (warehouseId != null) {
                sources.add(new ShipmentSource(chain, store, stocks.get(warehouseId - 1), storeStock, firstId));
            }
        }
        return sources;
    }
}
