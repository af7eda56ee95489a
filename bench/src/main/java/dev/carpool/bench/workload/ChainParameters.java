package dev.carpool.bench.workload;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.Product;
import dev.carpool.bench.data.Promotions;
import dev.carpool.bench.data.Randomness;
import dev.carpool.bench.data.Receipt;
import dev.carpool.bench.data.Site;
import dev.carpool.bench.data.StoreSales;
import dev.carpool.bench.data.WeightedSampler;
import dev.carpool.core.SqlText;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The placeholders of the grocery chain. In a template, s is the site table, t is sites and p is products. The values of
 * single attributes all belong to one store and one product, so the filters of a drill-down do not contradict each other.
 */
final class ChainParameters extends QueryParameters {
    private static final WeightedSampler STORE_FILTER_KINDS = new WeightedSampler(46, 22, 9, 5, 6, 9, 3);
    private static final WeightedSampler PRODUCT_FILTER_KINDS = new WeightedSampler(55, 27, 12, 3, 3);
    /** The first dates of the ranges that a page's date picker offers, most popular first. */
    private static final List<String> START_DATES = List.of(
            "{current_date} - 6",
            "{current_date}",
            "{month_start}",
            "{current_date} - 27",
            "{week_start}",
            "{current_date} - 1",
            "{current_date} - 13",
            "{current_date} - 29");

    private static final List<String> ASSORTMENT_FILTERS = List.of(
            "AND p.category = {category}",
            "AND p.department = {department}",
            "AND p.supplier_id = {supplier}",
            "AND s.product_id = {product}");

    private final Chain chain;
    private final Site store;
    private final Product product;
    private final Promotions.@Nullable Promotion promotion;

    ChainParameters(Chain chain, Period period, SplittableRandom random) {
        super(chain.getSpec(), period, random);
        this.chain = chain;
        store = Randomness.choose(random, chain.getStores());
        // People ask about a product, and so about its category and supplier, in proportion to its sales.
        product = chain.getCatalog().sampleProduct(0, random);
        List<Promotions.Promotion> promotions = chain.getPromotions().getAll();
        int startedCount = countStartedPromotions(promotions, period.last());
        promotion = startedCount == 0
                ? null
                : promotions.get(startedCount - 1 - Randomness.nextZipfIndex(random, startedCount));
    }

    /** Draws a few uniformly chosen days of one store, and a row filter on sales that hardly any other query has. */
    static ChainParameters drawUnique(Chain chain, SplittableRandom random) {
        ChainSpec spec = chain.getSpec();
        Period period =
                Period.endOn(spec.getFirstDate().plusDays(random.nextInt(spec.dayCount())), random.nextInt(1, 4));
        ChainParameters parameters = new ChainParameters(chain, period, random);
        parameters.setValue("long_period", period.toSql());
        parameters.setValue(
                "stores",
                "AND s.site_id = %d AND s.%s BETWEEN 0.%02d AND %d.%02d"
                        .formatted(
                                parameters.store.id(),
                                Randomness.choose(random, List.of("net_amount", "cost_amount", "quantity")),
                                random.nextInt(100),
                                random.nextInt(2, 30),
                                random.nextInt(100)));
        return parameters;
    }

