package dev.carpool.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubWitness;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class RemovedSiteRestoreTest {
    /** Site 1 was added at version 20 and removed at version 30. It reports before any site that knows of the removal. */
    @Test
    @ExpectedToFail(value = "restore_counts_removed_site", withExceptions = AssertionError.class)
    void removedSiteThatReportsFirstIsInNoMembership() {
        Topology topology = new Topology(List.of(), List.of(), List.of(new SiteLink(0, "north", 20, 10, List.of())), 0);
        HubWitness.UnlistedSite site =
                new HubWitness.UnlistedSite(20, new SiteLink(1, "north", 20, 10, List.of()), Map.of());
        LiveTopology.Versioned removal =
                new LiveTopology.Versioned(30, topology.withSites(List.of()), IntRanges.EMPTY, IntRanges.of(1));
        LostSites lostSites = new LostSites();
        List<Membership> memberships = new ArrayList<>(List.of(Membership.createInitial(10, topology)));

        for (HubWitness.Reply reply : List.of(
                new HubWitness.Reply(HubWitness.Marks.NONE, null, null, List.of(site), null, false),
                new HubWitness.Reply(HubWitness.Marks.NONE, null, null, List.of(), removal, false))) {
            lostSites.addHubReply(reply);
            lostSites
                    .findChange(memberships.getLast())
                    .map(change -> Membership.createInitial(change.minVersion(), change.topology()))
                    .ifPresent(memberships::add);
        }

        assertThat(memberships).extracting(Membership::getSites).containsOnly(IntRanges.of(0));
    }
}
