package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.protocol.FetchPartialResults;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.PartialResultReply;
import dev.carpool.protocol.ReadPartialResult;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/**
 * The sending end of one window's streams and large partial results. Receivers pull, so a slow one delays only itself.
 * It is thread-safe.
 */
final class PartialResultSender {
    private static final long MAX_REPLY_BYTES = 2 << 20;

    /** A reply waits a millisecond for each part of its stream that is still being computed, up to this limit. */
    private static final long MAX_LINGER_MS = 30;

    private final PartialResultReader reader;
    private final MemoryPool memory;
    private final Map<Long, OutboundStream> streams = new ConcurrentHashMap<>();
    private final Map<Long, LargeRead> largeReads = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    private record LargeRead(PartialResultData aggregateRows, MemoryPool.Reservation memory) {}

    private record ReadyPartialResult(int requestId, long byteCount, LongFunction<PartialResultReply> createReply) {}

    PartialResultSender(PartialResultReader reader, MemoryPool memory) {
        this.reader = reader;
        this.memory = memory;
    }

    /** Blocks until the reply is due. */
    FetchPartialResults.Reply fetchPartialResults(FetchPartialResults request, long receivedAtNanos)
            throws InterruptedException {
        OutboundStream stream = streams.computeIfAbsent(request.streamId(), _ -> new OutboundStream());
        long callNumber = stream.startCall(request.partialResults().size());
        request.partialResults().forEach((requestId, partialResult) -> {
            var _ = reader.readPartialResult(partialResult)
                    .thenApply(PartialResultData::toAnnouncement)
                    .whenComplete((aggregateRows, error) -> stream.addPartialResult(
                            error == null
                                    ? new ReadyPartialResult(
                                            requestId,
                                            ChunkCodec.getByteCount(aggregateRows.chunks()),
                                            aggregateRows::toReply)
                                    : new ReadyPartialResult(requestId, 0, _ -> toFailedReply(error))));
        });
        Map<Integer, PartialResultReply> replies = new HashMap<>();
        stream.takePartialResults(callNumber)
                .forEach(partialResult -> replies.put(
                        partialResult.requestId(), partialResult.createReply().apply(receivedAtNanos)));
        return new FetchPartialResults.Reply(replies);
    }

    /** Blocks if the partial result has been evicted since its announcement. */
    PartialResultReply readPartialResult(ReadPartialResult request, long receivedAtNanos) {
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
                    .toReply(receivedAtNanos);
        } catch (RuntimeException e) {
            return toFailedReply(e);
        }
    }

    void close() {
        isClosed = true;
        streams.values().forEach(stream -> stream.startCall(0));
        largeReads.values().forEach(read -> read.memory().close());
    }

    private LargeRead startRead(PartialResult partialResult) {
        PartialResultData aggregateRows =
                reader.readPartialResult(partialResult).join();
        return new LargeRead(aggregateRows, memory.account(aggregateRows.byteCount()));
    }

    private static PartialResultReply toFailedReply(Throwable error) {
        return new PartialResultReply(List.of(), null, Replies.toFailure(error));
    }

    /** Only the call that arrived last waits, so the receiver never has more than one waiting. */
    private final class OutboundStream {
        @GuardedBy("this")
        private final Deque<ReadyPartialResult> ready = new ArrayDeque<>();

        @GuardedBy("this")
        private int runningCount;

        @GuardedBy("this")
        private long lastCallNumber;

        synchronized long startCall(int requestCount) {
            runningCount += requestCount;
            notifyAll();
            return ++lastCallNumber;
        }

        synchronized void addPartialResult(ReadyPartialResult partialResult) {
            ready.add(partialResult);
            if (--runningCount == 0 || ready.size() == 1) {
                notifyAll();
            }
        }

        @SuppressWarnings("WaitNotInLoop") // A spurious wakeup only shortens the linger.
        synchronized List<ReadyPartialResult> takePartialResults(long callNumber) throws InterruptedException {
            while (ready.isEmpty() && callNumber == lastCallNumber && !isClosed) {
                wait();
            }
            if (isClosed) {
                throw Replies.createReleasedError();
            }
            if (runningCount > 0 && callNumber == lastCallNumber) {
                wait(Math.min(runningCount, MAX_LINGER_MS));
            }
            List<ReadyPartialResult> partialResults = new ArrayList<>();
            for (long size = 0;
                    !ready.isEmpty() && size < MAX_REPLY_BYTES;
                    size += partialResults.getLast().byteCount()) {
                partialResults.add(ready.removeFirst());
            }
            return partialResults;
        }
    }
}
