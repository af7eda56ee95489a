package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The data that a user may read.
 *
 * @param sites the sites whose rows of site tables are visible; null for all
 * @param tables the visible columns by table, in declared names; null for all tables
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Privileges(
        @Nullable IntRanges sites, @Nullable Map<String, Set<String>> tables) {
    public static final Privileges ALL = new Privileges(null, null);

    /** In a table's set of columns, it stands for all, including those that are added later. */
    public static final String ALL_COLUMNS = "*";

    /** The columns are sorted, so that equal privileges have equal JSON. */
    public Privileges {
        if (tables != null) {
            tables = new TreeMap<>(tables);
            tables.replaceAll((_, columnNames) -> new TreeSet<>(columnNames));
        }
    }

    /** Returns whether these privileges allow everything that other does. */
    boolean includes(Privileges other) {
        return Objects.requireNonNullElse(sites, IntRanges.ALL)
                        .containsAll(Objects.requireNonNullElse(other.sites, IntRanges.ALL))
                && (other.tables == null
                        ? tables == null
                        : other.tables.entrySet().stream()
                                .allMatch(table -> allowsColumns(table.getKey(), table.getValue())));
    }

    public boolean allowsSite(int siteId) {
        return sites == null || siteId == SiteLink.REFERENCE_SITE_ID || sites.contains(siteId);
    }

    /** Returns whether the table is visible, and each of the columns too. */
    public boolean allowsColumns(String tableName, Collection<String> columnNames) {
        Set<String> granted = tables == null ? Set.of(ALL_COLUMNS) : tables.get(tableName);
        return granted != null && (granted.contains(ALL_COLUMNS) || granted.containsAll(columnNames));
    }

    /** Returns the visible columns of a table. A table without any does not exist for the user. */
    public List<ColumnSchema> filterColumns(TableSchema table) {
        return table.columns().stream()
                .filter(column -> allowsColumns(table.declaredName(), List.of(column.declaredName())))
                .toList();
    }
}
