package dev.carpool.bench.writer;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One endless sequence of transactions, whose steps arrive as a Poisson process. One thread drives it. */
public interface WriteSource {
    double getStepsPerHour();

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
