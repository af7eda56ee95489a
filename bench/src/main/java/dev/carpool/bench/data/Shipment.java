package dev.carpool.bench.data;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** One truckload from a warehouse to a store. The store's delivery can be short of what was shipped. */
public record Shipment(
        long id, int warehouseId, int storeId, LocalDate shipDate, LocalDate deliveryDate, List<Line> lines) {
    static final int MAX_TRANSIT_DAYS = 2;

    /** One product, with quantities in thousandths. */
    public record Line(int productId, long shippedQuantity, long deliveredQuantity) {}

    /** Returns the store's shipment of a historical day, which the warehouse and the store derive independently. */
    static Optional<Shipment> find(Chain chain, Site store, LocalDate shipDate) {
        SplittableRandom random = chain.getRandomness("shipments").createRandom(store.id(), shipDate.toEpochDay());
        if (store.warehouseId() == null || random.nextDouble() < 0.15) {
            return Optional.empty();
        }
        long id = (shipDate.toEpochDay() - chain.getSpec().getFirstDate().toEpochDay())
                        * chain.getSpec().storeCount()
                + store.id();
        int lineCount = 1 + (int) (getMeanLinesPerDay(chain, store) * Randomness.nextLogNormal(random, 0.25));
        return Optional.of(create(
                chain,
                store,
                id,
                shipDate,
                shipDate.plusDays(Randomness.nextZipfIndex(random, MAX_TRANSIT_DAYS + 1)),
                lineCount,
                random));
    }

    public static double getMeanLinesPerDay(Chain chain, Site store) {
        return chain.getSpec().linesPerDay() * store.size() / 12;
    }

    /** Draws a shipment of at most maxLineCount products for a store that has a warehouse. */
    public static Shipment create(
            Chain chain,
            Site store,
            long id,
            LocalDate shipDate,
            LocalDate deliveryDate,
            int maxLineCount,
            SplittableRandom random) {
        Map<Integer, Long> quantities = new TreeMap<>();
        while (quantities.isEmpty()) {
            for (int index = 0; index < maxLineCount; index++) {
                Product product = chain.getCatalog().sampleProduct(store.regionIndex(), random);
                if (chain.isCarried(store, product)) {
                    long caseQuantity = product.caseSize() * (product.isWeighed() ? random.nextLong(900, 1100) : 1000);
                    quantities.merge(product.id(), caseQuantity, Long::sum);
                }
            }
        }
        List<Line> lines = new ArrayList<>();
        quantities.forEach((productId, quantity) -> lines.add(new Line(
                productId,
                quantity,
                random.nextDouble() < 0.04 ? Math.max(0, quantity - 1000L * random.nextInt(1, 7)) : quantity)));
        return new Shipment(id, Objects.requireNonNull(store.warehouseId()), store.id(), shipDate, deliveryDate, lines);
    }

    public Row toShipmentRow(Line line) {
        return Row.of(
                "shipments",
                warehouseId,
                id,
                line.productId(),
                storeId,
                shipDate,
                Row.toQuantity(line.shippedQuantity()));
    }

    public Row toDeliveryRow(Line line) {
        return Row.of(
                "deliveries",
                storeId,
                id,
                line.productId(),
                warehouseId,
                deliveryDate,
                Row.toQuantity(line.deliveredQuantity()));
    }
}
