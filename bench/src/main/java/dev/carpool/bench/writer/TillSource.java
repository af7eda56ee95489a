package dev.carpool.bench.writer;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.Randomness;
import dev.carpool.bench.data.Receipt;
import dev.carpool.bench.data.Site;
import dev.carpool.bench.data.StoreSales;
import dev.carpool.bench.history.RecordedChange;
import java.time.LocalDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** A store's sales, voided receipts and cost corrections to old receipts. */
final class TillSource implements WriteSource {
    /** A peak hour has this share of a day's traffic. */
    static final double PEAK_HOUR_SHARE = 1.0 / 12;

    private static final double VOID_SHARE = 0.01;
    private static final double CORRECTION_SHARE = 0.02;
    private static final int RECENT_RECEIPT_COUNT = 20;

    private final ChainSpec spec;
    private final int siteId;
    private final StoreSales sales;
    private final LiveStock stock;
    private final Deque<Receipt> recentReceipts = new ArrayDeque<>();
    private final Set<Long> voidedIds = new HashSet<>();
    private long nextReceiptId;

    TillSource(Chain chain, Site store, LiveStock stock, long firstReceiptId) {
        spec = chain.getSpec();
        siteId = store.id();
        sales = new StoreSales(chain, store);
        this.stock = stock;
        nextReceiptId = firstReceiptId;
    }

    @Override
    public double getStepsPerHour() {
        return sales.getMeanReceiptsPerDay() * PEAK_HOUR_SHARE;
    }

    @Override
    public double getMaxIntervalMs() {
        return 8000;
    }

    @Override
    public void commitNext(long traceTimeMs, SplittableRandom random, TransactionSink sink)
            throws InterruptedException {
        double choice = random.nextDouble();
        List<RecordedChange> changes = choice < VOID_SHARE
                ? voidReceipt(random)
                : choice < VOID_SHARE + CORRECTION_SHARE ? correctCosts(random) : sellReceipt(traceTimeMs, random);
        if (!changes.isEmpty()) {
            sink.commitChanges(siteId, 0, changes);
        }
    }

    private List<RecordedChange> sellReceipt(long traceTimeMs, SplittableRandom random) {
        LocalDateTime start = spec.getLiveStart();
        LocalDateTime soldAt = start.plusSeconds(traceTimeMs / 1000 % ((24 - start.getHour()) * 3600L));
        Receipt receipt = sales.createReceipt(nextReceiptId++, soldAt, random);
        recentReceipts.addLast(receipt);
        if (recentReceipts.size() > RECENT_RECEIPT_COUNT) {
            recentReceipts.removeFirst();
        }
        List<RecordedChange> changes = new ArrayList<>();
        for (Receipt.Line line : receipt.lines()) {
            changes.add(Changes.toUpsert(receipt.toRow(line)));
            stock.addMovement(line.productId(), -line.quantity(), changes);
        }
        return changes;
    }

    private List<RecordedChange> voidReceipt(SplittableRandom random) {
        Receipt receipt = recentReceipts.isEmpty() || random.nextDouble() < 0.3
                ? drawOldReceipt(random)
                : random.nextBoolean() ? recentReceipts.removeLast() : recentReceipts.removeFirst();
        List<RecordedChange> changes = new ArrayList<>();
        if (voidedIds.add(receipt.id())) {
            for (Receipt.Line line : receipt.lines()) {
                changes.add(Changes.toDelete(receipt.toRow(line)));
                stock.addMovement(line.productId(), line.quantity(), changes);
            }
        }
        return changes;
    }

    private List<RecordedChange> correctCosts(SplittableRandom random) {
        Receipt receipt = drawOldReceipt(random);
        if (voidedIds.contains(receipt.id())) {
            return List.of();
        }
        return receipt.lines().stream()
                .limit(random.nextInt(1, 6))
                .map(line -> Changes.toUpsert(
                        receipt.toRow(line.withCost(Math.round(line.costCents() * random.nextDouble(0.85, 1.15))))))
                .toList();
    }

    /** Draws a generated receipt, recent days more often. */
    private Receipt drawOldReceipt(SplittableRandom random) {
        int dayIndex = spec.dayCount() - 1 - Randomness.nextZipfIndex(random, spec.dayCount());
        return sales.getReceipt(dayIndex, random.nextInt(sales.getReceiptCount(dayIndex)));
    }
}
