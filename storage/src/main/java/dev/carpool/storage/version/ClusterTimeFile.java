package dev.carpool.storage.version;

import dev.carpool.core.ChecksummedJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the offset of the cluster's time from the monotonic clock across restarts of the process. A reboot invalidates it,
 * so it needs no fsync. It is not thread-safe.
 */
final class ClusterTimeFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterTimeFile.class);
    private static final long RESOLUTION_MICROS = 1_000_000;

    private final Path file;
    private final long bootId;
    private OptionalLong offsetMicros = OptionalLong.empty();

    record Content(long bootId, long offsetMicros) {}

    ClusterTimeFile(Path file, long bootId) {
        this.file = file;
        this.bootId = bootId;
        try {
            if (Files.exists(file)) {
                Content content = ChecksummedJson.decode(Files.readAllBytes(file), Content.class);
                offsetMicros = content.bootId() == bootId ? OptionalLong.of(content.offsetMicros()) : offsetMicros;
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot read {}, so the cluster's time starts from the wall clock", file, e);
        }
    }

    OptionalLong findOffsetMicros() {
        return offsetMicros;
    }

    /** Ignores a change of less than RESOLUTION_MICROS. */
    void saveOffset(long newOffsetMicros) {
        if (offsetMicros.isEmpty() || Math.abs(newOffsetMicros - offsetMicros.getAsLong()) >= RESOLUTION_MICROS) {
            try {
                Files.write(file, ChecksummedJson.encode(new Content(bootId, newOffsetMicros)));
                offsetMicros = OptionalLong.of(newOffsetMicros);
            } catch (IOException e) {
                LOGGER.debug("Cannot write {}", file, e);
            }
        }
    }
}
