package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.log.RecoveryGate.PeerPosition;
import java.util.List;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class RecoveryGateTest {
    @Test
    void oneOfTwoPeersIsNotEnough() {
        RecoveryGate gate = new RecoveryGate(() -> Set.of("lagging", "current"));
        gate.addPosition("lagging", new PeerPosition(1, 1, 5, false, List.of()));

        assertThat(gate.allowsVote(true, 2, TermIndex.valueOf(1, 5))).isFalse();
        assertThat(gate.allowsLeader(1)).isFalse();
    }

    @Test
    void candidateAndLeaderMustReachTheHighestPosition() {
        RecoveryGate gate = new RecoveryGate(() -> Set.of("lagging", "current"));
        gate.addPosition("lagging", new PeerPosition(1, 1, 5, false, List.of()));
        gate.addPosition("current", new PeerPosition(3, 2, 9, false, List.of()));

        assertThat(gate.allowsVote(false, 4, TermIndex.valueOf(1, 5))).isFalse();
        assertThat(gate.allowsVote(false, 3, TermIndex.valueOf(2, 9))).isFalse();
        assertThat(gate.allowsVote(false, 4, TermIndex.valueOf(2, 9))).isTrue();
        assertThat(gate.allowsLeader(2)).isFalse();
        assertThat(gate.allowsLeader(3)).isTrue();
    }

    @Test
    void trustedDiskElectsOnlyALogWithTheCommittedEntryUntilEveryPeerHasReported() {
        RecoveryGate gate = new RecoveryGate(() -> Set.of("a", "b"));
        gate.addCommittedEntry(TermIndex.valueOf(2, 9));
        gate.trustDisk();
        gate.addPosition("a", new PeerPosition(1, 1, 5, false, List.of()));

        assertThat(gate.allowsVote(false, 3, TermIndex.valueOf(1, 5))).isFalse();
        assertThat(gate.allowsVote(false, 3, TermIndex.valueOf(2, 9))).isTrue();
        assertThat(gate.allowsLeader(1)).isFalse();
        assertThat(gate.allowsLeader(2)).isTrue();

        gate.addPosition("b", new PeerPosition(1, 1, 5, false, List.of()));
        assertThat(gate.allowsVote(false, 3, TermIndex.valueOf(1, 5))).isTrue();
    }

    @Test
    void peerThatLostStateDoesNotCountAmongFiveNodes() {
        RecoveryGate gate = new RecoveryGate(() -> Set.of("a", "b", "c", "wiped"));
        gate.addPosition("a", new PeerPosition(1, 1, 5, false, List.of()));
        gate.addPosition("b", new PeerPosition(1, 1, 5, false, List.of()));
        gate.addPosition("wiped", new PeerPosition(0, 0, -1, true, List.of()));
        assertThat(gate.hasEnoughPositions()).isFalse();

        gate.addPosition("c", new PeerPosition(1, 1, 9, false, List.of()));
        assertThat(gate.hasEnoughPositions()).isTrue();
    }

    @Test
    void coordinatorThatNoLongerVotesDoesNotCount() {
        RecoveryGate gate = new RecoveryGate(() -> Set.of("lagging", "current", "leaving"));
        Set<String> oldVoters = Set.of("self", "lagging", "current", "leaving");
        Set<String> newVoters = Set.of("self", "lagging", "current");
        gate.addPosition("lagging", new PeerPosition(1, 1, 4, false, List.of(oldVoters)));
        gate.addPosition("leaving", new PeerPosition(1, 1, 5, false, List.of(newVoters, oldVoters)));
        assertThat(gate.allowsVote(false, 2, TermIndex.valueOf(1, 5))).isFalse();

        gate.addPosition("current", new PeerPosition(1, 1, 9, false, List.of(newVoters)));
        assertThat(gate.allowsVote(false, 2, TermIndex.valueOf(1, 5))).isFalse();
        assertThat(gate.allowsVote(false, 2, TermIndex.valueOf(1, 9))).isTrue();
    }

    @Test
    void joiningCoordinatorNeedsOnlyAMajorityOfTheVoters() {
        RecoveryGate gate = new RecoveryGate(() -> Set.of("a", "b", "stopped"));
        List<Set<String>> voterSets = List.of(Set.of("a", "b", "stopped"));
        gate.addPosition("a", new PeerPosition(1, 1, 5, false, voterSets));
        gate.addPosition("b", new PeerPosition(1, 1, 5, false, voterSets));

        assertThat(gate.allowsLeader(1)).isTrue();
    }
}
