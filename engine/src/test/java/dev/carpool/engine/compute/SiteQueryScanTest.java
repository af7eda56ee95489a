package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.config.Settings;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.compute.TestingSites.SiteTable;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.scan.CachedBlock;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnVector;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares site-local joins, subqueries and groupings in Java with plain SQL, while rows and reference tables change. */
class SiteQueryScanTest {
    private static final String SAME_RECEIPT = "b.site_id = a.site_id AND b.receipt = a.receipt";

    /** A question mark stands for a random condition on the preceding alias. */
    private static final List<String> TEMPLATES = List.of(
            "SELECT category, count(DISTINCT (b.site_id, b.receipt)) FROM sales a JOIN sales b ON %s AND b.product <> a.product JOIN products p ON p.product = b.product WHERE a.? GROUP BY 1",
            "SELECT a.channel, b.promotion, sum(a.amount * b.quantity), max(b.sold_at) FROM sales a JOIN sales b ON %s AND b.line > a.line WHERE a.? AND b.? GROUP BY 1, 2",
            "SELECT b.channel, count(*), count(b.site_id), sum(coalesce(b.discount, 1)) FROM sales a LEFT JOIN sales b ON %s AND b.? WHERE a.? GROUP BY 1",
            "SELECT a.day, sum(x) FROM sales a LEFT JOIN (SELECT site_id, receipt, channel, coalesce(discount, 2) AS x FROM sales c WHERE c.?) b ON %s AND b.channel = a.channel GROUP BY 1",
            "SELECT a.product, sum(a.amount) FROM sales a WHERE EXISTS (SELECT FROM sales b WHERE %s AND b.?) GROUP BY 1",
            "SELECT count(*) FROM sales a WHERE a.? AND NOT EXISTS (SELECT FROM sales b WHERE %s AND b.amount > a.amount)",
            "SELECT count(DISTINCT (a.site_id, a.customer)) FROM sales a WHERE EXISTS (SELECT FROM sales b WHERE %1$s AND b.?) AND EXISTS (SELECT FROM sales b WHERE %1$s AND b.?)",
            "SELECT channel, sum(amount) FROM sales a WHERE (site_id, receipt) IN (SELECT site_id, receipt FROM sales b WHERE b.?) GROUP BY 1",
            "SELECT sum(amount) FROM sales a WHERE (site_id, receipt) IN (SELECT site_id, receipt FROM sales b WHERE b.? GROUP BY 1, 2 HAVING sum(amount) > 30)",
            "SELECT b.lines, sum(a.amount) FROM sales a JOIN (SELECT site_id, receipt, count(*) AS lines FROM sales GROUP BY 1, 2) b ON %s WHERE a.? GROUP BY 1",
            "SELECT lines, count(*), max(total) FROM (SELECT count(*) AS lines, sum(discount) AS total FROM sales a WHERE a.? GROUP BY site_id, receipt) b GROUP BY 1",
            "SELECT visits, count(*) FROM (SELECT count(DISTINCT receipt) AS visits FROM sales a WHERE a.? GROUP BY site_id, customer) b GROUP BY 1",
            "SELECT product, sum(amount), min(quantity) FROM sales s JOIN stock k USING (site_id, product) WHERE on_hand <= 1 AND s.? GROUP BY 1",
            "SELECT k.aisle, count(k.site_id), sum(s.amount), max(k.on_hand) FROM sales s LEFT JOIN stock k USING (site_id, product) WHERE s.? GROUP BY 1",
            "SELECT count(*) FROM stock k WHERE NOT EXISTS (SELECT FROM sales s WHERE s.site_id = k.site_id AND s.product = k.product AND s.?)",
            "SELECT b.product, count(*) FROM sales a JOIN sales b ON %s WHERE a.day >= DATE '2024-11-20' AND a.? GROUP BY 1",
            "SELECT a.channel, count(*) FROM sales a WHERE a.day IS NULL AND NOT EXISTS (SELECT FROM sales b WHERE %s AND b.day < DATE '2024-11-05' AND b.?) GROUP BY 1",
            "SELECT b.promotion, count(*) FROM sales a JOIN sales b ON %s AND b.day = a.day AND b.channel = a.channel WHERE b.? GROUP BY 1",
            "SELECT b.day, count(*) FROM sales a JOIN sales b ON b.site_id = a.site_id AND b.customer = a.customer AND b.sold_at = a.sold_at WHERE a.? GROUP BY 1",
            "SELECT k.aisle, count(s.line), count(*) FROM stock k LEFT JOIN sales s ON s.site_id = k.site_id AND s.product = k.product AND s.? GROUP BY 1",
            "SELECT channel, count(*) FROM sales a WHERE a.? AND amount * 2 > (SELECT sum(b.discount) FROM sales b WHERE %s AND b.?) GROUP BY 1",
            "SELECT (SELECT count(*) + 1 FROM sales b WHERE %s AND b.?), count(*) FROM sales a WHERE a.? GROUP BY 1",
            "SELECT sum(amount) FROM sales a WHERE quantity = (SELECT max(b.quantity) FROM sales b WHERE %s AND b.line = a.product)",
            "SELECT site_id, receipt, sold_at, amount FROM sales a WHERE a.? ORDER BY sold_at DESC LIMIT 7",
            "SELECT customer, channel, discount FROM sales a WHERE a.? ORDER BY customer NULLS FIRST, channel DESC NULLS LAST LIMIT 30 OFFSET 5",
            "SELECT category, promotion FROM sales a LEFT JOIN products USING (product) WHERE a.? ORDER BY 1, 2 DESC LIMIT 40",
            "SELECT receipt, day FROM sales a WHERE day > DATE '2024-11-01' ORDER BY amount - discount DESC NULLS LAST LIMIT 3",
            "SELECT channel, amount FROM sales a WHERE a.? ORDER BY channel DESC NULLS LAST, 2 LIMIT 6",
            "SELECT channel, count(*), sum(amount) FROM sales WHERE (customer = 1000000007 OR receipt < 300000) AND product > 3 GROUP BY 1",
            "SELECT b.channel, b.customer, b.ratio, a.line FROM sales a LEFT JOIN sales b ON %s AND b.? WHERE a.? ORDER BY a.sold_at, a.receipt, a.line, b.line LIMIT 12",
            "SELECT count(*), sum(lines) FROM stock k JOIN (SELECT site_id, min(product) AS product, count(*) AS lines FROM sales a WHERE a.? GROUP BY site_id, receipt) b ON b.site_id = k.site_id AND b.lines = k.product AND k.product > b.product",
            "SELECT receipt, promotion FROM sales a ORDER BY promotion DESC LIMIT 1",
            "SELECT site_id, receipt, sum(amount), min(day) FROM sales a WHERE a.? GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 5",
            "SELECT a.line, b.amount FROM sales a JOIN sales b ON %s WHERE a.? ORDER BY b.amount LIMIT 9");

