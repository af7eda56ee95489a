package dev.carpool.core.catalog;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A table of the user's schema.
 *
 * @param primaryKey column names; empty if none is declared
 * @param siteColumn the column that holds the site id; null for a reference table
 */
public record TableSchema(
        String name,
        List<ColumnSchema> columns,
        List<String> primaryKey,
        @Nullable String siteColumn) {
    public TableSchema {
        columns = List.copyOf(columns);
        primaryKey = List.copyOf(primaryKey);
    }

    public boolean isReference() {
        return siteColumn == null;
    }

    public Optional<ColumnSchema> findColumn(String columnName) {
        return columns.stream()
                .filter(column -> column.name().equals(columnName))
                .findFirst();
    }

    public ColumnSchema getColumn(String columnName) {
        return findColumn(columnName)
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "column \"%s\" of relation \"%s\" does not exist".formatted(columnName, name)));
    }

    /** Returns the column by which transfers of a site table are partitioned: its first NOT NULL date column. */
    public Optional<ColumnSchema> findDateColumn() {
        return columns.stream()
                .filter(column ->
                        !isReference() && !column.isNullable() && column.type().equals(SqlType.DATE))
                .findFirst();
    }
}
