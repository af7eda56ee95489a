package dev.carpool.bench.data;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** One store's receipts. Any historical receipt can be regenerated alone, which lets the live writer correct it. */
public final class StoreSales {
    private static final int OPENING_HOUR = 7;
    private static final WeightedSampler WEEKDAY_HOURS =
            new WeightedSampler(2, 4, 5, 6, 7, 9, 8, 6, 6, 8, 11, 12, 9, 5, 2);
    private static final WeightedSampler WEEKEND_HOURS =
            new WeightedSampler(1, 2, 5, 9, 12, 12, 10, 8, 8, 8, 8, 7, 5, 3, 2);
    private static final WeightedSampler CHANNELS = new WeightedSampler(60, 33, 7);
    private static final WeightedSampler UNIT_COUNTS =
            new WeightedSampler(76, 15, 4, 2.5, 0.7, 1.2, 0.1, 0.2, 0.05, 0.1, 0.02, 0.2);
    private static final double[] WEEKDAY_FACTORS = {0.88, 0.85, 0.9, 0.98, 1.2, 1.34, 0.85};
    private static final double[] COSINE_BY_DAY = IntStream.range(0, 365)
            .mapToDouble(day -> StrictMath.cos(2 * Math.PI * day / 365))
            .toArray();
    private static final double PROMOTION_UPLIFT = 2.2;
    private static final long CARD_NUMBER_MODULUS = 1_000_000_007;

    private final Chain chain;
    private final Site store;
    private final Site.Format format;
    private final Randomness randomness;
    private final Randomness localDemand;
    private final LocalDate firstDate;
    /** The id of each day's first receipt, and then the first id after the history. */
    private final long[] firstReceiptIds;

    public StoreSales(Chain chain, Site store) {
        this.chain = chain;
        this.store = store;
        format = Objects.requireNonNull(store.format(), "A warehouse has no sales");
        randomness = chain.getRandomness("sales");
        localDemand = chain.getRandomness("local demand");
        firstDate = chain.getSpec().getFirstDate();
        firstReceiptIds = new long[chain.getSpec().dayCount() + 1];
        firstReceiptIds[0] = 1;
        for (int dayIndex = 0; dayIndex < chain.getSpec().dayCount(); dayIndex++) {
            firstReceiptIds[dayIndex + 1] = firstReceiptIds[dayIndex] + drawReceiptCount(dayIndex);
        }
    }

    public double getMeanReceiptsPerDay() {
        return chain.getSpec().linesPerDay() * store.size() / format.meanLineCount;
    }

    /** Returns the number of receipts on a day of the history, which is at least 1. */
    public int getReceiptCount(int dayIndex) {
        return (int) (firstReceiptIds[dayIndex + 1] - firstReceiptIds[dayIndex]);
    }

    /** Returns a day's first receipt id; for the live date, the first after the history. Ids start at 1. */
    long getFirstReceiptId(int dayIndex) {
        return firstReceiptIds[dayIndex];
    }

    Receipt getReceipt(long id) {
        int index = Arrays.binarySearch(firstReceiptIds, id);
        int dayIndex = index >= 0 ? index : -index - 2;
        return getReceipt(dayIndex, (int) (id - firstReceiptIds[dayIndex]));
    }

    public Receipt getReceipt(int dayIndex, int receiptIndex) {
        long id = firstReceiptIds[dayIndex] + receiptIndex;
        SplittableRandom random = randomness.createRandom(store.id(), id);
        LocalDate date = firstDate.plusDays(dayIndex);
        WeightedSampler hours = date.getDayOfWeek().getValue() > 5 ? WEEKEND_HOURS : WEEKDAY_HOURS;
        double hour =
                OPENING_HOUR + hours.getQuantile((receiptIndex + random.nextDouble()) / getReceiptCount(dayIndex));
        return createReceipt(id, date.atStartOfDay().plusSeconds((long) (hour * 3600)), random);
    }

    /** Draws a receipt for a time up to the end of the live date. */
    public Receipt createReceipt(long id, LocalDateTime soldAt, SplittableRandom random) {
        String channel = Receipt.CHANNELS.get(CHANNELS.sampleIndex(random));
        Long customerId =
                channel.equals("online") || random.nextDouble() < 0.58 ? Long.valueOf(drawCustomerId(random)) : null;
        double channelFactor = switch (channel) {
            case "online" -> 2.2;
            case "self_checkout" -> 0.55;
            default -> 1.12;
        };
        boolean isReturn = random.nextDouble() < 0.02;
        int lineCount = isReturn
                ? random.nextInt(1, 3)
                : (int) Math.clamp(
                        0.6 + format.meanLineCount * channelFactor * Randomness.nextLogNormal(random, 0.85), 1, 200);
        List<Receipt.Line> lines = new ArrayList<>(lineCount);
        long epochDay = soldAt.toLocalDate().toEpochDay();
        for (int number = 1; number <= lineCount; number++) {
            lines.add(createLine(number, soldAt, epochDay, customerId != null, isReturn ? -1 : 1, random));
        }
        return new Receipt(store.id(), id, soldAt, customerId, channel, lines);
    }

