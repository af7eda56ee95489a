package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the heap that stored blocks occupy within a limit, by moving the least recently read ones to files. */
final class BlockMemory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BlockMemory.class);

    /** Each round frees some slack, so that the blocks are not sorted again for every load. */
    private static final double SPILL_TARGET_SHARE = 0.97;

    private final Path directory;
    private final long maxBytes;
    private final AtomicLong heapBytes = new AtomicLong();
    private final AtomicLong fileCount = new AtomicLong();
    private final Set<Spillable> spillableBlocks = ConcurrentHashMap.newKeySet();
    private final ReentrantLock spillLock = new ReentrantLock();
    private volatile long dictionaryBytes;

    /** Rows that can leave the heap. */
    interface Spillable {
        long getUsedNanos();

        /** Throws if the rows have no file yet, and it cannot be written. */
        void spill();
    }

    /** Bytes on disk. */
    record FileRegion(Path path, long position, int length, int checksum) {
        /** Throws DATA_CORRUPTED if the file is unreadable or has changed. */
        ByteBuffer read() {
            // An interrupt would close a FileChannel, and pass for a lost file.
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
                byte[] bytes = new byte[length];
                file.seek(position);
                file.readFully(bytes);
                if (Checksums.computeCrc32c(bytes) != checksum) {
                    throw new IOException("Checksum mismatch");
                }
                return ByteBuffer.wrap(bytes);
            } catch (IOException e) {
                throw new CarpoolException(
                        ErrorCode.DATA_CORRUPTED, "Cannot read spilled cells: path=%s, cause=%s".formatted(path, e), e);
            }
        }
    }

    /** The files refer to dictionaries on the heap, so those of an earlier process are deleted. */
    BlockMemory(Path directory, long maxBytes) {
        this.directory = directory;
        this.maxBytes = maxBytes;
        deleteFiles();
    }

    long getHeapBytes() {
        return heapBytes.get() + dictionaryBytes;
    }

    /** Returns the limit on dictionaries, small blocks and chunks that are not decoded yet. */
    long getUnspillableLimit() {
        return maxBytes / 2;
    }

    boolean isOverLimit() {
        return getHeapBytes() > maxBytes;
    }

    void setDictionaryBytes(long byteCount) {
        dictionaryBytes = byteCount;
    }

    void addHeapBytes(long byteCount) {
        heapBytes.addAndGet(byteCount);
    }

    void setSpillable(Spillable block, boolean isSpillable) {
        if (isSpillable) {
            spillableBlocks.add(block);
        } else {
            spillableBlocks.remove(block);
        }
    }

    /** Spills blocks if the heap is over the limit. Throws if a file cannot be written. The caller holds no block's lock. */
    void enforceLimit() {
        if (isOverLimit()) {
            spillLock.lock();
            try {
                if (isOverLimit()) {
                    spillUntil((long) (SPILL_TARGET_SHARE * maxBytes));
                }
            } finally {
                spillLock.unlock();
            }
        }
    }

    /** Spills blocks until at most targetBytes are on the heap, or none is left to spill. */
    void spillUntil(long targetBytes) {
        spillLock.lock();
        try {
            List<Map.Entry<Spillable, Long>> candidates = spillableBlocks.stream()
                    .map(block -> Map.entry(block, block.getUsedNanos()))
                    .sorted(Comparator.comparingLong(Map.Entry::getValue))
                    .toList();
            for (int index = 0; index < candidates.size() && getHeapBytes() > targetBytes; index++) {
                candidates.get(index).getKey().spill();
            }
        } finally {
            spillLock.unlock();
        }
    }

    /** Writes buffers to one new file, and returns the region of each. */
    List<FileRegion> writeFile(List<ByteBuffer> buffers) {
        Path path = directory.resolve(fileCount.incrementAndGet() + ".block");
        List<FileRegion> regions = new ArrayList<>();
        try {
            Files.createDirectories(directory);
            try (FileChannel channel =
                    FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                for (ByteBuffer bytes : buffers) {
                    regions.add(new FileRegion(
                            path, channel.position(), bytes.remaining(), Checksums.computeCrc32c(bytes)));
                    while (bytes.hasRemaining()) {
                        channel.write(bytes);
                    }
                }
            }
            return regions;
        } catch (IOException e) {
            deleteFile(path);
            throw new CarpoolException(
                    ErrorCode.IO_ERROR, "Cannot spill cells: path=%s, cause=%s".formatted(path, e), e);
        }
    }

    @Override
    public void close() {
        deleteFiles();
    }

    static void deleteFile(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("Cannot delete a file of cells: path={}", path, e);
        }
    }

    private void deleteFiles() {
        if (Files.isDirectory(directory)) {
            try (Stream<Path> paths = Files.list(directory)) {
                paths.forEach(BlockMemory::deleteFile);
            } catch (IOException e) {
                LOG.warn("Cannot list the spilled cells: directory={}", directory, e);
            }
        }
    }
}
