package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.PublishUsers;
import dev.carpool.transport.security.SignedState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Collectors;

/** Follows the users that the coordinators publish, and sends each version once to every connected site. */
public final class UserRelay implements ConnectionListener {
    private static final int MAX_VIEWS_PER_REPLY = 4;

    private final Map<RpcConnection, Publication> publications = new HashMap<>();

    private final LiveUsers liveUsers;
    private final TlsFiles tls;
    private final Map<Integer, UserList> revokingViewsBySite = new ConcurrentHashMap<>();
    private final LongAccumulator grantingSiteVersion = new LongAccumulator(Math::max, 0);

    /** {@code reply} tells whether the site has exactly those users. It fails if the call must be repeated. */
    private record Publication(long version, CompletableFuture<Boolean> reply) {}

    private UserRelay(LiveUsers liveUsers, TlsFiles tls) {
        this.tls = tls;
        this.liveUsers = liveUsers;
    }

    /** Call it before the RPC server starts. */
    public static void register(RpcHandlers handlers, LiveTopology topology, LiveUsers users, TlsFiles tls) {
        UserRelay relay = new UserRelay(users, tls);
        PublishUsers.register(
                handlers.addListener(relay).restrictTo(topology::isCoordinator),
                users,
                relay::relayUsers,
                relay::getRevokingViews,
                relay.grantingSiteVersion::get);
    }

    /** It does not wait for a coordinator's call, so that a removal reaches the site while no coordinator runs. */
    @Override
    public synchronized void onConnected(RpcConnection connection) {
        if (connection.getPeerName().startsWith(SiteLink.NAME_PREFIX)) {
            UserList users = liveUsers.get();
            publications.put(connection, new Publication(users.version(), sendUsers(connection, users)));
        }
    }

    @Override
    public synchronized void onDisconnected(RpcConnection connection) {
        publications.remove(connection);
    }

    /** The coordinators call this several times a second, which also repeats failed calls. */
    private synchronized IntRanges relayUsers(UserList users) {
        publications.replaceAll((connection, last) ->
                last.version() >= users.version() && !last.reply().isCompletedExceptionally()
                        ? last
                        : new Publication(users.version(), sendUsers(connection, users)));
        return IntRanges.from(publications.entrySet().stream()
                .filter(entry -> entry.getValue().reply().state() == Future.State.SUCCESS
                        && entry.getValue().reply().resultNow())
                .mapToInt(entry -> getSiteId(entry.getKey())));
    }

    private CompletableFuture<Boolean> sendUsers(RpcConnection connection, UserList users) {
        int siteId = getSiteId(connection);
        return PublishUsers.send(connection::call, users.version(), () -> users.getSiteView(siteId))
                .thenCompose(reply -> {
                    if (reply.version() < users.version()) {
                        throw new CarpoolException(
                                ErrorCode.IO_ERROR, "site_id=%d has not stored the users".formatted(siteId));
                    }
                    return SignedState.USERS
                            .exchangeValue(connection, tls, users.getSiteView(siteId))
                            .thenApply(newerView -> {
                                Optional<UserList> revokingView = newerView.filter(view ->
                                        !users.applyRevocations(siteId, view).equals(users));
                                revokingViewsBySite.compute(siteId, (_, _) -> revokingView.orElse(null));
                                newerView
                                        .filter(view -> !view.applyRevocations(siteId, users)
                                                .equals(view))
                                        .ifPresent(view -> grantingSiteVersion.accumulate(view.version()));
                                return reply.version() == users.version()
                                        || newerView
                                                .map(UserList::users)
                                                .equals(Optional.of(users.getSiteView(siteId)
                                                        .users()));
                            });
                });
    }

    /** A site has newer users than its hub if the other nodes were restored. Only the leader derives a version from them. */
    private Map<Integer, UserList> getRevokingViews() {
        return revokingViewsBySite.entrySet().stream()
                .filter(entry -> entry.getValue().version() > liveUsers.get().version())
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingLong(UserList::version).reversed()))
                .limit(MAX_VIEWS_PER_REPLY)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static int getSiteId(RpcConnection connection) {
        return Integer.parseInt(connection.getPeerName().substring(SiteLink.NAME_PREFIX.length()));
    }
}