    @Override
    String drawValue(String placeholder) {
        LocalDate today = chain.getSpec().getLiveDate();
        Period shortPeriod = getPeriod().limitDays(Period.MAX_SHORT_DAYS);
        return switch (placeholder) {
            case "today" -> "DATE '" + today + "'";
            case "current_date" -> ClockLiterals.formatToday(chain.getSpec());
            case "now" -> ClockLiterals.formatNow(chain.getSpec());
            case "as_of" -> "CAST(date_trunc('second', {now}) AS timestamp) AS as_of";
            case "week_start", "month_start", "quarter_start", "year_start" ->
                "CAST(date_trunc('%s', {current_date}) AS date)".formatted(placeholder.replace("_start", ""));
            case "since" -> Randomness.chooseZipf(random, START_DATES);
            case "hours" -> String.valueOf(Randomness.chooseZipf(random, List.of(3, 24, 1, 6, 12, 2, 48)));
            case "rolling_days" -> String.valueOf(Randomness.chooseZipf(random, List.of(90, 30, 7)));
            case "years" -> String.valueOf(Randomness.chooseZipf(random, List.of(3, 5, 10)));
            case "assortment" -> Randomness.chooseZipf(random, ASSORTMENT_FILTERS);
            case "period" -> getPeriod().toSql();
            case "previous_period" -> getPeriod().getPrevious().toSql();
            case "short_period" -> shortPeriod.toSql();
            case "previous_short_period" -> shortPeriod.getPrevious().toSql();
            case "short_period_last_year" -> shortPeriod.getLastYear().toSql();
            case "long_period" ->
                (getPeriod().equals(shortPeriod) ? Period.drawLong(shortPeriod.last(), random) : getPeriod()).toSql();
            case "last_28_days" -> Period.endOn(today.minusDays(1), 28).toSql();
            case "stock_period" ->
                Period.endOn(
                                today.minusDays(1 + Randomness.nextZipfIndex(random, 3)),
                                Randomness.chooseZipf(random, List.of(7, 1, 14, 3, 28)))
                        .toSql();
            case "shipment_period" ->
                Period.endOn(
                                today,
                                Math.min(
                                        chain.getSpec().dayCount(),
                                        chain.getSpec().shipmentDayCount()))
                        .drawPart(random.nextInt(28, 150), random)
                        .toSql();
            case "promotion" -> promotion == null ? "1" : String.valueOf(promotion.id());
            case "promotion_period" ->
                (promotion == null ? shortPeriod : new Period(promotion.startsOn(), promotion.endsOn())).toSql();
            case "mechanic" -> SqlText.quoteLiteral(promotion == null ? "coupon" : promotion.mechanic());
            case "stores" -> drawStoreFilter();
            case "products" -> drawProductFilter();
            case "region" -> SqlText.quoteLiteral(store.getRegion());
            case "district" -> SqlText.quoteLiteral(store.district());
            case "cluster" -> SqlText.quoteLiteral(Objects.requireNonNull(store.cluster()));
            case "format" ->
                SqlText.quoteLiteral(Objects.requireNonNull(store.format()).getLabel());
            case "store" -> String.valueOf(store.id());
            case "warehouse" -> String.valueOf(Objects.requireNonNull(store.warehouseId()));
            case "customer" -> String.valueOf(new StoreSales(chain, store).drawCustomerId(random));
            case "department" -> SqlText.quoteLiteral(product.subcategory().department());
            case "category" -> SqlText.quoteLiteral(product.subcategory().category());
            case "subcategory" -> SqlText.quoteLiteral(product.subcategory().name());
            case "supplier" -> String.valueOf(product.supplierId());
            case "product" -> String.valueOf(product.id());
            case "destinations" -> getValue("stores").replace("s.site_id", "s.destination_site_id");
            case "channel" -> SqlText.quoteLiteral(Randomness.choose(random, Receipt.CHANNELS));
            case "hour" -> String.valueOf(random.nextInt(8, 20));
            case "amount" -> String.valueOf(Randomness.choose(random, List.of(2, 5, 10, 15, 20, 25, 50)));
            case "limit" -> String.valueOf(Randomness.chooseZipf(random, List.of(10, 20, 50, 100)));
            default -> throw new IllegalArgumentException("Unknown placeholder {" + placeholder + "}");
        };
    }

    /** Draws a conjunct that selects some stores, or the empty string for all. */
    private String drawStoreFilter() {
        return switch (STORE_FILTER_KINDS.sampleIndex(random)) {
            case 0 -> "";
            case 1 -> "AND t.region = " + getValue("region");
            case 2 -> "AND t.store_cluster = " + getValue("cluster");
            case 3 -> "AND t.store_format = " + getValue("format");
            case 4 -> "AND t.district = " + getValue("district");
            case 5 -> "AND s.site_id = " + store.id();
            default ->
                Stream.iterate(store, _ -> Randomness.choose(random, chain.getStores()))
                        .limit(random.nextInt(2, 9))
                        .map(Site::id)
                        .distinct()
                        .sorted()
                        .map(String::valueOf)
                        .collect(Collectors.joining(", ", "AND s.site_id IN (", ")"));
        };
    }

    private String drawProductFilter() {
        return switch (PRODUCT_FILTER_KINDS.sampleIndex(random)) {
            case 0 -> "";
            case 1 -> "AND p.department = " + getValue("department");
            case 2 -> "AND p.category = " + getValue("category");
            case 3 -> "AND p.is_private_label";
            default -> "AND p.is_perishable";
        };
    }

    private static int countStartedPromotions(List<Promotions.Promotion> promotions, LocalDate date) {
        int count = promotions.size();
        while (count > 0 && promotions.get(count - 1).startsOn().isAfter(date)) {
            count--;
        }
        return count;
    }
}
