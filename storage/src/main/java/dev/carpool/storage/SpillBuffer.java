package dev.carpool.storage;

import dev.carpool.core.DurableFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Collects a known number of bytes, on the heap or, above the process's threshold, in a file without a name. The garbage
 * collector releases that file. It is not thread-safe.
 */
public final class SpillBuffer {
    /** A channel copies a heap buffer through a direct one of the same size. */
    private static final int WRITE_BYTES = 1 << 20;

    /** Spilled bytes cause no collection by themselves, so one is started after this many thresholds of them. */
    private static final int COLLECTION_THRESHOLD_COUNT = 32;

    /** If its file cannot be written, a buffer of up to this many thresholds moves to the heap. */
    private static final int MAX_HEAP_THRESHOLD_COUNT = 4;

    private static final AtomicLong UNCOLLECTED_BYTES = new AtomicLong();

    private static volatile Options processOptions = Options.DISABLED;

    private final Options options = processOptions;
    private final long byteCount;
    private @Nullable MemorySegment heapBytes;
    private @Nullable FileChannel file;

    /** A buffer of over {@code thresholdBytes} is a file in {@code directory}, which must exist. */
    public record Options(Path directory, long thresholdBytes) {
        public static final Options DISABLED = new Options(Path.of(""), Long.MAX_VALUE);
    }

    public SpillBuffer(long byteCount) {
        this.byteCount = byteCount;
        heapBytes = byteCount > options.thresholdBytes()
                ? null
                : MemorySegment.ofArray(new byte[Math.toIntExact(byteCount)]);
    }

    public static void setOptions(Options options) {
        processOptions = options;
    }

    public static long getThresholdBytes() {
        return processOptions.thresholdBytes();
    }

    public static MemorySegment concatenateParts(List<MemorySegment> parts) {
        SpillBuffer buffer = new SpillBuffer(
                parts.stream().mapToLong(MemorySegment::byteSize).sum());
        long offset = 0;
        for (MemorySegment part : parts) {
            buffer.writeBytes(offset, part);
            offset += part.byteSize();
        }
        return buffer.finishBytes();
    }

    /** Throws IO_ERROR or DISK_FULL if the file cannot be written, and the buffer is too large for the heap. */
    public void writeBytes(long offset, MemorySegment bytes) {
        Objects.checkFromIndexSize(offset, bytes.byteSize(), byteCount);
        if (heapBytes != null) {
            MemorySegment.copy(bytes, 0, heapBytes, offset, bytes.byteSize());
            return;
        }
        try {
            FileChannel channel = openFile();
            for (long position = 0; position < bytes.byteSize(); ) {
                position += channel.write(sliceBuffer(bytes, position), offset + position);
            }
        } catch (IOException e) {
            heapBytes = readFileToHeap(e);
            writeBytes(offset, bytes);
        }
    }

    /** Returns the bytes, once all of them are written. Call it once. */
    public MemorySegment finishBytes() {
        if (heapBytes != null) {
            return heapBytes;
        }
        try (FileChannel channel = openFile()) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, Arena.ofAuto());
        } catch (IOException e) {
            throw DurableFiles.translate(e, options.directory());
        }
    }

    private FileChannel openFile() throws IOException {
        if (file == null) {
            if (UNCOLLECTED_BYTES.addAndGet(byteCount) / COLLECTION_THRESHOLD_COUNT > options.thresholdBytes()) {
                UNCOLLECTED_BYTES.set(0);
                Thread.ofPlatform().daemon().start(System::gc);
            }
            file = FileChannel.open(
                    options.directory().resolve(UUID.randomUUID() + ".spill"),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        return file;
    }

    /** Closes the file in any case, which frees its space. */
    private MemorySegment readFileToHeap(IOException writeError) {
        try (FileChannel channel = file) {
            if (byteCount / MAX_HEAP_THRESHOLD_COUNT > options.thresholdBytes()) {
                throw DurableFiles.translate(writeError, options.directory());
            }
            MemorySegment content = MemorySegment.ofArray(new byte[Math.toIntExact(byteCount)]);
            for (long position = 0; channel != null && position < channel.size(); ) {
                position += channel.read(sliceBuffer(content, position), position);
            }
            return content;
        } catch (IOException e) {
            throw DurableFiles.translate(e, options.directory());
        }
    }

    private static ByteBuffer sliceBuffer(MemorySegment bytes, long position) {
        return bytes.asSlice(position, Math.min(WRITE_BYTES, bytes.byteSize() - position))
                .asByteBuffer();
    }
}
