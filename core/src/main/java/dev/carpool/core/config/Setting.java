package dev.carpool.core.config;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.Optional;
import java.util.function.Function;

/** The declaration of one of the {@link ClusterSettings}: its keys, its type and its default. */
public final class Setting<T> {
    private final String keyPattern;
    private final String key;
    private final SettingType<T> type;
    private final String defaultDescription;
    private final Function<Settings, Optional<T>> defaultFinder;

    /** The key may be followed by a qualifier, as in {@code site_column.<table>}, which is optional in brackets. */
    Setting(
            String keyPattern,
            SettingType<T> type,
            String defaultDescription,
            Function<Settings, Optional<T>> defaultFinder) {
        this.keyPattern = keyPattern;
        this.key = keyPattern.replaceFirst("\\[?\\.<.*", "");
        this.type = type;
        this.defaultDescription = defaultDescription;
        this.defaultFinder = defaultFinder;
    }

    /** Returns the key without a qualifier. */
    public String getKey() {
        return key;
    }

    String getKeyPattern() {
        return keyPattern;
    }

    String getTypeDescription() {
        return type.description();
    }

    String getDefaultDescription() {
        return defaultDescription;
    }

    Optional<T> findDefault(Settings settings) {
        return defaultFinder.apply(settings);
    }

    boolean matchesKey(String candidate) {
        return candidate.equals(key)
                ? !keyPattern.endsWith(">")
                : keyPattern.contains("<") && candidate.startsWith(key + ".");
    }

    T parseValue(String qualifiedKey, String text) {
        try {
            return type.parser().apply(text);
        } catch (IllegalArgumentException e) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "Setting %s=%s is invalid; expected %s".formatted(qualifiedKey, text, type.description()),
                    e);
        }
    }
}
