package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Settings;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.compute.TestingSites.Snapshot;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.selection.SelectionLimits;
import dev.carpool.storage.columnar.LookupTables;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Earlier reads whose lookups the hub can no longer evaluate do not keep it from building other aggregates. */
class OutdatedLookupTest {
    private final TestingReads reads = new TestingReads(new Random(1));
    private final TestingReplicas replicas = new TestingReplicas(reads.sites);

    /** Reference tables in which a schema change has replaced products.category. */
    private record ChangedTables(Snapshot snapshot) implements LookupTables {
        @Override
        public String getRelationSql(String table) {
            return snapshot.getRelationSql(table);
        }

        @Override
        public boolean hasColumn(String table, String column) {
            return !column.equals("category");
        }

        @Override
        public long getLastChangeVersion(String table, String column) {
            if (!hasColumn(table, column)) {
                throw new CarpoolException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "The schema has changed");
            }
            return snapshot.getLastChangeVersion(table, column);
        }
    }

    @AfterEach
    void close() {
        reads.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShapeWithoutTheLookupGetsItsAggregate(boolean hasReferences) {
        reads.replaceEvaluator(
                new MemoryPool(256 << 20),
                Settings.EMPTY,
                TaskSizes.DEFAULT,
                new SelectionLimits(0, Long.MAX_VALUE, Long.MAX_VALUE, 600, 2_000_000, false));
        for (String measure : List.of("amount", "quantity", "discount")) {
            evaluateQuery("SELECT category, sum(" + measure + ") FROM sales JOIN products USING (product) GROUP BY 1");
        }
        String sql = "SELECT channel, sum(amount) FROM sales GROUP BY 1";
        evaluateQuery(sql);
        replicas.references = snapshot -> hasReferences ? new ChangedTables(snapshot) : null;

        reads.evaluator.materialization.selector.buildForHistory(() -> false);

        double scannedCount = reads.countScannedRows("segment");
        evaluateQuery(sql);
        assertThat(reads.countScannedRows("summary")).isPositive();
        assertThat(reads.countScannedRows("segment") - scannedCount).isLessThan(scannedCount / 8);
    }

    private void evaluateQuery(String sql) {
        Read read = new Read(sql, reads.compileFragment(sql), TestingReplicas.ALL_SITES, IntRanges.ALL);
        long version = replicas.getVersion();
        reads.assertMatchesSql(
                read,
                replicas.getSnapshot(version),
                reads.evaluator.evaluate(replicas.findRequest(read, version), () -> false));
    }
}
