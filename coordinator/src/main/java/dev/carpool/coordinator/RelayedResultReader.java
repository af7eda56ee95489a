package dev.carpool.coordinator;

import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.coordinator.schedule.ResultReader;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.HedgedCalls;
import dev.carpool.protocol.ResultPage;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a page through the other coordinators if this one cannot reach its hubs. In a split between two data centres, a
 * coordinator can reach the leader, and so accept queries, while the live hubs are on the other side.
 */
final class RelayedResultReader implements ResultReader {
    private static final RpcMethod<Request, ResultPage> RELAY_PAGE =
            new RpcMethod<>(MethodId.RELAY_PAGE, Request.class, ResultPage.class, Priority.BULK);
    private static final Duration HEDGE_DELAY = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final ResultReader directReader;
    private final CoordinatorPeers peers;

    record Request(ResultHandle result, int pageIndex) {
        ResultPage.Key getKey() {
            return new ResultPage.Key(result.resultId(), pageIndex);
        }
    }

    RelayedResultReader(ResultReader directReader, CoordinatorPeers peers) {
        this.directReader = directReader;
        this.peers = peers;
        peers.getHandlers().registerAsync(RELAY_PAGE, (request, _) -> readForPeer(request));
    }

    /** If no peer returns the page, the error is that of the direct read, which decides whether the query runs again. */
    @Override
    public CompletableFuture<List<List<@Nullable String>>> readPage(ResultHandle result, int pageIndex) {
        return directReader.readPage(result, pageIndex).exceptionallyCompose(error -> {
            List<String> peerNames = List.copyOf(peers.getPeerNames());
            if (CarpoolException.from(error).getCode() != ErrorCode.CONNECTION_FAILURE || peerNames.isEmpty()) {
                return CompletableFuture.failedFuture(error);
            }
            Request request = new Request(result, pageIndex);
            return HedgedCalls.callUntilSuccess(peerNames, HEDGE_DELAY, name -> readFromPeer(name, request))
                    .exceptionallyCompose(_ -> CompletableFuture.failedFuture(error));
        });
    }

    private CompletableFuture<List<List<@Nullable String>>> readFromPeer(String peerName, Request request) {
        return peers.call(peerName, RELAY_PAGE, request, TIMEOUT)
                .thenApply(page ->
                        page.decodeRows(request.getKey(), request.result().digest()));
    }

    private CompletableFuture<ResultPage> readForPeer(Request request) {
        return directReader
                .readPage(request.result(), request.pageIndex())
                .thenApply(rows ->
                        ResultPage.create(request.getKey(), request.result().digest(), ResultPage.encodeRows(rows)));
    }
}
