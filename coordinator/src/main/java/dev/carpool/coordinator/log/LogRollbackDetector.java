package dev.carpool.coordinator.log;

import dev.carpool.coordinator.log.RecoveryGate.PeerPosition;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.protocol.CommitMark;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Decides when a starting coordinator joins the Raft group. A log that was restored together with its marker looks
 * intact, so the node needs a witness that some reachable log has every committed entry: enough of the other logs, or the
 * hubs' commit mark. Time alone proves nothing; it only gives slower witnesses the chance to reply.
 */
final class LogRollbackDetector {
    static final Duration GRACE_PERIOD = Duration.ofSeconds(2);

    /** The time that a peer with a longer log has to load it and to win the election, from its first report. */
    static final Duration ELECTION_PERIOD = Duration.ofSeconds(10);

    /** Exceeds the terms that the lost log can have reached after its last mark. */
    static final long TERM_INCREMENT = 100;

    private final Supplier<Set<String>> peerNames;
    private final LongSupplier nanoClock;
    private final RecoveryGate gate;
    private final PeerPosition own;
    private final boolean isNew;
    private final boolean isRestored;
    private final long startNanos;
    private final Map<String, Report> reportsByPeer = new HashMap<>();
    private final Map<String, CommitIndexStore.Marks> marksByHub = new HashMap<>();
    private int hubCount;
    private long firstMarkNanos;
    private long lastNewPeerNanos;
    private boolean isRefused;
    private boolean hasIntactMark;
    private boolean isLossAccepted;
    private boolean isLossHarmless;

    /**
     * A coordinator's reply.
     *
     * @param isLossAccepted whether an operator has told it to go on without the entries that no log has
     * @param minQueryId the lower bound of the ids that it assigns
     * @param contradictsSnapshot whether it leads, and its log lacks the last entry of the caller's snapshot
     * @param isRestored whether its files come from a backup, and it has not caught up since
     * @param storedTerm the term of the last entry that it had when it started
     */
    record Report(
            PeerPosition position,
            boolean hasCaughtUp,
            boolean isLossAccepted,
            long minQueryId,
            boolean contradictsSnapshot,
            boolean isRestored,
            long storedTerm) {}

    /** {@code isNew} is set for a node with neither a log nor a marker, and {@code isRestored} for one whose files come from a backup. */
    LogRollbackDetector(
            Supplier<Set<String>> peerNames,
            RecoveryGate gate,
            PeerPosition own,
            boolean isNew,
            boolean isRestored,
            LongSupplier nanoClock) {
        this.peerNames = peerNames;
        this.gate = gate;
        this.own = own;
        this.isNew = isNew;
        this.isRestored = isRestored;
        this.nanoClock = nanoClock;
        startNanos = nanoClock.getAsLong();
    }

    synchronized void addReport(String peerName, Report report) {
        if (reportsByPeer.put(peerName, report) == null) {
            lastNewPeerNanos = nanoClock.getAsLong();
        }
        isLossAccepted |= report.isLossAccepted() && isLost();
    }

    /** Records a hub's first mark. Later ones could only raise the bound needlessly. */
    synchronized void addMark(String hubName, int currentHubCount, CommitIndexStore.Marks mark, boolean isHubRestored) {
        firstMarkNanos = marksByHub.isEmpty() ? nanoClock.getAsLong() : firstMarkNanos;
        hubCount = currentHubCount;
        if (marksByHub.putIfAbsent(hubName, mark) == null) {
            hasIntactMark |= !isHubRestored && !mark.equals(CommitIndexStore.Marks.NONE);
        }
    }

    /** Records that a running node does not know this coordinator, which shows that a cluster exists without it. */
    synchronized void addRefusal() {
        isRefused = true;
    }

    /** Returns why the node must not join the group yet. It also tells the gate whether the disk can be trusted. */
    synchronized Optional<String> findWaitReason() {
        // A peer that has not replied may be able to tell, so the gate prefers its position for the grace period.
        boolean isTrusted = isTrusted() && hasElapsed(startNanos);
        if (isTrusted) {
            gate.addCommittedEntry(getMark());
            gate.trustDisk();
            gate.setIgnoresPeersAhead(nanoClock.getAsLong() - lastNewPeerNanos >= ELECTION_PERIOD.toNanos());
        }
        boolean hasEnoughPeers = !peerNames.get().isEmpty() && gate.hasEnoughPositions();
        if (hasEnoughPeers && isAnyPeerRunning()) {
            return Optional.empty();
        }
        boolean isFounding = isNew && !isRefused && peerNames.get().isEmpty();
        boolean needsNoHub = marksByHub.isEmpty() && hasElapsed(startNanos) && (hasEnoughPeers || isFounding);
        if (!haveHubsReplied() && !needsNoHub) {
            return Optional.of(
                    isRefused && marksByHub.isEmpty()
                            ? "The running nodes do not know this coordinator; add it with cluster apply"
                            : "Waiting for a hub to confirm that the query log on disk is current");
        }
        if (isLost()) {
            isLossHarmless = getNewestEntry().compareTo(toTermIndex(getMarks().lastChange())) >= 0;
            return isLossAccepted || isLossHarmless
                    ? Optional.empty()
                    : Optional.of(
                            "No coordinator's query log reaches index %d of term %d, which the hubs have seen. Start the coordinators on their latest data, or give up the later queries and views. %s"
                                    .formatted(getMark().getIndex(), getMark().getTerm(), getAdvice()));
        }
        return reachesMark() && (gate.hasEnoughPositions() || isTrusted)
                ? Optional.empty()
                : Optional.of(
                        "The query log on disk may be empty or old; waiting for the other coordinators %s. Start them, with an empty data directory if theirs is lost"
                                .formatted(getMissingPeers()));
    }

