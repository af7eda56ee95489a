package dev.carpool.bench.data;

import java.time.LocalDate;
import java.util.Objects;

/**
 * One site's stock. Levels are drawn around each product's expected demand; they are not the running total of the
 * generated sales and deliveries.
 */
public final class StockLevels {
    private final Chain chain;
    private final Site site;
    private final Randomness randomness;
    private final double linesPerDay;
    private final long liveEpochDay;

    public StockLevels(Chain chain, Site site) {
        this.chain = chain;
        this.site = site;
        randomness = chain.getRandomness("stock " + site.id());
        linesPerDay = chain.getSpec().linesPerDay()
                * chain.getStores().stream()
                        .filter(store -> store.id() == site.id() || Objects.equals(store.warehouseId(), site.id()))
                        .mapToDouble(Site::size)
                        .sum();
        liveEpochDay = chain.getSpec().getLiveDate().toEpochDay();
    }

    /** Returns the stock row of a product whose level has moved by quantityChange thousandths since the history ended. */
    public Row toStockRow(Product product, long quantityChange) {
        long onHand = getOnHand(product, liveEpochDay - 1) + quantityChange;
        long onOrder = onHand < getDailyDemand(product) * 2 + 2000
                ? product.caseSize() * 1000L * (1 + (long) getDailyDemand(product) / 4000)
                : 0;
        return Row.of(
                "stock",
                site.id(),
                product.id(),
                Row.toQuantity(onHand),
                Row.toQuantity(onOrder),
                Row.toAmount(Math.round(chain.getPricing().getCostCents(product, site.id(), liveEpochDay))));
    }

    Row toDailyRow(Product product, LocalDate date) {
        long onHand = getOnHand(product, date.toEpochDay());
        double uniform = randomness.getUniform(-product.id(), date.toEpochDay());
        double wasteProbability = product.subcategory().isPerishable() ? 0.12 : 0.004;
        long waste = uniform < wasteProbability
                ? roundQuantity(product, 1000 + uniform / wasteProbability * onHand * 0.15)
                : 0;
        return Row.of("stock_daily", site.id(), date, product.id(), Row.toQuantity(onHand), Row.toQuantity(waste));
    }

    /** The level falls with demand and is replenished in cycles. Some cycles end out of stock. */
    private long getOnHand(Product product, long epochDay) {
        double demand = getDailyDemand(product);
        long cycleDays = (long) Math.clamp(
                product.caseSize() * 1000 / (demand + 1), product.subcategory().isPerishable() ? 2 : 5, 60);
        long remainingDays = cycleDays - Math.floorMod(epochDay + product.id(), cycleDays);
        double safetyStock =
                (4000 + 3 * demand) * (randomness.getUniform(product.id(), -epochDay - remainingDays) * 2 - 0.4);
        return roundQuantity(
                product,
                Math.max(0, safetyStock + demand * (remainingDays - randomness.getUniform(product.id(), epochDay))));
    }

    /** In thousandths. */
    private double getDailyDemand(Product product) {
        return chain.getCatalog().getLineShare(product) * linesPerDay * (product.isWeighed() ? 670 : 1400);
    }

    private static long roundQuantity(Product product, double thousandths) {
        return product.isWeighed() ? (long) thousandths : (long) thousandths / 1000 * 1000;
    }
}
