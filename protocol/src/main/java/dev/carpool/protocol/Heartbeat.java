package dev.carpool.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The leader's liveness probe. It also closes the windows whose release was lost, or that have replaced the hub: those with an id below
 * {@code nextWindowId} that are not in {@code openWindowIds}.
 *
 * @param announcedVersion the version that queries will use next, or 0. The hub advances {@code sites} to it.
 * @param copyOrderRevision that of the order which the leader expects the hub to have stored
 * @param padding bytes whose only effect is the time that they take on the link
 */
@SuppressWarnings("ArrayRecordComponent") // The RPC layer sends byte[] components without compressing them.
public record Heartbeat(
        long term,
        List<Long> openWindowIds,
        long nextWindowId,
        long announcedVersion,
        IntRanges sites,
        Control control,
        CopyOrder.Revision copyOrderRevision,
        byte[] padding) {
    /** The code with which a hub refuses a deposed leader's heartbeat. That says nothing about the hub's health. */
    public static final ErrorCode NEWER_LEADER_CODE = ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE;
    /** After a longer time without a heartbeat, a site may have returned and failed again. */
    private static final Duration MAX_OUTAGE_REPORT_AGE = Duration.ofSeconds(10);

    /**
     * What the leader tells a hub about the cluster.
     *
     * @param sitesOfOtherHubs the sites that new windows read at other hubs
     * @param outageNanosBySite how long each unavailable site of the hub has been so. The hub keeps it for the next leader.
     * @param repairedShards the hub's shards that have temporary replicas; null until the leader has the hub's first reply
     * @param heldVersions the last versions of the cluster's offline sites, at which the hub keeps its own sites readable
     */
    public record Control(
            IntRanges sitesOfOtherHubs,
            Map<Integer, Long> outageNanosBySite,
            @Nullable List<Shard> repairedShards,
            boolean needsLinkReport,
            List<Long> heldVersions) {
        public static final Control EMPTY = new Control(IntRanges.EMPTY, Map.of(), null, false);

        public Control(
                IntRanges sitesOfOtherHubs,
                Map<Integer, Long> outageNanosBySite,
                @Nullable List<Shard> repairedShards,
                boolean needsLinkReport) {
            this(sitesOfOtherHubs, outageNanosBySite, repairedShards, needsLinkReport, List.of());
        }

        public Control withHeldVersions(List<Long> versions) {
            return new Control(sitesOfOtherHubs, outageNanosBySite, repairedShards, needsLinkReport, versions);
        }
    }

    /**
     * What a hub retains.
     *
     * @param filledSites the sites that it has finished copying as their replica, and the other sites of which it has data
     * @param temporaryShardIds the shards of which it is a temporary replica
     * @param inventoryTag differs from the tag of the last {@link GetInventory.Reply} once the inventory has changed
     */
    public record StoreReport(IntRanges filledSites, List<Integer> temporaryShardIds, long inventoryTag) {}

    public Heartbeat(
            long term,
            List<Long> openWindowIds,
            long nextWindowId,
            long announcedVersion,
            IntRanges sites,
            Control control,
            CopyOrder.Revision copyOrderRevision) {
        this(term, openWindowIds, nextWindowId, announcedVersion, sites, control, copyOrderRevision, new byte[0]);
    }

    public Heartbeat withPadding(byte[] bytes) {
        return new Heartbeat(
                term, openWindowIds, nextWindowId, announcedVersion, sites, control, copyOrderRevision, bytes);
    }

    /** Throws {@link #NEWER_LEADER_CODE} if the hub has seen a later term than this heartbeat's. */
    public void checkTerm(long hubTerm) {
        if (term < hubTerm) {
            throw new CarpoolException(
                    NEWER_LEADER_CODE, "A newer leader exists: request_term=%d, term=%d".formatted(term, hubTerm));
        }
    }

    /** Returns the durations that the outages have reached when this heartbeat is {@code ageNanos} old. */
    public Map<Integer, Long> extendOutages(long ageNanos) {
        return ageNanos > MAX_OUTAGE_REPORT_AGE.toNanos()
                ? Map.of()
                : control.outageNanosBySite.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue() + ageNanos));
    }

    /**
     * A hub's state.
     *
     * @param latestCommitVersion the highest version that any site has reported to the hub as committed or closed, except the future ones
     * @param referenceCommitVersion the latest commit that site 0 has reported to the hub, or 0
     * @param futureCommitVersions by site id, the latest commits that are implausibly far ahead of the hub's clock
     * @param recoveryCount grows when a site gets a new incarnation
     * @param epochMicros the hub's clock
     * @param siteEpochMicros the latest plausible clock of the hub's sites, also of the offline ones; 0 if unknown
     * @param sitesConfirmingClock the connected sites whose clock is not far behind the hub's
     * @param clock the hub's monotonic clock
     * @param headVersions by site id, the newest version up to which the hub holds data of each of the request's unavailable sites,
     *     and of each of its own sites that has not answered a probe
     * @param reachedVersion the last announced version for which no site is still awaited
     * @param unreachableHubs the other hubs to which it has no connection
     * @param handlingNanos the time from the arrival of the request until this reply
     * @param isBusy whether the hub has used most of its cores since the previous heartbeat
     * @param outageNanosBySite those of the previous heartbeat, {@linkplain #extendOutages extended} until now
     * @param links null unless the request needs it
     */
    public record Reply(
            IntRanges connectedSites,
            long latestCommitVersion,
            long referenceCommitVersion,
            Map<Integer, Long> futureCommitVersions,
            long recoveryCount,
            long epochMicros,
            long siteEpochMicros,
            IntRanges sitesConfirmingClock,
            ClockReading clock,
            Map<Integer, Long> headVersions,
            long reachedVersion,
            List<String> unreachableHubs,
            long handlingNanos,
            boolean isBusy,
            boolean isDiskStalled,
            Map<Integer, Long> outageNanosBySite,
            CopyReport copies,
            StoreReport store,
            List<CostReport> costs,
            @Nullable LinkReport links) {}
}
