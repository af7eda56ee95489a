package dev.carpool.bench.data;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.MonthDay;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reference data of a synthetic chain. It is a pure function of its spec, so every machine derives the same. */
public final class Chain {
    private static final Set<MonthDay> HOLIDAYS = Set.of(
            MonthDay.of(1, 1),
            MonthDay.of(1, 6),
            MonthDay.of(5, 1),
            MonthDay.of(8, 15),
            MonthDay.of(10, 12),
            MonthDay.of(11, 1),
            MonthDay.of(12, 8),
            MonthDay.of(12, 25));

    private final ChainSpec spec;
    private final Randomness randomness;
    private final Randomness assortments;
    private final List<Site> sites = new ArrayList<>();
    private final ProductCatalog catalog;
    private final Promotions promotions;
    private final Pricing pricing;

    public Chain(ChainSpec spec) {
        this.spec = spec;
        randomness = new Randomness(spec.seed());
        assortments = randomness.derive("assortments");
        catalog = new ProductCatalog(spec.productCount(), randomness);
        promotions = new Promotions(spec, catalog, randomness);
        pricing = new Pricing(spec.getLiveDate(), randomness);
        createSites();
    }

    public ChainSpec getSpec() {
        return spec;
    }

    public List<Site> getSites() {
        return sites;
    }

    public List<Site> getStores() {
        return sites.subList(0, spec.storeCount());
    }

    public Site getSite(int siteId) {
        return sites.get(siteId - 1);
    }

    public ProductCatalog getCatalog() {
        return catalog;
    }

    public Promotions getPromotions() {
        return promotions;
    }

    Pricing getPricing() {
        return pricing;
    }

    Randomness getRandomness(String purpose) {
        return randomness.derive(purpose);
    }

    /** Whether the site carries the product. Every site carries the best sellers. */
    boolean isCarried(Site site, Product product) {
        Site.Format format = site.format();
        return format == null
                || catalog.getLineShare(product) * spec.productCount() >= 1
                || assortments.getUniform(site.id(), product.id()) < format.assortmentShare;
    }

    static boolean isHoliday(LocalDate date) {
        return HOLIDAYS.contains(MonthDay.from(date));
    }

    /** The rows of each reference table, by its name. */
    Map<String, Stream<Row>> getReferenceRows() {
        return Map.of(
                "sites", sites.stream().map(Site::toRow),
                "suppliers", catalog.getSupplierRows(),
                "products", catalog.getProducts().stream().map(Product::toRow),
                "promotions", promotions.getRows(),
                "calendar",
                        spec.getFirstDate()
                                .withDayOfYear(1)
                                .datesUntil(spec.getLiveDate().plusYears(1))
                                .map(Chain::toCalendarRow));
    }

    /** The fiscal year is the ISO week year, in quarters of 4, 4 and 5 weeks. */
    private static Row toCalendarRow(LocalDate date) {
        int week = date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
        int quarterIndex = Math.min(3, (week - 1) / 13);
        int period = quarterIndex * 3 + Math.min(2, (week - 1 - quarterIndex * 13) / 4) + 1;
        return Row.of(
                "calendar",
                date,
                date.get(IsoFields.WEEK_BASED_YEAR),
                quarterIndex + 1,
                period,
                week,
                date.with(DayOfWeek.MONDAY),
                date.getDayOfWeek().getValue(),
                isHoliday(date));
    }

    private void createSites() {
        Randomness siteRandomness = randomness.derive("sites");
        int regionCount = Math.clamp(spec.storeCount() / 2, 1, Site.REGIONS.size());
        double[] sizes = IntStream.rangeClosed(1, spec.storeCount())
                .mapToDouble(id -> Randomness.nextLogNormal(siteRandomness.createRandom(id, 0), 0.6))
                .toArray();
        if (spec.largestStoreSize() != 0 && sizes.length > 1) {
            resizeLargestStore(sizes);
        }
        double meanSize = Arrays.stream(sizes).average().orElseThrow();
        for (int id = 1; id <= spec.getLastSiteId(); id++) {
            SplittableRandom random = siteRandomness.createRandom(id, 1);
            boolean isStore = id <= spec.storeCount();
            int regionIndex = !isStore
                    ? (id - spec.storeCount() - 1) % regionCount
                    : id <= regionCount ? id - 1 : Randomness.nextZipfIndex(random, regionCount);
            String district = Site.REGIONS.get(regionIndex) + " "
                    + (1 + Randomness.nextZipfIndex(random, Math.max(2, spec.storeCount() / 80)));
            LocalDate openedOn = spec.getFirstDate().minusDays(random.nextInt(9000));
            if (!isStore) {
                sites.add(new Site(id, regionIndex, district, null, null, null, 0, openedOn));
                continue;
            }
            double size = sizes[id - 1] / meanSize;
            Site.Format format =
                    size > 1.5 ? Site.Format.HYPERMARKET : size > 0.55 ? Site.Format.SUPERMARKET : Site.Format.EXPRESS;
            sites.add(new Site(
                    id,
                    regionIndex,
                    district,
                    Randomness.chooseZipf(random, Site.CLUSTERS),
                    format,
                    chooseWarehouse(regionIndex, regionCount, random),
                    size,
                    openedOn));
        }
    }

    /** Sets the largest size to largestStoreSize times the resulting mean, and caps the other sizes there. */
    private void resizeLargestStore(double[] sizes) {
        DoubleSummaryStatistics drawn = Arrays.stream(sizes).summaryStatistics();
        double largestSize =
                (drawn.getSum() - drawn.getMax()) * spec.largestStoreSize() / (sizes.length - spec.largestStoreSize());
        Arrays.setAll(
                sizes, index -> sizes[index] < drawn.getMax() ? Math.min(sizes[index], largestSize) : largestSize);
    }

    /** Chooses a warehouse of the region, or a shared one when there are fewer warehouses than regions. */
    private @Nullable Integer chooseWarehouse(int regionIndex, int regionCount, SplittableRandom random) {
        if (spec.warehouseCount() == 0) {
            return null;
        }
        int firstIndex = regionIndex % spec.warehouseCount();
        int candidateCount = Math.ceilDiv(spec.warehouseCount() - firstIndex, regionCount);
        return spec.storeCount() + 1 + firstIndex + regionCount * random.nextInt(candidateCount);
    }
}
