package dev.carpool.hub.execute;

import dev.carpool.engine.memory.ChunkBudget;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.PartialResultReply;
import dev.carpool.protocol.ReadPartialResult;
import dev.carpool.transport.codec.ChunkCodec;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Gets a window's partial results from whichever hubs compute them. It is thread-safe. */
final class PartialResultFetcher {
    /** The timeout of a call that may wait for sites. The end of the window or of the connection ends it long before this. */
    static final Duration TIMEOUT = Duration.ofDays(1);

    private final HubWindow window;
    private final HubWindow.Services services;
    private final PartialResultRequester requester;

    PartialResultFetcher(HubWindow window, HubWindow.Services services) {
        this.window = window;
        this.services = services;
        requester = new PartialResultRequester(window.request, services.peers(), window.inbox);
    }

    /** Requests the partial results whose push may have been lost. The owner calls it periodically. */
    void requestOverdue() {
        window.inbox.takeOverdue().stream()
                .collect(Collectors.groupingBy(PartialResult::hub))
                .forEach(this::requestPartialResults);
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

    /** Like the other method, and counts the chunks first. This hub's own are left out while it loads them, since it may compute them again. */
    CompletableFuture<List<List<byte[]>>> loadChunks(
            List<List<PartialResultData>> inputs, ChunkBudget.Account account) {
        List<PartialResultData> parts = inputs.stream().flatMap(List::stream).toList();
        long ownBytes = parts.stream()
                .filter(part -> part.partialResult().hub().equals(services.hubName()))
                .mapToLong(part -> ChunkBudget.estimateChunks(part.byteCount()))
                .sum();
        account.addBytes(parts.stream()
                .mapToLong(part -> ChunkBudget.estimateChunks(part.byteCount()))
                .sum());
        account.addBytes(-ownBytes);
        return loadChunks(inputs).thenApply(chunks -> {
            account.addBytes(ownBytes);
            return chunks;
        });
    }

    private CompletableFuture<List<byte[]>> loadChunks(PartialResultData aggregateRows) {
        return aggregateRows.isAnnouncement()
                ? fetchWithFailover(List.of(aggregateRows.partialResult()), this::loadPartialResult)
                        .thenApply(partialResults -> partialResults.stream()
                                .flatMap(partialResult -> partialResult.chunks().stream())
                                .toList())
                : CompletableFuture.completedFuture(aggregateRows.chunks());
    }

    private CompletableFuture<List<PartialResultData>> fetchWithFailover(
            List<PartialResult> partialResults, Function<PartialResult, CompletableFuture<PartialResultData>> fetcher) {
        return Replies.concatenateAll(partialResults.stream()
                .map(partialResult -> window.failover.<List<PartialResultData>>callHub(
                        partialResult.hub(), () -> fetcher.apply(partialResult).thenApply(List::of), assignment -> {
                            Metrics.counter("carpool.hub.reassigned_parts").increment();
                            return fetchWithFailover(partialResult.splitAmong(assignment), fetcher);
                        }))
                .toList());
    }

    private CompletableFuture<PartialResultData> awaitPartialResult(PartialResult partialResult) {
        CompletableFuture<PartialResultReply> reply = window.inbox.awaitPartialResult(partialResult);
        if (!reply.isDone() && !window.isPushedHere(partialResult)) {
            requestPartialResults(partialResult.hub(), List.of(partialResult));
        }
        return reply.thenApply(arrived -> toAggregateRows(partialResult, arrived));
    }

    private void requestPartialResults(String hub, List<PartialResult> partialResults) {
        if (hub.equals(services.hubName())) {
            partialResults.forEach(partialResult -> window.sender.pushPartialResult(partialResult, hub));
        } else {
            requester.requestPartialResults(hub, partialResults);
        }
    }

    private PartialResultData toAggregateRows(PartialResult partialResult, PartialResultReply reply) {
        return PartialResultData.fromReply(partialResult, reply, services.hubName(), window.dispatchedAtNanos);
    }

    private CompletableFuture<PartialResultData> loadPartialResult(PartialResult partialResult) {
        return partialResult.hub().equals(services.hubName())
                ? readOwnPartialResult(partialResult)
                : window.cache
                        .getAggregateRows(
                                partialResult,
                                () -> CompletableFuture.supplyAsync(
                                        () -> List.of(pullPartialResult(partialResult)), Thread::startVirtualThread))
                        .thenApply(List::getFirst);
    }

    /** An error has the form of one in another hub's reply, so that it does not count as a lost connection. */
    private CompletableFuture<PartialResultData> readOwnPartialResult(PartialResult partialResult) {
        return window.reader.readPartialResult(partialResult).exceptionally(error -> {
            throw new Replies.FailureException(Replies.toFailure(error));
        });
    }

    private PartialResultData pullPartialResult(PartialResult partialResult) {
        long readId = ThreadLocalRandom.current().nextLong();
        List<byte[]> chunks = new ArrayList<>();
        PartialResultData page;
        do {
            ReadPartialResult request = new ReadPartialResult(
                    window.request.term(), window.request.windowId(), partialResult, readId, chunks.size());
            page = toAggregateRows(
                    partialResult,
                    services.peers()
                            .call(partialResult.hub(), HubMethods.READ_PARTIAL_RESULT, request, TIMEOUT)
                            .join());
            chunks.addAll(page.chunks());
        } while (ChunkCodec.getByteCount(chunks) < page.byteCount());
        return page.withChunks(chunks);
    }
}
