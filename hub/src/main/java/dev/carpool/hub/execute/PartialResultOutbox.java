package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.PushPartialResults;
import dev.carpool.protocol.PushPartialResults.Delivery;
import dev.carpool.transport.codec.ChunkCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Pushes the partial results of all windows to the other hubs. Those for one hub share calls, and a slow hub delays only its own.
 * A failed push is dropped, since its receiver requests whatever is overdue. It is thread-safe.
 */
final class PartialResultOutbox {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_CALLS_PER_HUB = 2;
    private static final long MAX_CALL_BYTES = 2 << 20;
    private static final int DELIVERY_OVERHEAD_BYTES = 256;

    /** Beyond this backlog for one hub, partial results are only announced. */
    private static final long MAX_QUEUED_BYTES = 8 << 20;

    /** A burst's partial result waits this long for others with which it can share a call. */
    private static final Executor AFTER_LINGER =
            CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

    private final HubCaller peers;
    private final Map<String, HubQueue> queuesByHub = new ConcurrentHashMap<>();

    private record Push(Delivery delivery, long byteCount, Runnable onDone) {
        Push(Delivery delivery, Runnable onDone) {
            this(
                    delivery,
                    DELIVERY_OVERHEAD_BYTES
                            + ChunkCodec.getByteCount(delivery.reply().chunks()),
                    onDone);
        }
    }

    PartialResultOutbox(HubCaller peers) {
        this.peers = peers;
    }

    /** Runs {@code onDone} once the delivery has been acknowledged or dropped. */
    void push(String hub, Delivery delivery, boolean isBurst, Runnable onDone) {
        queuesByHub.computeIfAbsent(hub, HubQueue::new).add(new Push(delivery, onDone), isBurst);
    }

    private final class HubQueue {
        private final String hub;

        @GuardedBy("this")
        private final Deque<Push> pushes = new ArrayDeque<>();

        @GuardedBy("this")
        private long queuedBytes;

        @GuardedBy("this")
        private int callCount;

        @GuardedBy("this")
        private boolean isDue;

        @GuardedBy("this")
        private boolean isLingering;

        HubQueue(String hub) {
            this.hub = hub;
        }

        void add(Push push, boolean mayLinger) {
            synchronized (this) {
                Delivery delivery = push.delivery();
                pushes.add(
                        queuedBytes < MAX_QUEUED_BYTES
                                ? push
                                : new Push(
                                        new Delivery(
                                                delivery.term(),
                                                delivery.windowId(),
                                                delivery.partialResult(),
                                                delivery.reply().withoutChunks()),
                                        push.onDone()));
                queuedBytes += pushes.getLast().byteCount();
                isDue |= !mayLinger;
                if (!isDue && !isLingering) {
                    isLingering = true;
                    AFTER_LINGER.execute(this::endLinger);
                }
            }
            sendIfDue();
        }

        private void endLinger() {
            synchronized (this) {
                isLingering = false;
                isDue = !pushes.isEmpty();
            }
            sendIfDue();
        }

        private void sendIfDue() {
            List<Push> batch = takeBatch();
            if (!batch.isEmpty()) {
                PushPartialResults request = new PushPartialResults(
                        batch.stream().map(Push::delivery).toList());
                var _ = peers.call(hub, HubMethods.PUSH_PARTIAL_RESULTS, request, TIMEOUT)
                        .whenComplete((_, error) -> finishCall(batch, error != null));
            }
        }

        private synchronized List<Push> takeBatch() {
            if (!isDue || callCount == MAX_CALLS_PER_HUB) {
                return List.of();
            }
            List<Push> batch = new ArrayList<>();
            long byteCount = 0;
            while (!pushes.isEmpty() && byteCount < MAX_CALL_BYTES) {
                batch.add(pushes.removeFirst());
                byteCount += batch.getLast().byteCount();
            }
            queuedBytes -= byteCount;
            callCount++;
            isDue = !pushes.isEmpty();
            return batch;
        }

        /** A failure also drops the backlog, which would otherwise grow for as long as the hub is paused. */
        private void finishCall(List<Push> batch, boolean hasFailed) {
            List<Push> finished = new ArrayList<>(batch);
            synchronized (this) {
                callCount--;
                if (hasFailed) {
                    finished.addAll(pushes);
                    pushes.clear();
                    queuedBytes = 0;
                    isDue = false;
                }
            }
            finished.forEach(push -> push.onDone().run());
            sendIfDue();
        }
    }
}
