package dev.carpool.bench.data;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Promotions, each for part of one subcategory during up to three weeks. */
public final class Promotions {
    public static final List<String> MECHANICS = List.of("percent_off", "multibuy", "loyalty_price", "coupon");
    private static final int PERIOD_DAYS = 21;

    /** One promotion, which takes discountShare off the lines that qualify. */
    public record Promotion(
            int id,
            String campaign,
            String mechanic,
            @Nullable Integer fundingSupplierId,
            LocalDate startsOn,
            LocalDate endsOn,
            double discountShare) {}

    private final Randomness randomness;
    private final long firstEpochDay;
    private final int subcategoryCount;
    /** Indexed by period * subcategoryCount + subcategory index. */
    private final List<@Nullable Promotion> slots = new ArrayList<>();

    /** For each slot, the day on which its promotion ends. */
    private final long[] lastEpochDays;

    private final List<Promotion> promotions = new ArrayList<>();

    Promotions(ChainSpec spec, ProductCatalog catalog, Randomness chainRandomness) {
        randomness = chainRandomness.derive("promotions");
        firstEpochDay = spec.getFirstDate().toEpochDay();
        subcategoryCount = catalog.getSubcategories().size();
        for (int period = 0; period <= spec.dayCount() / PERIOD_DAYS + 1; period++) {
            for (int subcategoryIndex = 0; subcategoryIndex < subcategoryCount; subcategoryIndex++) {
                SplittableRandom random = randomness.createRandom(-1 - period, subcategoryIndex);
                LocalDate startsOn =
                        spec.getFirstDate().plusDays((long) period * PERIOD_DAYS - getOffsetDays(subcategoryIndex));
                slots.add(
                        random.nextDouble() < 0.3 ? addPromotion(startsOn, catalog.getSupplierCount(), random) : null);
            }
        }
        lastEpochDays = slots.stream()
                .mapToLong(promotion ->
                        promotion == null ? Long.MIN_VALUE : promotion.endsOn().toEpochDay())
                .toArray();
    }

    /** Returns the promotions in the order of their ids, which follows time. */
    public List<Promotion> getAll() {
        return promotions;
    }

    @Nullable
    Promotion findPromotion(int productId, int subcategoryIndex, long epochDay) {
        int period = (int) (epochDay - firstEpochDay + getOffsetDays(subcategoryIndex)) / PERIOD_DAYS;
        int slot = period * subcategoryCount + subcategoryIndex;
        if (epochDay > lastEpochDays[slot]) {
            return null;
        }
        Promotion promotion = Objects.requireNonNull(slots.get(slot));
        return randomness.getUniform(promotion.id(), productId) < 0.6 ? promotion : null;
    }

    /** One promotion in 50 has no row, so its sales are orphans. */
    Stream<Row> getRows() {
        return promotions.stream()
                .filter(promotion -> promotion.id() % 50 != 7)
                .map(promotion -> Row.of(
                        "promotions",
                        promotion.id(),
                        "Offer " + promotion.id(),
                        promotion.campaign(),
                        promotion.mechanic(),
                        promotion.fundingSupplierId(),
                        promotion.startsOn(),
                        promotion.endsOn()));
    }

    private static int getOffsetDays(int subcategoryIndex) {
        return subcategoryIndex % 3 * 7;
    }

    private Promotion addPromotion(LocalDate startsOn, int supplierCount, SplittableRandom random) {
        String campaign = Randomness.chooseZipf(random, List.of("Weekly Deals", "Big Savings", "Member's Choice")) + " "
                + startsOn.toString().substring(0, 7);
        Promotion promotion = new Promotion(
                promotions.size() + 1,
                campaign,
                Randomness.chooseZipf(random, MECHANICS),
                random.nextDouble() < 0.7 ? Integer.valueOf(1 + Randomness.nextZipfIndex(random, supplierCount)) : null,
                startsOn,
                startsOn.plusDays(7L * random.nextInt(1, 4) - 1),
                Randomness.choose(random, List.of(0.1, 0.15, 0.2, 0.25, 1.0 / 3, 0.5)));
        promotions.add(promotion);
        return promotion;
    }
}
