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

/** Compares the functions that Java evaluates with plain SQL. Their operands have both signs, NULL and exact halves. */
class ScalarFunctionScanTest {
    private static final List<String> NUMBERS = List.of(
            "greatest(s.discount, s.quantity)",
            "least(s.discount, s.quantity, p.list_price)",
            "greatest(s.promotion, p.supplier)",
            "coalesce(s.promotion::numeric - s.quantity, s.discount, -1)",
            "abs(s.discount - s.amount)",
            "sign(s.discount - s.quantity)",
            "round(s.discount - s.amount)",
            "round(s.quantity * p.list_price, 1)",
            "(s.discount - s.amount)::bigint",
            "trunc(s.discount - s.amount)",
            "trunc(s.discount - s.amount, 1)",
            "floor(s.discount - s.amount)",
            "ceil(s.discount - s.amount)",
            "floor((s.discount - s.amount) / 5)",
            "(s.promotion::bigint - s.product) / 7",
            "(s.promotion::bigint - s.product) % 7",
            "(s.discount - s.amount) % 2.5",
            "(s.discount < s.quantity)::int",
            "(s.promotion IS DISTINCT FROM p.supplier)::int",
            "CASE WHEN s.discount > s.quantity THEN 7 WHEN s.promotion IS NULL THEN NULL WHEN s.amount > 9 THEN 7 ELSE 1 END");

    private final TestingReads reads = new TestingReads(new Random(Long.getLong("carpool.seed", 1)));

    @AfterEach
    void close() {
        reads.close();
    }

    @Test
    void functionsOfSeveralColumnsMatchSqlWithoutStatements() {
        Snapshot snapshot = reads.sites.advance();
        for (String number : NUMBERS) {
            assertMatchesSql("SELECT %s, count(*) %s GROUP BY 1".formatted(number, JOINS), snapshot);
            assertMatchesSql("SELECT channel, sum(%s), max(%1$s) %s GROUP BY 1".formatted(number, JOINS), snapshot);
        }
        assertMatchesSql(
                "SELECT channel, sum(s.receipt - s.customer), max(s.promotion * s.product * 9000000)" + JOINS
                        + " GROUP BY 1",
                snapshot);
        assertMatchesSql(
                "SELECT CASE WHEN s.discount > s.quantity THEN 'a' WHEN s.channel = 'ch1' THEN 'b' WHEN s.amount > 9 THEN 'a' END, "
                        + "sum(amount)" + JOINS + " GROUP BY 1",
                snapshot);
    }

    private void assertMatchesSql(String sql, Snapshot snapshot) {
        reads.compileFragments(sql)
                .forEach(fragment -> reads.assertMatchesSql(
                        new Read(sql, fragment, IntRanges.range(1, 3), IntRanges.ALL), snapshot));
        assertThat(reads.countSqlScans()).as(sql).isZero();
    }
}
