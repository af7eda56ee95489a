package dev.carpool.core.query;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.core.config.Privileges;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the relation names in one query mean. It holds only the objects that the query can refer to, so equal queries
 * of users with equal privileges have equal namespaces.
 *
 * @param viewVersion the version of the cluster's definitions from which {@code views} were taken; 0 if there are none
 * @param inlineTables the session's state for a query on the catalog, or the rows of such a query
 * @param searchPath the schemas of unqualified names; empty if only schema public matters
 * @param roles null if all of the query runs with {@code privileges}, and it does not refer to the current role
 */
public record Namespace(
        Privileges privileges,
        long viewVersion,
        Map<String, View> views,
        @JsonAlias("temporary_tables") Map<String, InlineTable> inlineTables,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> searchPath,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RoleContext roles) {
    /** Every table, and nothing else. */
    public static final Namespace TABLES = new Namespace(Privileges.ALL, 0, Map.of(), Map.of());

    private static final int CHARACTERS_PER_FILE = 48;

    public Namespace {
        searchPath = Objects.requireNonNullElse(searchPath, List.of());
    }

    public Namespace(
            Privileges privileges, long viewVersion, Map<String, View> views, Map<String, InlineTable> inlineTables) {
        this(privileges, viewVersion, views, inlineTables, List.of(), null);
    }

    public Namespace withViews(long newViewVersion, Map<String, View> newViews) {
        return new Namespace(privileges, newViewVersion, newViews, inlineTables, searchPath, roles);
    }

    /** Returns the first snapshot version that has the rows of all saved tables; 0 if there are none. */
    public long getTableVersion() {
        long version = 0;
        for (View view : views.values()) {
            version = Math.max(version, view.isTable() ? view.getTable().version() : 0);
        }
        return version;
    }

    /** Returns the characters of the views' SQL, of the tables' file lists and of the inline values. */
    public long getLength() {
        return views.values().stream()
                        .mapToLong(view -> view.sql().length()
                                + (long) CHARACTERS_PER_FILE * view.getFiles().size())
                        .sum()
                + inlineTables.values().stream()
                        .flatMap(table -> table.rows().stream())
                        .mapToLong(InlineTable::getLength)
                        .sum();
    }
}
