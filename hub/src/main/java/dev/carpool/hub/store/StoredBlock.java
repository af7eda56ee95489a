package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.Compression;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One chunk's worth of a segment's rows. It starts as a chunk or a block, is decoded when it is first read, and
 * becomes {@link SpilledSlice}s when the heap is short. It is thread-safe.
 */
final class StoredBlock implements BlockMemory.Spillable {
    /** A decoded chunk stays this long, so that the standby hub can copy it without a second encoding. */
    private static final long CHUNK_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

    /** A smaller block would waste most of its file. */
    private static final int MIN_SPILLED_BYTES = 2048;

    private static final int MIN_SLICE_ROWS = 4096;

    final int siteId;
    final int rowCount;

    private final BlockMemory memory;
    private final BlockLayout layout;
    private final long createdNanos = System.nanoTime();

    /** Guards decoding. This object's own lock is held while a worker decodes. */
    private final Object decodingLock = new Object();

    private @Nullable CompletableFuture<Integer> decoding;
    private volatile byte @Nullable [] chunk;
    private volatile @Nullable ColumnBlock block;
    private volatile @Nullable List<SpilledSlice> slices;
    private volatile boolean hasFailed;
    private volatile long usedNanos = createdNanos;

    /** The size of the block; 0 until it is decoded. */
    private volatile long blockBytes;

    private volatile long firstDate = Integer.MIN_VALUE;
    private volatile long endDate = Integer.MAX_VALUE;
    private long accountedBytes;
    private boolean isReleased;

    StoredBlock(BlockMemory memory, BlockLayout layout, int siteId, byte[] chunk) {
        this.memory = memory;
        this.layout = layout;
        this.siteId = siteId;
        this.rowCount = ChunkCodec.getRowCount(chunk);
        this.chunk = chunk;
        updateAccount();
    }

    StoredBlock(BlockMemory memory, BlockLayout layout, ColumnBlock block) {
        this.memory = memory;
        this.layout = layout;
        this.siteId = block.getSiteId();
        this.rowCount = block.getRowCount();
        setBlock(block);
    }

    /** Returns blocks that include the rows of some dates, after decoding them or reading their file if need be. */
    List<ColumnBlock> readBlocks(IntRanges dates) {
        usedNanos = System.nanoTime();
        if (!isDecoded()) {
            memory.enforceLimit();
            decodeChunk();
        }
        ColumnBlock whole = block;
        if (whole != null) {
            return List.of(whole);
        }
        try {
            return Objects.requireNonNull(slices).stream()
                    .filter(slice -> slice.overlaps(dates))
                    .map(SpilledSlice::getBlock)
                    .toList();
        } catch (CarpoolException e) {
            if (e.getCode() == ErrorCode.DATA_CORRUPTED) {
                hasFailed = true;
            }
            throw e;
        }
    }

    /** Starts to decode the chunk on a worker, unless that has started. A failure to allocate memory is not final. */
    CompletableFuture<?> startDecoding(StoreWorkers workers) {
        synchronized (decodingLock) {
            if (decoding == null || decoding.isCompletedExceptionally()) {
                // Many reads can wait for one chunk, so it goes ahead of roll-ups of the same size.
                decoding = workers.submit(
                        rowCount / 16, () -> readBlocks(IntRanges.EMPTY).size());
            }
            return decoding;
        }
    }

    /** Returns the rows as a chunk, which is the one that arrived if that is still held. */
    byte[] toChunk(StoreWorkers workers) {
        byte[] original = chunk;
        return original != null
                ? original
                : workers.call(
                        rowCount,
                        () -> ChunkCodec.encode(new BlockRange(this, IntRanges.ALL).toBatch(), Compression.FAST));
    }

    boolean isDecoded() {
        return blockBytes > 0;
    }

    /** Returns whether the chunk or the spill file was unreadable, so that the rows are lost. */
    boolean hasFailed() {
        return hasFailed;
    }

