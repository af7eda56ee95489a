package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.log.RecoveryGate.PeerPosition;
import dev.carpool.protocol.CommitMark;
import dev.carpool.protocol.HubWitness.Marks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogWitnessesTest {
    private static final PeerPosition EMPTY = new PeerPosition(0, 0, -1, true, List.of());
    private static final PeerPosition OLD = new PeerPosition(1, 1, 5, false, List.of());
    private static final PeerPosition CURRENT = new PeerPosition(1, 1, 9, false, List.of());
    private static final PeerPosition RESTORED = new PeerPosition(1, 1, 9, true, List.of());
    private static final Marks MARK = new Marks(new CommitMark(1, 9), new CommitMark(1, 9));

    private long nowNanos;
    private RecoveryGate gate;
    private LogWitnesses witnesses;

    @Test
    void twoIntactNodesOfThreeStartOnceAHubHasReplied() {
        createNode(OLD, "a", "b");
        addPeer("a", CURRENT);
        assertThat(canStartAfterAnHour()).isFalse();

        witnesses.addMark("hub-1", 2, MARK, false);

        assertThat(canStartAfterAnHour()).isTrue();
    }

    @Test
    void restoredNodeWaitsForTheLogThatReachesTheMark() {
        createNode(OLD, "a", "b");
        addPeer("a", OLD);
        witnesses.addMark("hub-1", 2, Marks.NONE, false);
        witnesses.addMark("hub-2", 2, MARK, false);
        assertThat(canStartAfterAnHour()).isFalse();
        witnesses.acceptLoss();
        assertThat(witnesses.findWaitReason().orElseThrow()).contains("[b]");

        addPeer("b", CURRENT);

        assertThat(canStartAfterAnHour()).isTrue();
        assertThat(witnesses.isAnyPeerAhead()).isTrue();
    }

    @Test
    void restoredNodePrefersAReportedLogThatIsBeyondTheMark() {
        createNode(OLD, "a", "b");
        addPeer("a", CURRENT);
        addPeer("b", new PeerPosition(1, 1, 10, false, List.of()));
        witnesses.addMark("hub-1", 1, MARK, false);
        nowNanos += 2 * LogWitnesses.GRACE_PERIOD.toNanos();
        assertThat(witnesses.findWaitReason()).isEmpty();

        assertThat(gate.allowsVote(false, 2, CURRENT.getLastEntry())).isFalse();
        assertThat(gate.allowsVote(false, 2, TermIndex.valueOf(1, 10))).isTrue();

        assertThat(canStartAfterAnHour()).isTrue();
        assertThat(gate.allowsVote(false, 2, CURRENT.getLastEntry())).isTrue();
    }

    @Test
    void allNodesStartWithoutAHub() {
        createNode(OLD, "a", "b");
        addPeer("a", OLD);
        addPeer("b", CURRENT);

        assertThat(canStartAfterAnHour()).isTrue();
    }

    @Test
    void addedNodesDoNotFoundALogWhileARunningNodeRefusesThem() {
        createNode(EMPTY, "added", "running");
        addPeer("added", EMPTY);
        witnesses.addMark("added-hub", 1, Marks.NONE, false);
        witnesses.addRefusal();

        assertThat(canStartAfterAnHour()).isFalse();
    }

    @Test
    void majorityOfNewNodesFoundsALog() {
        createNode(EMPTY, "a", "b");
        addPeer("a", EMPTY);
        witnesses.addMark("hub-1", 1, Marks.NONE, false);

        assertThat(canStartAfterAnHour()).isTrue();
    }

    @Test
    void lossOfBarriersAloneNeedsNoOperator() {
        createNode(OLD);
        witnesses.addMark("hub-1", 1, new Marks(new CommitMark(2, 9), new CommitMark(1, 5)), false);

        assertThat(canStartAfterAnHour()).isTrue();
        assertThat(witnesses.getMinTerm()).isGreaterThan(2);
    }

    @ParameterizedTest
    @CsvSource({
        "CURRENT, OLD, true, false",
        "CURRENT, RESTORED, false, false",
        "CURRENT, RESTORED, true, true",
        "OLD, RESTORED, false, true",
        "RESTORED, RESTORED, false, true",
        "EMPTY, EMPTY, false, true"
    })
    void restoredLogNeedsAnOperatorUnlessIntactWitnessesConfirmIt(
            String firstPeer, String secondPeer, boolean isHubRestored, boolean needsOperator) {
        Map<String, PeerPosition> positions =
                Map.of("EMPTY", EMPTY, "OLD", OLD, "CURRENT", CURRENT, "RESTORED", RESTORED);
        createNode(RESTORED, "a", "b");
        witnesses.addMark("hub-1", 1, MARK, isHubRestored);
        addPeer("a", positions.get(firstPeer));
        assertThat(canStartAfterAnHour()).isFalse();

        addPeer("b", positions.get(secondPeer));

        assertThat(canStartAfterAnHour()).isTrue();
        assertThat(witnesses.findUnconfirmedRestore().isPresent()).isEqualTo(needsOperator);
    }

    private void createNode(PeerPosition own, String... peerNames) {
        gate = new RecoveryGate(() -> Set.of(peerNames));
        witnesses = new LogWitnesses(
                () -> Set.of(peerNames), gate, own, own.equals(EMPTY), own.equals(RESTORED), () -> nowNanos);
    }

    private void addPeer(String name, PeerPosition position) {
        gate.addPosition(name, position);
        witnesses.addReport(
                name,
                new LogWitnesses.Report(
                        position, false, false, 1, false, position.equals(RESTORED), position.lastEntryTerm()));
    }

    private boolean canStartAfterAnHour() {
        nowNanos += Duration.ofHours(1).toNanos();
        return witnesses.findWaitReason().isEmpty();
    }
}
