package dev.carpool.coordinator.log;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.carpool.sql.parser.Keywords;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Before version 5 of the log, a role's search_path was stored without quotes, and its names were not folded to lower case. */
final class RoleSettingsMigration extends StdConverter<Map<String, String>, Map<String, String>> {
    /** Applies the migration to the settings of a role. */
    interface RoleMixin {
        @JsonDeserialize(converter = RoleSettingsMigration.class)
        Map<String, String> settings();
    }

    @Override
    public Map<String, String> convert(Map<String, String> settings) {
        Map<String, String> migrated = new TreeMap<>(settings);
        migrated.computeIfPresent(
                "search_path",
                (_, value) -> Stream.of(value.split(","))
                        .map(name -> Keywords.quoteIfNeeded(name.strip().replaceFirst("^\"(.*)\"$", "$1")))
                        .collect(Collectors.joining(", ")));
        return migrated;
    }
}
