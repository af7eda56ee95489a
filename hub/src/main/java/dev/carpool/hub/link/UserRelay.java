package dev.carpool.hub.link;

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
import dev.carpool.transport.security.SiteUsers;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Follows the users that the coordinators publish, and sends each change once to every connected site. It takes over the
 * signed revocations that a site returns, but never a site's users.
 */
public final class UserRelay implements ConnectionListener {
    private final Map<RpcConnection, Publication> publications = new HashMap<>();

    private final LiveUsers liveUsers;
    private final TlsFiles tls;
    private final LongAccumulator maxSignedVersion = new LongAccumulator(Math::max, 0);

    /** {@code reply} tells whether the site has exactly those users. It fails if the call must be repeated. */
    private record Publication(UserList users, CompletableFuture<Boolean> reply) {
        boolean isCurrent(UserList current) {
            return users.version() == current.version()
                    && users.revocations().equals(current.revocations())
                    && !reply.isCompletedExceptionally();
        }
    }

    private UserRelay(LiveUsers liveUsers, TlsFiles tls) {
        this.tls = tls;
        this.liveUsers = liveUsers;
    }

    /** Call it before the RPC server starts. */
    public static void register(RpcHandlers handlers, LiveTopology topology, LiveUsers users, TlsFiles tls) {
        UserRelay relay = new UserRelay(users, tls);
        PublishUsers.register(
                handlers.addListener(relay).restrictTo(topology::isCoordinator), users, relay::relayUsers);
    }

    /** It does not wait for a coordinator's call, so that a removal reaches the site while no coordinator runs. */
    @Override
    public synchronized void onConnected(RpcConnection connection) {
        if (connection.getPeerName().startsWith(SiteLink.NAME_PREFIX)) {
            UserList users = liveUsers.get();
            publications.put(connection, new Publication(users, sendUsers(connection, users)));
        }
    }

    @Override
    public synchronized void onDisconnected(RpcConnection connection) {
        publications.remove(connection);
    }

    /** The coordinators call this several times a second, which also repeats failed calls. */
    private synchronized PublishUsers.SiteProgress relayUsers(UserList users) {
        publications.replaceAll((connection, last) ->
                last.isCurrent(users) ? last : new Publication(users, sendUsers(connection, users)));
        IntRanges confirmedIds = IntRanges.from(publications.entrySet().stream()
                .filter(entry -> entry.getValue().reply().state() == Future.State.SUCCESS
                        && entry.getValue().reply().resultNow())
                .mapToInt(entry -> getSiteId(entry.getKey())));
        return new PublishUsers.SiteProgress(confirmedIds, maxSignedVersion.get());
    }

    private CompletableFuture<Boolean> sendUsers(RpcConnection connection, UserList users) {
        return SiteUsers.publishView(connection, tls, users.getSiteView(getSiteId(connection)))
                .thenApply(result -> {
                    result.newerView().ifPresent(view -> {
                        liveUsers.addRevocations(view.revocations());
                        maxSignedVersion.accumulate(view.version());
                    });
                    return result.isConfirmed();
                });
    }

    private static int getSiteId(RpcConnection connection) {
        return Integer.parseInt(connection.getPeerName().substring(SiteLink.NAME_PREFIX.length()));
    }
}
