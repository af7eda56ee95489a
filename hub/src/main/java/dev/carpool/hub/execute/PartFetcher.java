package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.Part;
import dev.carpool.protocol.ReadPart;
import dev.carpool.transport.codec.ChunkCodec;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Gets a window's parts from whichever hubs compute them. It is thread-safe. */
final class PartFetcher {
    private final OpenWindow window;
    private final HubWindow.Services services;
    private final PartReader reader;
    private final PartCache cache;
    private final HubFailover failover;

    @GuardedBy("this")
    private final Map<String, PartStream> streams = new HashMap<>();

    PartFetcher(
            OpenWindow window, HubWindow.Services services, PartReader reader, PartCache cache, HubFailover failover) {
        this.window = window;
        this.services = services;
        this.reader = reader;
        this.cache = cache;
        this.failover = failover;
    }

    /** Waits until the parts of each input are computed. Returns the small ones whole, and the announcements of the large ones. */
    CompletableFuture<List<List<PartCells>>> awaitParts(List<List<Part>> inputs) {
        return Replies.collectAll(inputs.stream()
                .map(parts -> fetchWithFailover(parts, this::awaitPart))
                .toList());
    }

    /** Returns the chunks of each input. The caller has reserved the memory of the large parts. */
    CompletableFuture<List<List<byte[]>>> loadChunks(List<List<PartCells>> inputs) {
        return Replies.collectAll(inputs.stream()
                .map(parts -> Replies.concatenateAll(
                        parts.stream().map(this::loadChunks).toList()))
                .toList());
    }

    private CompletableFuture<List<byte[]>> loadChunks(PartCells cells) {
        return cells.isLarge()
                ? fetchWithFailover(List.of(cells.part()), this::loadPart)
                        .thenApply(parts -> parts.stream()
                                .flatMap(part -> part.chunks().stream())
                                .toList())
                : CompletableFuture.completedFuture(cells.chunks());
    }

    private CompletableFuture<List<PartCells>> fetchWithFailover(
            List<Part> parts, Function<Part, CompletableFuture<PartCells>> fetcher) {
        return Replies.concatenateAll(parts.stream()
                .map(part -> failover.<List<PartCells>>callHub(
                        part.hub(), () -> fetcher.apply(part).thenApply(List::of), assignment -> {
                            Metrics.counter("carpool.hub.reassigned_parts").increment();
                            return fetchWithFailover(part.splitAmong(assignment), fetcher);
                        }))
                .toList());
    }

    private CompletableFuture<PartCells> awaitPart(Part part) {
        return part.hub().equals(services.hubName())
                ? readOwnPart(part).thenApply(PartCells::toAnnouncement)
                : getStream(part.hub()).requestPart(part);
    }

    private CompletableFuture<PartCells> loadPart(Part part) {
        return part.hub().equals(services.hubName())
                ? readOwnPart(part)
                : cache.getCells(
                                part,
                                () -> CompletableFuture.supplyAsync(
                                        () -> List.of(pullPart(part)), Thread::startVirtualThread))
                        .thenApply(List::getFirst);
    }

    /** An error has the form of one in another hub's reply, so that it does not count as a lost connection. */
    private CompletableFuture<PartCells> readOwnPart(Part part) {
        return reader.readPart(part).exceptionally(error -> {
            throw new Replies.FailureException(Replies.toFailure(error));
        });
    }

    private synchronized PartStream getStream(String hub) {
        return streams.compute(
                hub,
                (_, stream) -> stream == null || stream.hasFailed()
                        ? new PartStream(
                                window,
                                hub,
                                services.peers(),
                                services.resources().nanoClock())
                        : stream);
    }

    private PartCells pullPart(Part part) {
        long readId = ThreadLocalRandom.current().nextLong();
        List<byte[]> chunks = new ArrayList<>();
        PartCells page;
        do {
            long sentAtNanos = services.resources().nanoClock().getAsLong();
            ReadPart request = new ReadPart(window.term(), window.windowId(), part, readId, chunks.size());
            page = PartCells.fromReply(
                    part,
                    services.peers()
                            .call(part.hub(), HubMethods.READ_PART, request, PartStream.TIMEOUT)
                            .join(),
                    sentAtNanos);
            chunks.addAll(page.chunks());
        } while (ChunkCodec.getByteCount(chunks) < page.byteCount());
        return page.withChunks(chunks);
    }
}
