package dev.carpool.bench.data;

import java.time.LocalDate;

/** Shelf prices and purchase costs over time. Each product changes on its own schedule. */
final class Pricing {
    private static final double DAILY_INFLATION = 0.03 / 365;

    private final Randomness schedules;
    private final Randomness prices;
    private final Randomness costs;
    private final long liveEpochDay;

    Pricing(LocalDate liveDate, Randomness randomness) {
        schedules = randomness.derive("price schedules");
        prices = randomness.derive("prices");
        costs = randomness.derive("costs");
        liveEpochDay = liveDate.toEpochDay();
    }

    /** Rounds to a price that ends in 5 or 9 cents. */
    static int toPricePoint(double cents) {
        int tens = Math.max(1, (int) (cents / 10));
        return tens * 10 + (cents % 10 < 3 ? 5 : 9);
    }

    int getPriceCents(Product product, Site.Format format, long epochDay) {
        long changeDay = getLastChangeDay(product, epochDay, product.isWeighed() ? 14 : 120);
        double level = 0.93 + 0.14 * prices.getUniform(product.id(), changeDay);
        return toPricePoint(product.listPriceCents() * format.priceFactor * level * getInflation(changeDay));
    }

    /** The site's moving average cost of one unit or kilogram, which is not a whole number of cents. */
    double getCostCents(Product product, int siteId, long epochDay) {
        long changeDay =
                getLastChangeDay(product, epochDay, product.subcategory().isPerishable() ? 5 : 30);
        double level = 0.96
                + 0.07 * costs.getUniform(product.id(), changeDay)
                + 0.01 * costs.getUniform(-siteId, product.id() + changeDay);
        return product.listPriceCents() * product.costShare() * level * getInflation(changeDay);
    }

    private long getLastChangeDay(Product product, long epochDay, int meanPeriodDays) {
        int periodDays = (int) (meanPeriodDays * (0.5 + schedules.getUniform(product.id(), 0)));
        return epochDay - Math.floorMod(epochDay + product.id(), periodDays);
    }

    private double getInflation(long epochDay) {
        return 1 / (1 + DAILY_INFLATION * (liveEpochDay - epochDay));
    }
}
