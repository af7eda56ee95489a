package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Settings;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.selection.SelectionLimits;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the repeated reads of a fragment, which its kept result answers, with plain SQL. */
class KeptResultTest {
    private final TestingReads reads = new TestingReads(new Random(1));
    private final TestingReplicas replicas = new TestingReplicas(reads.sites);

    @AfterEach
    void close() {
        reads.close();
    }

    /** The result sums the sites, so its rows cannot derive one measure from another by a site's attribute. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(amount), sum(amount) FILTER (WHERE site_id > 2)",
                "max(amount), max(amount) FILTER (WHERE site_id = 2)",
                "sum(quantity), sum(quantity * site_id)",
                "count(DISTINCT (site_id, receipt)), count(DISTINCT (site_id, receipt)) FILTER (WHERE site_id = 2)",
                "sum(amount), sum(amount) FILTER (WHERE site_id IN (SELECT site_id FROM sites WHERE region IS NOT NULL))"
            })
    void measuresThatDifferByTheSiteMatchSql(String measures) {
        reads.replaceEvaluator(
                new MemoryPool(256 << 20),
                Settings.EMPTY,
                TaskSizes.DEFAULT,
                new SelectionLimits(Long.MAX_VALUE, 0, Long.MAX_VALUE, 1, 1, false));
        String sql = "SELECT day, " + measures + " FROM sales GROUP BY 1";
        Read read = new Read(sql, reads.compileFragment(sql), TestingReplicas.ALL_SITES, IntRanges.ALL);
        long version = replicas.getVersion();

        for (int round = 0; round < 2; round++) {
            reads.assertMatchesSql(
                    read,
                    replicas.getSnapshot(version),
                    reads.evaluator.evaluate(replicas.findRequest(read, version), () -> false));
        }

        assertThat(reads.countResultReads()).isEqualTo(1);
    }
}
