package dev.carpool.core.query;

import dev.carpool.core.config.Privileges;
import java.util.Map;

/**
 * What the relation names in one query mean. It holds only the objects that the query can refer to, so equal queries
 * of users with equal privileges have equal namespaces.
 *
 * @param viewVersion the version of the cluster's views from which {@code views} were taken; 0 if there are none
 */
public record Namespace(
        Privileges privileges, long viewVersion, Map<String, View> views, Map<String, InlineTable> temporaryTables) {
    /** Every table, and nothing else. */
    public static final Namespace TABLES = new Namespace(Privileges.ALL, 0, Map.of(), Map.of());

    /** Returns the characters of the views' SQL and of the temporary tables' values. */
    public long getLength() {
        return views.values().stream().mapToLong(view -> view.sql().length()).sum()
                + temporaryTables.values().stream()
                        .flatMap(table -> table.rows().stream())
                        .mapToLong(InlineTable::getLength)
                        .sum();
    }
}
