package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnCosts.ColumnCost;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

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
}
