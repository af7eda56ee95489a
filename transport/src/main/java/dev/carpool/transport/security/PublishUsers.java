package dev.carpool.transport.security;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges the users between a coordinator and a hub or a peer. {@link SiteUsers} passes them on to the sites.
 *
 * @param version the caller's version of the users
 * @param fingerprint that of the caller's revocations
 * @param update null to compare the versions and fingerprints only
 */
public record PublishUsers(
        long version, UUID fingerprint, @Nullable UserList update) {
    private static final RpcMethod<PublishUsers, Reply> METHOD =
            new RpcMethod<>(MethodId.PUBLISH_USERS, PublishUsers.class, Reply.class, Priority.DELTA);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /**
     * A node's state.
     *
     * @param version the version that the node has stored
     * @param fingerprint that of the revocations that the node has stored
     * @param users set if the node has a higher version or other revocations than the caller, as after a restore
     */
    public record Reply(
            long version,
            UUID fingerprint,
            SiteProgress sites,
            @Nullable UserList users) {}

    /**
     * The state of a hub's sites.
     *
     * @param confirmedIds the sites that have stored the hub's users
     * @param maxSignedVersion the highest version that a site has returned with a hub's signature, or 0
     */
    public record SiteProgress(IntRanges confirmedIds, long maxSignedVersion) {
        public static final SiteProgress NONE = new SiteProgress(IntRanges.EMPTY, 0);
    }

    /** Calls one node. */
    @FunctionalInterface
    public interface Caller {
        CompletableFuture<Reply> call(RpcMethod<PublishUsers, Reply> method, PublishUsers request, Duration timeout);
    }

    /** Asks for a node's state, and sends it the users only if it has a lower version or other revocations. */
    public static CompletableFuture<Reply> send(Caller caller, UserList users) {
        UUID fingerprint = users.revocations().getFingerprint();
        return caller.call(METHOD, new PublishUsers(users.version(), fingerprint, null), TIMEOUT)
                .thenCompose(reply -> reply.version() >= users.version()
                                && reply.fingerprint().equals(fingerprint)
                        ? CompletableFuture.completedFuture(reply)
                        : caller.call(METHOD, new PublishUsers(users.version(), fingerprint, users), TIMEOUT));
    }

    /** Makes a node follow the published users. {@code relay} passes them on to its sites. */
    public static void register(RpcHandlers handlers, LiveUsers users, Function<UserList, SiteProgress> relay) {
        handlers.register(METHOD, (request, _) -> {
            Optional.ofNullable(request.update()).ifPresent(users::update);
            UserList stored = users.getStored();
            UserList current = users.get();
            boolean isCallerCurrent = current.version() <= request.version()
                    && current.revocations().getFingerprint().equals(request.fingerprint());
            return new Reply(
                    stored.version(),
                    stored.revocations().getFingerprint(),
                    relay.apply(current),
                    isCallerCurrent ? null : current);
        });
    }
}
