package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.Freshness;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.RunQuery;
import dev.carpool.storage.columnar.LookupTables;
import java.util.List;
import org.junit.jupiter.api.Test;

class JoinResultCacheTest {
    private static final Column ITEM = new Column("0.item", SqlType.INTEGER);
    private static final PartitionedResidual.Step STEP = new PartitionedResidual.Step(
            List.of(),
            "",
            List.of(),
            new PartitionedResidual.Operator.Join(
                    new RowPlan.Query(
                            new RowPlan.Filter(
                                    new RowPlan.Input("$fragment0", List.of("k0"), List.of(ITEM)),
                                    List.of(new Lookup("items", "is_listed", List.of(ITEM), SqlType.BOOLEAN))),
                            List.of(ITEM)),
                    -1));

    private final JoinResultCache cache = new JoinResultCache(new MemoryPool(1 << 24));
    private int runCount;

    private record Tables(long changeVersion, long incarnation) implements LookupTables {
        @Override
        public String getRelationSql(String table) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long getLastChangeVersion(String table, String column) {
            return changeVersion;
        }

        @Override
        public long getIncarnation() {
            return incarnation;
        }
    }

    @Test
    void joinRunsAgainOnlyIfAnInputOrALookedUpColumnDiffers() {
        assertThat(List.of(
                        findRun(1, new Tables(1, 1)),
                        findRun(2, new Tables(1, 1)),
                        findRun(1, new Tables(2, 1)),
                        findRun(1, new Tables(1, 2)),
                        findRun(1, new Tables(1, 1))))
                .containsExactly(1, 2, 3, 4, 1);
    }

    /** Returns the number of the run whose rows the cache returns. */
    private int findRun(int content, Tables tables) {
        PartialResultData input = PartialResultData.create(
                new PartialResult("hub-1", 0, IntRanges.of(1), null),
                List.of(new byte[] {(byte) content}),
                new Freshness(0, 0, IntRanges.EMPTY),
                new RunQuery.InputProfile(0, 0, 0, 0));
        return cache.getRows(STEP, List.of(List.of(input)), tables, () -> List.of(new byte[] {(byte) ++runCount}))
                .getFirst()[0];
    }
}
