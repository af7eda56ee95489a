package dev.carpool.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LiveShardsTest {
    @Test
    void notifiesOnlyOfChangesToItsOwnShards() {
        Shard reference = new Shard(Shard.REFERENCE_ID, 1, IntRanges.of(0), List.of("hub-1", "hub-2"));
        Shard own = new Shard(1, 1, IntRanges.of(1, 2), List.of("hub-2", "hub-1"));
        Shard other = new Shard(2, 1, IntRanges.of(3), List.of("hub-2", "hub-3"));
        LiveShards shards = new LiveShards("hub-1");
        List<List<Shard>> notifications = new ArrayList<>();
        shards.subscribe(notifications::add);

        shards.update(List.of(reference, own));
        shards.update(List.of(reference, own, other));

        assertThat(notifications).containsExactly(List.of(), List.of(own));
        assertThat(shards.isPrimary(own)).isFalse();
    }

    @Test
    void temporaryReplicaEndsWithItsEpoch() {
        Shard planned = new Shard(1, 1, IntRanges.of(1), List.of("hub-1", "hub-2"));
        Shard repaired = planned.withReplicas(List.of("hub-1", "hub-2", "hub-3"));
        LiveShards shards = new LiveShards("hub-3");
        shards.update(List.of(planned));

        shards.setRepairedShards(List.of(repaired));
        assertThat(shards.get()).containsExactly(repaired).allMatch(shards::isTemporary);

        shards.update(List.of(new Shard(1, 2, IntRanges.of(1), List.of("hub-2", "hub-4"))));
        assertThat(shards.get()).isEmpty();
    }
}
