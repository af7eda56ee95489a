package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.hub.memory.MemoryPool;
import dev.carpool.protocol.FetchParts;
import dev.carpool.protocol.Part;
import dev.carpool.protocol.PartReply;
import dev.carpool.protocol.ReadPart;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/** The sending end of one window's streams and large parts. Receivers pull, so a slow one delays only itself. It is thread-safe. */
final class PartSender {
    private static final long MAX_REPLY_BYTES = 2 << 20;

    /** A reply waits a millisecond for each part of its stream that is still being computed, up to this limit. */
    private static final long MAX_LINGER_MS = 30;

    private final PartReader reader;
    private final MemoryPool memory;
    private final Map<Long, OutboundStream> streams = new ConcurrentHashMap<>();
    private final Map<Long, LargeRead> largeReads = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    private record LargeRead(PartCells cells, MemoryPool.Reservation memory) {}

    private record ReadyPart(int requestId, long byteCount, LongFunction<PartReply> createReply) {}

    PartSender(PartReader reader, MemoryPool memory) {
        this.reader = reader;
        this.memory = memory;
    }

    /** Blocks until the reply is due. */
    FetchParts.Reply fetchParts(FetchParts request, long receivedAtNanos) throws InterruptedException {
        OutboundStream stream = streams.computeIfAbsent(request.streamId(), _ -> new OutboundStream());
        long callNumber = stream.startCall(request.parts().size());
        request.parts().forEach((requestId, part) -> {
            var _ = reader.readPart(part)
                    .thenApply(PartCells::toAnnouncement)
                    .whenComplete((cells, error) -> stream.addPart(
                            error == null
                                    ? new ReadyPart(requestId, ChunkCodec.getByteCount(cells.chunks()), cells::toReply)
                                    : new ReadyPart(requestId, 0, _ -> toFailedReply(error))));
        });
        Map<Integer, PartReply> replies = new HashMap<>();
        stream.takeParts(callNumber)
                .forEach(
                        part -> replies.put(part.requestId(), part.createReply().apply(receivedAtNanos)));
        return new FetchParts.Reply(replies);
    }

    /** Blocks if the part has been evicted since its announcement. */
    PartReply readPart(ReadPart request, long receivedAtNanos) {
        try {
            LargeRead read =
                    request.firstChunkIndex() == 0 ? startRead(request.part()) : largeReads.remove(request.readId());
            if (read == null) {
                throw Replies.createReleasedError();
            }
            List<byte[]> chunks = read.cells().chunks();
            int endIndex = request.firstChunkIndex();
            for (long size = 0; endIndex < chunks.size() && size < MAX_REPLY_BYTES; endIndex++) {
                size += chunks.get(endIndex).length;
            }
            largeReads.put(request.readId(), read);
            if (endIndex == chunks.size() || isClosed) {
                largeReads.remove(request.readId());
                read.memory().close();
            }
            return read.cells()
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

    private LargeRead startRead(Part part) {
        PartCells cells = reader.readPart(part).join();
        return new LargeRead(cells, memory.account(cells.byteCount()));
    }

    private static PartReply toFailedReply(Throwable error) {
        return new PartReply(List.of(), null, Replies.toFailure(error));
    }

    /** Only the call that arrived last waits, so the receiver never has more than one waiting. */
    private final class OutboundStream {
        @GuardedBy("this")
        private final Deque<ReadyPart> ready = new ArrayDeque<>();

        @GuardedBy("this")
        private int runningCount;

        @GuardedBy("this")
        private long lastCallNumber;

        synchronized long startCall(int requestCount) {
            runningCount += requestCount;
            notifyAll();
            return ++lastCallNumber;
        }

        synchronized void addPart(ReadyPart part) {
            ready.add(part);
            if (--runningCount == 0 || ready.size() == 1) {
                notifyAll();
            }
        }

        @SuppressWarnings("WaitNotInLoop") // A spurious wakeup only shortens the linger.
        synchronized List<ReadyPart> takeParts(long callNumber) throws InterruptedException {
            while (ready.isEmpty() && callNumber == lastCallNumber && !isClosed) {
                wait();
            }
            if (isClosed) {
                throw Replies.createReleasedError();
            }
            if (runningCount > 0 && callNumber == lastCallNumber) {
                wait(Math.min(runningCount, MAX_LINGER_MS));
            }
            List<ReadyPart> parts = new ArrayList<>();
            for (long size = 0;
                    !ready.isEmpty() && size < MAX_REPLY_BYTES;
                    size += parts.getLast().byteCount()) {
                parts.add(ready.removeFirst());
            }
            return parts;
        }
    }
}
