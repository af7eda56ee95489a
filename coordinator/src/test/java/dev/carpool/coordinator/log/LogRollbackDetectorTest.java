package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.log.RecoveryGate.PeerPosition;
import dev.carpool.protocol.CommitIndexStore.Marks;
import dev.carpool.protocol.CommitMark;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogRollbackDetectorTest {
    private static final PeerPosition EMPTY = new PeerPosition(0, 0, -1, true, List.of());
    private static final PeerPosition OLD = new PeerPosition(1, 1, 5, false, List.of());
    private static final PeerPosition CURRENT = new PeerPosition(1, 1, 9, false, List.of());
    private static final PeerPosition RESTORED = new PeerPosition(1, 1, 9, true, List.of());
    private static final Marks MARK = new Marks(new CommitMark(1, 9), new CommitMark(1, 9));

    private long nowNanos;
    private RecoveryGate gate;
    private LogRollbackDetector rollbackDetector;

    @Test
    void twoIntactNodesOfThreeStartOnceAHubHasReplied() {
        createNode(OLD, "a", "b");
        addPeer("a", CURRENT);
        assertThat(canStartAfterAnHour()).isFalse();

        rollbackDetector.addMark("hub-1", 2, MARK, false);

        assertThat(canStartAfterAnHour()).isTrue();
    }

    @Test
    void restoredNodeWaitsForTheLogThatReachesTheMark() {
        createNode(OLD, "a", "b");
        addPeer("a", OLD);
        rollbackDetector.addMark("hub-1", 2, Marks.NONE, false);
        rollbackDetector.addMark("hub-2", 2, MARK, false);
        assertThat(canStartAfterAnHour()).isFalse();
        rollbackDetector.acceptLoss();
        assertThat(rollbackDetector.findWaitReason().orElseThrow()).contains("[b]");

        addPeer("b", CURRENT);

        assertThat(canStartAfterAnHour()).isTrue();
        assertThat(rollbackDetector.isAnyPeerAhead()).isTrue();
    }

    @Test
    void restoredNodePrefersAReportedLogThatIsBeyondTheMark() {
        createNode(OLD, "a", "b");
        addPeer("a", CURRENT);
        addPeer("b", new PeerPosition(1, 1, 10, false, List.of()));
        rollbackDetector.addMark("hub-1", 1, MARK, false);
        nowNanos += 2 * LogRollbackDetector.GRACE_PERIOD.toNanos();
        assertThat(rollbackDetector.findWaitReason()).isEmpty();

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
        rollbackDetector.addMark("added-hub", 1, Marks.NONE, false);
        rollbackDetector.addRefusal();

        assertThat(canStartAfterAnHour()).isFalse();
    }

    @Test
    void majorityOfNewNodesFoundsALog() {
        createNode(EMPTY, "a", "b");
        addPeer("a", EMPTY);
        rollbackDetector.addMark("hub-1", 1, Marks.NONE, false);

        assertThat(canStartAfterAnHour()).isTrue();
    }

    @Test
    void lossOfBarriersAloneNeedsNoOperator() {
        createNode(OLD);
        rollbackDetector.addMark("hub-1", 1, new Marks(new CommitMark(2, 9), new CommitMark(1, 5)), false);

        assertThat(canStartAfterAnHour()).isTrue();
        assertThat(rollbackDetector.getMinTerm()).isGreaterThan(2);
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
        rollbackDetector.addMark("hub-1", 1, MARK, isHubRestored);
        addPeer("a", positions.get(firstPeer));
        assertThat(canStartAfterAnHour()).isFalse();

        addPeer("b", positions.get(secondPeer));

        assertThat(canStartAfterAnHour()).isTrue();
        assertThat(rollbackDetector.findUnconfirmedRestore().isPresent()).isEqualTo(needsOperator);
    }

    private void createNode(PeerPosition own, String... peerNames) {
        gate = new RecoveryGate(() -> Set.of(peerNames));
        rollbackDetector = new LogRollbackDetector(
                () -> Set.of(peerNames), gate, own, own.equals(EMPTY), own.equals(RESTORED), () -> nowNanos);
    }

    private void addPeer(String name, PeerPosition position) {
        gate.addPosition(name, position);
        rollbackDetector.addReport(
                name,
                new LogRollbackDetector.Report(
                        position, false, false, 1, false, position.equals(RESTORED), position.lastEntryTerm()));
    }

    private boolean canStartAfterAnHour() {
        nowNanos += Duration.ofHours(1).toNanos();
        return rollbackDetector.findWaitReason().isEmpty();
    }
}
