package dev.carpool.sql.bind;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.sql.TestingInterpreter;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.sql.value.Types;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The same fixture in PostgreSQL and in DuckDB, where all tables are reference tables. */
final class TestingEngines implements AutoCloseable {
    private static final Pattern ALTERNATIVES = Pattern.compile("\\{\\{(.*?)}}(?!})");

    private final TestingPostgres postgres = TestingPostgres.start();
    private final Connection connection = postgres.connect();
    private final Database database = Database.openInMemory();
    private final Catalog catalog;

    /** An answer as text: a header of names and types and then the rows, or else only the SQLSTATE. */
    record Outcome(List<String> lines, String errorMessage) {
        boolean isError() {
            return !errorMessage.isEmpty();
        }
    }

    TestingEngines(String fixtureName) throws SQLException {
        catalog = loadCatalog(fixtureName);
        String fixture = readResource(fixtureName);
        Database.execute(connection, fixture);
        database.run(PostgresFunctions::install);
        database.execute(fixture);
    }

    static Catalog loadCatalog(String fixtureName) {
        List<MatchResult> tables = Pattern.compile("CREATE TABLE (\\w+)[^;]*;")
                .matcher(readResource(fixtureName))
                .results()
                .toList();
        return SchemaParser.parse(
                tables.stream().map(MatchResult::group).collect(Collectors.joining("\n")),
                tables.stream().map(table -> table.group(1)).collect(Collectors.toSet()),
                new Settings(Map.of()));
    }

    static String readResource(String name) {
        try (InputStream input = TestingEngines.class.getResourceAsStream(name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the lines of a file of cases, without comments. */
    static Stream<String> readCases(String name) {
        return readResource(name).lines().filter(line -> !line.startsWith("--"));
    }

    /** Returns the text with each combination of its alternatives. */
    static List<String> expandAlternatives(String text) {
        Matcher matcher = ALTERNATIVES.matcher(text);
        if (!matcher.find()) {
            return List.of(text);
        }
        return Arrays.stream(matcher.group(1).split(";", -1))
                .flatMap(choice ->
                        expandAlternatives(text.substring(0, matcher.start()) + choice + text.substring(matcher.end()))
                                .stream())
                .toList();
    }

    Catalog getCatalog() {
        return catalog;
    }

    Outcome runInPostgres(String sql, String timeZone) {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute("SET TimeZone = " + SqlText.quoteLiteral(timeZone));
            try (ResultSet rows = statement.executeQuery(sql)) {
                ResultSetMetaData metadata = rows.getMetaData();
                List<String> header = new ArrayList<>();
                for (int column = 1; column <= metadata.getColumnCount(); column++) {
                    header.add(metadata.getColumnLabel(column) + " "
                            + metadata.getColumnTypeName(column).replaceFirst("^_(.*)", "$1[]"));
                }
                List<String> lines = new ArrayList<>(List.of(header.toString()));
                while (rows.next()) {
                    lines.add(formatValues(TestingInterpreter.readValues(rows)));
                }
                return new Outcome(lines, "");
            }
        } catch (SQLException exception) {
            return new Outcome(List.of(exception.getSQLState()), exception.getMessage());
        }
    }

    List<String> getPostgresParameterTypes(String sql) throws SQLException {
        Database.execute(connection, "DEALLOCATE ALL; PREPARE described AS " + sql);
        return runInPostgres(
                        "SELECT typname FROM pg_prepared_statements, unnest(parameter_types) WITH ORDINALITY p(oid, n)"
                                + " JOIN pg_type t ON t.oid = p.oid WHERE name = 'described' ORDER BY n",
                        "UTC")
                .lines()
                .stream()
                .skip(1)
                .toList();
    }

    Outcome runInDuckDb(String sql, QueryContext context) {
        try {
            CompiledQuery query = new SqlCompiler(catalog).compile(sql, context);
            List<String> header = query.columns().stream()
                    .map(column -> column.name() + " " + Types.getName(column.type()))
                    .toList();
            List<String> lines = new ArrayList<>(List.of(header.toString()));
            String residualSql = query.residualSql().replace(CompiledQuery.SNAPSHOT_VERSION_TOKEN, "0");
            database.call(duckDb -> TestingInterpreter.runBoth(
                            duckDb,
                            residualSql,
                            TestingInterpreter.getReferenceTables(query, catalog, SqlText::quoteIdentifier),
                            () -> database.query(residualSql, TestingInterpreter::readValues)))
                    .forEach(values -> lines.add(formatValues(values)));
            return new Outcome(lines, "");
        } catch (CarpoolException exception) {
            return new Outcome(List.of(exception.getCode().getSqlState()), exception.getMessage());
        }
    }

    private static String formatValues(List<String> values) {
        return values.stream()
                .map(value -> Objects.requireNonNullElse(value, "<null>"))
                .collect(Collectors.joining(" | "));
    }

    @Override
    public void close() throws SQLException {
        database.close();
        connection.close();
        postgres.close();
    }
}
