package dev.carpool.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.CatalogSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveTopologyTest {
    private static final NodeAddress PROXY = new NodeAddress("hub-1", "proxy.example", 1, 0, "north");
    private static final NodeAddress FIRST = new NodeAddress("hub-1", "first.example", 1, 0, "north");
    private static final NodeAddress SECOND = new NodeAddress("hub-1", "second.example", 1, 0, "north");

    @TempDir
    Path directory;

    @Test
    void dialsTheConfiguredAddressUntilAnotherHubHasTheName() {
        LiveTopology topology = openTopology();
        topology.update(new LiveTopology.Versioned(1, createTopology(FIRST)));
        assertThat(topology.getDialedAddress(FIRST)).isEqualTo(PROXY);

        openTopology().update(new LiveTopology.Versioned(2, createTopology(SECOND)));
        assertThat(openTopology().getDialedAddress(SECOND)).isEqualTo(SECOND);
    }

    @Test
    void dialsTheNewAddressOfAHubWhoseRemovalWasTheFirstChange() {
        LiveTopology topology = openTopology();
        topology.update(new LiveTopology.Versioned(1, new Topology(List.of(), List.of(), List.of(), 1000)));
        topology.update(new LiveTopology.Versioned(2, createTopology(SECOND)));

        assertThat(topology.getDialedAddress(SECOND)).isEqualTo(SECOND);
    }

    /** The site is offline while version 1 removes the hub at FIRST, and version 2 adds one at SECOND. */
    @Test
    void dialsTheNewAddressAfterMissingTheRemoval() {
        LiveTopology topology = openTopology(createTopology(FIRST));
        topology.update(new LiveTopology.Versioned(2, createTopologyWithAddedHub(SECOND)));

        assertThat(topology.getDialedAddress(SECOND)).isEqualTo(SECOND);
    }

    @Test
    void dialsTheProxyOfAHubThatWasAddedBeforeTheConfiguration() {
        LiveTopology topology = openTopology(createTopologyWithAddedHub(PROXY));
        topology.update(new LiveTopology.Versioned(2, createTopologyWithAddedHub(SECOND)));

        assertThat(topology.getDialedAddress(SECOND)).isEqualTo(PROXY);
    }

    @Test
    void keepsTheProxyOfAnAddedHubInTheFilesOfAnEarlierRelease() throws IOException {
        Topology configured = createTopology(PROXY);
        new NodeStateFile<>(createConfig(configured), "topology", LiveTopology.Content.class)
                .write(new LiveTopology.Content(
                        configured, new LiveTopology.Versioned(2, createTopology(FIRST)), Map.of()));

        openTopology().update(new LiveTopology.Versioned(3, createTopologyWithAddedHub(FIRST)));
        assertThat(openTopology().getDialedAddress(FIRST)).isEqualTo(PROXY);

        openTopology().update(new LiveTopology.Versioned(5, createTopologyWithAddedHub(SECOND)));
        assertThat(openTopology().getDialedAddress(SECOND)).isEqualTo(SECOND);
    }

    @Test
    void storedVersionOfAnEarlierReleaseGetsItsJoiningSites() {
        LiveTopology.Versioned earlier = new LiveTopology.Versioned(1, createTopology(FIRST));
        openTopology().update(earlier);

        openTopology().update(new LiveTopology.Versioned(1, earlier.topology(), IntRanges.of(3)));
        openTopology().update(earlier);

        assertThat(openTopology().getVersioned().joiningSites()).isEqualTo(IntRanges.of(3));
    }

    @Test
    void versionIsAppliedOnlyAfterItsListenersHaveRun() {
        LiveTopology topology = openTopology();
        List<Long> versionsInListener = new ArrayList<>();
        topology.subscribe(_ -> versionsInListener.add(topology.getAppliedVersion()));

        topology.update(new LiveTopology.Versioned(3, createTopology(FIRST)));

        assertThat(versionsInListener).containsExactly(0L, 0L);
        assertThat(topology.getAppliedVersion()).isEqualTo(3);
        assertThat(openTopology().getAppliedVersion()).isEqualTo(3);
    }

    private static Topology createTopology(NodeAddress hub) {
        return new Topology(List.of(), List.of(hub), List.of(), 1000);
    }

    /** An addition to a running cluster records the time of the node's certificate. */
    private static Topology createTopologyWithAddedHub(NodeAddress hub) {
        return createTopology(hub)
                .withMinNotBefore(Map.of(hub.name(), 1_800_000_000L))
                .getSiteView(1);
    }

    private LiveTopology openTopology() {
        return openTopology(createTopology(PROXY));
    }

    private LiveTopology openTopology(Topology configured) {
        return new LiveTopology(createConfig(configured));
    }

    private NodeConfig createConfig(Topology configured) {
        return new NodeConfig(
                "site-1",
                Role.SITE,
                1,
                "127.0.0.1",
                0,
                0,
                directory.resolve("data"),
                null,
                directory.resolve("marker"),
                new TlsFiles(directory, directory, directory),
                List.of(),
                new CatalogSnapshot(0, List.of(), List.of()),
                configured,
                Settings.EMPTY);
    }
}
