package dev.carpool.core.catalog;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of the user's schema.
 *
 * @param name never reused; see {@link Catalog}. Its primary key, site column and date column never change.
 * @param columns the current columns
 * @param primaryKey column names; empty if none is declared
 * @param siteColumn the column that holds the site id; null for a reference table
 * @param declaredName the name in the schema file, in users' SQL and at the sources
 * @param droppedColumns every column that the table had in an earlier catalog version, and lacks now
 * @param namespace the PostgreSQL schema that the schema file qualifies the name with; null if it is unqualified
 * @param addedVersion the catalog version that added the table
 * @param dateKey if there is no NOT NULL date: the integer or nullable date column that is the date column, or the timestamp
 *     whose day is. See {@link DateKeys}.
 */
public record TableSchema(
        String name,
        List<ColumnSchema> columns,
        List<String> primaryKey,
        @Nullable String siteColumn,
        String declaredName,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<ColumnSchema> droppedColumns,
        @Nullable String namespace,
        long addedVersion,
        @Nullable String dateKey) {
    /**
     * The name of the date column of a table whose dateKey is a timestamp. It has that timestamp's day, in UTC for a
     * timestamptz. Users do not see it, and sources do not have it: a site computes it as it reads its store.
     */
    public static final String HIDDEN_DATE = "$date";

    public TableSchema {
        List<ColumnSchema> givenColumns = columns;
        columns = SchemaNames.truncateNames(
                columns, droppedColumns, ColumnSchema::declaredName, ColumnSchema::withDeclaredName);
        primaryKey = List.copyOf(primaryKey);
        // Version 1 of node.json has no declared_name.
        declaredName = Objects.requireNonNullElse(declaredName, name);
        droppedColumns = SchemaNames.truncateNames(
                droppedColumns, givenColumns, ColumnSchema::declaredName, ColumnSchema::withDeclaredName);
    }

    public TableSchema(String name, List<ColumnSchema> columns, List<String> primaryKey, @Nullable String siteColumn) {
        this(name, columns, primaryKey, siteColumn, name, List.of(), null, 0, null);
    }

    public TableSchema withNamespace(@Nullable String newNamespace) {
        return new TableSchema(
                name,
                columns,
                primaryKey,
                siteColumn,
                declaredName,
                droppedColumns,
                newNamespace,
                addedVersion,
                dateKey);
    }

    public TableSchema withColumns(List<ColumnSchema> newColumns) {
        return new TableSchema(
                name,
                newColumns,
                primaryKey,
                siteColumn,
                declaredName,
                droppedColumns,
                namespace,
                addedVersion,
                dateKey);
    }

    TableSchema withName(String newName) {
        return new TableSchema(
                newName,
                columns,
                primaryKey,
                siteColumn,
                declaredName,
                droppedColumns,
                namespace,
                addedVersion,
                dateKey);
    }

    TableSchema withDeclaredName(String newName) {
        return new TableSchema(
                name, columns, primaryKey, siteColumn, newName, droppedColumns, namespace, addedVersion, dateKey);
    }

    public TableSchema withDateKey(@Nullable String newDateKey) {
        return new TableSchema(
                name,
                columns,
                primaryKey,
                siteColumn,
                declaredName,
                droppedColumns,
                namespace,
                addedVersion,
                newDateKey);
    }

    /** Returns whether two versions of a table hold the same rows: it was not dropped between them. */
    public boolean isSameTable(TableSchema other) {
        return addedVersion == other.addedVersion
                && (declaredName.equals(other.declaredName) || SchemaNames.isSameLongName(name, other.name));
    }

    /** Returns the forms that a current column has had, from its addition through each widening. */
    public List<ColumnSchema> getColumnVersions(ColumnSchema column) {
        return Stream.concat(droppedColumns.stream().filter(column::isSameColumn), Stream.of(column))
                .toList();
    }

    public boolean isReference() {
        return siteColumn == null;
    }

    /** Also finds a dropped column, so that work which began before a change can finish. */
    public Optional<ColumnSchema> findColumn(String columnName) {
        if (columnName.equals(HIDDEN_DATE)) {
            return findHiddenDate();
        }
        for (ColumnSchema column : columns) {
            if (column.name().equals(columnName)) {
                return Optional.of(column);
            }
        }
        return droppedColumns.stream()
                .filter(column -> column.name().equals(columnName))
                .findFirst();
    }

    /** Returns the current column that users call {@code declaredColumnName}. */
    public Optional<ColumnSchema> findDeclaredColumn(String declaredColumnName) {
        return columns.stream()
                .filter(column -> column.declaredName().equals(declaredColumnName))
                .findFirst();
    }

    public ColumnSchema getColumn(String columnName) {
        return findColumn(columnName)
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "column \"%s\" of relation \"%s\" does not exist".formatted(columnName, name)));
    }

    /**
     * Returns the column by which transfers of a site table are partitioned: the first NOT NULL date column that it was
     * created with, or else its date key, or else its hidden date.
     */
    public Optional<ColumnSchema> findDateColumn() {
        return findDateSource().map(column -> column.type().isTimestamp() ? createHiddenDate(column) : column);
    }

    /** Returns the timestamp from which the hidden date is computed. */
    public Optional<ColumnSchema> findDateTimestamp() {
        return dateKey == null
                ? Optional.empty()
                : findDateSource().filter(column -> column.type().isTimestamp());
    }

    /** Returns the columns that definitions can read, and hubs can hold: the current ones, and any hidden date. */
    public List<ColumnSchema> getReadableColumns() {
        return findHiddenDate()
                .map(date -> Stream.concat(columns.stream(), Stream.of(date)).toList())
                .orElse(columns);
    }

    private Optional<ColumnSchema> findHiddenDate() {
        return findDateTimestamp().map(TableSchema::createHiddenDate);
    }

    private static ColumnSchema createHiddenDate(ColumnSchema timestamp) {
        return new ColumnSchema(HIDDEN_DATE, SqlType.DATE, timestamp.isNullable());
    }

    /** Returns the one of {@link #columns} that is the date column, or from which that is computed. */
    public Optional<ColumnSchema> findDateSource() {
        return columns.stream()
                .filter(column -> !isReference() && column.addedVersion() == 0)
                .filter(column -> dateKey == null
                        ? !column.isNullable() && column.type().equals(SqlType.DATE)
                        : column.name().equals(dateKey))
                .findFirst();
    }
}
