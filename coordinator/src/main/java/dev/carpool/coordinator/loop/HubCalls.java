package dev.carpool.coordinator.loop;

import dev.carpool.protocol.Failure;
import dev.carpool.protocol.HubCaller;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Calls hubs from the event loop, and delivers each call's outcome on it at most once. */
public final class HubCalls {
    /** The timeout of a call that waits for sites. Heartbeats and query timeouts end such a call much sooner. */
    public static final Duration LONG_TIMEOUT = Duration.ofDays(1);

    private final EventLoop loop;
    private final HubCaller caller;
    private final Set<Call> outstanding = new LinkedHashSet<>();
    private final Map<String, Long> repliedAtNanos;

    public HubCalls(EventLoop loop, HubCaller caller) {
        this(loop, caller, new ConcurrentHashMap<>());
    }

    private HubCalls(EventLoop loop, HubCaller caller, Map<String, Long> repliedAtNanos) {
        this.loop = loop;
        this.caller = caller;
        this.repliedAtNanos = repliedAtNanos;
    }

    /** Returns an instance for another loop with the same clock. {@link #hasRepliedWithin} counts the replies to both. */
    public HubCalls createForLoop(EventLoop otherLoop) {
        return new HubCalls(otherLoop, caller, repliedAtNanos);
    }

    public <Q, R> Call send(
            String hub,
            RpcMethod<Q, R> method,
            Q request,
            Duration timeout,
            Consumer<R> onReply,
            Consumer<Failure> onFailure) {
        CompletableFuture<R> future = caller.call(hub, method, request, timeout);
        Call call = new Call(hub, future, onFailure);
        outstanding.add(call);
        var _ = future.thenRun(() -> repliedAtNanos.put(hub, loop.getNanos()));
        var _ = future.whenComplete((reply, error) -> loop.execute(() -> {
            if (outstanding.remove(call)) {
                if (error == null) {

                    onReply.accept(reply);
                } else {
                    onFailure.accept(Failure.from(error));
                }
            }
        }));
        return call;
    }

    public boolean hasRepliedWithin(String hub, Duration duration) {
        Long nanos = repliedAtNanos.get(hub);
        return nanos != null && loop.getNanos() - nanos < duration.toNanos();
    }

    public boolean hasAnnouncedStop(String hub) {
        return caller.hasAnnouncedStop(hub);
    }

    /** Fails every outstanding call to a hub. */
    public void failCalls(String hub, Failure failure) {
        IndependentSteps.runForEach(List.copyOf(outstanding), call -> {
            if (call.hub.equals(hub) && outstanding.contains(call)) {
                call.cancel();
                call.onFailure.accept(failure);
            }
        });
    }

    /** Drops the outstanding calls without cancelling them, so that the next leader can take over the running queries. */
    public void abandonAll() {
        outstanding.clear();
    }

    /** An outstanding call. */
    public final class Call {
        private final String hub;
        private final CompletableFuture<?> future;
        private final Consumer<Failure> onFailure;

        private Call(String hub, CompletableFuture<?> future, Consumer<Failure> onFailure) {
            this.hub = hub;
            this.future = future;
            this.onFailure = onFailure;
        }

        /** Cancels the call at the hub. Neither callback runs afterwards. */
        public void cancel() {
            if (outstanding.remove(this)) {
                future.cancel(false);
            }
        }
    }
}
