package dev.carpool.bench.workload;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.Product;
import dev.carpool.bench.data.Promotions;
import dev.carpool.bench.data.Randomness;
import dev.carpool.bench.data.Receipt;
import dev.carpool.bench.data.Site;
import dev.carpool.bench.data.WeightedSampler;
import dev.carpool.core.SqlText;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The placeholder values of one query. In a template, s is the site table, t is sites and p is products. */
final class QueryParameters {
    private static final WeightedSampler STORE_FILTER_KINDS = new WeightedSampler(46, 22, 9, 5, 6, 9, 3);
    private static final WeightedSampler PRODUCT_FILTER_KINDS = new WeightedSampler(55, 27, 12, 3, 3);

    private final Chain chain;
    private final SplittableRandom random;
    private final Period shortPeriod;
    private final Period longPeriod;
    private final String storeFilter;
    private final Map<String, String> values = new HashMap<>();
    private final Promotions.@Nullable Promotion promotion;

    private QueryParameters(
            Chain chain, Period shortPeriod, Period longPeriod, String storeFilter, SplittableRandom random) {
        this.chain = chain;
        this.random = random;
        this.shortPeriod = shortPeriod;
        this.longPeriod = longPeriod;
        this.storeFilter = storeFilter;
        List<Promotions.Promotion> promotions = chain.getPromotions().getAll();
        int startedCount = countStartedPromotions(promotions, shortPeriod.last());
        promotion = startedCount == 0
                ? null
                : promotions.get(startedCount - 1 - Randomness.nextZipfIndex(random, startedCount));
    }

    /** Draws skewed parameters, with dates relative to anchorDate. */
    static QueryParameters drawSkewed(Chain chain, LocalDate anchorDate, String storeFilter, SplittableRandom random) {
        return new QueryParameters(
                chain, Period.drawShort(anchorDate, random), Period.drawLong(anchorDate, random), storeFilter, random);
    }

    /** Draws a few uniformly chosen days of one store, and a row filter on sales that hardly any other query has. */
    static QueryParameters drawUnique(Chain chain, SplittableRandom random) {
        ChainSpec spec = chain.getSpec();
        Period period =
                Period.endOn(spec.getFirstDate().plusDays(random.nextInt(spec.dayCount())), random.nextInt(1, 4));
        String column = Randomness.choose(random, List.of("net_amount", "cost_amount", "quantity"));
        int lowerCents = random.nextInt(100);
        String filter = "AND s.site_id = %d AND s.%s BETWEEN 0.%02d AND %d.%02d"
                .formatted(
                        Randomness.choose(random, chain.getStores()).id(),
                        column,
                        lowerCents,
                        random.nextInt(2, 30),
                        random.nextInt(100));
        return new QueryParameters(chain, period, period, filter, random);
    }

    /** Draws a conjunct that selects some stores, or the empty string for all. */
    static String drawStoreFilter(Chain chain, SplittableRandom random) {
        Site store = Randomness.choose(random, chain.getStores());
        return switch (STORE_FILTER_KINDS.sampleIndex(random)) {
            case 0 -> "";
            case 1 -> "AND t.region = " + SqlText.quoteLiteral(store.getRegion());
            case 2 -> "AND t.store_cluster = " + SqlText.quoteLiteral(Objects.requireNonNull(store.cluster()));
            case 3 ->
                "AND t.store_format = "
                        + SqlText.quoteLiteral(
                                Objects.requireNonNull(store.format()).getLabel());
            case 4 -> "AND t.district = " + SqlText.quoteLiteral(store.district());
            case 5 ->
                "AND s.site_id = "
                        + Randomness.chooseZipf(random, chain.getStores()).id();
            default ->
                Stream.generate(() ->
                                Randomness.choose(random, chain.getStores()).id())
                        .limit(random.nextInt(2, 9))
                        .distinct()
                        .sorted()
                        .map(String::valueOf)
                        .collect(Collectors.joining(", ", "AND s.site_id IN (", ")"));
        };
    }

    String getValue(String placeholder) {
        String value = values.get(placeholder);
        if (value == null) {
            value = drawValue(placeholder);
            values.put(placeholder, value);
        }
        return value;
    }

    private String drawValue(String placeholder) {
        LocalDate today = chain.getSpec().getLiveDate();
        return switch (placeholder) {
            case "today" -> "DATE '" + today + "'";
            case "period" -> (random.nextDouble() < 0.8 ? shortPeriod : longPeriod).toSql();
            case "short_period" -> shortPeriod.toSql();
            case "short_period_last_year" -> shortPeriod.getLastYear().toSql();
            case "long_period" -> longPeriod.toSql();
            case "last_28_days" -> Period.endOn(today.minusDays(1), 28).toSql();
            case "stock_period" ->
                Period.endOn(
                                today.minusDays(1 + Randomness.nextZipfIndex(random, 3)),
                                Randomness.chooseZipf(random, List.of(7, 1, 14, 3, 28)))
                        .toSql();
            case "promotion" -> promotion == null ? "1" : String.valueOf(promotion.id());
            case "promotion_period" ->
                (promotion == null ? shortPeriod : new Period(promotion.startsOn(), promotion.endsOn())).toSql();
            case "stores" -> storeFilter;
            case "join_sites" -> storeFilter.startsWith("AND t.") ? "JOIN sites t ON t.site_id = s.site_id" : "";
            case "products" -> drawProductFilter();
            case "join_products" ->
                getValue("products").isEmpty() ? "" : "JOIN products p ON p.product_id = s.product_id";
            case "department" ->
                SqlText.quoteLiteral(drawProduct().subcategory().department());
            case "category" -> SqlText.quoteLiteral(drawProduct().subcategory().category());
            case "supplier" -> String.valueOf(drawProduct().supplierId());
            case "product" -> String.valueOf(drawProduct().id());
            case "channel" -> SqlText.quoteLiteral(Randomness.choose(random, Receipt.CHANNELS));
            case "limit" -> String.valueOf(Randomness.chooseZipf(random, List.of(10, 20, 50, 100)));
            default -> throw new IllegalArgumentException("Unknown placeholder {" + placeholder + "}");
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

    /** People ask about a product, and so about its category and supplier, in proportion to its sales. */
    private Product drawProduct() {
        return chain.getCatalog().sampleProduct(0, random);
    }

    private static int countStartedPromotions(List<Promotions.Promotion> promotions, LocalDate date) {
        int count = promotions.size();
        while (count > 0 && promotions.get(count - 1).startsOn().isAfter(date)) {
            count--;
        }
        return count;
    }
}
