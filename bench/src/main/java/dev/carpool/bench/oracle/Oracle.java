package dev.carpool.bench.oracle;

import dev.carpool.bench.Directories;
import dev.carpool.bench.Parallel;
import dev.carpool.bench.TableDefinition;
import dev.carpool.bench.history.RecordedChange;
import dev.carpool.core.SqlText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * The expected answers: one plain DuckDB database with the union of all sites' files, which moves forward through the
 * recorded commits. It runs each query's original text.
 */
public final class Oracle implements AutoCloseable {
    /**
     * PostgreSQL's integer division, NULL order and rounding. A quotient that is exactly halfway can be a few units in
     * the last place too small as a double, so round() first moves it away from zero by more than that.
     */
    private static final String SETUP_SQL = """
            SET GLOBAL integer_division = true;
            SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc';
            SET checkpoint_threshold = '16GiB';
            CREATE MACRO round(number, digits) AS system.main.round(CAST(number AS DOUBLE) * (1 + 2e-15), digits);
            """;
    /** Below this many rows, parallelism within a query costs more than it gains. */
    private static final long MIN_PARALLEL_ROW_COUNT = 5_000_000;

    private final Map<String, TableDefinition> tables;
    private final List<String> siteTables;
    private final Path temporaryDirectory;
    private final DuckDBConnection connection;

    /**
     * A query, and the different answers that the cluster gave for it at one version.
     *
     * @param possibleTexts the query with each possible value of its clock functions; an answer must equal one's rows
     * @param excludedSites the values of site_id whose rows the site tables omit
     */
    public record Check(
            List<String> possibleTexts, List<Integer> excludedSites, List<List<List<@Nullable String>>> answers) {
        public Check(String sql, List<List<List<@Nullable String>>> answers) {
            this(List.of(sql), List.of(), answers);
        }
    }

    /** Loads the Parquet files of dataDirectory into a database file in a new directory under scratchDirectory. */
    public Oracle(String schemaSql, Path dataDirectory, Path scratchDirectory) throws IOException, SQLException {
        tables = TableDefinition.parseAll(schemaSql);
        siteTables = tables.keySet().stream()
                .filter(table -> !Files.exists(dataDirectory.resolve("site_0").resolve(table + ".parquet")))
                .toList();
        temporaryDirectory = Files.createTempDirectory(scratchDirectory, "oracle");
        connection = DriverManager.getConnection("jdbc:duckdb:" + temporaryDirectory.resolve("oracle.duckdb"))
                .unwrap(DuckDBConnection.class);
        try {
            loadFiles(dataDirectory);
        } catch (IOException | SQLException e) {
            close();
            throw e;
        }
    }

    /** Applies the changes as if one by one, in list order. */
    public void applyChanges(List<RecordedChange> changes) throws SQLException {
        Map<TableDefinition, Map<List<@Nullable String>, RecordedChange>> lastChanges = new LinkedHashMap<>();
        for (RecordedChange change : changes) {
            TableDefinition table = Objects.requireNonNull(tables.get(change.table()), change.table());
            List<@Nullable String> key = new ArrayList<>();
            table.primaryKey().forEach(column -> key.add(change.row().get(column)));
            lastChanges.computeIfAbsent(table, _ -> new LinkedHashMap<>()).put(key, change);
        }
        execute("BEGIN");
        for (var entry : lastChanges.entrySet()) {
            applyTableChanges(entry.getKey(), entry.getValue().values());
        }
        execute("COMMIT");
    }

    /** Inserts the row of each upsert, and keeps the earlier rows with its key. */
    void addRowVersions(List<RecordedChange> changes) throws SQLException {
        for (TableDefinition table : tables.values()) {
            stageChanges(
                    table,
                    changes.stream()
                            .filter(change -> change.table().equals(table.name()))
                            .toList());
            insertStagedRows(table);
        }
    }

    /** Runs the queries in parallel, and returns for each a description of its first wrong row, if there is one. */
    public List<Optional<String>> findDifferences(List<Check> checks) throws InterruptedException {
        return Parallel.runAll(
                Runtime.getRuntime().availableProcessors(),
                checks.stream()
                        .<Callable<Optional<String>>>map(check -> () -> findDifference(check))
                        .toList());
    }

    /** Returns the query's rows after the changes that were applied so far. */
    public List<List<@Nullable Object>> queryRows(String sql) throws SQLException {
        return queryRows(sql, List.of());
    }