    boolean isSpilled() {
        return slices != null;
    }

    @Override
    public long getUsedNanos() {
        return usedNanos;
    }

    /** Returns the bytes held, on the heap or on disk. */
    long getByteCount() {
        byte[] original = chunk;
        return blockBytes + (original == null ? 0 : original.length);
    }

    /** Returns the bytes that cannot move to disk. */
    long getUnspillableBytes() {
        return blockBytes < MIN_SPILLED_BYTES ? getByteCount() : 0;
    }

    /** Estimates the rows with one of the dates, as if they were spread evenly between the first and the last. */
    long estimateRows(IntRanges dates) {
        long dayCount = 0;
        for (int range = 0; range < dates.getRangeCount(); range++) {
            dayCount +=
                    Math.max(0, Math.min(endDate, dates.getEnd(range)) - Math.max(firstDate, dates.getStart(range)));
        }
        return endDate == Integer.MAX_VALUE ? rowCount : rowCount * dayCount / Math.max(1, endDate - firstDate);
    }

    void dropOldChunk() {
        if (chunk != null && isDecoded() && System.nanoTime() - createdNanos > CHUNK_TIMEOUT_NANOS) {
            synchronized (this) {
                chunk = null;
                updateAccount();
            }
        }
    }

    @Override
    public synchronized void spill() {
        ColumnBlock whole = block;
        if (whole != null && !isReleased) {
            List<ColumnBlock> parts = whole.splitByDate(MIN_SLICE_ROWS);
            List<BlockMemory.FileRegion> regions =
                    memory.writeFile(parts.stream().map(ColumnBlock::toBytes).toList());
            slices = IntStream.range(0, parts.size())
                    .mapToObj(index -> new SpilledSlice(
                            memory, layout, regions.get(index), parts.get(index).getDates()))
                    .toList();
            block = null;
            chunk = null;
            updateAccount();
        }
    }

    /** Frees the memory and the file. No reader may need the rows any more. */
    synchronized void release() {
        isReleased = true;
        Objects.requireNonNullElse(slices, List.<SpilledSlice>of()).forEach(SpilledSlice::release);
        updateAccount();
    }

    private synchronized void decodeChunk() {
        if (!isDecoded()) {
            verifyDictionarySize();
            try {
                setBlock(layout.createBlock(siteId, ChunkCodec.decode(Objects.requireNonNull(chunk))));
            } catch (RuntimeException e) {
                hasFailed = true;
                throw e;
            }
        }
    }

    private synchronized void setBlock(ColumnBlock newBlock) {
        IntRanges dates = newBlock.getDates();
        firstDate = dates.isEmpty() ? 0 : dates.getStart(0);
        endDate = dates.isEmpty() ? 0 : dates.getEnd(dates.getRangeCount() - 1);
        block = newBlock;
        blockBytes = newBlock.getByteCount();
        updateAccount();
    }

    /** Dictionaries do not spill, so keys that are nearly all distinct could exhaust the heap. */
    private void verifyDictionarySize() {
        long byteCount = layout.getDictionaries().stream()
                .mapToLong(ValueDictionary::getByteCount)
                .sum();
        if (byteCount > memory.getUnspillableLimit()) {
            throw new CarpoolException(
                    ErrorCode.OUT_OF_MEMORY,
                    "The distinct keys of an aggregate exceed half of retention.memory_mib: byteCount=%d, maxBytes=%d"
                            .formatted(byteCount, memory.getUnspillableLimit()));
        }
    }

    private synchronized void updateAccount() {
        boolean isResident = block != null && !isReleased;
        long heapBytes = isReleased ? 0 : getByteCount() - (isResident ? 0 : blockBytes);
        memory.addHeapBytes(heapBytes - accountedBytes);
        accountedBytes = heapBytes;
        if (blockBytes >= MIN_SPILLED_BYTES) {
            memory.setSpillable(this, isResident);
        }
    }
}
