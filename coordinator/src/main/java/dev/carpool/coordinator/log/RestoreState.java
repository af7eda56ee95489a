package dev.carpool.coordinator.log;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.ChangeId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log's current epoch. An epoch begins with the first membership, and again whenever an operator confirms a restore.
 *
 * @param epochVersion the epoch's first membership version. It supersedes every change below it.
 * @param nonces the {@link ChangeId#nonce} of each version from epochVersion on
 * @param confirmedTerm the Raft term in which the restore was confirmed, or 0
 * @param unreportedSites the sites that have not connected since then, or have a later catalog than the log
 * @param confirmsSites whether the confirmation also covers the restored data of those sites
 * @param suspensionCause the evidence of a restore that has not been confirmed; null while the cluster serves
 */
public record RestoreState(
        long epochVersion,
        List<Long> nonces,
        long confirmedTerm,
        IntRanges unreportedSites,
        boolean confirmsSites,
        @Nullable String suspensionCause) {
    /** Returns the state of a log that has recorded no nonce up to membershipVersion. */
    static RestoreState createInitial(long membershipVersion) {
        return new RestoreState(membershipVersion, List.of(0L), 0, IntRanges.EMPTY, false, null);
    }

    /** Returns whether the change is in this epoch, or is superseded by it. */
    public boolean coversChange(ChangeId change) {
        long index = change.version() - epochVersion;
        return index < 0
                || (index < nonces.size() && (change.nonce() == 0 || change.nonce() == nonces.get((int) index)));
    }

    public ChangeId toLatestChange() {
        return new ChangeId(epochVersion + nonces.size() - 1, nonces.getLast());
    }

    /** Appends a change. One of an earlier release has no nonce and may skip versions, so the list begins again with it. */
    RestoreState addChange(ChangeId change) {
        boolean isSuccessor = change.nonce() != 0 && change.version() == epochVersion + nonces.size();
        return new RestoreState(
                isSuccessor ? epochVersion : change.version(),
                isSuccessor
                        ? Stream.concat(nonces.stream(), Stream.of(change.nonce()))
                                .toList()
                        : List.of(change.nonce()),
                confirmedTerm,
                unreportedSites,
                confirmsSites,
                suspensionCause);
    }

    RestoreState applyReport(Command.ReportRestore report) {
        return confirmedTerm > report.storedTerm()
                ? this
                : suspendCluster("the coordinators' query logs were restored or lost");
    }

    RestoreState applyReport(Command.ReportChange report) {
        return coversChange(report.change())
                ? this
                : suspendCluster("%s has stored a change that the query log lacks, membership_version=%d"
                        .formatted(report.nodeName(), report.change().version()));
    }

    RestoreState applyReport(Command.ReportSites report) {
        return report.epochVersion() != epochVersion
                ? this
                : new RestoreState(
                        epochVersion,
                        nonces,
                        confirmedTerm,
                        unreportedSites.subtract(report.sites()),
                        confirmsSites,
                        suspensionCause);
    }

    /** Suspends the cluster, and keeps the first cause. */
    private RestoreState suspendCluster(String cause) {
        return suspensionCause != null
                ? this
                : new RestoreState(epochVersion, nonces, confirmedTerm, unreportedSites, confirmsSites, cause);
    }
}
