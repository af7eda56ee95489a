package dev.carpool.site.scan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.ColumnForm;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.ValueDictionary;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Packed columns in a file without a name, which the operating system caches. They refer to dictionaries on the heap, so
 * the file ends with the process. One thread at a time appends, and any number read.
 */
final class BlockFile implements AutoCloseable {
    /** Each thread's temporary native buffer grows to the largest transfer. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final Path directory;
    private final AtomicLong totalByteCount;
    private final FileChannel channel;
    private volatile long byteCount;

    /** The position of one column of a block. */
    record Extent(
            long offset, int length, int checksum, @Nullable ValueDictionary dictionary) {}

    /** A block in the file, and the dates of its rows. */
    record StoredBlock(int siteId, DateRuns dateRuns, IntRanges dates, Map<String, Extent> extents) {
        long getByteCount() {
            return extents.values().stream().mapToLong(Extent::length).sum();
        }
    }

    /** {@code totalByteCount} includes the size of this file until it is closed. */
    BlockFile(Path directory, AtomicLong totalByteCount) {
        this.directory = directory;
        this.totalByteCount = totalByteCount;
        try {
            channel = FileChannel.open(
                    Files.createTempFile(directory, "blocks", ".tmp"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw createIoError(e);
        }
    }

    long getByteCount() {
        return byteCount;
    }

    boolean isOpen() {
        return channel.isOpen();
    }

    /** Appends the blocks that a producer passes on. After a failure, such as a full disk, the file has its previous size. */
    List<StoredBlock> appendBlocks(Consumer<Consumer<ColumnBlock>> producer) {
        List<StoredBlock> blocks = new ArrayList<>();
        long previousByteCount = byteCount;
        try {
            producer.accept(block -> {
                Map<String, Extent> extents = new HashMap<>();
                block.getStoredColumns().forEach((name, column) -> extents.put(name, appendColumn(column.packRuns())));
                blocks.add(
                        new StoredBlock(block.getSiteId(), block.getDateRuns(), block.getDates(), Map.copyOf(extents)));
            });
        } catch (RuntimeException | Error e) {
            truncate(previousByteCount);
            throw e;
        }
        return blocks;
    }

    /** Returns a block that reads each column on its first use. A failed read closes the file, and throws IO_ERROR. */
    Block openBlock(StoredBlock stored) {
        Map<ColumnForm, PackedColumn> columns = new ConcurrentHashMap<>();
        return new Block() {
            @Override
            public int getSiteId() {
                return stored.siteId();
            }

            @Override
            public DateRuns getDateRuns() {
                return stored.dateRuns();
            }

            @Override
            public PackedColumn getColumn(ColumnForm form) {
                return columns.computeIfAbsent(
                        form,
                        _ -> form.convert(readColumn(
                                Objects.requireNonNull(stored.extents().get(form.name())))));
            }
        };
    }

    private Extent appendColumn(PackedColumn column) {
        ByteBuffer bytes = column.toBytes();
        Extent extent =
                new Extent(byteCount, bytes.remaining(), Checksums.computeCrc32c(bytes), column.getDictionary());
        try {
            for (int done = 0; done < extent.length(); ) {
                done += channel.write(sliceTransfer(bytes, done), extent.offset() + done);
            }
        } catch (IOException e) {
            throw createIoError(e);
        }
        setByteCount(extent.offset() + extent.length());
        return extent;
    }

    /** Removes the blocks from an offset on. No reader may have their extents. */
    private void truncate(long offset) {
        try {
            channel.truncate(offset);
        } catch (IOException e) {
            throw createIoError(e);
        }
        setByteCount(offset);
    }

    /** Another thread may close the file during an append, after which it counts as empty. */
    private synchronized void setByteCount(long newByteCount) {
        long countedBytes = isOpen() ? newByteCount : 0;
        totalByteCount.addAndGet(countedBytes - byteCount);
        byteCount = countedBytes;
    }

    private PackedColumn readColumn(Extent extent) {
        ByteBuffer bytes = ByteBuffer.allocate(extent.length());
        try {
            for (int done = 0; done < extent.length(); ) {
                int count = channel.read(sliceTransfer(bytes, done), extent.offset() + done);
                if (count < 0) {
                    throw new EOFException("offset=" + (extent.offset() + done));
                }
                done += count;
            }
            if (Checksums.computeCrc32c(bytes) != extent.checksum()) {
                throw new IOException("Checksum mismatch at offset=" + extent.offset());
            }
        } catch (IOException e) {
            close();
            throw createIoError(e);
        }
        return PackedColumn.fromBytes(bytes, extent.dictionary());
    }

    @Override
    public void close() {
        try {
            channel.close();
            setByteCount(0);
        } catch (IOException e) {
            throw createIoError(e);
        }
    }

    private static ByteBuffer sliceTransfer(ByteBuffer bytes, int offset) {
        return bytes.slice(bytes.position() + offset, Math.min(MAX_TRANSFER_BYTES, bytes.remaining() - offset));
    }

    private CarpoolException createIoError(IOException cause) {
        return new CarpoolException(
                ErrorCode.IO_ERROR, "Cannot use the block cache in %s: %s".formatted(directory, cause), cause);
    }
}
