package dev.carpool.coordinator.access;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.UserState;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.protocol.HubCaller;
import dev.carpool.transport.EventLoops;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.PublishUsers;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the users in the query log, and publishes them to every node: to the sites through their hubs. */
public final class UserService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UserService.class);
    private static final long PUBLISH_INTERVAL_MS = 200;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("user-publisher").factory());
    private final Map<String, PublishUsers.Reply> replies = new ConcurrentHashMap<>();
    private final Set<String> calledNames = ConcurrentHashMap.newKeySet();
    private final Map<Integer, UserList> revokingViewsBySite = new ConcurrentHashMap<>();
    private final LiveUsers users;
    private final LiveTopology topology;
    private final QueryLog log;
    private final CoordinatorPeers peers;
    private final HubCaller hubs;
    private final NodeConfig config;
    private CompletableFuture<?> pendingAdoption = CompletableFuture.completedFuture(true);

    public UserService(NodeConfig config, LiveTopology topology, QueryLog log, CoordinatorPeers peers, HubCaller hubs) {
        this.config = config;
        users = new LiveUsers(config);
        this.topology = topology;
        this.log = log;
        this.peers = peers;
        this.hubs = hubs;
        PublishUsers.register(peers.getHandlers(), users, _ -> IntRanges.EMPTY);
        var _ = timer.scheduleWithFixedDelay(this::publishUsers, 0, PUBLISH_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    public LiveUsers getLiveUsers() {
        return users;
    }

    /** Returns the users, with every change that was acknowledged before the call. */
    public UserList getUsers() {
        commit(new Command.Barrier());
        return users.get();
    }

    /**
     * Replaces the users. The leader then cancels the queries that their owners may no longer read. It throws
     * SERIALIZATION_FAILURE unless the users are at expectedVersion, if that is given, or already are the requested ones.
     */
    public void replaceUsers(@Nullable Long expectedVersion, List<User> requested) {
        UserState state = commit(new Command.Barrier());
        // After a restore, equal users revoke what only the sites grant. Otherwise they keep their version,
        // since a new one voids the revocations that sites have not reported yet.
        boolean needsNewVersion = replies.values().stream()
                        .anyMatch(reply ->
                                reply.grantingSiteVersion() > users.get().version())
                && findRestrictedUsers(users.get()).isEmpty()
                && (expectedVersion == null || expectedVersion == state.version());
        while (needsNewVersion || !state.toUserList().users().equals(requested)) {
            needsNewVersion = false;
            long version = Math.max(state.version(), users.get().version());
            if (expectedVersion != null && expectedVersion != version) {
                throw new CarpoolException(
                        ErrorCode.SERIALIZATION_FAILURE,
                        "The users have changed meanwhile: expected_version=%d, version=%d"
                                .formatted(expectedVersion, version));
            }
            long minVersion = Math.max(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), version + 1);
            state = commit(createChange(state, minVersion, requested));
        }
    }

    /** Returns whether a hub has reported its users, and the log has every change that a node has reported. */
    public boolean isReconciled() {
        Set<String> hubNames = Topology.getNames(topology.get().hubs());
        return (hubNames.isEmpty() || hubNames.stream().anyMatch(replies::containsKey))
                && users.get().version() <= log.getTable().getUsers().version()
                && findRestrictedUsers(users.get()).isEmpty();
    }

    /** Returns the nodes that have not confirmed {@code version} since they last connected. */
    public List<String> findPendingNodes(long version) {
        Set<String> pending = new TreeSet<>(peers.getPeerNames());
        pending.addAll(Topology.getNames(topology.get().hubs()));
        if (users.getStoredVersion() < version) {
            pending.add(config.name());
        }
        IntRanges pendingSites = topology.get().getSiteIds();
        for (Map.Entry<String, PublishUsers.Reply> entry : replies.entrySet()) {
            if (entry.getValue().version() == version) {
                pending.remove(entry.getKey());
                pendingSites = pendingSites.subtract(entry.getValue().confirmedSites());
            }
        }
        return version == 0
                ? List.of()
                : Stream.concat(pending.stream(), pendingSites.stream().mapToObj(SiteLink::getNodeName))
                        .toList();
    }

    @Override
    public void close() {
        timer.close();
    }

    private UserState commit(Command command) {
        log.commit(command);
        return applyLoggedUsers();
    }

    private UserState applyLoggedUsers() {
        UserState state = log.getTable().getUsers();
        if (state.version() > users.getStoredVersion()) {
            users.update(state.toUserList());
        }
        return state;
    }

    /** A node has newer users than the log if the log was lost or restored. Those users remain in force. */
    private void adoptNewerUsers(UserState logged) {
        UserList newest = users.get();
        if (newest.version() > logged.version() && pendingAdoption.isDone()) {
            pendingAdoption = log.append(createChange(logged, newest.version(), newest.users()));
        } else if (newest.version() == logged.version() && pendingAdoption.isDone()) {
            // The version advances by 1 only, so that it stays below that of the sites which have not connected yet.
            findRestrictedUsers(newest).ifPresent(restricted -> {
                LOG.warn(
                        "Revoking access that the restored query log still grants. Run cluster apply to restore the current users");
                pendingAdoption = log.append(createChange(logged, 0, restricted.users()));
            });
        }
    }

    /** Returns what remains of current under the sites' newer views, if that differs from current. */
    private Optional<UserList> findRestrictedUsers(UserList current) {
        revokingViewsBySite.values().removeIf(view -> view.version() <= current.version());
        UserList restricted = current;
        for (Map.Entry<Integer, UserList> entry : revokingViewsBySite.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(UserList::version)))
                .toList()) {
            restricted = restricted.applyRevocations(entry.getKey(), entry.getValue());
        }
        return restricted.equals(current) ? Optional.empty() : Optional.of(restricted);
    }

    private Command createChange(UserState logged, long minVersion, List<User> requested) {
        return new Command.ChangeUsers(
                logged.version(), minVersion, requested, logged.version() == 0 ? config.users() : List.of());
    }

    private void cancelQueriesWithoutOwner() {
        List<QueryRecord.Active> queries = log.getTable().getActiveQueriesAfter(0);
        UserState state = log.getTable().getUsers();
        for (QueryRecord.Active query : queries) {
            if (!state.isOwner(query.getUserName(), query.queryId())) {
                var _ = log.append(new Command.Cancel(query.queryId(), System.currentTimeMillis()));
            }
        }
    }

    private void publishUsers() {
        try {
            UserState state = applyLoggedUsers();
            if (log.findLeaderTerm().isPresent()) {
                adoptNewerUsers(state);
                cancelQueriesWithoutOwner();
            }
            peers.getPeerNames()
                    .forEach(name ->
                            sendUsers(name, (method, request, timeout) -> peers.call(name, method, request, timeout)));
            Topology.getNames(topology.get().hubs())
                    .forEach(name ->
                            sendUsers(name, (method, request, timeout) -> hubs.call(name, method, request, timeout)));
        } catch (RuntimeException e) {
            LOG.warn("Cannot publish the users; retrying", e);
        }
    }

    private void sendUsers(String nodeName, PublishUsers.Caller caller) {
        UserList current = users.get();
        if (!calledNames.contains(nodeName)) {
            CompletableFuture<PublishUsers.Reply> publication =
                    PublishUsers.send(caller, current.version(), () -> current);
            calledNames.add(nodeName);
            var _ = publication.whenCompleteAsync(
                    (reply, _) -> {
                        if (reply != null) {
                            Optional.ofNullable(reply.newerUsers()).ifPresent(users::update);
                            revokingViewsBySite.putAll(reply.revokingViewsBySite());
                        }
                        replies.compute(nodeName, (_, _) -> reply);
                        calledNames.remove(nodeName);
                    },
                    EventLoops.VIRTUAL_THREADS);
        }
    }
}
