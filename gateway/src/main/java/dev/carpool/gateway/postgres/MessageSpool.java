package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Holds the body of one connection's message in a file without a name, so that it waits for its parser without memory. */
final class MessageSpool {
    /** It exceeds the spools of all sessions by the space that the query log needs. */
    private static final long MIN_USABLE_BYTES = 1L << 30;

    private static final int BUFFER_BYTES = 16 << 10;

    private final Path directory;
    private final LongConsumer addBytes;
    private @Nullable FileChannel file;
    private int byteCount;

    /** {@code addBytes} throws if the bytes do not fit, and a negative number releases some. */
    MessageSpool(Path directory, LongConsumer addBytes) {
        this.directory = directory;
        this.addBytes = addBytes;
    }

    /** Consumes a body. The spool stays empty if it has no space for it. Only a failure of {@code input} is thrown. */
    void receiveBody(InputStream input, int length) throws IOException {
        openFile(length);
        for (int remaining = length; remaining > 0; ) {
            byte[] part = input.readNBytes(Math.min(remaining, BUFFER_BYTES));
            if (part.length == 0) {
                throw new EOFException();
            }
            remaining -= part.length;
            try {
                if (file != null) {
                    Channels.newOutputStream(file).write(part);
                }
            } catch (IOException _) {
                discardBody();
            }
        }
    }

    boolean hasBody() {
        return file != null;
    }

    int getByteCount() {
        return byteCount;
    }

    /** Moves the body to the heap. */
    byte[] takeBody() {
        try {
            return file == null
                    ? new byte[0]
                    : Channels.newInputStream(file.position(0)).readNBytes(byteCount);
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        } finally {
            discardBody();
        }
    }

    void discardBody() {
        addBytes.accept(-byteCount);
        byteCount = 0;
        try (FileChannel _ = file) {
            file = null;
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
    }

    private void openFile(int length) {
        if (directory.toFile().getUsableSpace() < MIN_USABLE_BYTES) {
            return;
        }
        try {
            addBytes.accept(length);
            byteCount = length;
            file = FileChannel.open(
                    directory.resolve(UUID.randomUUID() + ".spill"),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (CarpoolException | IOException _) {
            discardBody();
        }
    }
}
