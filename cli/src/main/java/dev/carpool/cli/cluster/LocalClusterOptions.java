package dev.carpool.cli.cluster;

import dev.carpool.core.config.NodeAddress;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The options of {@code cluster up}. An existing cluster needs none, and accepts changed settings. */
public record LocalClusterOptions(
        @Nullable Path schemaFile,
        @Nullable Path dataDirectory,
        @Nullable Integer coordinatorCount,
        @Nullable Integer hubCount,
        @Nullable Integer zoneCount,
        @Nullable String wanProfile,
        Map<String, String> settings) {
    /** Creates the options of a cluster without zones. */
    public LocalClusterOptions(
            @Nullable Path schemaFile,
            @Nullable Path dataDirectory,
            @Nullable Integer coordinatorCount,
            @Nullable Integer hubCount,
            @Nullable String wanProfile,
            Map<String, String> settings) {
        this(schemaFile, dataDirectory, coordinatorCount, hubCount, null, wanProfile, settings);
    }

    /** Returns the zone of the hub, or of the coordinator, at an index in its list. */
    String getZone(int index) {
        return zoneCount == null ? NodeAddress.DEFAULT_ZONE : "zone-" + (index % zoneCount + 1);
    }
}
