package dev.carpool.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubCopies;
import dev.carpool.protocol.HubCopies.PeerPages;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first letter of a node's name is its zone. */
class ClusterCopiesTest {
    private static final long EPOCH = 5;
    private static final IntRanges SITE = IntRanges.of(7);

    private final Map<String, HubCopies> hubs = new HashMap<>();
    private final Map<String, ClusterCopies.Coordinator> coordinators = new HashMap<>();
    private final ClusterCopies copies = new ClusterCopies(
            new Topology(createNodes("a", "b", "c"), createNodes("a1", "a2", "b1"), List.of(), 1000),
            hubs,
            coordinators);

    @BeforeEach
    void addReports() {
        Stream.of("a", "b", "c").forEach(name -> coordinators.put(name, new ClusterCopies.Coordinator(null)));
        Stream.of("a1", "a2", "b1").forEach(hub -> reportPages(hub, EPOCH, 0));
    }

    @Test
    void copyCountsUntilItsHubRestarts() {
        reportPages("a1", EPOCH, 0, new PeerPages("b1", EPOCH, 3));
        assertThat(copies.describeLoss("a")).isEmpty();
        assertThat(copies.describeCopyingNodes()).isEmpty();

        reportPages("b1", EPOCH + 1, 0);

        assertThat(copies.describeLoss("a")).containsExactly("up to 3 result pages would have no copy");
        assertThat(copies.describeLoss("b")).isEmpty();
        assertThat(copies.describeCopyingNodes()).containsOnlyKeys("a1");
    }

    @Test
    void copyInTheSameZoneOrOnARemovedHubDoesNotCount() {
        reportPages("a1", EPOCH, 1, new PeerPages("a2", EPOCH, 10), new PeerPages("b9", EPOCH, 100));

        assertThat(copies.describeLoss("a")).containsExactly("up to 111 result pages would have no copy");
    }

    @Test
    void refillingCoordinatorDoesNotCount() {
        coordinators.put("b", new ClusterCopies.Coordinator("Refilling"));

        assertThat(copies.describeLoss("a")).singleElement().asString().startsWith("1 of 3 coordinators");
        assertThat(copies.describeLoss("b")).isEmpty();
        assertThat(copies.hasCompleteMajority(Set.of("a", "b"))).isFalse();
        assertThat(copies.hasCompleteMajority(Set.of("a", "b", "c"))).isTrue();
    }

    @Test
    void replicaThatSkippedDataDoesNotCount() {
        reportSites("a1", SITE, IntRanges.EMPTY);
        reportSites("b1", SITE, SITE);

        assertThat(copies.describeLoss("a")).singleElement().asString().startsWith("1 sites have retained data");
        assertThat(copies.describeLoss("b")).isEmpty();
    }

    @Test
    void refusesToRemoveEveryHubWithAnOfflineSitesData() {
        reportSites("a1", SITE, IntRanges.EMPTY);
        reportSites("b1", SITE, IntRanges.EMPTY);

        assertThatThrownBy(() -> copies.checkRetainedData(Set.of("a2"), SITE))
                .hasMessageContaining("site_ids=[7] are offline");
        assertThatCode(() -> {
                    copies.checkRetainedData(Set.of("a2"), IntRanges.EMPTY);
                    copies.checkRetainedData(Set.of("a2", "b1"), SITE);
                })
                .doesNotThrowAnyException();
    }

    @Test
    void replicaIsPendingUntilItIsFilled() {
        Topology topology = copies.topology().withShards(List.of(new Shard(1, 1, SITE, List.of("a1", "b1"))));
        reportSites("a1", SITE, IntRanges.EMPTY);

        assertThat(new ClusterCopies(topology, hubs, coordinators).describeCopyingNodes())
                .containsOnlyKeys("b1");
    }

    private void reportPages(String hub, long epoch, int unverifiedCount, PeerPages... peers) {
        HubCopies.Results results = new HubCopies.Results(epoch, unverifiedCount, List.of(peers));
        hubs.put(hub, new HubCopies(results, IntRanges.EMPTY, IntRanges.EMPTY, null));
    }

    private void reportSites(String hub, IntRanges filledSites, IntRanges skippedSites) {
        hubs.put(hub, new HubCopies(new HubCopies.Results(EPOCH, 0, List.of()), filledSites, skippedSites, null));
    }

    private static List<NodeAddress> createNodes(String... names) {
        return Stream.of(names)
                .map(name -> new NodeAddress(name, "", 0, 0, "main", name.substring(0, 1)))
                .toList();
    }
}
