package dev.carpool.hub.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveShards;
import dev.carpool.core.config.Shard;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardStandbysTest {
    private final LiveShards shards = new LiveShards("hub-1");
    private final Standbys standbys = new ShardStandbys("hub-1", shards, hub -> {
        throw new AssertionError("Unexpected call: hub=" + hub);
    });

    @BeforeEach
    void createShards() {
        shards.update(List.of(
                new Shard(1, 1, IntRanges.of(1, 2), List.of("hub-1", "hub-2")),
                new Shard(2, 1, IntRanges.of(3), List.of("hub-1", "hub-3")),
                new Shard(3, 1, IntRanges.of(4, 5), List.of("hub-4", "hub-1")),
                new Shard(4, 1, IntRanges.of(6), List.of("hub-2", "hub-3"))));
    }

    @Test
    void groupsSitesByTheirPrimary() {
        assertThat(standbys.groupByPrimary(IntRanges.of(1, 3))).containsExactly(IntRanges.of(1, 3));
        assertThat(standbys.groupByPrimary(IntRanges.of(1, 2, 3, 4, 6)))
                .containsExactly(IntRanges.of(1, 2, 3), IntRanges.of(4), IntRanges.of(6));
    }

    @Test
    void standbyIsAReplicaOfEverySite() {
        assertThat(standbys.findStandby(IntRanges.of(1, 2))).hasValue("hub-2");
        assertThat(standbys.findStandby(IntRanges.of(4))).hasValue("hub-4");
        assertThat(standbys.findStandby(IntRanges.of(1, 3))).isEmpty();
        assertThat(standbys.findStandby(IntRanges.of(1, 6))).isEmpty();
    }
}
