package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.transport.protocol.LinkProtocol.SiteState;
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
    private static final SiteState UNSEEN = new SiteState(0, 0);
    private static final Comparator<SiteState> ORDER =
            Comparator.comparingLong(SiteState::incarnation).thenComparingLong(SiteState::latestCommitVersion);

    private final Path path;
    private final Map<Integer, SiteState> states = new ConcurrentHashMap<>();
    private final AtomicBoolean isDirty = new AtomicBoolean();

    record Content(int formatVersion, Map<Integer, SiteState> sites) {}

    HighWaterMarks(Path path) {
        this.path = path;
        if (!Files.exists(path)) {
            return;
        }
        try {
            Content content = Json.MAPPER.readValue(path.toFile(), Content.class);
            DurableFiles.checkFormatVersion(content.formatVersion(), FORMAT_VERSION);
            states.putAll(content.sites());
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED, "Cannot read %s: %s".formatted(path, e.getMessage()), e);
        }
    }

    static SiteState getLater(SiteState left, SiteState right) {
        return ORDER.compare(left, right) > 0 ? left : right;
    }

    SiteState getState(int siteId) {
        return states.getOrDefault(siteId, UNSEEN);
    }

    void observeState(int siteId, SiteState state) {
        if (ORDER.compare(state, getState(siteId)) > 0) {
            states.merge(siteId, state, HighWaterMarks::getLater);
            isDirty.set(true);
        }
    }

    void flush() throws IOException {
        if (!isDirty.getAndSet(false)) {
            return;
        }
        try {
            byte[] bytes = Json.MAPPER.writeValueAsBytes(new Content(FORMAT_VERSION, new TreeMap<>(states)));
            DurableFiles.replaceFile(path, bytes);
        } catch (IOException e) {
            isDirty.set(true);
            throw e;
        }
    }
}
