package dev.carpool.gateway.session;

import dev.carpool.coordinator.access.Requester;
import dev.carpool.core.fairness.UserLimits;
import dev.carpool.sql.value.TimeZones;
import dev.carpool.sql.value.ZoneDatabase;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A run-time parameter of a session. A value that would change answers is either honoured or refused.
 *
 * @param isReported whether the client gets a ParameterStatus message when it changes
 * @param normalizer returns the canonical form of a value, or nothing to refuse it; null if the setting is read-only
 */
record SettingDefinition(
        String name,
        String defaultValue,
        boolean isReported,
        @Nullable Function<String, Optional<String>> normalizer) {
    private static final String ISOLATION_LEVELS = "read committed|read uncommitted|repeatable read|serializable";

    /** The definitions by lower-case name. */
    static final Map<String, SettingDefinition> ALL = indexByName(
            new SettingDefinition("server_version", "15.0", true, null),
            new SettingDefinition("server_version_num", "150000", false, null),
            new SettingDefinition("server_encoding", "UTF8", true, null),
            new SettingDefinition("integer_datetimes", "on", true, null),
            new SettingDefinition("is_superuser", "off", true, null),
            new SettingDefinition("in_hot_standby", "off", true, null),
            new SettingDefinition("session_authorization", "", true, null),
            new SettingDefinition("lc_collate", "C", false, null),
            new SettingDefinition("lc_ctype", "C", false, null),
            new SettingDefinition("max_identifier_length", "63", false, null),
            new SettingDefinition("max_index_keys", "32", false, null),
            new SettingDefinition("carpool.snapshot_version", "", false, null),
            new SettingDefinition("carpool.query_id", "", false, null),
            new SettingDefinition(UserLimits.PRIORITY, "10", false, null),
            new SettingDefinition(UserLimits.MAX_ACTIVE_QUERIES, "0", false, null),
            new SettingDefinition(UserLimits.MAX_QUERY_CPU_MS, "0", false, null),
            new SettingDefinition(UserLimits.MAX_QUERY_BYTES, "0", false, null),
            new SettingDefinition(UserLimits.MAX_TIMEOUT_MS, "0", false, null),
            new SettingDefinition(UserLimits.MAX_RESULT_MIB, "0", false, null),
            new SettingDefinition(SessionSettings.ROLE, SessionSettings.NO_ROLE, false, Optional::of),
            defineChoice("password_encryption", "scram-sha-256", "scram-sha-256"),
            new SettingDefinition("application_name", "", true, Optional::of),
            new SettingDefinition("client_encoding", "UTF8", true, SettingDefinition::normalizeEncoding),
            defineFixed("DateStyle", "ISO, MDY", "iso|mdy|iso, ?(mdy|us)|mdy, ?iso"),
            defineFixed("IntervalStyle", "postgres", "postgres"),
            defineFixed("standard_conforming_strings", "on", "on|true|yes|1"),
            new SettingDefinition("TimeZone", "UTC", true, SettingDefinition::normalizeTimeZone),
            new SettingDefinition(
                    "statement_timeout",
                    "5min",
                    false,
                    value -> DurationText.parseMilliseconds(value).map(DurationText::formatMilliseconds)),
            defineChoice("bytea_output", "hex", "hex|escape"),
            defineChoice("extra_float_digits", "1", "[123]"),
            defineChoice("client_min_messages", "notice", "debug[1-5]?|log|info|notice|warning|error|fatal|panic"),
            defineChoice("default_transaction_isolation", "read committed", ISOLATION_LEVELS),
            defineChoice("transaction_isolation", "read committed", ISOLATION_LEVELS),
            defineChoice("carpool.on_stale", "error", "warning|error"),
            new SettingDefinition(
                    "carpool.max_staleness",
                    "1min",
                    false,
                    value -> DurationText.parseMilliseconds(value)
                            .filter(milliseconds -> milliseconds > 0)
                            .map(DurationText::formatMilliseconds)),
            defineChoice("carpool.unavailable_sites", "wait", "wait|exclude"),
            defineChoice("carpool.min_version", "0", "\\d{1,18}"),
            defineChoice(SnapshotPolicy.AS_OF_VERSION, "0", "\\d{1,18}"),
            new SettingDefinition("search_path", Requester.DEFAULT_SEARCH_PATH, false, Optional::of),
            defineIgnored("default_table_access_method", "heap"),
            defineBoolean("default_transaction_read_only"),
            defineBoolean("transaction_read_only"),
            defineIgnored("default_transaction_deferrable", "off"),
            defineIgnored("transaction_deferrable", "off"),
            defineIgnoredDuration("lock_timeout"),
            defineIgnoredDuration("idle_in_transaction_session_timeout"),
            defineIgnoredDuration("idle_session_timeout"),
            defineIgnored("escape_string_warning", "on"),
            defineIgnored("jit", "off"),
            defineIgnored("lc_messages", "C"),
            defineIgnored("lc_monetary", "C"),
            defineIgnored("row_security", "on"),
            defineIgnored("ssl_renegotiation_limit", "0"),
            defineIgnored("synchronous_commit", "on"),
            defineIgnored("work_mem", "4MB"));

    private static Optional<String> normalizeTimeZone(String value) {
        return ZoneDatabase.findName(TimeZones.parseSessionZone(value))
                .or(() -> Optional.of(value.contains("/") ? value : value.toUpperCase(Locale.ROOT)));
    }

    private static Optional<String> normalizeEncoding(String value) {
        // With SQL_ASCII, PostgreSQL passes the server's bytes through too.
        return switch (value.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "")) {
            case "utf8", "unicode" -> Optional.of("UTF8");
            case "sqlascii" -> Optional.of("SQL_ASCII");
            default -> Optional.empty();
        };
    }

    /** Defines a setting that accepts only the spellings of its default. */
    private static SettingDefinition defineFixed(String name, String value, String spellings) {
        return new SettingDefinition(
                name, value, true, text -> findChoice(text, spellings).map(_ -> value));
    }

    private static SettingDefinition defineChoice(String name, String defaultValue, String choices) {
        return new SettingDefinition(name, defaultValue, false, text -> findChoice(text, choices));
    }

    /** Defines a setting that is off by default. Like PostgreSQL, it accepts each unique prefix of a boolean. */
    private static SettingDefinition defineBoolean(String name) {
        return new SettingDefinition(
                name,
                "off",
                false,
                text -> findChoice(text, "on|1|t|tr|tru|true|y|ye|yes")
                        .map(_ -> "on")
                        .or(() -> findChoice(text, "of|off|0|f|fa|fal|fals|false|n|no")
                                .map(_ -> "off")));
    }

    /** Defines a setting that is stored but has no effect on any answer. */
    static SettingDefinition defineIgnored(String name, String defaultValue) {
        return new SettingDefinition(name, defaultValue, false, Optional::of);
    }

    /** Any value is accepted, since a user's stored defaults may hold one that is no duration. */
    private static SettingDefinition defineIgnoredDuration(String name) {
        return new SettingDefinition(
                name,
                "0",
                false,
                value -> DurationText.parseMilliseconds(value)
                        .map(DurationText::formatMilliseconds)
                        .or(() -> Optional.of(value)));
    }

    private static Optional<String> findChoice(String text, String choices) {
        return Optional.of(text.toLowerCase(Locale.ROOT)).filter(value -> value.matches(choices));
    }

    private static Map<String, SettingDefinition> indexByName(SettingDefinition... definitions) {
        return Arrays.stream(definitions)
                .collect(Collectors.toUnmodifiableMap(
                        definition -> definition.name.toLowerCase(Locale.ROOT), definition -> definition));
    }
}
