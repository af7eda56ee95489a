package dev.carpool.hub.result;

import dev.carpool.core.DurableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The payloads of a result's pages. Those beyond the first 16 MiB are in a file without a name. After its last addition, it is thread-safe. */
final class PagePayloads extends AbstractList<byte[]> implements AutoCloseable {
    static final long MAX_HEAP_BYTES = 16 << 20;

    private final Path directory;
    private final List<byte[]> heapPayloads = new ArrayList<>();
    private final List<Long> offsets = new ArrayList<>(List.of(0L));
    private long heapBytes;
    private @Nullable FileChannel file;

    PagePayloads(Path directory) {
        this.directory = directory;
    }

    long getByteCount() {
        return heapBytes + offsets.getLast();
    }

    boolean isOnHeap() {
        return file == null;
    }

    @Override
    public boolean add(byte[] payload) {
        if (file == null && heapBytes < MAX_HEAP_BYTES) {
            heapBytes += payload.length;
            return heapPayloads.add(payload);
        }
        try {
            if (file == null) {
                file = FileChannel.open(
                        directory.resolve(UUID.randomUUID() + ".spill"),
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            Channels.newOutputStream(file).write(payload);
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
        return offsets.add(offsets.getLast() + payload.length);
    }

    @Override
    public byte[] get(int index) {
        if (index < heapPayloads.size()) {
            return heapPayloads.get(index);
        }
        long offset = offsets.get(index - heapPayloads.size());
        ByteBuffer payload =
                ByteBuffer.allocate(Math.toIntExact(offsets.get(index - heapPayloads.size() + 1) - offset));
        try {
            while (payload.hasRemaining()) {
                if (Objects.requireNonNull(file).read(payload, offset + payload.position()) < 0) {
                    throw new EOFException("The file ends before page_index=" + index);
                }
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
        return payload.array();
    }

    @Override
    public int size() {
        return heapPayloads.size() + offsets.size() - 1;
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
    }
}
