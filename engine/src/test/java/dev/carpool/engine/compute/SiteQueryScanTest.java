package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Settings;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.memory.MemoryPool;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
            "SELECT count(*) FROM stock k WHERE NOT EXISTS (SELECT FROM sales s WHERE s.site_id = k.site_id AND s.product = k.product AND s.?)");

    private static final List<String> CONDITIONS = List.of(
            "product = 37",
            "product = 1",
            "quantity < 0",
            "promotion IS NOT NULL",
            "channel = 'ch1'",
            "customer IS NULL",
            "product = 99",
            "promotion NOT IN (41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55, 56, 57, 60)");

    private final Random random = new Random(Long.getLong("carpool.seed", 1));
    private final TestingReads reads = new TestingReads(random);

    @AfterEach
    void close() {
        reads.close();
    }

    @Test
    void queriesMatchSqlWithoutRunningIt() {
        assertTemplatesMatchSql(3);

        assertThat(reads.countSqlScans()).isZero();
    }

    /** A site has more rows than the executor's limit, so its overlapping blocks are divided by their receipts. */
    @Test
    void queriesMatchSqlWithLittleMemory() {
        reads.replaceEvaluator(new MemoryPool(1 << 20), Settings.EMPTY, TaskSizes.DEFAULT);

        assertTemplatesMatchSql(2);
    }

    private void assertTemplatesMatchSql(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            TestingSites.Snapshot snapshot = reads.sites.advance();
            for (String template : TEMPLATES) {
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
