package dev.carpool.site.source;

import dev.carpool.core.DurableFiles;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.transport.http.HttpRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;

/**
 * The audit log of a site's recovery requests and revoked tokens, as JSON lines. The file lies beside the marker, since a recovery follows
 * the loss of a data directory. It is thread-safe.
 */
final class SiteAudit {
    private final Path file;
    private final String nodeName;

    record Event(long timeMs, String node, String action, String user, String address, String detail) {}

    record EventList(List<Event> events) {}

    SiteAudit(NodeConfig config) {
        this.file =
                config.bootstrapMarker().resolveSibling(config.bootstrapMarker().getFileName() + ".audit.jsonl");
        this.nodeName = config.name();
    }

    /** Returns once the event is durable. */
    void recordEvent(HttpRequest request, String action, String detail) {
        recordEvent(action, request.getUser().name(), request.getAddress(), detail);
    }

    /** Records a report of {@link CommitAudit}, and returns once it is durable. */
    void recordRevokedToken(String userName, String detail) {
        recordEvent("token_revoked", userName, "", detail);
    }

    /** Returns the events, newest first. */
    synchronized EventList readEvents() {
        return new EventList(JsonLines.readRecords(file, Event.class).reversed());
    }

    private synchronized void recordEvent(String action, String userName, String address, String detail) {
        Event event = new Event(System.currentTimeMillis(), nodeName, action, userName, address, detail);
        try {
            DurableFiles.createDirectories(
                    Objects.requireNonNull(file.toAbsolutePath().getParent()));
            JsonLines.appendRecord(file, event, StandardOpenOption.SYNC);
            DurableFiles.syncParentDirectory(file);
        } catch (IOException e) {
            throw DurableFiles.translate(e, file);
        }
    }
}
