package dev.carpool.bench;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A table's columns and primary key, as DuckDB reads them from the schema. */
public record TableDefinition(
        String name, List<String> columnNames, List<String> columnTypes, List<String> primaryKey) {
    private static final String TABLES_SQL = """
            SELECT table_name, list(column_name ORDER BY column_index), list(data_type ORDER BY column_index),
                   any_value(constraint_column_names)
            FROM duckdb_columns() JOIN duckdb_constraints() USING (table_name)
            WHERE constraint_type = 'PRIMARY KEY'
            GROUP BY table_name
            """;

    /** Returns the tables of the CREATE TABLE statements by name. */
    public static Map<String, TableDefinition> parseAll(String schemaSql) {
        Map<String, TableDefinition> tables = new TreeMap<>();
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute(schemaSql);
            try (ResultSet rows = statement.executeQuery(TABLES_SQL)) {
                while (rows.next()) {
                    String name = rows.getString(1);
                    tables.put(
                            name, new TableDefinition(name, readList(rows, 2), readList(rows, 3), readList(rows, 4)));
                }
            }
        } catch (SQLException e) {
            throw new CarpoolException(ErrorCode.SYNTAX_ERROR, "Invalid schema: " + e.getMessage(), e);
        }
        return tables;
    }

    /** The table without constraints, whose indexes would slow down bulk loads. */
    public String toCreateSql() {
        return IntStream.range(0, columnNames.size())
                .mapToObj(index -> SqlText.quoteIdentifier(columnNames.get(index)) + " " + columnTypes.get(index))
                .collect(Collectors.joining(", ", "CREATE TABLE " + SqlText.quoteIdentifier(name) + " (", ")"));
    }

    private static List<String> readList(ResultSet rows, int columnIndex) throws SQLException {
        return Arrays.stream((Object[]) rows.getArray(columnIndex).getArray())
                .map(String.class::cast)
                .toList();
    }
}
