package dev.carpool.transport.security;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the current users, from a coordinator to a hub or a peer, or from a hub to a site.
 *
 * @param version the caller's version of the users
 * @param update null to compare the versions only
 */
public record PublishUsers(long version, @Nullable UserList update) {
    private static final RpcMethod<PublishUsers, Reply> METHOD =
            new RpcMethod<>(MethodId.PUBLISH_USERS, PublishUsers.class, Reply.class, Priority.DELTA);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /**
     * A node's state.
     *
     * @param version the version that the node has stored
     * @param confirmedSites the sites that have confirmed that version to it
     * @param newerUsers set if the node has users that are newer than the caller's, as after the caller's restore
     * @param revokingViewsBySite signed views of a hub's sites, which are newer than the hub's users and revoke some access
     * @param grantingSiteVersion the newest version of a signed view that granted more access than the hub's users, or 0
     */
    public record Reply(
            long version,
            IntRanges confirmedSites,
            @Nullable UserList newerUsers,
            Map<Integer, UserList> revokingViewsBySite,
            long grantingSiteVersion) {}

    /** Calls one node. */
    @FunctionalInterface
    public interface Caller {
        CompletableFuture<Reply> call(RpcMethod<PublishUsers, Reply> method, PublishUsers request, Duration timeout);
    }

    /** Asks for a node's version, and sends it the users only if that is below {@code version}. */
    public static CompletableFuture<Reply> send(Caller caller, long version, Supplier<UserList> users) {
        return caller.call(METHOD, new PublishUsers(version, null), TIMEOUT)
                .thenCompose(reply -> reply.version() >= version
                        ? CompletableFuture.completedFuture(reply)
                        : caller.call(METHOD, new PublishUsers(version, users.get()), TIMEOUT));
    }

    /** Makes a node follow the published users. {@code relay} passes them on, and returns the sites that have them. */
    public static void register(RpcHandlers handlers, LiveUsers users, Function<UserList, IntRanges> relay) {
        register(handlers, users, relay, Map::of, () -> 0);
    }

    /** The form for a hub, which also reports {@link Reply#revokingViewsBySite}. */
    public static void register(
            RpcHandlers handlers,
            LiveUsers users,
            Function<UserList, IntRanges> relay,
            Supplier<Map<Integer, UserList>> revokingViews,
            LongSupplier grantingSiteVersion) {
        handlers.register(METHOD, (request, _) -> {
            Optional.ofNullable(request.update()).ifPresent(users::update);
            UserList current = users.get();
            return new Reply(
                    Math.min(current.version(), users.getStoredVersion()),
                    relay.apply(current),
                    current.version() > request.version() ? current : null,
                    revokingViews.get(),
                    grantingSiteVersion.getAsLong());
        });
    }
}
