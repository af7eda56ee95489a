package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.cluster.ClusterStatus.ShardStatus;
import dev.carpool.coordinator.cluster.ZoneStatus;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.IntRanges;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six hubs in two zones, on virtual time. Each site is a shard, whose standby is the hub after its primary. */
class ZoneTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration REPAIR_DELAY = Duration.ofMinutes(2);
    private static final List<String> EVEN_HUBS = List.of("hub-2", "hub-4", "hub-6");
    /** Its replicas are hub-1 and hub-2. */
    private static final int SITE_ID = 6;

    private final TestingSimulation simulation = new TestingSimulation(1, 6, Map.of());

    @BeforeEach
    void assignZones() {
        simulation.assignZones(hub -> EVEN_HUBS.contains(hub) ? "even" : "odd");
        simulation.runFor(SECOND);
    }

    @Test
    void resultsAreStoredInBothZones() {
        IntStream.range(0, 40).forEach(index -> simulation.submit("SELECT " + index, Sites.ALL));
        simulation.runFor(SECOND);

        assertThat(simulation.submissions)
                .allSatisfy(query -> assertThat(simulation.getAnswer(query).hubs())
                        .hasSize(2)
                        .filteredOn(EVEN_HUBS::contains)
                        .hasSize(1));
    }

    @Test
    void lostReplicaIsReplacedInItsZoneUntilItIsFilledAgain() {
        simulation.hubs.crashHub("hub-2");
        simulation.runFor(REPAIR_DELAY.minus(SECOND));
        assertThat(getShard().replicas()).containsExactly("hub-1", "hub-2");
        assertThat(findLossEffects("odd")).contains("2 of 6 shards would have no replica");

        simulation.runFor(Duration.ofSeconds(3));
        assertThat(getShard().filledReplicas()).containsExactly("hub-1", "hub-4");
        assertThat(findLossEffects("odd")).noneMatch(effect -> effect.contains("shards"));

        simulation.hubs.recoverHub("hub-2");
        simulation.hubs.hubs.get("hub-2").unfilledSites = IntRanges.ALL;
        simulation.runFor(SECOND);
        assertThat(getShard().replicas()).containsExactly("hub-1", "hub-2", "hub-4");

        simulation.hubs.hubs.get("hub-2").unfilledSites = IntRanges.EMPTY;
        simulation.runFor(SECOND);
        assertThat(getShard().replicas()).containsExactly("hub-1", "hub-2");
        assertThat(simulation.hubs.hubs.values()).allMatch(hub -> hub.repairedShards.isEmpty());
    }

    @Test
    void newLeaderKeepsTemporaryReplicasAndReadsFromThem() {
        simulation.hubs.crashHub("hub-2");
        simulation.runFor(REPAIR_DELAY.plusSeconds(2));

        simulation.replaceLeader();
        simulation.hubs.crashHub("hub-1");
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(getShard().filledReplicas()).containsExactly("hub-4");
        assertThat(isReadAt("hub-4")).isTrue();
    }

    @Test
    void hubTakesPartInOneCopyAtATime() {
        EVEN_HUBS.forEach(simulation.hubs::crashHub);
        simulation.runFor(REPAIR_DELAY.minus(SECOND));
        simulation.hubs.hubs.values().forEach(hub -> hub.unfilledSites = IntRanges.ALL);
        simulation.runFor(Duration.ofMinutes(1));

        // A copy involves two of the three remaining hubs.
        assertThat(getShards()).filteredOn(shard -> shard.replicas().size() > 2).hasSize(1);

        simulation.hubs.hubs.values().forEach(hub -> hub.unfilledSites = IntRanges.EMPTY);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(getShards()).allMatch(shard -> shard.filledReplicas().size() == 2);
    }

    @Test
    void standbyReadsAnOfflineSiteUntilThePrimaryHasCopiedIt() {
        Submission first = simulation.submit("SELECT 1", Sites.ALL);
        simulation.runFor(SECOND);
        simulation.hubs.setSiteOffline(SITE_ID, true);
        simulation.hubs.hubs.get("hub-1").unfilledSites = IntRanges.of(SITE_ID);
        simulation.runFor(SECOND);
        assertThat(first.outcome).isCompleted();
        assertThat(isReadAt("hub-2")).isTrue();

        simulation.hubs.hubs.get("hub-1").unfilledSites = IntRanges.EMPTY;
        simulation.runFor(SECOND);
        assertThat(isReadAt("hub-1")).isTrue();
    }

    @Test
    void idleLeaderFetchesNoInventory() {
        int inventoryCount = simulation.hubs.inventoryCount;
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(simulation.hubs.inventoryCount).isEqualTo(inventoryCount);

        simulation.holdColumns("a");
        assertThat(simulation.hubs.inventoryCount).isEqualTo(inventoryCount + 6);
    }

    private boolean isReadAt(String hub) {
        return !simulation
                .hubs
                .hubs
                .get(hub)
                .lastHeartbeat
                .control()
                .sitesOfOtherHubs()
                .contains(SITE_ID);
    }

    private List<String> findLossEffects(String zone) {
        return simulation.scheduler.getZones(List.of()).stream()
                .filter(status -> status.name().equals(zone))
                .map(ZoneStatus::lossEffects)
                .findFirst()
                .orElseThrow();
    }

    private ShardStatus getShard() {
        return getShards().get(SITE_ID - 1);
    }

    private List<ShardStatus> getShards() {
        return ((List<?>) simulation.scheduler.getStatus().get("shards"))
                .stream().map(ShardStatus.class::cast).toList();
    }
}
