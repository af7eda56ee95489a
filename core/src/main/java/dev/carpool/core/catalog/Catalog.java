package dev.carpool.core.catalog;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The user's tables, which change while the cluster runs.
 *
 * <p>Users see <em>declared names</em>. Everything below the SQL binder uses <em>names</em>, each of which has one
 * meaning for the lifetime of the cluster: a column that is widened, or dropped and added again, gets a new name, and
 * so does a table whose primary key, site column or date column is widened. Data derived from a name therefore never
 * becomes wrong through a schema change. It only becomes garbage, when the name is no longer {@link #isCurrent current}.
 */
@JsonDeserialize(as = CatalogSnapshot.class)
public interface Catalog {
    /** Returns a catalog that never changes. */
    static CatalogSnapshot of(List<TableSchema> tables) {
        return new CatalogSnapshot(0, tables, List.of());
    }

    CatalogSnapshot getSnapshot();

    /** Calls the listener now and after each change, one call at a time. It must not block. */
    void subscribe(Consumer<CatalogSnapshot> listener);

    /** Returns the current tables. Two calls may return different lists, so an index is no identifier. */
    default List<TableSchema> tables() {
        return getSnapshot().tables();
    }

    /** Also finds a dropped table, so that work which began before a change can finish. */
    default Optional<TableSchema> findTable(String name) {
        return getSnapshot().findTable(name);
    }

    default TableSchema getTable(String name) {
        return findTable(name)
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name)));
    }

    /** Returns the current table that users call {@code declaredName}. */
    default Optional<TableSchema> findDeclaredTable(String declaredName) {
        return tables().stream()
                .filter(table -> table.declaredName().equals(declaredName))
                .findFirst();
    }

    default boolean isCurrent(String tableName) {
        return tables().stream().anyMatch(table -> table.name().equals(tableName));
    }

    default boolean isCurrent(String tableName, String columnName) {
        return tables().stream()
                .filter(table -> table.name().equals(tableName))
                .flatMap(table -> table.getReadableColumns().stream())
                .anyMatch(column -> column.name().equals(columnName));
    }

    /** Throws if a table or column, given by table name, has been dropped or widened. */
    default void checkCurrent(Map<String, ? extends Collection<String>> columnsByTable) {
        CatalogSnapshot catalog = getSnapshot();
        columnsByTable.forEach((table, columns) -> {
            List<String> outdated = columns.stream()
                    .filter(column -> !catalog.isCurrent(table, column))
                    .toList();
            if (!catalog.isCurrent(table) || !outdated.isEmpty()) {
                throw new CarpoolException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "catalog_version=%d lacks table \"%s\" or its columns %s"
                                .formatted(catalog.version(), table, outdated));
            }
        });
    }
}
