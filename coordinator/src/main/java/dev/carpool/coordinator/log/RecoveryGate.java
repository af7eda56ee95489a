package dev.carpool.coordinator.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a coordinator that may have lost state from breaking Raft's election restriction.
 *
 * <p>A closed gate refuses all Raft messages until enough peers have reported their positions: so many that one of them
 * shares every majority that this node once belonged to. It then passes only what a node at the highest reported
 * position would accept. The gate opens when the node has caught up.
 *
 * <p>A disk that looks intact is trusted once a hub has replied, since two nodes of three must be able to restart without
 * the third. It may still have been rolled back together with its marker, so the gate then passes only the candidates
 * and leaders that reach the latest entry that a hub knows to be committed. That mark trails the log, so for a while the
 * gate also refuses a candidate that is behind an intact peer.
 */
final class RecoveryGate {
    private final Supplier<Set<String>> peerNames;
    private final Map<String, PeerPosition> positionsByPeer = new HashMap<>();
    private TermIndex committedEntry = TermIndex.INITIAL_VALUE;
    private boolean isDiskTrusted;
    private boolean ignoresPeersAhead;
    private boolean isOpen;

    /**
     * A node's Raft state.
     *
     * @param hasLostState whether the node knows that its disk is empty or old, and has not caught up yet
     * @param voterSets its Raft configuration, which has two sets during a change; null from release 0.1.0
     */
    record PeerPosition(
            long currentTerm,
            long lastEntryTerm,
            long lastEntryIndex,
            boolean hasLostState,
            @Nullable List<Set<String>> voterSets) {
        TermIndex getLastEntry() {
            return TermIndex.valueOf(lastEntryTerm, lastEntryIndex);
        }
    }

    RecoveryGate(Supplier<Set<String>> peerNames) {
        this.peerNames = peerNames;
    }

    /** Keeps a peer's first report, unless it has lost or regained its state since. Later ones only raise the bound. */
    synchronized void addPosition(String peerName, PeerPosition position) {
        positionsByPeer.merge(
                peerName, position, (first, next) -> first.hasLostState() == next.hasLostState() ? first : next);
    }

    synchronized void addCommittedEntry(TermIndex entry) {
        if (entry.compareTo(committedEntry) > 0) {
            committedEntry = entry;
        }
    }

    synchronized void trustDisk() {
        isDiskTrusted = true;
    }

    /** Lets a trusted disk vote for a candidate that is behind a peer, which may have failed since its report. */
    synchronized void setIgnoresPeersAhead(boolean value) {
        ignoresPeersAhead = value;
    }

    synchronized void open() {
        isOpen = true;
    }

    /**
     * The topology also lists joining and leaving coordinators, so the voters can have a smaller majority. Each
     * configuration that a peer reports is checked too. A later one was committed by a majority of one of those.
     */
    synchronized boolean hasEnoughPositions() {
        Set<String> names = peerNames.get();
        return positionsByPeer.keySet().containsAll(names)
                || (intersectsEveryMajority(names, names.size() + 1)
                        && positionsByPeer.values().stream()
                                .flatMap(position -> Stream.ofNullable(position.voterSets()))
                                .flatMap(List::stream)
                                .allMatch(voters -> intersectsEveryMajority(voters, voters.size())));
    }

    /** Returns whether this node may vote for a candidate, which may be this node itself. */
    synchronized boolean allowsVote(boolean isPreVote, long candidateTerm, TermIndex candidateLastEntry) {
        if (isDiskTrusted
                && candidateLastEntry.compareTo(committedEntry) >= 0
                && (ignoresPeersAhead || !isAnyIntactPeerAhead(candidateLastEntry))) {
            return true;
        }
        return allowsAll(position -> candidateLastEntry.compareTo(position.getLastEntry()) >= 0
                && (isPreVote || candidateTerm > position.currentTerm()));
    }

    /** Returns whether this node may accept entries from a leader: it may have promised not to in a forgotten vote. */
    synchronized boolean allowsLeader(long leaderTerm) {
        return (isDiskTrusted && leaderTerm >= committedEntry.getTerm())
                || allowsAll(position -> leaderTerm >= position.currentTerm());
    }

    /** Returns whether every majority of a group of nodeCount has one of the names that reported an intact disk. */
    private boolean intersectsEveryMajority(Set<String> names, int nodeCount) {
        long intactCount = names.stream()
                .map(positionsByPeer::get)
                .filter(position -> position != null && !position.hasLostState())
                .count();
        return nodeCount - intactCount < nodeCount / 2 + 1;
    }

    private boolean isAnyIntactPeerAhead(TermIndex entry) {
        return positionsByPeer.values().stream()
                .anyMatch(position ->
                        !position.hasLostState() && position.getLastEntry().compareTo(entry) > 0);
    }

    private boolean allowsAll(Predicate<PeerPosition> condition) {
        return isOpen
                || (hasEnoughPositions() && positionsByPeer.values().stream().allMatch(condition));
    }
}
