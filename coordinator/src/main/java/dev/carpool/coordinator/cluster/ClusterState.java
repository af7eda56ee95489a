package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.planner.ClusterView;
import dev.carpool.protocol.ExitCause;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * What the leader of one term knows about the hubs and sites. The scheduler reads the hubs' liveness, connections and
 * inventories only through this interface, and is notified of changes through {@link ClusterListener}.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>No method blocks. Unless marked thread-safe, a method must be called on the scheduler's {@link EventLoop}, whose
 *       monotonic clock all {@code nanos} parameters use.
 *   <li>The state is an immutable snapshot from the controller's thread. It is replaced only by a task on that loop, and
 *       when the topology is set, so any other task sees one consistent state.
 *   <li>The state comes from the hubs' reports, and may be outdated: a call to a live hub can fail, and a retained slice
 *       can be gone.
 *   <li>Live hubs belong to the topology, and none of them reports another as unreachable.
 *   <li>Only live hubs contribute connected sites, retained slices and held columns.
 *   <li>A plan made from {@link #getView} assigns the sites as {@link #getShardAssignment} did in the same task.
 * </ul>
 */
public interface ClusterState {
    /** Returns whether a window can be planned: a hub is live, and this leader's wait for inventories has ended. */
    boolean isReady();

    /** Returns the names of the hubs that may get work, in a stable order. */
    List<String> getLiveHubs();

    /** Returns whether a hub may get work. An unknown hub is not live. */
    boolean isLive(String hub);

    /** Returns the live hubs whose disks have stalled. They stay live only if no other hub can take their work. */
    List<String> getLiveStalledHubs();

    /** Returns whether the latest heartbeat reply of every live hub reported exactly {@code announcedVersion}. */
    boolean haveAllReached(long announcedVersion);

    /** Returns the sites that are connected to at least one live hub. */
    IntRanges getConnectedSites();

    /** Returns a live hub, preferably one to which the site is connected. */
    Optional<String> findHub(int siteId);

    /** Returns the live hubs that may store the second copy of a result: in random order, those of other zones first. */
    List<String> getResultReplicas(String mergeHub, RandomGenerator random);

    /** Returns the current assignment of the sites to the live hubs. */
    ShardAssignment getShardAssignment();

    /** Returns the input of the planner, which may read it on another thread. The instance changes only with the state. */
    ClusterView getView();

    /** Returns the slices that live hubs retain. The instance changes only after the slices or the live hubs do. */
    List<Slice> getRetained();

    /** Returns whether a window should wait for the statistics of a connected site, and starts that wait's timeout. */
    boolean awaitStatistics();

    /** Returns a number that changes when a hub restarts, or 0 if it is unknown. */
    long getProcessId(String hub);

    /** Returns whether the hub's process {@code processId} is known to have run after {@code nanos}. */
    boolean hasSurvived(String hub, long processId, long nanos);

    /** Returns why a hub that was lost at {@code nanos} had exited, once it has restarted. */
    Optional<ExitCause> findExitCause(String hub, long nanos);

    /** Returns whether a hub has announced an orderly shutdown. */
    boolean hasAnnouncedStop(String hub);

    /** Returns whether a hub has replied to any call after {@code nanos}. */
    boolean hasRepliedAfter(String hub, long nanos);

    /** Returns the clock from which versions are taken. It is the same instance throughout the term. */
    ClusterClock getClock();

    /** Returns the sites' outages. It is the same instance throughout the term. Thread-safe. */
    SiteOutages getOutages();

    /** Returns the byte counts of the site links. Thread-safe. */
    TrafficMonitor getTraffic();

    /** Returns the status of the current state. Thread-safe. */
    ClusterStatus getStatus();
}
