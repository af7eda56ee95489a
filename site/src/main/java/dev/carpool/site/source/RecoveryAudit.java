package dev.carpool.site.source;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.Json;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.transport.http.HttpRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit log of a site's recovery requests, as JSON lines. The file lies beside the marker, since a recovery follows
 * the loss of a data directory. It is thread-safe.
 */
final class RecoveryAudit {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryAudit.class);

    private final Path file;
    private final String nodeName;

    record Event(long timeMs, String node, String action, String user, String address, String detail) {}

    record EventList(List<Event> events) {}

    RecoveryAudit(NodeConfig config) {
        this.file =
                config.bootstrapMarker().resolveSibling(config.bootstrapMarker().getFileName() + ".audit.jsonl");
        this.nodeName = config.name();
    }

    /** Returns once the event is durable. */
    synchronized void recordEvent(HttpRequest request, String action, String detail) {
        Event event = new Event(
                System.currentTimeMillis(), nodeName, action, request.getUser().name(), request.getAddress(), detail);
        try {
            DurableFiles.createDirectories(
                    Objects.requireNonNull(file.toAbsolutePath().getParent()));
            // The first line break ends a line that a crash has torn.
            Files.writeString(
                    file,
                    "\n" + Json.toText(event) + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND,
                    StandardOpenOption.SYNC);
            DurableFiles.syncParentDirectory(file);
        } catch (IOException e) {
            throw DurableFiles.translate(e, file);
        }
    }

    /** Returns the events, newest first. */
    synchronized EventList readEvents() throws IOException {
        List<Event> events = new ArrayList<>();
        String content = Files.exists(file) ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8) : "";
        for (String line : content.lines().filter(text -> !text.isEmpty()).toList()) {
            try {
                events.add(Json.MAPPER.readValue(line, Event.class));
            } catch (JsonProcessingException e) {
                LOGGER.warn("Skipping a damaged line of {}: {}", file, e.getOriginalMessage());
            }
        }
        return new EventList(events.reversed());
    }
}
