package dev.carpool.hub.execute;

import dev.carpool.protocol.FetchFragment;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.codec.ChunkCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Both ends of moving a fragment's cells to a merge hub. The merge hub pulls, so a slow one delays only itself. */
final class FragmentExchange {
    private static final long MAX_REPLY_BYTES = 2 << 20;
    /** The first reply waits for the sites. The end of the window cancels the call long before this. */
    static final Duration TIMEOUT = Duration.ofDays(1);

    private final HubCaller peers;

    FragmentExchange(HubCaller peers) {
        this.peers = peers;
    }

    static FetchFragment.Reply createReply(FragmentInput cells, int firstChunkIndex, long receivedAtNanos) {
        int endIndex = firstChunkIndex;
        for (long size = 0; endIndex < cells.chunks().size() && size < MAX_REPLY_BYTES; endIndex++) {
            size += cells.chunks().get(endIndex).length;
        }
        FetchFragment.Summary summary = new FetchFragment.Summary(
                cells.chunks().size(),
                cells.profile().cellCount(),
                cells.profile().siteLinkBytes(),
                Replies.toConfirmation(cells.freshness(), receivedAtNanos));
        return new FetchFragment.Reply(List.copyOf(cells.chunks().subList(firstChunkIndex, endIndex)), summary, null);
    }

    /** Pulls all chunks from a hub. Cancelling the future stops the pull. */
    CompletableFuture<FragmentInput> pullFragment(
            String hub, FetchFragment firstRequest, FragmentMemory.Reservation reservation) {
        Pull pull = new Pull(hub, firstRequest, reservation);
        var _ = pull.result.whenComplete((_, _) -> pull.cancelCall());
        pull.requestChunks();
        return pull.result;
    }

    private final class Pull {
        final CompletableFuture<FragmentInput> result = new CompletableFuture<>();
        private final String hub;
        private final FetchFragment first;
        private final FragmentMemory.Reservation reservation;
        private final List<byte[]> chunks = new ArrayList<>();
        private final AtomicReference<CompletableFuture<?>> call = new AtomicReference<>();

        Pull(String hub, FetchFragment first, FragmentMemory.Reservation reservation) {
            this.hub = hub;
            this.first = first;
            this.reservation = reservation;
        }

        void cancelCall() {
            Optional.ofNullable(call.get()).ifPresent(future -> future.cancel(false));
        }

        void requestChunks() {
            long sentAtNanos = System.nanoTime();
            FetchFragment request = new FetchFragment(
                    first.term(), first.windowId(), first.fragmentIndex(), chunks.size(), first.partition());
            CompletableFuture<FetchFragment.Reply> reply = peers.call(hub, HubMethods.FETCH_FRAGMENT, request, TIMEOUT);
            call.set(reply);
            if (result.isDone()) {
                cancelCall();
            }
            var _ = reply.thenAccept(value -> acceptReply(value, sentAtNanos)).whenComplete((_, error) -> {
                if (error != null) {
                    result.completeExceptionally(error);
                }
            });
        }

        private void acceptReply(FetchFragment.Reply reply, long sentAtNanos) {
            FetchFragment.Summary summary = reply.cells();
            if (summary == null) {
                throw new Replies.FailureException(Objects.requireNonNull(reply.failure()));
            }
            reservation.addChunks(reply.chunks());
            chunks.addAll(reply.chunks());
            if (chunks.size() < summary.chunkCount()) {
                requestChunks();
            } else {
                result.complete(new FragmentInput(
                        chunks,
                        Replies.toFreshness(summary.confirmation(), sentAtNanos),
                        new RunQuery.InputProfile(
                                summary.cellCount(), ChunkCodec.getByteCount(chunks), summary.siteLinkBytes())));
            }
        }
    }
}
