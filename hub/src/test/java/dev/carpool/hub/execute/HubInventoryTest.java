package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.protocol.GetInventory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HubInventoryTest {
    private final Map<Integer, Map<String, TableStatistics>> statistics = new HashMap<>(Map.of(1, Map.of()));
    private final List<HeldColumns> columns =
            List.of(new HeldColumns("sales", Set.of("amount"), IntRanges.of(1), IntRanges.ALL));
    private long nanos;
    private final HubInventory inventory =
            new HubInventory(() -> statistics, List::of, () -> columns, () -> nanos, Runnable::run);

    @Test
    void reportsOnlyChangesAndEverythingAfterALostReply() {
        GetInventory.Reply first = inventory.getChanges(new GetInventory(0));
        nanos += TimeUnit.SECONDS.toNanos(3);
        assertThat(first.heldColumns()).isEqualTo(columns);
        assertThat(inventory.pollTag()).isEqualTo(first.tag());

        statistics.put(2, Map.of());
        nanos += TimeUnit.SECONDS.toNanos(3);
        assertThat(inventory.pollTag()).isNotEqualTo(first.tag());
        GetInventory.Reply changes = inventory.getChanges(new GetInventory(first.tag()));
        assertThat(changes.statistics()).containsOnlyKeys(2);
        assertThat(changes.heldColumns()).isNull();
        assertThat(changes.retained().isComplete()).isFalse();

        GetInventory.Reply repeated = inventory.getChanges(new GetInventory(first.tag()));
        assertThat(repeated.statistics()).containsOnlyKeys(1, 2);
        assertThat(repeated.heldColumns()).isEqualTo(columns);
        assertThat(repeated.retained().isComplete()).isTrue();
    }
}
