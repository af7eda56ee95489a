package dev.carpool.bench.writer;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.Product;
import dev.carpool.bench.data.Site;
import dev.carpool.bench.data.StockLevels;
import dev.carpool.bench.history.RecordedChange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The stock movements of one site since the writer started. */
final class LiveStock {
    private final List<Product> products;
    private final StockLevels levels;
    private final Map<Integer, Long> quantityChanges = new ConcurrentHashMap<>();

    LiveStock(Chain chain, Site site) {
        products = chain.getCatalog().getProducts();
        levels = new StockLevels(chain, site);
    }

    /** Moves a product's stock by quantity thousandths, and adds its new row to changes. An orphan product has no stock. */
    void addMovement(int productId, long quantity, List<RecordedChange> changes) {
        if (productId <= products.size()) {
            changes.add(Changes.toUpsert(levels.toStockRow(
                    products.get(productId - 1), quantityChanges.merge(productId, quantity, Long::sum))));
        }
    }
}
