package dev.carpool.cli.cluster;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Configuration files: private to their owner, and replaced atomically. */
public final class JsonFiles {
    private JsonFiles() {}

    public static <T> T read(Path file, Class<T> type) throws IOException {
        try {
            return Json.MAPPER.readValue(Files.readAllBytes(file), type);
        } catch (JacksonException e) {
            String line =
                    e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
            String cause =
                    e.getCause() instanceof CarpoolException invalid ? invalid.getMessage() : e.getOriginalMessage();
            throw new CarpoolException(ErrorCode.CONFIG_FILE_ERROR, file + line + ": " + cause, e);
        }
    }

    public static void write(Path file, Object value) throws IOException {
        DurableFiles.replacePrivateFile(
                file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
    }

    /** Adds or replaces entries of the field {@code settings} in a node.json or a topology file. */
    public static void putSettings(Path file, Map<String, String> settings) throws IOException {
        ObjectNode fields = read(file, ObjectNode.class);
        settings.forEach(fields.withObjectProperty("settings")::put);
        write(file.toRealPath(), fields);
    }

    static void checkFormatVersion(int actualVersion, int expectedVersion) {
        if (actualVersion != expectedVersion) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "format_version=%d is not supported; this release reads %d"
                            .formatted(actualVersion, expectedVersion));
        }
    }
}
