package dev.carpool.core.config;

import static dev.carpool.core.config.SettingType.ofSeconds;

import java.time.Duration;

/** Declares the settings of the hubs' replication of reference tables and high-water marks. */
public final class HubLinkSettings {
    static final SettingGroup GROUP = new SettingGroup();

    public static final Setting<Duration> REFERENCE_RETENTION = GROUP.define(
            "reference.retention_s",
            ofSeconds(0),
            "site.history_retention_s",
            settings -> settings.get(SiteSettings.SITE_HISTORY_RETENTION));
    public static final Setting<Duration> HUB_HIGH_WATER_INTERVAL =
            GROUP.define("hub.high_water_interval_s", ofSeconds(1), "20");

    private HubLinkSettings() {}
}
