package dev.carpool.bench.writer;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.Shipment;
import dev.carpool.bench.data.Site;
import dev.carpool.bench.history.RecordedChange;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Alternates between a shipment at a store's warehouse and its delivery, which min_version orders after it. */
final class ShipmentSource implements WriteSource {
    private static final int MAX_LINE_COUNT = 40;

    private final Chain chain;
    private final Site store;
    private final LiveStock warehouseStock;
    private final LiveStock storeStock;
    private final int lineCount;
    private long nextSequence;
    private @Nullable Shipment inTransit;
    private long shipmentVersion;

    ShipmentSource(Chain chain, Site store, LiveStock warehouseStock, LiveStock storeStock, long firstId) {
        this.chain = chain;
        this.store = store;
        this.warehouseStock = warehouseStock;
        this.storeStock = storeStock;
        lineCount = Math.clamp((long) getLinesPerHour(), 1, MAX_LINE_COUNT);
        nextSequence = firstId;
    }

    @Override
    public double getStepsPerHour() {
        return 2 * getLinesPerHour() / lineCount;
    }

    @Override
    public void commitNext(long traceTimeMs, SplittableRandom random, TransactionSink sink)
            throws InterruptedException {
        List<RecordedChange> changes = new ArrayList<>();
        Shipment shipment = inTransit;
        if (shipment == null) {
            LocalDate today = chain.getSpec().getLiveDate();
            shipment = Shipment.create(
                    chain,
                    store,
                    nextSequence++ * chain.getSpec().storeCount() + store.id(),
                    today,
                    today,
                    lineCount,
                    random);
            for (Shipment.Line line : shipment.lines()) {
                changes.add(Changes.toUpsert(shipment.toShipmentRow(line)));
                warehouseStock.addMovement(line.productId(), -line.shippedQuantity(), changes);
            }
            shipmentVersion = sink.commitChanges(shipment.warehouseId(), 0, changes);
            inTransit = shipment;
        } else {
            for (Shipment.Line line : shipment.lines()) {
                changes.add(Changes.toUpsert(shipment.toDeliveryRow(line)));
                storeStock.addMovement(line.productId(), line.deliveredQuantity(), changes);
            }
            sink.commitChanges(store.id(), shipmentVersion, changes);
            inTransit = null;
        }
    }

    private double getLinesPerHour() {
        return Shipment.getMeanLinesPerDay(chain, store) * TillSource.PEAK_HOUR_SHARE;
    }
}
