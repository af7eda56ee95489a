package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.ReadPartialResult;
import dev.carpool.transport.codec.ChunkCodec;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Gets a window's partial results from whichever hubs compute them. It is thread-safe. */
final class PartialResultFetcher {
    private final OpenWindow window;
    private final HubWindow.Services services;
    private final PartialResultReader reader;
    private final PartialResultCache cache;
    private final HubFailover failover;

    @GuardedBy("this")
    private final Map<String, PartialResultStream> streams = new HashMap<>();

    PartialResultFetcher(
            OpenWindow window,
            HubWindow.Services services,
            PartialResultReader reader,
            PartialResultCache cache,
            HubFailover failover) {
        this.window = window;
        this.services = services;
        this.reader = reader;
        this.cache = cache;
        this.failover = failover;
    }

    /** Waits until the parts of each input are computed. Returns the small ones whole, and the announcements of the large ones. */
    CompletableFuture<List<List<PartialResultData>>> awaitPartialResults(List<List<PartialResult>> inputs) {
        return Replies.collectAll(inputs.stream()
                .map(partialResults -> fetchWithFailover(partialResults, this::awaitPartialResult))
                .toList());
    }

    /** Returns the chunks of each input. The caller has reserved the memory of the large partial results. */
    CompletableFuture<List<List<byte[]>>> loadChunks(List<List<PartialResultData>> inputs) {
        return Replies.collectAll(inputs.stream()
                .map(partialResults -> Replies.concatenateAll(
                        partialResults.stream().map(this::loadChunks).toList()))
                .toList());
    }

    private CompletableFuture<List<byte[]>> loadChunks(PartialResultData aggregateRows) {
        return aggregateRows.isLarge()
                ? fetchWithFailover(List.of(aggregateRows.partialResult()), this::loadPartialResult)
                        .thenApply(partialResults -> partialResults.stream()
                                .flatMap(partialResult -> partialResult.chunks().stream())
                                .toList())
                : CompletableFuture.completedFuture(aggregateRows.chunks());
    }

    private CompletableFuture<List<PartialResultData>> fetchWithFailover(
            List<PartialResult> partialResults, Function<PartialResult, CompletableFuture<PartialResultData>> fetcher) {
        return Replies.concatenateAll(partialResults.stream()
                .map(partialResult -> failover.<List<PartialResultData>>callHub(
                        partialResult.hub(), () -> fetcher.apply(partialResult).thenApply(List::of), assignment -> {
                            Metrics.counter("carpool.hub.reassigned_parts").increment();
                            return fetchWithFailover(partialResult.splitAmong(assignment), fetcher);
                        }))
                .toList());
    }

    private CompletableFuture<PartialResultData> awaitPartialResult(PartialResult partialResult) {
        return partialResult.hub().equals(services.hubName())
                ? readOwnPartialResult(partialResult).thenApply(PartialResultData::toAnnouncement)
                : getStream(partialResult.hub()).requestPartialResult(partialResult);
    }

    private CompletableFuture<PartialResultData> loadPartialResult(PartialResult partialResult) {
        return partialResult.hub().equals(services.hubName())
                ? readOwnPartialResult(partialResult)
                : cache.getAggregateRows(
                                partialResult,
                                () -> CompletableFuture.supplyAsync(
                                        () -> List.of(pullPartialResult(partialResult)), Thread::startVirtualThread))
                        .thenApply(List::getFirst);
    }

    /** An error has the form of one in another hub's reply, so that it does not count as a lost connection. */
    private CompletableFuture<PartialResultData> readOwnPartialResult(PartialResult partialResult) {
        return reader.readPartialResult(partialResult).exceptionally(error -> {
            throw new Replies.FailureException(Replies.toFailure(error));
        });
    }

    private synchronized PartialResultStream getStream(String hub) {
        return streams.compute(
                hub,
                (_, stream) -> stream == null || stream.hasFailed()
                        ? new PartialResultStream(
                                window,
                                hub,
                                services.peers(),
                                services.resources().nanoClock())
                        : stream);
    }

    private PartialResultData pullPartialResult(PartialResult partialResult) {
        long readId = ThreadLocalRandom.current().nextLong();
        List<byte[]> chunks = new ArrayList<>();
        PartialResultData page;
        do {
            long sentAtNanos = services.resources().nanoClock().getAsLong();
            ReadPartialResult request =
                    new ReadPartialResult(window.term(), window.windowId(), partialResult, readId, chunks.size());
            page = PartialResultData.fromReply(
                    partialResult,
                    services.peers()
                            .call(
                                    partialResult.hub(),
                                    HubMethods.READ_PARTIAL_RESULT,
                                    request,
                                    PartialResultStream.TIMEOUT)
                            .join(),
                    sentAtNanos);
            chunks.addAll(page.chunks());
        } while (ChunkCodec.getByteCount(chunks) < page.byteCount());
        return page.withChunks(chunks);
    }
}
