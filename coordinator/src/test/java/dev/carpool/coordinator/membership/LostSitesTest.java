package dev.carpool.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.log.Command;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubWitness;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LostSitesTest {
    private static final Membership RESTORED = Membership.createInitial(10, createTopology(0));

    private LostSites lostSites = new LostSites();

    @Test
    void runningSiteStaysRemovedIfALaterListLacksIt() {
        addRunningSite(20, 1);
        addList(30);

        assertThat(lostSites.findChange(RESTORED).map(Command.ChangeMembership::sites))
                .contains(IntRanges.of(0));
    }

    @Test
    void olderListIsVoidAfterARestart() {
        addList(30);
        Membership logged = lostSites
                .findChange(RESTORED)
                .map(change -> Membership.createInitial(change.minVersion(), change.topology()))
                .orElse(RESTORED);
        assertThat(lostSites.findChange(logged)).isEmpty();

        lostSites = new LostSites();
        addList(20, 1);

        assertThat(lostSites.findChange(logged)).isEmpty();
        addList(40, 1);
        assertThat(lostSites.findChange(logged).map(Command.ChangeMembership::sites))
                .contains(IntRanges.range(0, 2));
    }

    @Test
    void runningSiteReturnsIfALaterListHasItOrNoListIsLater() {
        addRunningSite(20, 1);
        addRunningSite(40, 2);
        addList(30, 1);

        assertThat(lostSites.findChange(RESTORED).map(Command.ChangeMembership::sites))
                .contains(IntRanges.range(0, 3));
    }

    @Test
    void onlyTheNewestListCounts() {
        addList(30, 1);
        addList(20, 1, 2);

        assertThat(lostSites.findChange(RESTORED).map(Command.ChangeMembership::sites))
                .contains(IntRanges.range(0, 2));
    }

    @Test
    void newerListRemovesASiteThatAnOlderListAdded() {
        addList(20, 2);
        Command.ChangeMembership addition = lostSites.findChange(RESTORED).orElseThrow();
        addRemoval(30, 2);

        Command.ChangeMembership removal = lostSites
                .findChange(Membership.createInitial(addition.minVersion(), addition.topology()))
                .orElseThrow();

        assertThat(addition.sites().contains(2)).isTrue();
        assertThat(removal.sites()).isEqualTo(IntRanges.of(0));
        assertThat(removal.topology().getSiteIds()).isEqualTo(IntRanges.of(0));
    }

    /** The site may have been added again, by a new node.json or in a list that only offline sites have. */
    @Test
    void listRemovesNoSiteOfTheLog() {
        addRemoval(30, 2);

        assertThat(lostSites
                        .findChange(Membership.createInitial(1, createTopology(0, 1, 2)))
                        .map(Command.ChangeMembership::sites))
                .contains(IntRanges.range(0, 3));
    }

    @Test
    @ExpectedToFail(value = "restore_counts_site_removed_since_backup", withExceptions = AssertionError.class)
    void siteThatWasRemovedSinceTheBackupStaysRemoved() {
        addRemoval(30, 2);

        assertThat(lostSites
                        .findChange(Membership.createInitial(10, createTopology(0, 1, 2)))
                        .map(Command.ChangeMembership::sites))
                .contains(IntRanges.range(0, 2));
    }

    @Test
    @ExpectedToFail(value = "leader_restart_keeps_removed_site", withExceptions = AssertionError.class)
    void newerListRemovesASiteThatAnOlderListAddedBeforeARestart() {
        addList(20, 2);
        Command.ChangeMembership addition = lostSites.findChange(RESTORED).orElseThrow();
        lostSites = new LostSites();
        addRemoval(30, 2);

        Command.ChangeMembership removal = lostSites
                .findChange(Membership.createInitial(addition.minVersion(), addition.topology()))
                .orElseThrow();

        assertThat(removal.sites()).isEqualTo(IntRanges.of(0));
    }

    private void addRemoval(long version, int siteId) {
        addList(new LiveTopology.Versioned(version, createTopology(), IntRanges.EMPTY, IntRanges.of(siteId)));
    }

    private void addRunningSite(long version, int siteId) {
        HubWitness.UnlistedSite site = new HubWitness.UnlistedSite(version, createLink(siteId), Map.of());
        lostSites.addHubReply(new HubWitness.Reply(HubWitness.Marks.NONE, null, null, List.of(site), null, false));
    }

    private void addList(long version, int... uncountedSiteIds) {
        addList(new LiveTopology.Versioned(version, createTopology(uncountedSiteIds)));
    }

    private void addList(LiveTopology.Versioned list) {
        lostSites.addHubReply(new HubWitness.Reply(HubWitness.Marks.NONE, null, null, List.of(), list, false));
    }

    private static Topology createTopology(int... siteIds) {
        return new Topology(
                List.of(),
                List.of(),
                IntStream.of(siteIds).mapToObj(LostSitesTest::createLink).toList(),
                0);
    }

    private static SiteLink createLink(int siteId) {
        return new SiteLink(siteId, "north", 20, 10, List.of());
    }
}
