package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.SiteRestore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log's current epoch. An epoch begins with the first membership, and again whenever an operator confirms a restore.
 *
 * @param epochVersion the epoch's first membership version. It supersedes every change below it.
 * @param nonces the {@link ChangeId#nonce} of each version from epochVersion on
 * @param confirmedTerm the Raft term in which the restore was confirmed, or 0
 * @param unreportedSites the sites that have not connected since then, or have a later catalog than the log
 * @param confirmsSites whether an operator has confirmed the epoch's sites, which otherwise come from a hub
 * @param confirmedRestores the restores of unreported sites that the confirmation covers
 * @param confirmedCatalogVersion the confirmation covers the drops up to this version
 * @param epochSites the sites that any topology of this epoch has listed
 * @param removalVersionsBySite the version of each site's latest removal, or of the confirmation that left it out by name
 * @param suspensionCause the evidence of a restore that has not been confirmed; null while the cluster serves
 */
public record RestoreState(
        long epochVersion,
        List<Long> nonces,
        long confirmedTerm,
        IntRanges unreportedSites,
        boolean confirmsSites,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Set<SiteRestore> confirmedRestores,
        long confirmedCatalogVersion,
        IntRanges epochSites,
        Map<Integer, Long> removalVersionsBySite,
        @Nullable String suspensionCause) {
    /** Returns the state of a log that has recorded no nonce up to membershipVersion. */
    static RestoreState createInitial(long membershipVersion) {
        return new RestoreState(
                membershipVersion,
                List.of(0L),
                0,
                IntRanges.EMPTY,
                false,
                Set.of(),
                0,
                IntRanges.EMPTY,
                Map.of(),
                null);
    }

    /** Returns whether the change is in this epoch, or is superseded by it. */
    public boolean coversChange(ChangeId change) {
        long index = change.version() - epochVersion;
        return index < 0
                || (index < nonces.size() && (change.nonce() == 0 || change.nonce() == nonces.get((int) index)));
    }

    /**
     * Returns whether the log accounts for a node's change. A confirmation does not supersede that of a site which it has
     * omitted, unless the log has that site's removal: the operator's topology file may have been outdated.
     */
    public boolean coversReport(Command.ReportChange report) {
        long version = report.change().version();
        boolean isOmittedSite = confirmsSites
                && version < epochVersion
                && SiteLink.findSiteId(report.nodeName()).stream()
                        .anyMatch(siteId -> !epochSites.contains(siteId)
                                && version > removalVersionsBySite.getOrDefault(siteId, 0L));
        return !isOmittedSite && coversChange(report.change());
    }

    public ChangeId toLatestChange() {
        return new ChangeId(epochVersion + nonces.size() - 1, nonces.getLast());
    }

    /** Appends a change. One of an earlier release has no nonce and may skip versions, so the list begins again with it. */
    RestoreState addChange(ChangeId change, IntRanges previousSites, IntRanges nextSites) {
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
                confirmedRestores,
                confirmedCatalogVersion,
                epochSites.union(nextSites),
                addRemovals(previousSites.subtract(nextSites), change.version()),
                suspensionCause);
    }

    /** Starts an epoch with the latest change, which is that of the confirmation. */
    RestoreState startEpoch(Command.ConfirmRestore confirmation, long term) {
        ChangeId change = toLatestChange();
        return new RestoreState(
                change.version(),
                List.of(change.nonce()),
                term,
                confirmation.change().sites(),
                confirmation.confirmsSites(),
                confirmation.siteRestores(),
                confirmation.catalogVersion(),
                confirmation.change().topology().getSiteIds(),
                addRemovals(confirmation.removedSites(), change.version()),
                null);
    }

    RestoreState applyReport(Command.ReportRestore report) {
        return confirmedTerm > report.storedTerm()
                ? this
                : suspendCluster("the coordinators' query logs were restored or lost");
    }

    RestoreState applyReport(Command.ReportChange report) {
        return coversReport(report)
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
                        confirmedRestores.stream()
                                .filter(restore -> !report.sites().contains(restore.siteId()))
                                .collect(Collectors.toSet()),
                        confirmedCatalogVersion,
                        epochSites,
                        removalVersionsBySite,
                        suspensionCause);
    }

    private Map<Integer, Long> addRemovals(IntRanges removedSites, long version) {
        Map<Integer, Long> versionsBySite = new TreeMap<>(removalVersionsBySite);
        removedSites.stream().forEach(siteId -> versionsBySite.put(siteId, version));
        return versionsBySite;
    }

    /** Suspends the cluster, and keeps the first cause. */
    private RestoreState suspendCluster(String cause) {
        return suspensionCause != null
                ? this
                : new RestoreState(
                        epochVersion,
                        nonces,
                        confirmedTerm,
                        unreportedSites,
                        confirmsSites,
                        confirmedRestores,
                        confirmedCatalogVersion,
                        epochSites,
                        removalVersionsBySite,
                        cause);
    }
}
