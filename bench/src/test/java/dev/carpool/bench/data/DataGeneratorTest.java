package dev.carpool.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.carpool.bench.TableDefinition;
import dev.carpool.bench.oracle.Oracle;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataGeneratorTest {
    private static final ChainSpec SPEC = new ChainSpec(4, 2, 120, 500, 200, ChainSpec.DEFAULT_END_DATE, 3);

    @TempDir
    static Path directory;

    private static Oracle oracle;

    @BeforeAll
    static void generateData() throws Exception {
        new DataGenerator(SPEC, directory.resolve("all")).generateSites(Set.of(), _ -> {});
        oracle = new Oracle(BodegaSchema.SQL, directory.resolve("all"), directory);
    }

    @AfterAll
    static void closeOracle() throws Exception {
        oracle.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) BETWEEN 0.9 * 96000 AND 1.1 * 96000 FROM sales",
                "SELECT count(*) > 0 FROM sales ANTI JOIN products USING (product_id)",
                "SELECT count(promotion_id) > 0 FROM sales ANTI JOIN promotions USING (promotion_id)",
                "SELECT bool_and(sale_date BETWEEN starts_on AND ends_on) FROM sales JOIN promotions USING (promotion_id)",
                "SELECT min(quantity) < 0 AND bool_or(quantity <> trunc(quantity)) AND bool_or(customer_id IS NULL) FROM sales",
                "SELECT count(DISTINCT customer_id) < count(DISTINCT (site_id, customer_id)) - 100 FROM sales",
                "SELECT count(DISTINCT (site_id, receipt_id)) = count(DISTINCT (site_id, receipt_id, sold_at, channel)) FROM sales",
                "SELECT max(n) > 10 * median(n) FROM (SELECT count(*) AS n FROM sales JOIN products USING (product_id) GROUP BY product_id)",
                "SELECT count(*) = 0 FROM deliveries ANTI JOIN shipments USING (shipment_id, product_id)",
                "SELECT count(*) > 0 FROM shipments ANTI JOIN deliveries USING (shipment_id, product_id)",
                "SELECT count(*) = 0 FROM sales ANTI JOIN calendar ON calendar_date = sale_date"
            })
    void dataHasTheProperty(String sql) throws SQLException {
        assertThat(oracle.queryRows(sql)).containsExactly(List.of(true));
    }

    @Test
    void primaryKeysAreUnique() throws SQLException {
        for (TableDefinition table : TableDefinition.parseAll(BodegaSchema.SQL).values()) {
            String sql = "SELECT count(*) > 0, count(*) = count(DISTINCT (%s)) FROM %s"
                    .formatted(String.join(", ", table.primaryKey()), table.name());
            assertThat(oracle.queryRows(sql)).as(table.name()).containsExactly(List.of(true, true));
        }
    }

    /** Other rows need a new format version in chain.json, since the live writer regenerates old receipts. */
    @Test
    void salesAreThoseOfFormatVersion1() throws SQLException {
        assertThat(oracle.queryRows("SELECT md5(string_agg(t::varchar, '' ORDER BY t)) FROM sales t"))
                .containsExactly(List.of("393a79c3f27654aaccab4d7373375b3e"));
    }

    @Test
    void readsTheSpecOfFormatVersion1() throws Exception {
        Path oldDirectory = Files.createDirectory(directory.resolve("version-1"));
        Files.writeString(oldDirectory.resolve("chain.json"), """
    {"format_version": 1, "chain": {"store_count": 4, "warehouse_count": 2, "day_count": 120,
     "product_count": 500, "lines_per_day": 200, "end_date": "2026-12-30", "seed": 3}}""");

        assertThat(ChainSpec.read(oldDirectory)).isEqualTo(SPEC);
    }

    @Test
    void largestStoreHasTheRequestedMultipleOfTheMeanSize() {
        var sizes = new Chain(new ChainSpec(24, 2, 10, 10, 10, ChainSpec.DEFAULT_END_DATE, 1, 5, 10))
                .getStores().stream().mapToDouble(Site::size).summaryStatistics();

        assertThat(sizes.getAverage()).isBetween(0.999, 1.001);
        assertThat(sizes.getMax()).isBetween(4.999, 5.001);
    }

    @Test
    void partsEqualTheWhole() throws Exception {
        DataGenerator generator = new DataGenerator(SPEC, directory.resolve("parts"));
        generator.generateSites(Set.of(2), _ -> {});
        assertThat(directory.resolve("parts/site_1")).doesNotExist();
        generator.generateMissingSites();

        try (Oracle parts = new Oracle(BodegaSchema.SQL, directory.resolve("parts"), directory)) {
            for (String table : TableDefinition.parseAll(BodegaSchema.SQL).keySet()) {
                String sql = "SELECT count(*), sum(hash(t)) FROM " + table + " t";
                assertThat(parts.queryRows(sql)).as(table).isEqualTo(oracle.queryRows(sql));
            }
        }
    }

    @Test
    void refusesTheDirectoryOfAnotherChain() {
        DataGenerator generator = new DataGenerator(
                new ChainSpec(1, 0, 1, 1, 1, ChainSpec.DEFAULT_END_DATE, 3), directory.resolve("all"));
        assertThatExceptionOfType(CarpoolException.class)
                .isThrownBy(() -> generator.generateSites(Set.of(), _ -> {}))
                .satisfies(error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_PARAMETER_VALUE))
                .withMessageContaining("storeCount=4");
    }
}