    private int drawReceiptCount(int dayIndex) {
        LocalDate date = firstDate.plusDays(dayIndex);
        SplittableRandom random = randomness.createRandom(-store.id(), dayIndex);
        double factor = WEEKDAY_FACTORS[date.getDayOfWeek().getValue() - 1]
                * (Chain.isHoliday(date) ? 0.45 : Chain.isHoliday(date.plusDays(1)) ? 1.4 : 1)
                * (date.getMonthValue() == 12 ? 1.15 : 0.99);
        return Math.max(1, (int)
                (getMeanReceiptsPerDay() * factor * Randomness.nextLogNormal(random, 0.07) + random.nextDouble()));
    }

    /** Most customers shop at their home store, and a few of them account for most visits. */
    public long drawCustomerId(SplittableRandom random) {
        int storeCount = chain.getSpec().storeCount();
        int homeIndex =
                (store.id() - 1 + (random.nextDouble() < 0.85 ? 0 : 1 + Randomness.nextZipfIndex(random, storeCount)))
                        % storeCount;
        double customerCount = 20
                + chain.getSpec().linesPerDay() * chain.getSite(homeIndex + 1).size();
        double uniform = random.nextDouble();
        long customerIndex = ((long) (customerCount * uniform * uniform)) * storeCount + homeIndex;
        return 6_000_000_000L + customerIndex % CARD_NUMBER_MODULUS * 387_420_489 % CARD_NUMBER_MODULUS;
    }

    private Receipt.Line createLine(
            int number, LocalDateTime soldAt, long epochDay, boolean hasCard, int sign, SplittableRandom random) {
        Product product = drawProduct(epochDay, soldAt.getDayOfYear(), random);
        long quantity = product.isWeighed()
                ? 20 + (long) (650 * Randomness.nextLogNormal(random, 0.6))
                : 1000L * (1 + UNIT_COUNTS.sampleIndex(random));
        Promotions.Promotion promotion = chain.getPromotions()
                .findPromotion(product.id(), product.subcategory().index(), epochDay);
        if (promotion != null
                && promotion.mechanic().equals("multibuy")
                && quantity == 1000
                && random.nextDouble() < 0.6) {
            quantity *= random.nextInt(2, 4);
        }
        if (promotion != null && !isQualified(promotion, quantity, hasCard, random)) {
            promotion = null;
        }
        boolean isMarkedDown =
                product.subcategory().isPerishable() && random.nextDouble() < (soldAt.getHour() >= 18 ? 0.08 : 0.02);
        double discountShare =
                promotion != null ? promotion.discountShare() : isMarkedDown ? random.nextInt(4, 16) * 0.05 : 0;
        long grossCents = Math.round(chain.getPricing().getPriceCents(product, format, epochDay) * quantity / 1000.0);
        long discountCents = Math.round(grossCents * discountShare);
        long costCents = Math.round(chain.getPricing().getCostCents(product, store.id(), epochDay) * quantity / 1000);
        // A few lines carry a product id that the products table does not have.
        int productId = random.nextDouble() < 0.002
                ? chain.getSpec().productCount() + 1 + Randomness.nextZipfIndex(random, 40)
                : product.id();
        return new Receipt.Line(
                number,
                productId,
                promotion == null ? null : promotion.id(),
                sign * quantity,
                sign * (grossCents - discountCents),
                sign * discountCents,
                sign * costCents);
    }

    private static boolean isQualified(
            Promotions.Promotion promotion, long quantity, boolean hasCard, SplittableRandom random) {
        return switch (promotion.mechanic()) {
            case "multibuy" -> quantity >= 2000;
            case "loyalty_price" -> hasCard;
            case "coupon" -> random.nextDouble() < 0.35;
            default -> true;
        };
    }

    /** Rejection sampling applies the assortment, local demand, the season and promotions to the region's popularity. */
    private Product drawProduct(long epochDay, int dayOfYear, SplittableRandom random) {
        ProductCatalog catalog = chain.getCatalog();
        while (true) {
            // Two of three candidates are rejected, without the cache miss of reading their Product.
            int productId = catalog.sampleProductId(store.regionIndex(), random);
            Product.Subcategory subcategory = catalog.getSubcategory(productId);
            double demand = (0.6 + 0.8 * localDemand.getUniform(store.id(), productId))
                    * (1
                            + subcategory.seasonality()
                                    * COSINE_BY_DAY[Math.floorMod(dayOfYear - subcategory.peakDayOfYear(), 365)]);
            double threshold = random.nextDouble() * 3;
            if (threshold < demand
                    || (threshold < demand * PROMOTION_UPLIFT
                            && chain.getPromotions().findPromotion(productId, subcategory.index(), epochDay) != null)) {
                Product product = catalog.getProducts().get(productId - 1);
                if (chain.isCarried(store, product)) {
                    return product;
                }
            }
        }
    }
}
