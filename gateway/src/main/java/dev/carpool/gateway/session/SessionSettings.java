package dev.carpool.gateway.session;

import dev.carpool.coordinator.query.QueryRequest;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.fairness.UserLimits;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The run-time parameters of one session. As in PostgreSQL, changes are transactional. Names are in lower case. */
final class SessionSettings {
    static final String ROLE = "role";
    static final String NO_ROLE = "none";

    private static final int MAX_VALUE_COUNT = 200;
    private static final int MAX_TEXT_LENGTH = 4096;

    /** The values that RESET returns to: the user's defaults, those of the startup message, and the read-only ones. */
    private final Map<String, Value> baseValues = new HashMap<>();

    private State committed = new State(Map.of(), Map.of());
    private State current = committed;

    /** The values from SET, and from SET LOCAL. */
    record State(Map<String, Value> sessionValues, Map<String, Value> localValues) {}

    record Value(String text, boolean isUserDefault) {}

    SessionSettings(String userName, Map<String, String> userDefaults, Map<String, String> startupValues) {
        userDefaults.forEach((name, value) -> baseValues.put(name, new Value(normalizeValue(name, value), true)));
        startupValues.forEach(
                (name, value) -> baseValues.put(name, new Value(normalizeSessionValue(name, value), false)));
        setReadOnlyValue("session_authorization", userName);
    }

    /** Returns the name as PostgreSQL spells it. */
    static String getDisplayName(String name) {
        return getDefinition(name).name();
    }

    String getValue(String name) {
        Value value = findValue(name);
        if (value != null) {
            return value.text();
        }
        SettingDefinition definition = SettingDefinition.ALL.get(name);
        if (definition == null) {
            throw createUnknownSettingError(name);
        }
        return name.startsWith("transaction_") ? getValue("default_" + name) : definition.defaultValue();
    }

    /** Returns whether a setting has its value from the user's defaults, so that the client may not know of it. */
    boolean isUserDefault(String name) {
        Value value = findValue(name);
        return value != null && value.isUserDefault();
    }

    /** Returns the values by display name, of all settings or only of those that the protocol reports. */
    Map<String, String> getValues(boolean isReportedOnly) {
        Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Stream.of(SettingDefinition.ALL, baseValues, current.sessionValues(), current.localValues())
                .flatMap(map -> map.keySet().stream())
                .filter(name -> !isReportedOnly || getDefinition(name).isReported())
                .forEach(name -> values.put(getDisplayName(name), getValue(name)));
        return values;
    }

    /** Sets a value, or resets it if value is empty. */
    void assignValue(String name, Optional<String> value, boolean isLocal) {
        Map<String, Value> sessionValues = new HashMap<>(current.sessionValues());
        Map<String, Value> localValues = new HashMap<>(current.localValues());
        Value assigned = value.map(given -> new Value(normalizeSessionValue(name, given), false))
                .orElseGet(() -> baseValues.getOrDefault(
                        name, new Value(getDefinition(name).defaultValue(), false)));
        localValues.remove(name);
        (isLocal ? localValues : sessionValues).put(name, assigned);
        if (sessionValues.size() + localValues.size() > MAX_VALUE_COUNT) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "a session can set at most %d parameters".formatted(MAX_VALUE_COUNT));
        }
        current = new State(sessionValues, localValues);
    }

    /** Sets a read-only value. It survives a rollback. */
    void setReadOnlyValue(String name, String value) {
        baseValues.put(name, new Value(value, false));
    }

    /** Returns the role of SET ROLE, or else the session's user. */
    String getRoleName() {
        String roleName = getValue(ROLE);
        return roleName.equals(NO_ROLE) ? getValue("session_authorization") : roleName;
    }

    /** As in PostgreSQL, the role stays. */
    void resetAll() {
        Map<String, Value> transactionModes = new HashMap<>(current.localValues());
        transactionModes.keySet().removeIf(name -> !name.startsWith("transaction_") && !name.equals(ROLE));
        Value role = current.sessionValues().get(ROLE);
        current = new State(role == null ? Map.of() : Map.of(ROLE, role), transactionModes);
    }

    State getState() {
        return current;
    }

    void restoreState(State state) {
        current = state;
    }

    void endTransaction(boolean isCommit) {
        committed = isCommit ? new State(current.sessionValues(), Map.of()) : committed;
        current = committed;
    }

    boolean isReadOnly() {
        return getValue("transaction_read_only").equals("on");
    }

    long getTimeoutMs() {
        long timeoutMs =
                DurationText.parseMilliseconds(getValue("statement_timeout")).orElseThrow();
        return timeoutMs == 0 ? QueryRequest.MAX_TIMEOUT_MS : Math.min(timeoutMs, QueryRequest.MAX_TIMEOUT_MS);
    }

    /** Returns the canonical form of a user's default, which may also be one of the user's limits. */
    static String normalizeValue(String name, String value) {
        if (UserLimits.SETTING_NAMES.contains(name)) {
            UserLimits.parse(Map.of(name, value));
            return value;
        }
        return normalizeSessionValue(name, value);
    }

    private static String normalizeSessionValue(String name, String value) {
        SettingDefinition definition = getDefinition(name);
        Function<String, Optional<String>> normalizer = definition.normalizer();
        if (normalizer == null) {
            throw new CarpoolException(
                    ErrorCode.CANT_CHANGE_RUNTIME_PARAM, "parameter \"%s\" cannot be changed".formatted(name));
        }
        return Optional.of(value)
                .filter(_ -> name.length() + value.length() <= MAX_TEXT_LENGTH)
                .flatMap(normalizer)
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "invalid or unsupported value for parameter \"%s\": \"%s\""
                                .formatted(definition.name(), value)));
    }

    private @Nullable Value findValue(String name) {
        return current.localValues()
                .getOrDefault(name, current.sessionValues().getOrDefault(name, baseValues.get(name)));
    }

    private static SettingDefinition getDefinition(String name) {
        SettingDefinition definition = SettingDefinition.ALL.get(name);
        if (definition != null) {
            return definition;
        }
        boolean isCustom = name.contains(".") && !name.startsWith("carpool.");
        if (isCustom || name.startsWith("enable_")) {
            return SettingDefinition.defineIgnored(name, "");
        }
        throw createUnknownSettingError(name);
    }

    private static CarpoolException createUnknownSettingError(String name) {
        return new CarpoolException(
                ErrorCode.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"".formatted(name));
    }
}
