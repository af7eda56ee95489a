package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SharingMode;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The {@code --set KEY=VALUE} pairs of a cluster. docs/configuration.md lists the keys. */
public record Settings(@JsonValue Map<String, String> values) {
    public static final Settings EMPTY = new Settings(Map.of());

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Settings {
        values = Collections.unmodifiableMap(new TreeMap<>(values));
    }

    public Optional<String> find(String key) {
        return Optional.ofNullable(values.get(key));
    }

    public long getLong(String key, long defaultValue) {
        try {
            return find(key).map(Long::parseLong).orElse(defaultValue);
        } catch (NumberFormatException e) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR, "Setting %s=%s is not an integer".formatted(key, values.get(key)), e);
        }
    }

    public SharingMode getSharingMode() {
        String value = find("sharing").orElse("full");
        return switch (value) {
            case "none" -> SharingMode.NONE;
            case "window" -> SharingMode.WINDOW;
            case "full" -> SharingMode.FULL;
            default ->
                throw new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR, "Setting sharing=%s is not none, window or full".formatted(value));
        };
    }
}
