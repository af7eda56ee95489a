package dev.carpool.hub.result;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Node;
import dev.carpool.protocol.HubCaller;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;

/** After a hub's start, makes it and each reachable peer send each other the result pages that lack a second copy. */
final class ResultRefiller {
    static final RpcMethod<Empty, Reply> METHOD =
            new RpcMethod<>(MethodId.REFILL_RESULTS, Empty.class, Reply.class, Priority.DELTA);

    /** A peer replies once it has sent its pages. */
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private final Set<String> pendingHubs;
    private final HubCaller peers;
    private final Predicate<String> sendCopies;
    private volatile boolean hasFailed;

    record Reply(boolean isComplete) {}

    /** {@code sendCopies} is {@link ResultRepairer#refillHub} of this hub. */
    ResultRefiller(Collection<String> peerNames, HubCaller peers, Predicate<String> sendCopies) {
        pendingHubs = new ConcurrentSkipListSet<>(peerNames);
        this.peers = peers;
        this.sendCopies = sendCopies;
    }

    /** Tries one peer once, and returns whether it needs no further attempt. It blocks. */
    boolean exchangePages(String hub) {
        boolean isDone;
        try {
            isDone = CarpoolException.joinOrThrow(peers.call(hub, METHOD, Empty.INSTANCE, TIMEOUT))
                            .isComplete()
                    && sendCopies.test(hub);
        } catch (CarpoolException e) {
            // A peer that does not know this hub has stored no copy on it.
            isDone = e.getCode() == ErrorCode.CONNECTION_FAILURE || e.getCode() == ErrorCode.INSUFFICIENT_PRIVILEGE;
        }
        if (isDone) {
            pendingHubs.remove(hub);
        } else {
            hasFailed = true;
        }
        return isDone;
    }

    Optional<String> findRefillReason() {
        String action = hasFailed ? "Retrying to exchange" : Node.REFILL_REASON;
        return pendingHubs.isEmpty() ? Optional.empty() : Optional.of(action + " result pages: hubs=" + pendingHubs);
    }
}
