package dev.carpool.sql;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A small chain with NULLs, orphan keys, duplicates and negative amounts. Site 4 is a warehouse, site 5 holds no rows,
 * and site 3 is missing from the table {@code sites}.
 */
public final class TestingBodega {
    public static final Path RESOURCE_DIRECTORY = Path.of("../bench/src/main/resources/bodega");

    private static final int SITE_COUNT = 6;
    private static final List<Integer> STORES = List.of(1, 2, 3, 6);
    private static final int WAREHOUSE = 4;
    private static final int PRODUCT_COUNT = 12;
    private static final List<LocalDate> DATES = Stream.of(
                    "2025-06-15",
                    "2025-12-29",
                    "2025-12-31",
                    "2026-01-01",
                    "2026-01-31",
                    "2026-02-01",
                    "2026-04-14",
                    "2026-06-01",
                    "2026-06-30",
                    "2026-07-10",
                    "2026-08-20")
            .map(LocalDate::parse)
            .toList();

    private final Random random = new Random(1);

    private TestingBodega() {}

    public static TestingDatabases start() throws IOException, SQLException {
        TestingDatabases databases = new TestingDatabases(
                Files.readString(RESOURCE_DIRECTORY.resolve("schema.sql")),
                Set.of("sites", "suppliers", "products", "promotions", "calendar"),
                Map.of(),
                SITE_COUNT);
        TestingBodega generator = new TestingBodega();
        generator.insertReferenceRows(databases);
        generator.insertSales(databases);
        generator.insertInventory(databases);
        return databases;
    }

    private void insertReferenceRows(TestingDatabases databases) throws IOException, SQLException {
        databases.insert(
                "sites",
                List.of(
                        row(1, "Alder", "store", "North", "N1", "urban", "express", 4, 300, "2020-01-01"),
                        row(2, "Birch", "store", "North", "N2", null, "supermarket", 4, null, "2021-05-01"),
                        row(4, "Depot", "warehouse", "South", "S1", null, null, null, null, "2019-01-01"),
                        row(5, "Elm", "store", "West", "W1", "rural", "express", 9, 200, "2026-06-01"),
                        row(6, "Fir", "store", "South", "S1", "urban", "hypermarket", 4, 900, "2026-01-15")));
        databases.insert(
                "suppliers",
                List.of(
                        row(1, "Acme", "Alpha", "DE"),
                        row(2, "bolt", "Alpha", "FR"),
                        row(3, "Crest", "Beta", "DE"),
                        row(9, "Idle", "Beta", "IT")));
        // Product 1 is sold but not listed, and product 13 is listed but not sold. Supplier 4 does not exist.
        databases.insert(
                "products",
                IntStream.rangeClosed(2, PRODUCT_COUNT + 1)
                        .mapToObj(id -> row(
                                id,
                                (id % 2 == 0 ? "item " : "Item ") + id % 9,
                                id == 13 ? "Toys" : "D" + id % 2,
                                "C" + id % 4,
                                "S" + id % 8,
                                id % 3 == 0 ? null : "B" + id % 5,
                                1 + id % 4,
                                id % 3 == 1,
                                id > 8,
                                decimal(0, 900, 2)))
                        .toList());
        databases.insert(
                "promotions",
                IntStream.rangeClosed(1, 4)
                        .mapToObj(id -> row(
                                id,
                                "P" + id,
                                "K" + id % 2,
                                id < 3 ? "coupon" : "multibuy",
                                id == 4 ? null : 1 + id / 3,
                                "2026-01-01",
                                "2026-0" + (2 * id) + "-15"))
                        .toList());
        databases.insert(
                "calendar",
                Stream.concat(DATES.stream().skip(1), Stream.of(LocalDate.of(2026, 3, 3)))
                        .map(date -> row(
                                date,
                                date.plusDays(2).getYear(),
                                (date.getMonthValue() + 2) / 3,
                                date.getMonthValue(),
                                date.getDayOfYear() / 7,
                                date.minusDays(date.getDayOfWeek().getValue() - 1L),
                                date.getDayOfWeek().getValue(),
                                date.getDayOfMonth() == 1))
                        .toList());
    }

    private void insertSales(TestingDatabases databases) throws IOException, SQLException {
        List<List<Object>> rows = new ArrayList<>();
        for (int site : STORES) {
            for (int receipt = 1; receipt <= 20 + 3 * site; receipt++) {
                Integer customer = random.nextInt(3) == 0 ? null : random.nextInt(9);
                LocalDate date = choose(DATES);
                String channel = choose(List.of("till", "till", "online", "self_checkout"));
                for (int line = random.nextInt(4); line >= 0; line--) {
                    // Some receipts span dates and channels, so distinct counts do not add across either.
                    boolean differs = random.nextInt(8) == 0;
                    LocalDate lineDate = differs ? choose(DATES) : date;
                    rows.add(row(
                            site,
                            receipt,
                            line + 1,
                            lineDate,
                            lineDate + " 1" + receipt % 10 + ":0" + line + ":00",
                            1 + random.nextInt(PRODUCT_COUNT),
                            random.nextBoolean() ? null : 1 + random.nextInt(5),
                            customer,
                            differs ? "online" : channel,
                            choose(List.of("1", "1", "2", "0", "-1", "0.375")),
                            decimal(-4, 20, 0).multiply(new BigDecimal("0.75")),
                            decimal(0, 3, 1),
                            decimal(0, 800, 2)));
                }
            }
        }
        databases.insert("sales", rows);
    }

    private void insertInventory(TestingDatabases databases) throws IOException, SQLException {
        Map<String, List<List<Object>>> rows = new TreeMap<>();
        for (int site : List.of(1, 2, 3, WAREHOUSE)) {
            for (int product = 1; product <= PRODUCT_COUNT; product++) {
                addSometimes(
                        rows, "stock", row(site, product, decimal(-1, 9, 0), decimal(0, 3, 0), decimal(1, 500, 2)));
                for (LocalDate date : DATES.subList(5, 9)) {
                    addSometimes(rows, "stock_daily", row(site, date, product, decimal(0, 9, 0), decimal(0, 4, 1)));
                }
            }
        }
        for (int shipment = 1; shipment <= 12; shipment++) {
            int store = choose(STORES);
            LocalDate date = choose(DATES);
            for (int product = shipment % 4 + 1; product <= PRODUCT_COUNT; product += 4) {
                addSometimes(rows, "shipments", row(WAREHOUSE, shipment, product, store, date, decimal(3, 6, 0)));
                addSometimes(
                        rows,
                        "deliveries",
                        row(store, shipment, product, WAREHOUSE, date.plusDays(random.nextInt(3)), decimal(3, 6, 0)));
            }
        }
        for (Map.Entry<String, List<List<Object>>> entry : rows.entrySet()) {
            databases.insert(entry.getKey(), entry.getValue());
        }
    }

    private void addSometimes(Map<String, List<List<Object>>> rows, String table, List<Object> row) {
        if (random.nextInt(4) > 0) {
            rows.computeIfAbsent(table, _ -> new ArrayList<>()).add(row);
        }
    }

    private <T> T choose(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    private BigDecimal decimal(int minUnscaled, int maxUnscaled, int scale) {
        return BigDecimal.valueOf(random.nextInt(minUnscaled, maxUnscaled), scale);
    }

    private static List<Object> row(Object... values) {
        return Arrays.asList(values);
    }
}
