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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One chunk's worth of a segment's rows. It starts as a chunk or a block, is decoded when it is first read, and moves
 * between the heap and a spill file after that. It is thread-safe.
 */
final class StoredBlock {
    /** A decoded chunk stays this long, so that the standby hub can copy it without a second encoding. */
    private static final long CHUNK_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

    /** A smaller block would waste most of its file. */
    private static final int MIN_SPILLED_BYTES = 2048;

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
    private volatile BlockMemory.@Nullable SpillFile file;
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

    /** Returns the rows, after decoding them or reading their spill file if need be. */
    ColumnBlock getBlock() {
        usedNanos = System.nanoTime();
        ColumnBlock current = block;
        if (current == null) {
            memory.enforceLimit();
            current = loadBlock();
        }
        return current;
    }

    /** Starts to decode the chunk on a worker, unless that has started. A failure to allocate memory is not final. */
    CompletableFuture<?> startDecoding(StoreWorkers workers) {
        synchronized (decodingLock) {
            if (decoding == null || decoding.isCompletedExceptionally()) {
                // Many reads can wait for one chunk, so it goes ahead of roll-ups of the same size.
                decoding = workers.submit(rowCount / 16, () -> getBlock().getRowCount());
            }
            return decoding;
        }
    }

    /** Returns the rows as a chunk, which is the one that arrived if that is still held. */
    byte[] toChunk(StoreWorkers workers) {
        byte[] original = chunk;
        return original != null
                ? original
                : workers.call(rowCount, () -> ChunkCodec.encode(getBlock().toBatch(IntRanges.ALL), Compression.FAST));
    }

    boolean isDecoded() {
        return blockBytes > 0;
    }

    /** Returns whether the chunk or the spill file was unreadable, so that the rows are lost. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** Returns whether the only copy of the rows is in a spill file. */
    boolean isSpilled() {
        return block == null && file != null;
    }

    long getUsedNanos() {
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

    /** Moves the rows off the heap. Their file is written once. Throws if it cannot be written. */
    synchronized void spill() {
        ColumnBlock current = block;
        if (current != null && !isReleased) {
            if (file == null) {
                file = memory.writeFile(current.toBytes());
            }
            block = null;
            chunk = null;
            updateAccount();
        }
    }

    /** Frees the memory and the file. No reader may need the rows any more. */
    synchronized void release() {
        isReleased = true;
        BlockMemory.SpillFile current = file;
        if (current != null) {
            current.delete();
        }
        updateAccount();
    }

    private synchronized ColumnBlock loadBlock() {
        ColumnBlock current = block;
        if (current != null) {
            return current;
        }
        BlockMemory.SpillFile spillFile = file;
        if (spillFile == null) {
            verifyDictionarySize();
        }
        try {
            current = spillFile != null
                    ? layout.readBlock(spillFile.read())
                    : layout.createBlock(siteId, ChunkCodec.decode(Objects.requireNonNull(chunk)));
        } catch (RuntimeException e) {
            hasFailed = true;
            throw e;
        }
        setBlock(current);
        return current;
    }

    private synchronized void setBlock(ColumnBlock newBlock) {
        if (!isDecoded()) {
            IntRanges dates = newBlock.getDates();
            firstDate = dates.isEmpty() ? 0 : dates.getStart(0);
            endDate = dates.isEmpty() ? 0 : dates.getEnd(dates.getRangeCount() - 1);
        }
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
