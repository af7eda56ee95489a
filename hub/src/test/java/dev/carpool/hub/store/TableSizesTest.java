package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.store.policy.ColumnPartition;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnCosts.ColumnCost;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableSizesTest {
    @Test
    void aColumnThatLowersTheEstimateOfThePairingHasAPositiveSize() {
        ColumnCost paired = new ColumnCost(1, List.of(), 4, 0, 0, 0, null);
        ColumnCosts costs =
                new ColumnCosts(Map.of("a", paired, "b", paired, "key", new ColumnCost(0.01, List.of())), 8);
        assertThat(costs.estimateBits(Set.of("a", "b", "key"), 1000))
                .isLessThan(costs.estimateBits(Set.of("a", "b"), 1000));
        TableSizes sizes = new TableSizes(
                "sales",
                new DateHistogram(new TreeMap<>(Map.of(0, 100_000L))),
                costs,
                new SizeCorrections(),
                200_000,
                Long.MAX_VALUE);

        assertThat(sizes.findMissingPartitions(TableReplica.EMPTY, Set.of("a", "b", "key"), IntRanges.ALL))
                .isNotEmpty()
                .allMatch(partition -> partition.byteCount() > 0);
    }

    /** The policy estimates a whole batch before its first transfer ends. */
    @ParameterizedTest
    @ValueSource(doubles = {0.6, 1.6})
    void estimatesConvergeToTheSizeOfQueuedTransfers(double actualRatio) {
        SizeCorrections corrections = new SizeCorrections();
        TableSizes sizes = new TableSizes(
                "sales",
                new DateHistogram(new TreeMap<>(Map.of(0, 1_000_000L))),
                new ColumnCosts(Map.of("a", new ColumnCost(8, List.of()))),
                corrections,
                2_000_000,
                Long.MAX_VALUE);
        Supplier<ColumnPartition> estimatePartition =
                () -> sizes.findMissingPartitions(TableReplica.EMPTY, Set.of("a"), IntRanges.of(0))
                        .getFirst();
        long actualBytes =
                Math.round(actualRatio * (double) estimatePartition.get().byteCount());

        for (int batch = 0; batch < 2; batch++) {
            long modelledBytes = estimatePartition.get().modelledByteCount();
            for (int index = 0; index < 100; index++) {
                corrections.recordTransfer(
                        new SizeCorrections.Step("sales", Set.of(), Set.of("a")), modelledBytes, actualBytes);
            }

            assertThat(estimatePartition.get().byteCount()).isCloseTo(actualBytes, withinPercentage(1));
        }
    }
}
