package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The {@code --set KEY=VALUE} pairs of a cluster. Reading an invalid value throws CONFIG_FILE_ERROR. */
public record Settings(@JsonValue Map<String, String> values) {
    public static final Settings EMPTY = new Settings(Map.of());

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Settings {
        values = Collections.unmodifiableMap(new TreeMap<>(values));
    }

    /** Returns the value of a setting that has a default. */
    public <T> T get(Setting<T> setting) {
        return find(setting, setting.getKey())
                .or(() -> setting.findDefault(this))
                .orElseThrow();
    }

    /** Returns the value for one table or site, or else the general one, or else the default. */
    public <T> Optional<T> findQualified(Setting<T> setting, Object qualifier) {
        return find(setting, setting.getKey() + "." + qualifier)
                .or(() -> find(setting, setting.getKey()))
                .or(() -> setting.findDefault(this));
    }

    /** Returns the tables or sites that have their own value of a setting. */
    public List<String> getQualifiers(Setting<?> setting) {
        String prefix = setting.getKey() + ".";
        return values.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .map(key -> key.substring(prefix.length()))
                .toList();
    }

    public List<String> getUnknownKeys() {
        return values.keySet().stream()
                .filter(key -> findSetting(key).isEmpty())
                .toList();
    }

    /** Throws CONFIG_FILE_ERROR for the first known key with an invalid value. */
    public void checkValues() {
        values.forEach((key, text) -> findSetting(key).ifPresent(setting -> setting.parseValue(key, text)));
    }

    private <T> Optional<T> find(Setting<T> setting, String key) {
        return Optional.ofNullable(values.get(key)).map(text -> setting.parseValue(key, text));
    }

    private static Optional<Setting<?>> findSetting(String key) {
        return ClusterSettings.getAll().stream()
                .filter(setting -> setting.matchesKey(key))
                .findFirst();
    }
}