    /** The engine cannot finish these. */
    private static final List<String> SQL_TEMPLATES = List.of(
            "SELECT receipt, ratio FROM sales a WHERE a.? ORDER BY ratio DESC, 1 LIMIT 1",
            "SELECT channel, ratio FROM sales a WHERE a.? ORDER BY channel LIMIT 2",
            "SELECT a.line, b.day, count(*) FROM (SELECT * FROM sales a WHERE a.?) a FULL JOIN (SELECT * FROM sales b WHERE b.?) b ON %s GROUP BY 1, 2",
            "SELECT total, count(*) FROM (SELECT sum(DISTINCT amount) AS total FROM sales a WHERE a.? GROUP BY site_id, receipt) b GROUP BY 1",
            "SELECT count(*) FROM sales a WHERE a.? AND amount < (SELECT max(amount) FROM sales b WHERE %s AND b.line < a.line AND b.?)",
            "SELECT receipt, on_hand FROM sales a JOIN stock k USING (site_id, product) WHERE on_hand > 1 AND a.? ORDER BY sold_at LIMIT 4");

    private static final List<String> CONDITIONS = List.of(
            "product = 37",
            "product = 1",
            "quantity < 0",
            "promotion IS NOT NULL",
            "channel = 'ch1'",
            "customer IS NULL",
            "customer = 5000000035",
            "customer % 7 = 1",
            "sold_at > TIMESTAMP '2024-11-30 12:00:00'",
            "customer IN (3, 1000000007, 82000000574)",
            "product = 99",
            "promotion NOT IN (41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55, 56, 57, 60)");

    private final Random random = new Random(Long.getLong("carpool.seed", 1));
    private TestingReads reads = new TestingReads(random);

    @AfterEach
    void close() {
        reads.close();
    }

    @Test
    void queriesMatchSqlWithoutRunningIt() {
        assertTemplatesMatchSql(TEMPLATES, 3);

        assertThat(reads.countSqlScans()).isZero();
    }

    /** A site has more rows than the executor's limit, so its overlapping blocks are divided by their receipts. */
    @Test
    void queriesMatchSqlWithLittleMemory() {
        reads.replaceEvaluator(new MemoryPool(1 << 20), Settings.EMPTY, TaskSizes.DEFAULT);

        assertTemplatesMatchSql(TEMPLATES, 2);
    }

    /** Only larger blocks are narrowed by the keys of a join, and yield several batches of pairs. */
    @Test
    void queriesMatchSqlOnLargeBlocks() {
        reads.close();
        reads = new TestingReads(new TestingSites(random, 40_000));
        assertTemplatesMatchSql(TEMPLATES, 1);
        assertThat(reads.countSqlScans()).isZero();
    }

