package dev.carpool.bench.data;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The products, their hierarchy and suppliers, and their popularity in each region. */
public final class ProductCatalog {
    public static final List<String> DEPARTMENTS = List.of(
            "Grocery",
            "Produce",
            "Dairy",
            "Beverages",
            "Meat",
            "Bakery",
            "Frozen",
            "Household",
            "Snacks",
            "Health & Beauty",
            "Deli",
            "Pet",
            "Baby",
            "Seasonal");
    public static final List<String> COUNTRIES =
            List.of("ES", "FR", "DE", "IT", "NL", "PT", "PL", "US", "MA", "BR", "CN", "IE");
    private static final Set<String> PERISHABLE_DEPARTMENTS = Set.of("Produce", "Dairy", "Meat", "Bakery", "Deli");
    private static final Set<String> WEIGHED_DEPARTMENTS = Set.of("Produce", "Meat", "Deli");
    /** The offset of the Zipf-Mandelbrot law, which keeps the best seller below a few percent of all lines. */
    private static final int RANK_OFFSET = 8;

    private final Randomness randomness;
    private final int supplierCount;
    private final List<Product.Subcategory> subcategories = new ArrayList<>();
    private final List<Product> products = new ArrayList<>();
    private final double[] weights;
    private final Product.Subcategory[] subcategoriesByProduct;
    private final List<WeightedSampler> regionSamplers;

    ProductCatalog(int productCount, Randomness chainRandomness) {
        randomness = chainRandomness.derive("products");
        supplierCount = Math.max(10, productCount / 30);
        createSubcategories(Math.max(2 * DEPARTMENTS.size(), (int) (3.5 * Math.sqrt(productCount))));
        WeightedSampler subcategorySizes = new WeightedSampler(subcategories.stream()
                .mapToDouble(
                        subcategory -> Randomness.nextLogNormal(randomness.createRandom(1, subcategory.index()), 0.9))
                .toArray());
        for (int id = 1; id <= productCount; id++) {
            SplittableRandom random = randomness.createRandom(2, id);
            products.add(createProduct(id, subcategories.get(subcategorySizes.sampleIndex(random)), random));
        }
        weights = assignZipfWeights();
        Randomness regional = randomness.derive("regions");
        regionSamplers = IntStream.range(0, Site.REGIONS.size())
                .mapToObj(region -> new WeightedSampler(IntStream.range(0, productCount)
                        .mapToDouble(index ->
                                weights[index] * Randomness.nextLogNormal(regional.createRandom(region, index), 0.6))
                        .toArray()))
                .toList();
        subcategoriesByProduct = products.stream().map(Product::subcategory).toArray(Product.Subcategory[]::new);
    }

    public List<Product> getProducts() {
        return products;
    }

    public List<Product.Subcategory> getSubcategories() {
        return subcategories;
    }

    public int getSupplierCount() {
        return supplierCount;
    }

    /** Draws a product by its popularity in the region. */
    public Product sampleProduct(int regionIndex, SplittableRandom random) {
        return products.get(sampleProductId(regionIndex, random) - 1);
    }

    int sampleProductId(int regionIndex, SplittableRandom random) {
        return regionSamplers.get(regionIndex).sampleIndex(random) + 1;
    }

    Product.Subcategory getSubcategory(int productId) {
        return subcategoriesByProduct[productId - 1];
    }

    /** The product's expected share of the chain's receipt lines. */
    double getLineShare(Product product) {
        return weights[product.id() - 1];
    }

    /** The highest supplier id has no row, so its products are orphans. */
    Stream<Row> getSupplierRows() {
        return IntStream.range(1, supplierCount).mapToObj(id -> {
            SplittableRandom random = randomness.createRandom(3, id);
            return Row.of(
                    "suppliers",
                    id,
                    "Supplier " + id,
                    "Group " + (1 + Randomness.nextZipfIndex(random, supplierCount / 3)),
                    Randomness.chooseZipf(random, COUNTRIES));
        });
    }

    private void createSubcategories(int count) {
        for (int categoryIndex = 0;
                subcategories.size() < count || categoryIndex < DEPARTMENTS.size();
                categoryIndex++) {
            SplittableRandom random = randomness.createRandom(4, categoryIndex);
            String department = categoryIndex < DEPARTMENTS.size()
                    ? DEPARTMENTS.get(categoryIndex)
                    : Randomness.chooseZipf(random, DEPARTMENTS);
            String category = department + " " + (categoryIndex + 1);
            double seasonality = department.equals("Seasonal") ? 0.9 : 0.6 * StrictMath.pow(random.nextDouble(), 3);
            int peakDayOfYear = random.nextInt(365);
            int childCount = 2 + Randomness.nextZipfIndex(random, 12);
            for (int childIndex = 0; childIndex < childCount; childIndex++) {
                subcategories.add(new Product.Subcategory(
                        subcategories.size(),
                        department,
                        category,
                        category + (char) ('a' + childIndex),
                        PERISHABLE_DEPARTMENTS.contains(department),
                        seasonality,
                        peakDayOfYear));
            }
        }
    }

    private Product createProduct(int id, Product.Subcategory subcategory, SplittableRandom random) {
        boolean isWeighed = WEIGHED_DEPARTMENTS.contains(subcategory.department()) && random.nextDouble() < 0.4;
        boolean isPrivateLabel = random.nextDouble() < 0.22;
        // Each subcategory buys from a few suppliers, and suppliers with low ids serve many subcategories.
        int supplierSlot = Randomness.nextZipfIndex(random, 16);
        int supplierId = 1
                + Randomness.nextZipfIndex(
                        randomness.derive("suppliers").createRandom(subcategory.index(), supplierSlot), supplierCount);
        String brand = isWeighed
                ? null
                : isPrivateLabel
                        ? "Northline"
                        : "Brand " + supplierId + "-" + (1 + Randomness.nextZipfIndex(random, 4));
        double price = (isWeighed ? 900 : 420) * Randomness.nextLogNormal(random, 0.75);
        return new Product(
                id,
                subcategory,
                brand,
                supplierId,
                isPrivateLabel,
                isWeighed,
                Pricing.toPricePoint(price),
                random.nextDouble(0.55, 0.85),
                Randomness.choose(random, List.of(4, 6, 8, 10, 12, 12, 20, 24)));
    }

    /** Ranks are independent of ids, and perishables tend to rank higher. */
    private double[] assignZipfWeights() {
        List<Product> ranked = products.stream()
                .sorted(Comparator.comparingDouble(product -> randomness.getUniform(5, product.id())
                        * (product.subcategory().isPerishable() ? 0.5 : 1)))
                .toList();
        double total = IntStream.range(0, ranked.size())
                .mapToDouble(rank -> 1.0 / (rank + RANK_OFFSET))
                .sum();
        double[] shares = new double[ranked.size()];
        for (int rank = 0; rank < ranked.size(); rank++) {
            shares[ranked.get(rank).id() - 1] = 1.0 / (rank + RANK_OFFSET) / total;
        }
        return shares;
    }
}
