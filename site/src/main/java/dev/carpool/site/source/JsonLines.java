package dev.carpool.site.source;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Files with one JSON record on each line. */
final class JsonLines {
    private static final Logger LOGGER = LoggerFactory.getLogger(JsonLines.class);

    private JsonLines() {}

    /** Returns the intact records, or none if the file does not exist. */
    static <T> List<T> readRecords(Path file, Class<T> type) {
        String content;
        try {
            content = Files.exists(file) ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8) : "";
        } catch (IOException e) {
            throw DurableFiles.translate(e, file);
        }
        List<T> records = new ArrayList<>();
        for (String line : content.lines().filter(text -> !text.isEmpty()).toList()) {
            try {
                records.add(Json.MAPPER.readValue(line, type));
            } catch (JsonProcessingException e) {
                LOGGER.warn("Skipping a damaged line of {}: {}", file, e.getOriginalMessage());
            }
        }
        return records;
    }

    static void appendRecord(Path file, Object record, OpenOption... extraOptions) throws IOException {
        // The first line break ends a line that a crash has torn.
        Files.writeString(
                file,
                "\n" + Json.toText(record) + "\n",
                Stream.concat(Stream.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND), Stream.of(extraOptions))
                        .toArray(OpenOption[]::new));
    }

    /** Replaces the file atomically and durably. */
    static void replaceRecords(Path file, List<?> records) throws IOException {
        DurableFiles.replacePrivateFile(
                file,
                records.stream()
                        .map(Json::toText)
                        .collect(Collectors.joining("\n"))
                        .getBytes(StandardCharsets.UTF_8));
    }
}
