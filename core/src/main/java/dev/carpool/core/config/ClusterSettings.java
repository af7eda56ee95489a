package dev.carpool.core.config;

import java.util.List;
import java.util.stream.Stream;

/**
 * Lists the settings of all components. They are all declared in this module, so that every process recognizes the same
 * keys. docs/configuration.md explains them, and SettingsTest compares that page with this list.
 */
final class ClusterSettings {
    private static final List<Setting<?>> ALL = Stream.of(
                    ClusterStateSettings.GROUP,
                    HubComputeSettings.GROUP,
                    HubLinkSettings.GROUP,
                    HubStoreSettings.GROUP,
                    LdapSettings.GROUP,
                    PlannerSettings.GROUP,
                    QueryLogSettings.GROUP,
                    QuerySettings.GROUP,
                    SchedulerSettings.GROUP,
                    SiteSettings.GROUP,
                    SourceSettings.GROUP,
                    TransportSettings.GROUP)
            .flatMap(SettingGroup::streamSettings)
            .toList();

    private ClusterSettings() {}

    static List<Setting<?>> getAll() {
        return ALL;
    }
}
