package dev.carpool.hub.link;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.PublishUsers;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Follows the users that the coordinators publish, and sends each version once to every connected site. */
public final class UserRelay implements ConnectionListener {
    private static final Publication NO_PUBLICATION = new Publication(0, CompletableFuture.completedFuture(true));

    private final Map<RpcConnection, Publication> publications = new HashMap<>();

    private record Publication(long version, CompletableFuture<?> reply) {}

    private UserRelay() {}

    /** Call it before the RPC server starts. */
    public static void register(RpcHandlers handlers, LiveTopology topology, LiveUsers users) {
        UserRelay relay = new UserRelay();
        PublishUsers.register(
                handlers.addListener(relay).restrictTo(topology::isCoordinator), users, relay::relayUsers);
    }

    @Override
    public synchronized void onConnected(RpcConnection connection) {
        if (connection.getPeerName().startsWith(SiteLink.NAME_PREFIX)) {
            publications.put(connection, NO_PUBLICATION);
        }
    }

    @Override
    public synchronized void onDisconnected(RpcConnection connection) {
        publications.remove(connection);
    }

    /** The coordinators call this several times a second, which also reaches new connections and repeats failed calls. */
    private synchronized IntRanges relayUsers(UserList users) {
        publications.replaceAll((connection, last) -> last.version() >= users.version()
                        && !last.reply().isCompletedExceptionally()
                ? last
                : new Publication(
                        users.version(),
                        PublishUsers.send(
                                connection::call, users.version(), () -> users.getSiteView(getSiteId(connection)))));
        return IntRanges.from(publications.entrySet().stream()
                .filter(entry -> entry.getValue().reply().state() == Future.State.SUCCESS)
                .mapToInt(entry -> getSiteId(entry.getKey())));
    }

    private static int getSiteId(RpcConnection connection) {
        return Integer.parseInt(connection.getPeerName().substring(SiteLink.NAME_PREFIX.length()));
    }
}
