package dev.carpool.site.scan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Checksums;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnBlock;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;

/**
 * Packed blocks in a file without a name, which the operating system caches. They refer to the dictionaries of their
 * layout, so the file ends with the process. One thread at a time appends, and any number read.
 */
final class BlockFile implements AutoCloseable {
    /** Each thread's temporary native buffer grows to the largest transfer. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final Path directory;
    private final BlockLayout layout;
    private final FileChannel channel;
    private volatile long byteCount;

    /** The position of a block, and the dates of its rows. */
    record Extent(long offset, int length, int checksum, IntRanges dates) {}

    BlockFile(Path directory, BlockLayout layout) {
        this.directory = directory;
        this.layout = layout;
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

    Extent appendBlock(ColumnBlock block) {
        ByteBuffer bytes = block.toBytes();
        Extent extent = new Extent(byteCount, bytes.remaining(), Checksums.computeCrc32c(bytes), block.getDates());
        try {
            for (int done = 0; done < extent.length(); ) {
                done += channel.write(sliceTransfer(bytes, done), extent.offset() + done);
            }
        } catch (IOException e) {
            throw createIoError(e);
        }
        byteCount = extent.offset() + extent.length();
        return extent;
    }

    /** Removes the blocks from an offset on. No reader may have their extents. */
    void truncate(long offset) {
        try {
            channel.truncate(offset);
        } catch (IOException e) {
            throw createIoError(e);
        }
        byteCount = offset;
    }

    /** Throws IO_ERROR if the file is closed or the bytes are corrupt. */
    void readBlocks(List<Extent> extents, Consumer<ColumnBlock> output) {
        ByteBuffer buffer = ByteBuffer.allocate(
                extents.stream().mapToInt(Extent::length).max().orElse(0));
        extents.forEach(extent -> output.accept(readBlock(extent, buffer.slice(0, extent.length()))));
    }

    private ColumnBlock readBlock(Extent extent, ByteBuffer bytes) {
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
            throw createIoError(e);
        }
        return layout.readBlock(bytes);
    }

    @Override
    public void close() {
        try {
            channel.close();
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
