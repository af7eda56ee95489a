package dev.carpool.hub.execute;

import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.PartialResultReply;
import dev.carpool.protocol.PushPartialResults;
import dev.carpool.protocol.ReadPartialResult;
import dev.carpool.protocol.RunTasks;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The sending end of one window's exchange. It pushes small partial results, and serves the pulls of large ones. It is thread-safe. */
final class PartialResultSender {
    private static final long MAX_REPLY_BYTES = 2 << 20;

    private final RunTasks window;
    private final long dispatchedAtNanos;
    private final HubWindow.Services services;
    private final PartialResultReader reader;
    private final PartialResultInbox inbox;
    private final WindowMeters meters;

    /** The pushes that are being computed or sent. */
    private final Set<Subscription> subscriptions = ConcurrentHashMap.newKeySet();

    private final Map<Long, LargeRead> largeReads = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    private record Subscription(PartialResult partialResult, String hub) {}

    private record LargeRead(PartialResultData aggregateRows, MemoryPool.Reservation memory) {}

    PartialResultSender(
            RunTasks window,
            long dispatchedAtNanos,
            HubWindow.Services services,
            PartialResultReader reader,
            PartialResultInbox inbox,
            WindowMeters meters) {
        this.meters = meters;
        this.window = window;
        this.dispatchedAtNanos = dispatchedAtNanos;
        this.services = services;
        this.reader = reader;
        this.inbox = inbox;
    }

    /** Computes one of this hub's partial results, and delivers it to {@code hub}, which may be this one. */
    void pushPartialResult(PartialResult partialResult, String hub) {
        Subscription subscription = new Subscription(partialResult, hub);
        if (subscriptions.add(subscription)) {
            var _ = CompletableFuture.completedFuture(partialResult)
                    .thenCompose(this::readMetered)
                    .thenApply(aggregateRows -> aggregateRows.dropLargeChunks().toReply(dispatchedAtNanos))
                    .exceptionally(PartialResultSender::toFailedReply)
                    .thenAccept(reply -> deliverReply(subscription, reply))
                    .whenComplete((_, error) -> {
                        if (error != null) {
                            // The receiver repeats an overdue request, which a remaining subscription would ignore.
                            subscriptions.remove(subscription);
                        }
                    });
        }
    }

    /** Blocks if the partial result has been evicted since its announcement. */
    PartialResultReply readPartialResult(ReadPartialResult request) {
        try {
            LargeRead read = request.firstChunkIndex() == 0
                    ? startRead(request.partialResult())
                    : largeReads.remove(request.readId());
            if (read == null) {
                throw Replies.createReleasedError();
            }
            List<byte[]> chunks = read.aggregateRows().chunks();
            int endIndex = request.firstChunkIndex();
            for (long size = 0; endIndex < chunks.size() && size < MAX_REPLY_BYTES; endIndex++) {
                size += chunks.get(endIndex).length;
            }
            largeReads.put(request.readId(), read);
            if (endIndex == chunks.size() || isClosed) {
                largeReads.remove(request.readId());
                read.memory().close();
            }
            return read.aggregateRows()
                    .withChunks(chunks.subList(request.firstChunkIndex(), endIndex))
                    .toReply(dispatchedAtNanos);
        } catch (RuntimeException e) {
            return toFailedReply(e);
        }
    }

    void close() {
        isClosed = true;

        largeReads.values().forEach(read -> read.memory().close());
    }

    private void deliverReply(Subscription subscription, PartialResultReply reply) {
        if (isClosed) {
            return;
        }
        if (subscription.hub().equals(services.hubName())) {
            inbox.addPartialResult(subscription.partialResult(), reply);
            subscriptions.remove(subscription);
        } else {
            services.outbox()
                    .push(
                            subscription.hub(),
                            new PushPartialResults.Delivery(
                                    window.term(), window.windowId(), subscription.partialResult(), reply),
                            window.isBurst(),
                            () -> subscriptions.remove(subscription));
        }
    }

    private CompletableFuture<PartialResultData> readMetered(PartialResult partialResult) {
        int fragmentIndex = partialResult.fragmentIndex();
        return meters.getFragmentOwner(fragmentIndex)
                .call(() -> reader.readPartialResult(partialResult))
                .thenApply(aggregateRows -> aggregateRows.addProfile(meters.getCpuProfile(fragmentIndex)));
    }

    private LargeRead startRead(PartialResult partialResult) {
        PartialResultData aggregateRows = readMetered(partialResult).join();
        return new LargeRead(aggregateRows, services.resources().memory().account(aggregateRows.byteCount()));
    }

    private static PartialResultReply toFailedReply(Throwable error) {
        return new PartialResultReply(List.of(), null, Replies.toFailure(error));
    }
}
