package dev.carpool.bench.workload;

import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.Randomness;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.SplittableRandom;

/** The placeholders of the hotel group. In a template, s is the fact table, d is dates, h is hotels and i is items. */
final class HotelParameters extends QueryParameters {
    private final int siteId;
    private final int itemKey;

    HotelParameters(ChainSpec spec, Period period, SplittableRandom random) {
        super(spec, period, random);
        siteId = 1 + random.nextInt(spec.storeCount());
        itemKey = Randomness.nextZipfIndex(random, spec.productCount());
    }

    /** The attributes follow from the keys as in hotels/dimensions.sql. */
    @Override
    String drawValue(String placeholder) {
        return switch (placeholder) {
            case "period" -> formatPeriod(getPeriod());
            case "previous_period" -> formatPeriod(getPeriod().getPrevious());
            case "stores" ->
                Randomness.chooseZipf(random, List.of("", "AND h.country = {country}", "AND s.site_id = " + siteId));
            case "products" ->
                Randomness.chooseZipf(
                        random, List.of("", "AND i.outlet = {outlet}", "AND i.item_class = {item_class}"));
            case "country" -> "'country %d'".formatted(siteId % 3);
            case "outlet" -> "'outlet %d'".formatted(itemKey % 6);
            case "item_class" -> "'class %d'".formatted(itemKey % 60);
            case "limit" -> String.valueOf(Randomness.chooseZipf(random, List.of(10, 20, 50, 100)));
            default -> throw new IllegalArgumentException("Unknown placeholder {" + placeholder + "}");
        };
    }

    /** Returns a condition on the table dates that selects about the given period. */
    private String formatPeriod(Period period) {
        LocalDate last = period.last();
        return switch (period.getDayCount() < 7 ? 0 : random.nextInt(3)) {
            case 0 -> "d.calendar_date " + period.toSql();
            case 1 -> "d.week_index BETWEEN %d AND %d".formatted(toWeekIndex(period.first()), toWeekIndex(last));
            default ->
                "d.year_number = " + last.getYear()
                        + (period.getDayCount() <= Period.MAX_SHORT_DAYS
                                ? " AND d.month_number = " + last.getMonthValue()
                                : period.getDayCount() < 200
                                        ? " AND d.quarter_number = " + last.get(IsoFields.QUARTER_OF_YEAR)
                                        : "");
        };
    }

    private static long toWeekIndex(LocalDate date) {
        return (date.toEpochDay() + 3) / 7;
    }
}
