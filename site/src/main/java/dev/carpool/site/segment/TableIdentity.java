package dev.carpool.site.segment;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What must be equal for segments to hold a store's rows. Within an incarnation, only commits change the values of a
 * column that has been readable, and the names of tables and columns are never reused.
 *
 * @param columns those that have been readable, without the site column and those with large values
 */
record TableIdentity(
        long incarnation,
        String table,
        List<Column> columns,
        @Nullable String dateName) {
    /**
     * Returns nothing for a table whose rows the store lacks.
     *
     * @param states must have been read after the incarnation, since a refill changes both
     */
    static Optional<TableIdentity> find(
            long incarnation, TableSchema table, ColumnStates states, Predicate<ColumnSchema> hasLargeValues) {
        Predicate<String> isFilled =
                name -> states.getState(table.name(), name).firstVersion() != ColumnStates.NO_VERSION;
        List<Column> columns = table.getReadableColumns().stream()
                .filter(column -> !column.name().equals(table.siteColumn()) && isFilled.test(column.name()))
                .filter(hasLargeValues.negate())
                .map(column -> new Column(column.name(), column.type()))
                .toList();
        String dateName = table.findDateColumn().map(ColumnSchema::name).orElse(null);
        boolean hasDate = table.findDateSource().map(ColumnSchema::name).stream()
                .allMatch(name -> columns.stream().map(Column::name).anyMatch(name::equals));
        return Optional.of(new TableIdentity(incarnation, table.name(), columns, dateName))
                .filter(_ -> !table.isReference() && isFilled.test(ColumnStates.ROWS) && !columns.isEmpty() && hasDate);
    }

    List<String> getColumnNames() {
        return columns.stream().map(Column::name).toList();
    }
}
