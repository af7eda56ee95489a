package dev.carpool.hub.link;

import dev.carpool.core.ChecksummedJson;
import dev.carpool.core.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A checksummed JSON file. A damaged one is ignored, since other nodes also have its content. */
final class RecoverableFile<T> {
    private static final Logger LOG = LoggerFactory.getLogger(RecoverableFile.class);

    private final Path path;
    private final Class<T> type;
    private final AtomicBoolean isDirty = new AtomicBoolean();

    RecoverableFile(Path path, Class<T> type) {
        this.path = path;
        this.type = type;
    }

    Optional<T> readContent() {
        try {
            return Files.exists(path)
                    ? Optional.of(ChecksummedJson.decode(Files.readAllBytes(path), type))
                    : Optional.empty();
        } catch (IOException e) {
            LOG.warn("Ignoring the damaged file {}: {}", path, e.getMessage());
            return Optional.empty();
        }
    }

    void markDirty() {
        isDirty.set(true);
    }

    synchronized void writeIfDirty(Supplier<T> contentSupplier) throws IOException {
        if (isDirty.getAndSet(false)) {
            try {
                DurableFiles.replaceFile(path, ChecksummedJson.encode(contentSupplier.get()));
            } catch (IOException e) {
                markDirty();
                throw e;
            }
        }
    }
}
