package dev.carpool.cli.cluster;

import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The options of {@code cluster up}. An existing cluster needs none, and accepts changed settings. */
public record LocalClusterOptions(
        @Nullable Path schemaFile,
        @Nullable Path dataDirectory,
        @Nullable Integer coordinatorCount,
        @Nullable Integer hubCount,
        @Nullable String wanProfile,
        Map<String, String> settings) {}
