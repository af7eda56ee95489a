package dev.carpool.coordinator.access;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.UserState;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.protocol.HubCaller;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.PublishUsers;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
    private final LiveUsers users;
    private final LiveTopology topology;
    private final QueryLog log;
    private final CoordinatorPeers peers;
    private final HubCaller hubs;

    public UserService(LiveUsers users, LiveTopology topology, QueryLog log, CoordinatorPeers peers, HubCaller hubs) {
        this.users = users;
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

    /** Replaces the users, and cancels the queries that their owners may no longer read. */
    public void replaceUsers(List<User> requested) {
        UserState state = commit(new Command.Barrier());
        while (!state.toUserList().users().equals(requested)) {
            long minVersion = Math.max(
                    ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                    users.get().version() + 1);
            state = commit(new Command.ChangeUsers(state.version(), minVersion, requested));
        }
        for (QueryRecord.Active query : log.getTable().getActiveQueriesAfter(0)) {
            if (!log.getTable().getUsers().isOwner(query.getUserName(), query.queryId())) {
                var _ = log.append(new Command.Cancel(query.queryId(), System.currentTimeMillis()));
            }
        }
    }

    /** Returns the other nodes that have not confirmed {@code version} since they last connected. */
    public List<String> findPendingNodes(long version) {
        Set<String> pending = new TreeSet<>(peers.getPeerNames());
        pending.addAll(Topology.getNames(topology.get().hubs()));
        IntRanges pendingSites = topology.get().getSiteIds();
        for (Map.Entry<String, PublishUsers.Reply> entry : replies.entrySet()) {
            if (entry.getValue().version() >= version) {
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
        if (state.version() > users.get().version()) {
            users.update(state.toUserList());
        }
        return state;
    }

    private void publishUsers() {
        try {
            applyLoggedUsers();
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
        if (current.version() > 0 && !calledNames.contains(nodeName)) {
            CompletableFuture<PublishUsers.Reply> publication =
                    PublishUsers.send(caller, current.version(), () -> current);
            calledNames.add(nodeName);
            var _ = publication.whenComplete((reply, _) -> {
                replies.compute(nodeName, (_, _) -> reply);
                calledNames.remove(nodeName);
            });
        }
    }
}
