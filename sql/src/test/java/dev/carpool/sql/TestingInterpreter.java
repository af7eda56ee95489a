package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.sql.interpret.InterpretedQuery;
import dev.carpool.sql.interpret.Rows;
import dev.carpool.storage.ChunkIo;
import dev.carpool.transport.codec.ColumnBatch;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Checks the interpreter against DuckDB on every residual that a test runs. */
public final class TestingInterpreter {
    private TestingInterpreter() {}

    /** A table of a residual. {@code relationSql} is valid after FROM. */
    public record Table(String relationSql, List<Column> columns) {}

    /** Returns the texts of the current row. */
    public static List<String> readValues(ResultSet row) throws SQLException {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
            values.add(row.getString(column));
        }
        return values;
    }

    /** Returns the reference tables of a query. {@code tableSql} gives the relation of each. */
    public static Map<String, Table> getReferenceTables(
            CompiledQuery query, Catalog catalog, UnaryOperator<String> tableSql) {
        Map<String, Table> tables = new HashMap<>();
        query.referenceColumns()
                .forEach((table, names) -> tables.put(
                        table,
                        new Table(
                                tableSql.apply(table),
                                catalog.getTable(table).columns().stream()
                                        .filter(column -> names.contains(column.name()))
                                        .map(column -> new Column(column.name(), column.type()))
                                        .toList())));
        return tables;
    }

    /**
     * Returns the rows of {@code duckDbRun}, or throws its error. If the interpreter accepts sql, it must give the same
     * SQLSTATE or the same rows, and their order too if sql ends in ORDER BY.
     */
    public static List<List<String>> runBoth(
            Connection connection, String sql, Map<String, Table> tables, Supplier<List<List<String>>> duckDbRun) {
        Optional<?> interpreted = interpret(connection, sql, tables);
        List<List<String>> rows;
        try {
            rows = duckDbRun.get();
        } catch (CarpoolException e) {
            interpreted.ifPresent(actual -> assertThat(actual).as(sql).isEqualTo(e.getCode()));
            throw e;
        }
        interpreted.ifPresent(actual -> assertThat(actual).as(sql).isEqualTo(toComparableRows(sql, rows)));
        return rows;
    }

    private static Optional<?> interpret(Connection connection, String sql, Map<String, Table> tables) {
        Map<String, List<Column>> columns = new HashMap<>();
        tables.forEach((name, table) -> columns.put(name, table.columns));
        return InterpretedQuery.planQuery(sql, columns).flatMap(query -> {
            Map<String, Rows> rowsByTable = new HashMap<>();
            tables.forEach((name, table) -> rowsByTable.put(name, exportRows(connection, table)));
            try {
                return query.execute(rowsByTable).<Object>map(rows -> toComparableRows(sql, rows));
            } catch (CarpoolException e) {
                return Optional.of(e.getCode());
            }
        });
    }

    private static List<List<String>> toComparableRows(String sql, List<List<String>> rows) {
        return sql.endsWith(" NULLS FIRST") || sql.endsWith(" NULLS LAST")
                ? rows
                : rows.stream().sorted(Comparator.comparing(Json::toText)).toList();
    }

    private static Rows exportRows(Connection connection, Table table) {
        List<SqlType> types = table.columns.stream().map(Column::type).toList();
        String names = table.columns.stream()
                .map(column -> SqlText.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", "));
        List<ColumnBatch> batches = new ArrayList<>();
        try {
            ChunkIo.exportBatches(connection, "SELECT " + names + " FROM " + table.relationSql, types, batches::add);
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
        return Rows.decode(types, batches);
    }
}