    /** Goes on without the entries that no log has. It does nothing while some log may have them. */
    synchronized void acceptLoss() {
        isLossAccepted |= isLost();
    }

    /** Returns whether the node waits only for {@link #acceptLoss}. */
    synchronized boolean needsAcceptance() {
        return isLost() && findWaitReason().isPresent();
    }

    /**
     * Returns the command that suspends the cluster, unless intact witnesses confirm the log. Call it once the node may join the
     * group. A minority of lost logs leaves an intact copy of each entry. A majority needs the mark of an intact hub and, after
     * a restore, an intact log that is the newest.
     */
    synchronized Optional<Command.ReportRestore> findUnconfirmedRestore() {
        List<PeerPosition> positions = streamPositions().toList();
        long lostCount = positions.stream().filter(PeerPosition::hasLostState).count();
        boolean isNewestIntact = positions.stream()
                .anyMatch(position ->
                        !position.hasLostState() && position.getLastEntry().equals(getNewestEntry()));
        boolean isAnyRestored = isRestored || reportsByPeer.values().stream().anyMatch(Report::isRestored);
        boolean isUnconfirmed = isAnyRestored
                ? 2 * lostCount > peerNames.get().size() + 1 && !(hasIntactMark && isNewestIntact)
                : lostCount == positions.size() && !isNew && !hasIntactMark;
        long storedTerm =
                reportsByPeer.values().stream().mapToLong(Report::storedTerm).reduce(own.lastEntryTerm(), Math::max);
        return isLossAccepted || isUnconfirmed ? Optional.of(new Command.ReportRestore(storedTerm)) : Optional.empty();
    }

    /** Returns what an operator can run to confirm a lost or restored log. */
    synchronized String getAdvice() {
        return QueryLog.RESTORE_ADVICE
                + (hasIntactMark && (isLost() || findUnconfirmedRestore().isPresent())
                        ? ". To keep the hubs' nodes and users instead, POST /v1/recovery with {\"mode\": \"accept\"} to a coordinator"
                        : "");
    }

    synchronized boolean isLossAccepted() {
        return isLossAccepted;
    }

    /** Returns the lowest term in which to go on. After a loss, the new entries must rank above the lost ones. */
    synchronized long getMinTerm() {
        return isLossAccepted || isLossHarmless ? getMark().getTerm() + TERM_INCREMENT : 0;
    }

    synchronized boolean isAnyPeerRunning() {
        return reportsByPeer.values().stream().anyMatch(Report::hasCaughtUp);
    }

    synchronized boolean isSnapshotContradicted() {
        return reportsByPeer.values().stream().anyMatch(Report::contradictsSnapshot);
    }

    synchronized boolean isAnyPeerAhead() {
        return getNewestEntry().compareTo(own.getLastEntry()) > 0;
    }

    synchronized long getPeersMinQueryId() {
        return reportsByPeer.values().stream()
                .mapToLong(Report::minQueryId)
                .max()
                .orElse(1);
    }

    /** An empty log is trusted only to found a cluster, of which no witness has seen an entry. */
    private boolean isTrusted() {
        boolean isFounding = isNew && !isRefused && getMark().getIndex() < 0 && !isAnyPeerAhead();
        return haveHubsReplied() && (!own.hasLostState() || isFounding);
    }

    private boolean isLost() {
        return haveHubsReplied() && !reachesMark() && getMissingPeers().isEmpty();
    }

    private boolean reachesMark() {
        return getNewestEntry().compareTo(getMark()) >= 0;
    }

    private boolean haveHubsReplied() {
        return !marksByHub.isEmpty() && (marksByHub.size() >= hubCount || hasElapsed(firstMarkNanos));
    }

    private boolean hasElapsed(long sinceNanos) {
        return nanoClock.getAsLong() - sinceNanos >= GRACE_PERIOD.toNanos();
    }

    private Set<String> getMissingPeers() {
        Set<String> names = new TreeSet<>(peerNames.get());
        names.removeAll(reportsByPeer.keySet());
        return names;
    }

    private TermIndex getMark() {
        return toTermIndex(getMarks().lastEntry());
    }

    private CommitIndexStore.Marks getMarks() {
        return marksByHub.values().stream().reduce(CommitIndexStore.Marks.NONE, CommitIndexStore.Marks::max);
    }

    private static TermIndex toTermIndex(CommitMark mark) {
        return TermIndex.valueOf(mark.term(), mark.index());
    }

    private Stream<PeerPosition> streamPositions() {
        return Stream.concat(Stream.of(own), reportsByPeer.values().stream().map(Report::position));
    }

    private TermIndex getNewestEntry() {
        return streamPositions()
                .map(PeerPosition::getLastEntry)
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }
}
