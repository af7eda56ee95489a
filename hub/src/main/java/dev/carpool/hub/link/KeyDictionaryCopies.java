package dev.carpool.hub.link;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.protocol.CodedKey;
import dev.carpool.transport.protocol.SiteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/** Holds the leading values of the sites' key dictionaries, in a thirty-second of the heap. It is thread-safe. */
final class KeyDictionaryCopies {
    private static final int TEXT_OVERHEAD_BYTES = 48;

    private final Cache<Key, Copy> copies = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(Duration.ofDays(1))
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .weigher((Key _, Copy copy) -> copy.estimateHeapBytes())
            .build();

    private record Key(int siteId, long dictionaryId) {}

    /** The lock is held during a request, so that concurrent aggregates read each value once. */
    private static final class Copy {
        final Lock lock = new ReentrantLock();
        volatile ColumnBatch values = new ColumnBatch(0, List.of(ColumnVector.Longs.of()));

        int estimateHeapBytes() {
            ColumnBatch held = values;
            long textCount = held.columns().getFirst() instanceof ColumnVector.Texts ? held.rowCount() : 0;
            return Math.clamp(held.getDecodedBytes() + TEXT_OVERHEAD_BYTES * textCount, 1, Integer.MAX_VALUE);
        }
    }

    /** Returns the transfer with the values of its coded key. It blocks while it reads those that the hub lacks. */
    Transfer addValues(
            int siteId,
            Transfer transfer,
            CodedKey header,
            SiteRequest.Fetch fetch,
            Function<SiteRequest, CompletableFuture<Transfer>> sender) {
        Key key = new Key(siteId, header.dictionaryId());
        Copy copy = copies.get(key, _ -> new Copy());
        long byteCount = transfer.chunks().getFirst().length;
        copy.lock.lock();
        try {
            if (copy.values.rowCount() < header.dictionarySize()) {
                List<byte[]> chunks = sender.apply(new SiteRequest.ReadDictionary(
                                header.dictionaryId(),
                                copy.values.rowCount(),
                                header.dictionarySize(),
                                fetch.key().toVersion(),
                                fetch.queryIds()))
                        .join()
                        .chunks();
                List<ColumnBatch> batches = new ArrayList<>(List.of(copy.values));
                batches.addAll(ChunkCodec.decodeAll(chunks));
                copy.values = ColumnBatch.concatenate(batches);
                copies.put(key, copy);
                byteCount += ChunkCodec.getByteCount(chunks);
            }
        } finally {
            copy.lock.unlock();
        }
        return new Transfer(
                transfer.incarnation(),
                transfer.chunks().subList(1, transfer.chunks().size()),
                new SiteGateway.KeyValues(header, copy.values.columns().getFirst(), byteCount));
    }
}
