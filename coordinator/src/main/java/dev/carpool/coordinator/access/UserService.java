package dev.carpool.coordinator.access;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.UserState;
import dev.carpool.coordinator.roles.Permission;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Revocations;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
    private static final long HUB_REPLY_TIMEOUT_MS = 1000;
    private static final long CONFIRMATION_TIMEOUT_MS = 5000;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("user-publisher").factory());
    private final Map<String, PublishUsers.Reply> replies = new ConcurrentHashMap<>();
    private final Set<String> calledNames = ConcurrentHashMap.newKeySet();
    private final LiveUsers users;
    private final ConsoleSessions sessions;
    private final LiveTopology topology;
    private final QueryLog log;
    private final CoordinatorPeers peers;
    private final HubCaller hubs;
    private final NodeConfig config;
    private CompletableFuture<?> pendingAdoption = CompletableFuture.completedFuture(true);

    public UserService(NodeConfig config, LiveTopology topology, QueryLog log, CoordinatorPeers peers, HubCaller hubs) {
        this.config = config;
        users = new LiveUsers(config);
        sessions = new ConsoleSessions(log);
        this.topology = topology;
        this.log = log;
        this.peers = peers;
        this.hubs = hubs;
        PublishUsers.register(peers.getHandlers(), users, _ -> PublishUsers.SiteProgress.NONE);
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
     * Replaces the users, and revokes what they lose. The leader then cancels the queries that their owners may no longer
     * read. It throws INVALID_PARAMETER_VALUE for a revoked secret, and SERIALIZATION_FAILURE unless the users are at
     * expectedVersion, if that is given, or already are the requested ones.
     *
     * @param keptNames the suspended users that are not removed if requested lacks them
     */
    public void replaceUsers(@Nullable Long expectedVersion, List<User> requested, Set<String> keptNames) {
        checkNewNames(requested);
        commitUsers(expectedVersion, getMaxSiteVersion(), requested, keptNames);
    }

    /** Throws if a new user has the name of a role, or the one that stands for every role. */
    public void checkNewNames(List<User> requested) {
        UserList current = getUsers();
        Set<String> names = new HashSet<>(current.suspendedNames());
        current.users().forEach(user -> names.add(user.name()));
        for (User user : requested) {
            if (!names.contains(user.name()) && user.name().equals(Permission.PUBLIC)) {
                throw new CarpoolException(
                        ErrorCode.RESERVED_NAME, "The user name public is reserved, since it stands for every role");
            }
            if (!names.contains(user.name())
                    && log.getTable().getRoles().rolesByName().containsKey(user.name())) {
                throw new CarpoolException(
                        ErrorCode.DUPLICATE_OBJECT,
                        "User %s has the name of a role; drop that role first".formatted(user.name()));
            }
        }
    }

    /** Logs the users of node.json unless the log has users, and returns the version that they have if it had none. */
    long commitConfiguredUsers() {
        UserState logged = applyLoggedUsers();
        UserList current = users.get();
        if (logged.version() == 0 && current.version() != LiveUsers.UNKNOWN_VERSION) {
            commit(createChange(logged, current));
        }
        return 1;
    }

    /** Replaces the users after a restore, at a new version, which it returns. It first removes the restored users of laterNames. */
    public long confirmUsers(List<User> requested, Set<String> laterNames) {
        UserList restored = getUsers();
        if (restored.users().stream().map(User::name).anyMatch(laterNames::contains)
                || restored.suspendedNames().stream().anyMatch(laterNames::contains)) {
            commitUsers(
                    null,
                    getMaxSiteVersion(),
                    requested.stream()
                            .filter(user -> !laterNames.contains(user.name()))
                            .toList(),
                    Set.of());
        }
        commitUsers(null, Math.max(getUsers().version() + 1, getMaxSiteVersion()), requested, Set.of());
        return users.get().version();
    }

    /** Sends the logged revocations to the other coordinators, and waits until each has them or has failed to reply. */
    void publishToCoordinators() {
        applyLoggedUsers();
        CompletableFuture.allOf(peers.getPeerNames().stream()
                        .map(name -> PublishUsers.send(
                                (method, request, timeout) -> peers.call(name, method, request, timeout), users.get()))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(false, CONFIRMATION_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    public ConsoleSessions getSessions() {
        return sessions;
    }

    /** Returns whether a hub has reported its users, and the log has every change that a node has reported. */
    public boolean isReconciled() {
        Set<String> hubNames = Topology.getNames(topology.get().hubs());
        return (hubNames.isEmpty() || hubNames.stream().anyMatch(replies::containsKey))
                && isLogged(users.get(), log.getTable().getUsers());
    }

    /** Returns the nodes that have not confirmed {@code version} since they last connected. */
    public List<String> findPendingNodes(long version) {
        Set<String> pending = new TreeSet<>(peers.getPeerNames());
        pending.addAll(Topology.getNames(topology.get().hubs()));
        if (users.getStored().version() < version) {
            pending.add(config.name());
        }
        IntRanges pendingSites = topology.get().getSiteIds();
        for (Map.Entry<String, PublishUsers.Reply> entry : replies.entrySet()) {
            if (entry.getValue().version() == version
                    && entry.getValue()
                            .fingerprint()
                            .equals(users.get().revocations().getFingerprint())) {
                pending.remove(entry.getKey());
                pendingSites = pendingSites.subtract(entry.getValue().sites().confirmedIds());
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

    /** Returns the highest version that a site has kept across a restore, or 0. That site ignores the users of lower ones. */
    private long getMaxSiteVersion() {
        // The last periodic reply can precede the connection of such a site.
        List<CompletableFuture<PublishUsers.Reply>> calls = Topology.getNames(
                        topology.get().hubs())
                .stream()
                .map(name -> PublishUsers.send(
                        (method, request, timeout) -> hubs.call(name, method, request, timeout), users.get()))
                .toList();
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(false, HUB_REPLY_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        return Stream.concat(
                        replies.values().stream(),
                        calls.stream()
                                .filter(call -> call.state() == Future.State.SUCCESS)
                                .map(CompletableFuture::resultNow))
                .mapToLong(reply -> reply.sites().maxSignedVersion())
                .max()
                .orElse(0);
    }

    /** Commits until the log has the requested users at minVersion or above. */
    private void commitUsers(
            @Nullable Long expectedVersion, long minVersion, List<User> requested, Set<String> keptNames) {
        UserState logged = commit(new Command.Barrier());
        UserList current = users.get();
        while (logged.version() < minVersion
                || !isLogged(current, logged)
                || !current.users().equals(requested)
                || !keptNames.containsAll(current.suspendedNames())) {
            if (expectedVersion != null
                    && expectedVersion != current.version()
                    && !current.users().equals(requested)) {
                throw new CarpoolException(
                        ErrorCode.SERIALIZATION_FAILURE,
                        "The users have changed meanwhile: expected_version=%d, version=%d"
                                .formatted(expectedVersion, current.version()));
            }
            checkSecrets(requested, current.revocations());
            long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
            long version = Math.max(nowMicros, Math.max(minVersion, current.version()) + 1);
            logged = commit(createChange(logged, current.replaceUsers(version, requested, keptNames)));
            current = users.get();
        }
    }

    private static void checkSecrets(List<User> requested, Revocations revocations) {
        List<String> names = requested.stream()
                .filter(revocations::containsSecretOf)
                .map(User::name)
                .toList();
        if (!names.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "Users %s have a token_sha256 or scram_verifier that has been revoked; give them new secrets"
                            .formatted(names));
        }
    }

    private UserState commit(Command command) {
        log.commit(command);
        return applyLoggedUsers();
    }

    private UserState applyLoggedUsers() {
        boolean hasCaughtUp = log.hasCaughtUp();
        UserState state = log.getTable().getUsers();
        if (state.version() > 0) {
            users.update(state.toUserList());
        } else {
            // After a damaged file, only the whole log shows that the users are still those of node.json.
            UserList configured = hasCaughtUp ? new UserList(0, config.users()) : users.get();
            users.update(configured.addRevocations(state.revocations()));
        }
        return state;
    }

    /** Logs the newer users and the revocations that other nodes have reported, as they do if the log was lost or restored. */
    private void adoptNewerUsers(UserState logged) {
        UserList newest = users.get();
        if (!isLogged(newest, logged) && newest.version() != LiveUsers.UNKNOWN_VERSION && pendingAdoption.isDone()) {
            pendingAdoption = log.append(createChange(logged, newest));
            if (newest.version() == logged.version()) {
                LOG.warn(
                        "Revoking access that the restored query log still grants. Run cluster confirm-restore to restore the current users");
            }
        }
    }

    private static boolean isLogged(UserList current, UserState logged) {
        return current.version() <= logged.version() && logged.revocations().containsAll(current.revocations());
    }

    private Command createChange(UserState logged, UserList next) {
        return new Command.ChangeUsers(
                logged.version(),
                next.version(),
                next.users(),
                logged.version() == 0 ? config.users() : List.of(),
                next.idsByName(),
                next.definitionVersionsByName(),
                next.suspendedNames(),
                next.revocations().subtract(logged.revocations()));
    }

    private void cancelQueriesWithoutOwner() {
        List<QueryRecord.Active> queries = log.getTable().getActiveQueriesAfter(0);
        for (QueryRecord.Active query : queries) {
            if (!log.getTable().isOwner(query.getUserName(), query.queryId())) {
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
            CompletableFuture<PublishUsers.Reply> publication = PublishUsers.send(caller, current);
            calledNames.add(nodeName);
            var _ = publication.whenCompleteAsync(
                    (reply, _) -> {
                        if (reply != null) {
                            Optional.ofNullable(reply.users()).ifPresent(users::update);
                        }
                        replies.compute(nodeName, (_, _) -> reply);
                        calledNames.remove(nodeName);
                    },
                    EventLoops.VIRTUAL_THREADS);
        }
    }
}
