package dev.carpool.core.config;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Collects the settings that one class declares. {@link ClusterSettings} must list every group. */
final class SettingGroup {
    private final List<Setting<?>> settings = new ArrayList<>();

    Stream<Setting<?>> streamSettings() {
        return settings.stream();
    }

    <T> Setting<T> define(String keyPattern, SettingType<T> type, String defaultText) {
        T defaultValue = type.parser().apply(defaultText);
        return define(keyPattern, type, defaultText, _ -> defaultValue);
    }

    <T> Setting<T> define(
            String keyPattern, SettingType<T> type, String defaultDescription, Function<Settings, T> getDefault) {
        return addSetting(new Setting<>(keyPattern, type, defaultDescription, getDefault.andThen(Optional::of)));
    }

    <T> Setting<T> defineOptional(String keyPattern, SettingType<T> type, String defaultDescription) {
        return addSetting(new Setting<>(keyPattern, type, defaultDescription, _ -> Optional.empty()));
    }

    private <T> Setting<T> addSetting(Setting<T> setting) {
        settings.add(setting);
        return setting;
    }

    static int getCoreCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    static long getHeapMib() {
        return Runtime.getRuntime().maxMemory() >> 20;
    }
}