    @Test
    void queriesMatchSqlWhereDuckDbFinishesThem() {
        assertTemplatesMatchSql(SQL_TEMPLATES, 4);
        assertThat(reads.countSqlScans()).isGreaterThan(30);
    }

    @Test
    void engineFiltersTheInputOfAQueryWithoutAPlan() {
        String sql =
                "SELECT sum(DISTINCT amount) FROM sales WHERE product = 37 GROUP BY site_id, receipt ORDER BY 1 LIMIT 3";
        TestingSites.Snapshot snapshot = reads.sites.advance();
        reads.assertMatchesSql(new Read(sql, reads.compileFragment(sql), IntRanges.of(1), IntRanges.ALL), snapshot);
        assertThat(reads.countSqlScans()).isOne();
        assertThat(reads.countScannedRows("segment")).isPositive();
    }

    @Test
    void limitThatIsOrderedByFloatsHasNoPlan() {
        Source source = reads.compileFragment("SELECT receipt FROM sales ORDER BY ratio LIMIT 3")
                .source();
        assertThat(((Source.Derived) source).structure().query()).isNull();
    }

    @Test
    void planAndScanFiltersSurviveJson() {
        Source.Structure structure = ((Source.Derived) reads.compileFragment(
                                "SELECT receipt FROM sales WHERE product = 37 ORDER BY amount DESC LIMIT 3")
                        .source())
                .structure();
        Source.Structure decoded = Json.fromText(Json.toText(structure), Source.Structure.class);
        assertThat(decoded.query()).isNotNull().isEqualTo(structure.query());
        assertThat(decoded.scanFilters()).hasSize(1).isEqualTo(structure.scanFilters());
        assertThat(Json.fromText(Json.toText(Source.Structure.UNKNOWN), Source.Structure.class)
                        .scanFilters())
                .isEmpty();
    }

    /**
     * Site 1's receipts grow with the date, and its second segment starts on 2024-11-05. A date with changes has the bounds of all
     * changes, so the limit reads it.
     */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT count(*) FROM sales a JOIN sales b ON %s WHERE a.day = DATE '2024-11-25' | 0.6",
                "SELECT receipt, amount FROM sales WHERE product = 1 ORDER BY sold_at DESC LIMIT 3 | 0.9"
            })
    void joinsAndLimitsSkipTheBlocksThatTheirBoundsExclude(String template, double maxShare) {
        String sql = template.formatted(SAME_RECEIPT);
        TestingSites.Snapshot snapshot = reads.sites.advance();
        double initialCount = reads.countScannedRows("segment");
        reads.assertMatchesSql(new Read(sql, reads.compileFragment(sql), IntRanges.of(1), IntRanges.ALL), snapshot);
        assertThat(reads.countScannedRows("segment") - initialCount)
                .isBetween(
                        1.0, reads.sites.database.queryLong("SELECT count(*) FROM sales WHERE site_id = 1") * maxShare);
    }

    @Test
    void valuesOfAColumnInRunsAreFoundWithoutAnIndex() {
        reads.close();
        reads = new TestingReads(new TestingSites(random, 10_000));
        Segment segment = reads.sites
                .advance()
                .rows()
                .get(new SiteTable(1, "sales"))
                .segments()
                .getFirst();
        CachedBlock block = CachedBlock.listBlocks(
                        new ComputeCaches(new MemoryPool(64 << 20), true), 1, segment, IntRanges.ALL, false)
                .getFirst();
        long[] customers = PackedColumn.toNumbers(
                segment.readBlock(0, List.of("customer")).columns().getFirst());
        assertThat(block.findFewRows("customer", ValueSet.of(ColumnVector.Longs.of(1_000_000_007, 5_000_000_035L))))
                .isNotEmpty()
                .isEqualTo(IntStream.range(0, customers.length)
                        .filter(row -> customers[row] == 1_000_000_007 || customers[row] == 5_000_000_035L)
                        .toArray());
    }

    private void assertTemplatesMatchSql(List<String> templates, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            TestingSites.Snapshot snapshot = reads.sites.advance();
            for (String template : templates) {
                String sql = Pattern.compile("\\?")
                        .matcher(template.formatted(SAME_RECEIPT))
                        .replaceAll(_ -> CONDITIONS.get(random.nextInt(CONDITIONS.size())));
                reads.compileFragments(sql).forEach(fragment -> {
                    boolean hasDates = fragment.source()
                                    .findDatedTable()
                                    .filter("sales"::equals)
                                    .isPresent()
                            && random.nextBoolean();
                    IntRanges dates = hasDates
                            ? IntRanges.range(
                                    TestingSites.FIRST_DATE + random.nextInt(40), TestingSites.FIRST_DATE + 66)
                            : IntRanges.ALL;
                    reads.assertMatchesSql(new Read(sql, fragment, IntRanges.range(1, 5), dates), snapshot);
                });
            }
        }
    }
}
