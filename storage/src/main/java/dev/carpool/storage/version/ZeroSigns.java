package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Keeps the sign of a floating-point zero in a hidden column. DuckDB stores a segment that holds only 0 and -0 as one
 * constant, whichever compression is asked for. The hidden value is NULL for other numbers, and for rows of format 2.
 */
public final class ZeroSigns {
    private ZeroSigns() {}

    public static boolean isFloat(ColumnSchema column) {
        return column.type().kind() == SqlType.Kind.REAL || column.type().kind() == SqlType.Kind.DOUBLE;
    }

    /** Adds the hidden columns that a stored table lacks. */
    public static void addColumns(Connection connection, String tableSql, List<ColumnSchema> columns)
            throws SQLException {
        for (ColumnSchema column : columns) {
            if (isFloat(column)) {
                Database.execute(
                        connection,
                        "ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s BOOLEAN"
                                .formatted(tableSql, getSignColumnSql(column)));
            }
        }
    }

    /** Returns a select list of a stored table's columns. */
    public static String getValuesSql(List<ColumnSchema> columns) {
        return VersionedTable.joinSql(
                columns, column -> getValueSql("", column) + " AS " + quoteIdentifier(column.name()));
    }

    /** The name stays the same when the column is widened. */
    static String getSignColumnSql(ColumnSchema column) {
        return quoteIdentifier("$sign_%d_%s".formatted(column.addedVersion(), column.declaredName()));
    }

    /** Returns the select items that store a value which is named like its column. */
    public static String getInsertedSql(ColumnSchema column) {
        String valueSql = quoteIdentifier(column.name());
        return isFloat(column)
                ? "%s, %s AS %s".formatted(valueSql, getSignSql(valueSql), getSignColumnSql(column))
                : valueSql;
    }

    /** Returns the items of a SET clause. */
    static String getAssignmentSql(ColumnSchema column, String valueSql) {
        return quoteIdentifier(column.name()) + " = " + valueSql
                + (isFloat(column) ? ", %s = %s".formatted(getSignColumnSql(column), getSignSql(valueSql)) : "");
    }

    /** Returns the value of a stored table's column. {@code prefix} is empty, or an alias and a dot. */
    static String getValueSql(String prefix, ColumnSchema column) {
        String valueSql = prefix + quoteIdentifier(column.name());
        return isFloat(column)
                ? "CASE WHEN %1$s IS NULL THEN %2$s WHEN %1$s THEN -abs(%2$s) ELSE abs(%2$s) END"
                        .formatted(prefix + getSignColumnSql(column), valueSql)
                : valueSql;
    }

    private static String getSignSql(String valueSql) {
        return "CASE WHEN %1$s = 0 THEN signbit(%1$s) END".formatted(valueSql);
    }
}
