package dev.carpool.gateway.activity;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Privileges;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Removes the names of the tables and columns that a role may not read from the status of sites. */
final class HiddenNames {
    private final Privileges privileges;
    private final Predicate<String> containsHiddenName;

    HiddenNames(Catalog catalog, Privileges privileges) {
        this.privileges = privileges;
        String alternatives = catalog.tables().stream()
                .flatMap(table -> streamHiddenNames(table, privileges))
                .map(Pattern::quote)
                .collect(Collectors.joining("|"));
        containsHiddenName = alternatives.isEmpty()
                ? _ -> false
                : Pattern.compile("(?<!\\w)(" + alternatives + ")(?!\\w)", Pattern.UNICODE_CHARACTER_CLASS)
                        .asPredicate();
    }

    void redactSite(ObjectNode site) {
        site.withArrayProperty("absent_tables").removeIf(this::isHiddenName);
        site.withArrayProperty("undeclared_absences").removeIf(this::isHiddenName);
        site.withArrayProperty("source_warnings").removeIf(warning -> containsHiddenName.test(warning.asText()));
        if (containsHiddenName.test(site.path("stall_cause").asText(""))) {
            site.put("stall_cause", "the cause names a table or column that the role may not read");
        }
    }

    /** The name is that of a table, or has the form table.column. */
    private boolean isHiddenName(JsonNode name) {
        List<String> parts = List.of(name.asText().split("\\.", 2));
        return !privileges.allowsColumns(parts.getFirst(), parts.subList(1, parts.size()));
    }

    private static Stream<String> streamHiddenNames(TableSchema table, Privileges privileges) {
        List<ColumnSchema> visibleColumns = privileges.filterColumns(table);
        return visibleColumns.isEmpty()
                ? Stream.of(table.declaredName())
                : table.columns().stream()
                        .filter(column -> !visibleColumns.contains(column))
                        .map(ColumnSchema::declaredName);
    }
}