    private List<List<@Nullable Object>> queryRows(String sql, List<Integer> excludedSites) throws SQLException {
        try (Connection reader = connection.duplicate();
                Statement statement = reader.createStatement()) {
            for (String table : excludedSites.isEmpty() ? List.<String>of() : siteTables) {
                statement.execute("CREATE TEMP VIEW %1$s AS FROM oracle.main.%1$s WHERE site_id NOT IN %2$s"
                        .formatted(SqlText.quoteIdentifier(table), excludedSites));
            }
            ResultSet result = statement.executeQuery(sql);
            List<List<@Nullable Object>> rows = new ArrayList<>();
            while (result.next()) {
                List<@Nullable Object> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(
                            result.getMetaData().getColumnType(column) == Types.TIMESTAMP
                                    ? result.getObject(column, LocalDateTime.class)
                                    : result.getObject(column));
                }
                rows.add(row);
            }
            return rows;
        }
    }

    @Override
    public void close() throws IOException, SQLException {
        try {
            execute("PRAGMA disable_checkpoint_on_shutdown");
        } finally {
            connection.close();
            Directories.deleteRecursively(temporaryDirectory);
        }
    }

    private Optional<String> findDifference(Check check) {
        try {
            List<List<List<@Nullable String>>> unmatchedAnswers = new ArrayList<>(check.answers());
            List<List<@Nullable Object>> expectedRows = List.of();
            for (String sql : check.possibleTexts()) {
                List<List<@Nullable Object>> rows = queryRows(sql, check.excludedSites());
                unmatchedAnswers.removeIf(
                        answer -> RowComparator.findDifference(rows, answer).isEmpty());
                if (unmatchedAnswers.isEmpty()) {
                    return Optional.empty();
                }
                expectedRows = rows;
            }
            int textCount = check.possibleTexts().size();
            return RowComparator.findDifference(expectedRows, unmatchedAnswers.getFirst())
                    .map(difference -> textCount == 1
                            ? difference
                            : "none of %d possible clock values gives the answer; with the last, %s"
                                    .formatted(textCount, difference));
        } catch (SQLException e) {
            return Optional.of("the oracle cannot run the query: " + e.getMessage());
        }
    }

    private void loadFiles(Path dataDirectory) throws IOException, SQLException {
        long rowCount = 0;
        for (TableDefinition table : tables.values()) {
            execute(table.toCreateSql());
            List<String> files;
            try (Stream<Path> sites = Files.list(dataDirectory)) {
                files = sites.map(site -> site.resolve(table.name() + ".parquet"))
                        .filter(Files::exists)
                        .map(file -> SqlText.quoteLiteral(file.toString()))
                        .sorted()
                        .toList();
            }
            if (!files.isEmpty()) {
                try (Statement statement = connection.createStatement()) {
                    rowCount += statement.executeLargeUpdate("INSERT INTO %s BY NAME FROM read_parquet([%s])"
                            .formatted(SqlText.quoteIdentifier(table.name()), String.join(", ", files)));
                }
            }
        }
        execute(SETUP_SQL);
        if (rowCount < MIN_PARALLEL_ROW_COUNT) {
            execute("SET threads = 1");
        }
        // The SQL in a history is input, and must not read or write files.
        execute("SET enable_external_access = false");
    }

    private void stageChanges(TableDefinition table, Collection<RecordedChange> changes) throws SQLException {
        execute(table.columnNames().stream()
                .map(column -> SqlText.quoteIdentifier(column) + " VARCHAR")
                .collect(Collectors.joining(", ", "CREATE TEMP TABLE changes (", ", change_operation VARCHAR)")));
        try (DuckDBAppender appender = connection.createAppender("temp", "main", "changes")) {
            for (RecordedChange change : changes) {
                appender.beginRow();
                for (String column : table.columnNames()) {
                    appender.append(change.row().get(column));
                }
                appender.append(change.operation()).endRow();
            }
        }
    }

    private void applyTableChanges(TableDefinition table, Collection<RecordedChange> changes) throws SQLException {
        stageChanges(table, changes);
        String keyMatch = table.primaryKey().stream()
                .map(column -> "t.%1$s = CAST(c.%1$s AS %2$s)"
                        .formatted(
                                SqlText.quoteIdentifier(column),
                                table.columnTypes().get(table.columnNames().indexOf(column))))
                .collect(Collectors.joining(" AND "));
        execute("DELETE FROM %s t USING changes c WHERE %s".formatted(SqlText.quoteIdentifier(table.name()), keyMatch));
        insertStagedRows(table);
    }

    private void insertStagedRows(TableDefinition table) throws SQLException {
        execute("INSERT INTO %s SELECT * EXCLUDE (change_operation) FROM changes WHERE change_operation = '%s'"
                .formatted(SqlText.quoteIdentifier(table.name()), RecordedChange.UPSERT));
        execute("DROP TABLE changes");
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
