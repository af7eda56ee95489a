package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The nodes of a running cluster, and the sites that each snapshot version covers. The query log holds it.
 *
 * @param version grows by 1 with every change. The confirmation of a restore raises it above those of the lost log.
 * @param topology the requested nodes. A site that is not yet in the last of siteSets is joining.
 * @param leavingCoordinators removed from the topology, but possibly still voting
 * @param siteSets in order of version
 * @param restores the restored sites, each with the version of its latest confirmation
 */
public record Membership(
        long version,
        Topology topology,
        List<NodeAddress> leavingCoordinators,
        List<SiteSet> siteSets,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<SiteSet> restores) {
    private static final int MAX_SITE_SET_COUNT = 1000;

    public Membership {
        leavingCoordinators = List.copyOf(leavingCoordinators);
        siteSets = List.copyOf(siteSets);
    }

    /** The sites, site 0 included, of the snapshots from fromVersion until the next set. */
    public record SiteSet(long fromVersion, IntRanges sites) {}

    /** Returns a cluster's first membership, whose sites also belong to every earlier snapshot. */
    public static Membership createInitial(long version, Topology topology) {
        return createInitial(version, topology, topology.getSiteIds());
    }

    /** The topology's sites that are not in {@code sites} are joining. */
    public static Membership createInitial(long version, Topology topology, IntRanges sites) {
        return new Membership(version, topology, List.of(), List.of(new SiteSet(0, sites)), List.of());
    }

    /** Returns the next membership, in which the snapshots above lastUnchangedVersion cover the given sites. */
    public Membership change(
            long newVersion,
            Topology newTopology,
            List<NodeAddress> leaving,
            IntRanges sites,
            long lastUnchangedVersion) {
        List<SiteSet> sets = new ArrayList<>(siteSets);
        if (!sites.equals(getSites())) {
            sets.add(new SiteSet(Math.max(lastUnchangedVersion, getSitesVersion()) + 1, sites));
        }
        return new Membership(
                newVersion,
                newTopology,
                leaving,
                sets.subList(Math.max(0, sets.size() - MAX_SITE_SET_COUNT), sets.size()),
                restores);
    }

    /** Records that some sites continue from their backups at restoreVersion. */
    public Membership addRestoredSites(IntRanges restoredSites, long restoreVersion) {
        Stream<SiteSet> earlier = restores.stream()
                .map(set -> new SiteSet(set.fromVersion(), set.sites().subtract(restoredSites)))
                .filter(set -> !set.sites().isEmpty());
        return new Membership(
                version,
                topology,
                leavingCoordinators,
                siteSets,
                Stream.concat(earlier, Stream.of(new SiteSet(restoreVersion, restoredSites)))
                        .toList());
    }

    /** Returns the latest version up to maxVersion at which one of some sites was restored, or 0. */
    public long getRestoreVersion(IntRanges siteIds, long maxVersion) {
        return restores.stream()
                .filter(set -> set.fromVersion() <= maxVersion && set.sites().intersects(siteIds))
                .mapToLong(SiteSet::fromVersion)
                .max()
                .orElse(0);
    }

    /** Returns the sites of the newest snapshots. */
    public IntRanges getSites() {
        return siteSets.getLast().sites();
    }

    /** Returns the first snapshot version that covers {@link #getSites}. */
    public long getSitesVersion() {
        return siteSets.getLast().fromVersion();
    }

    /** Returns the sites of a snapshot, unless it precedes the recorded changes. */
    public Optional<IntRanges> findSites(long snapshotVersion) {
        return siteSets.reversed().stream()
                .filter(set -> set.fromVersion() <= snapshotVersion)
                .findFirst()
                .map(SiteSet::sites);
    }

    /** Returns the sites that have been absent at any time after a snapshot. A returning site may hold other rows. */
    public IntRanges getSitesAbsentSince(long snapshotVersion) {
        return siteSets.stream()
                .filter(set -> set.fromVersion() > snapshotVersion)
                .map(set -> IntRanges.ALL.subtract(set.sites()))
                .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns the sites that may connect, but that no snapshot covers yet. */
    public IntRanges getJoiningSites() {
        return topology.getSiteIds().subtract(getSites());
    }

    /** Returns the current and the leaving coordinators that next does not list. */
    public List<NodeAddress> getCoordinatorsOutside(Topology next) {
        Set<String> names = Topology.getNames(next.coordinators());
        return getConnectedTopology().coordinators().stream()
                .filter(node -> !names.contains(node.name()))
                .toList();
    }

    /** Returns the topology without the joining sites. */
    public Topology getPlannedTopology() {
        return topology.selectSites(getSites());
    }

    /** Returns the topology with the leaving coordinators: every node whose connections are accepted. */
    public Topology getConnectedTopology() {
        return topology.withCoordinators(Stream.concat(topology.coordinators().stream(), leavingCoordinators.stream())
                .toList());
    }
}
