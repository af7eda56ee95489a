package dev.carpool.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipServiceTest {
    private static final Set<String> VOTERS = Set.of("1", "2", "3");

    @Test
    void replacementVotesBeforeTheOldCoordinatorLeaves() {
        List<NodeAddress> requested = createNodes("2", "3", "4");
        Set<String> all = Set.of("1", "2", "3", "4");

        assertThat(MembershipService.findNextVoters(requested, VOTERS, VOTERS)).isEmpty();
        assertThat(MembershipService.findNextVoters(requested, VOTERS, all)).contains(all);
        assertThat(MembershipService.findNextVoters(requested, all, all)).contains(Set.of("2", "3", "4"));
    }

    @Test
    void removalMustLeaveAReachableMajority() {
        Set<String> reachable = Set.of("1", "2");

        assertThat(MembershipService.findNextVoters(createNodes("2", "3"), VOTERS, reachable))
                .isEmpty();
        assertThat(MembershipService.findNextVoters(createNodes("1", "2", "4"), VOTERS, reachable))
                .contains(reachable);
    }

    @Test
    void unsafeTopologiesAreRefused() {
        Topology current = createTopology("hub-1", "a.example", 0);
        Map.of(
                        "site_id=0", createTopology("hub-1", "a.example", 7),
                        "current hub must stay", createTopology("hub-2", "a.example", 0),
                        "cannot move to host=b.example", createTopology("hub-1", "b.example", 0))
                .forEach((message, requested) -> assertThatThrownBy(
                                () -> TopologyChecks.checkChange(current, requested))
                        .hasMessageContaining(message)
                        .isInstanceOfSatisfying(
                                CarpoolException.class,
                                error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_PARAMETER_VALUE)));
    }

    private static Topology createTopology(String hubName, String hubHost, int siteId) {
        return new Topology(
                createNodes("coordinator-1"),
                List.of(new NodeAddress(hubName, hubHost, 7401, 0, "north")),
                List.of(new SiteLink(siteId, "north", 20, 10)),
                1000);
    }

    private static List<NodeAddress> createNodes(String... names) {
        return Stream.of(names)
                .map(name -> new NodeAddress(name, "c.example", 7401, 7402, "north"))
                .toList();
    }
}
