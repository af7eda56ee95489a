package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.transport.protocol.LinkProtocol.HighWaterMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** The latest commit that this hub has seen of each site. A site compares it with its disk to detect lost commits. */
final class HighWaterMarks {
    private static final int FORMAT_VERSION = 1;
    private static final HighWaterMark UNSEEN = new HighWaterMark(0, 0);
    private static final Comparator<HighWaterMark> ORDER =
            Comparator.comparingLong(HighWaterMark::incarnation).thenComparingLong(HighWaterMark::latestCommitVersion);

    private final Path path;
    private final Map<Integer, HighWaterMark> marks = new ConcurrentHashMap<>();
    private final AtomicBoolean isDirty = new AtomicBoolean();

    record Content(int formatVersion, Map<Integer, HighWaterMark> sites) {}

    HighWaterMarks(Path path) {
        this.path = path;
        if (!Files.exists(path)) {
            return;
        }
        try {
            Content content = Json.MAPPER.readValue(path.toFile(), Content.class);
            DurableFiles.checkFormatVersion(content.formatVersion(), FORMAT_VERSION);
            marks.putAll(content.sites());
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED, "Cannot read %s: %s".formatted(path, e.getMessage()), e);
        }
    }

    static HighWaterMark getLater(HighWaterMark left, HighWaterMark right) {
        return ORDER.compare(left, right) > 0 ? left : right;
    }

    HighWaterMark getMark(int siteId) {
        return marks.getOrDefault(siteId, UNSEEN);
    }

    void observeMark(int siteId, HighWaterMark mark) {
        if (ORDER.compare(mark, getMark(siteId)) > 0) {
            marks.merge(siteId, mark, HighWaterMarks::getLater);
            isDirty.set(true);
        }
    }

    void flush() throws IOException {
        if (!isDirty.getAndSet(false)) {
            return;
        }
        try {
            byte[] bytes = Json.MAPPER.writeValueAsBytes(new Content(FORMAT_VERSION, new TreeMap<>(marks)));
            DurableFiles.replaceFile(path, bytes);
        } catch (IOException e) {
            isDirty.set(true);
            throw e;
        }
    }
}
