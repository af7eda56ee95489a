package dev.carpool.engine.compute;

import static dev.carpool.engine.compute.TestingQueries.JOINS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.compute.TestingSites.Snapshot;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares functions of several coded columns, and extremes of codes, with plain SQL. A subquery has no preaggregation. */
class CombinationScanTest {
    private static final List<String> VALUES = List.of(
            "min(s.channel)",
            "max(p.category) FILTER (WHERE s.amount > 9)",
            "min(t.region || s.channel || p.category)",
            "max(CASE WHEN s.discount > s.quantity THEN s.channel ELSE u.country END)",
            "count(*) FILTER (WHERE s.channel > p.category OR u.country = t.region)",
            "sum(length(concat(s.channel, p.category, s.day)))",
            "count(DISTINCT coalesce(p.category, s.channel))");

    private final TestingReads reads = new TestingReads(new Random(Long.getLong("carpool.seed", 1)));

    @AfterEach
    void close() {
        reads.close();
    }

    /** A new category extends the combinations. */
    @Test
    void subqueriesMatchSqlWithoutScansInSql() {
        for (int round = 0; round < 2; round++) {
            reads.sites.moveProduct(9, "moved" + round);
            Snapshot snapshot = reads.sites.advance();
            for (String value : VALUES) {
                assertMatchesSql(
                        "SELECT value, lines, count(*) FROM (SELECT %s AS value, count(*) AS lines %s GROUP BY s.site_id, s.receipt) b GROUP BY 1, 2"
                                .formatted(value, JOINS),
                        snapshot);
            }
            assertMatchesSql(
                    "SELECT q.category || a.channel, count(*), max(b.channel) FROM sales a JOIN sales b USING (site_id, receipt)"
                            + " JOIN products p ON p.product = a.product JOIN products q ON q.product = b.product"
                            + " WHERE p.supplier = 2 AND p.category <> q.category GROUP BY 1",
                    snapshot);
        }
    }

    private void assertMatchesSql(String sql, Snapshot snapshot) {
        reads.assertMatchesSql(new Read(sql, reads.compileFragment(sql), IntRanges.of(1), IntRanges.ALL), snapshot);
        assertThat(reads.countSqlScans()).as(sql).isZero();
    }
}
