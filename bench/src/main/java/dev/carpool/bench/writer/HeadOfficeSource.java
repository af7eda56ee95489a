package dev.carpool.bench.writer;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.Product;
import dev.carpool.bench.data.ProductCatalog;
import dev.carpool.bench.data.Randomness;
import dev.carpool.bench.data.Site;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Moves products to other suppliers and subcategories, and stores to other clusters: one of each in every transaction. */
final class HeadOfficeSource implements WriteSource {
    private final Chain chain;

    private final Map<Integer, Product> movedProducts = new HashMap<>();

    HeadOfficeSource(Chain chain) {
        this.chain = chain;
    }

    @Override
    public double getStepsPerHour() {
        return Math.max(1.5, chain.getSpec().productCount() / 5000.0);
    }

    @Override
    public double getMaxIntervalMs() {
        return 15_000;
    }

    @Override
    public void commitNext(long traceTimeMs, SplittableRandom random, TransactionSink sink)
            throws InterruptedException {
        Site store =
                Randomness.choose(random, chain.getStores()).withCluster(Randomness.chooseZipf(random, Site.CLUSTERS));
        sink.commitChanges(
                0,
                0,
                List.of(
                        Changes.toUpsert(store.toRow()),
                        Changes.toUpsert(moveProduct(random).toRow())));
    }

    private Product moveProduct(SplittableRandom random) {
        ProductCatalog catalog = chain.getCatalog();
        Product original = catalog.sampleProduct(0, random);
        Product product = movedProducts.getOrDefault(original.id(), original);
        Product moved = random.nextDouble() < 0.7
                ? product.withSupplier(1 + Randomness.nextZipfIndex(random, catalog.getSupplierCount()))
                : product.withSubcategory(Randomness.choose(random, catalog.getSubcategories()));
        movedProducts.put(moved.id(), moved);
        return moved;
    }
}
