package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateBound;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.KeySet;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.Reduction;
import dev.carpool.core.query.TimestampBounds;
import dev.carpool.core.query.TimestampDays;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.Database;
import dev.carpool.storage.DuckDbErrors;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.postgresql.PGConnection;

/**
 * The same rows in PostgreSQL, the oracle, and in DuckDB, where each fragment runs once per site. A fragment and a
 * residual can read only the rows and columns that they are entitled to.
 */
public final class TestingDatabases implements AutoCloseable {
    public static final QueryContext CONTEXT = new QueryContext(1_780_000_000_000_000L, "UTC", List.of());

    private final TestingPostgres server = TestingPostgres.start();
    private final Database database = Database.open(new Database.Options(null, 2, 2048, null));
    private final Connection postgres;
    private final DuckDBConnection duckDb = database.openConnection();
    private final Catalog catalog;
    private final SqlCompiler compiler;
    private final String schemaSql;
    private final Map<String, String> settings;
    private final int siteCount;

    /** The sites have the ids 1 to siteCount. */
    public TestingDatabases(String schemaSql, Set<String> referenceTables, Map<String, String> settings, int siteCount)
            throws SQLException {
        this.catalog = SchemaParser.parse(schemaSql, referenceTables, new Settings(settings));
        this.schemaSql = schemaSql;
        this.settings = settings;
        this.compiler = new SqlCompiler(catalog);
        this.siteCount = siteCount;
        this.postgres = connectToPostgres();
        Database.execute(postgres, schemaSql);
        PostgresFunctions.install(duckDb);
        Database.execute(duckDb, "CREATE SCHEMA stored");
        for (TableSchema table : catalog.tables()) {
            String columns = table.columns().stream()
                    .map(column -> SqlText.quoteIdentifier(column.name()) + " "
                            + column.type().getDuckDbType())
                    .collect(Collectors.joining(", "));
            Database.execute(
                    duckDb, "CREATE TABLE stored.%s (%s)".formatted(SqlText.quoteIdentifier(table.name()), columns));
        }
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public String getSchemaSql() {
        return schemaSql;
    }

    public Map<String, String> getSettings() {
        return settings;
    }

    public int getSiteCount() {
        return siteCount;
    }

    public Connection connectToPostgres() throws SQLException {
        Connection connection = server.connect();
        Database.execute(connection, "SET TimeZone = 'UTC'");
        return connection;
    }

    /** Each value is inserted as its string form. */
    public void insert(String table, List<? extends List<?>> rows) throws IOException, SQLException {
        String csv = rows.stream()
                .map(row -> row.stream()
                        .map(value -> value == null ? "" : SqlText.quoteIdentifier(value.toString()))
                        .collect(Collectors.joining(",", "", "\n")))
                .collect(Collectors.joining());
        postgres.unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + table + " FROM STDIN (FORMAT csv)", new StringReader(csv));
        executeOnPostgres("ANALYZE " + table);
        Path file = Files.writeString(Files.createTempFile("carpool", ".csv"), csv);
        try {
            Database.execute(
                    duckDb,
                    "COPY stored.%s FROM %s (HEADER false, AUTO_DETECT false)"
                            .formatted(table, SqlText.quoteLiteral(file.toString())));
        } finally {
            Files.delete(file);
        }
    }

    public void executeOnPostgres(String sql) throws SQLException {
        Database.execute(postgres, sql);
    }

    public CompiledQuery compile(String sql) {
        return compiler.compile(sql, CONTEXT);
    }

    /** Asserts equal rows, text for text, and in the same order if the statement's last clause orders them. */
    public CompiledQuery assertSameRows(String sql) {
        return assertSameRows(sql, CONTEXT);
    }

    /** The caller sets PostgreSQL's time zone to that of the context. */
    public CompiledQuery assertSameRows(String sql, QueryContext context) {
        CompiledQuery query = compiler.compile(sql, context);
        List<String> expected = queryPostgres(sql);
        List<String> actual = execute(query);
        assertThat(sortUnlessOrdered(sql, actual))
                .as("%s%n%s%n%s", sql, describe(query), query.residualSql())
                .isEqualTo(sortUnlessOrdered(sql, expected));
        if (query.partitioning() != null) {
            assertThat(sortUnlessOrdered(sql, executePartitioned(query.partitioning(), query)))
                    .as("%s%n%s", sql, query.partitioning())
                    .isEqualTo(sortUnlessOrdered(sql, expected));
        }
        assertSameReducedRows(sql, query, expected);
        CompiledQuery split = applyDays(query);
        if (!split.equals(query)) {
            assertThat(sortUnlessOrdered(sql, execute(split)))
                    .as("%s%n%s", sql, describe(split))
                    .isEqualTo(sortUnlessOrdered(sql, expected));
            assertSameReducedRows(sql, split, expected);
        }
        return query;
    }

    /** Runs the day queries of a query, and returns it with the dates that they select. */
    public CompiledQuery applyDays(CompiledQuery query) {
        CompiledQuery result = query;
        while (!result.timestampBounds().isEmpty()) {
            CompiledQuery dayQuery = result.timestampBounds().getFirst().dayQuery();
            result = TimestampBounds.applyDays(
                    result,
                    dayQuery,
                    TimestampDays.parse(executeQuery(dayQuery)).orElseThrow());
        }
        return result;
    }

    private void assertSameReducedRows(String sql, CompiledQuery query, List<String> expected) {
        CompiledQuery combined = query;
        for (Reduction reduction : query.reductions()) {
            List<KeySet> keySets = Stream.of(IntRanges.ALL, IntRanges.of(2), IntRanges.of(1, 3), IntRanges.EMPTY)
                    .limit(reduction.basis() instanceof Reduction.TopN ? Long.MAX_VALUE : 1)
                    .map(rankedSites -> findKeys(reduction, rankedSites))
                    .toList();
            // Some key sets are applied as lists, and some as ranges.
            int maxListSize = sql.length() % 2 * KeySet.MAX_SIZE;
            combined = reduction.restrictQuery(combined, keySets.getFirst(), maxListSize);
            for (CompiledQuery reduced : Stream.concat(
                            keySets.stream().map(keys -> reduction.restrictQuery(query, keys, maxListSize)),
                            Stream.of(combined))
                    .distinct()
                    .toList()) {
                assertThat(sortUnlessOrdered(sql, execute(reduced)))
                        .as(
                                "%s%n%s%n%s",
                                sql, describe(reduced), reduction.keyQuery().residualSql())
                        .isEqualTo(sortUnlessOrdered(sql, expected));
            }
        }
    }

    /** Reads the fragments that {@link #execute} has left, in three partitions. */
    private List<String> executePartitioned(PartitionedResidual residual, CompiledQuery query) {
        String referencesSql = toWithSql(query.referenceColumns(), table -> toTableSql(table, 0));
        try {
            int resultIndex = query.getInputCount();
            for (PartitionedResidual.Step step : residual.steps()) {
                String resultsSql = IntStream.range(0, 3)
                        .mapToObj(partition -> "(%sSELECT * FROM (%s))"
                                .formatted(referencesSql, toPartitionSql(step, query, partition)))
                        .collect(Collectors.joining(" UNION ALL "));
                Database.execute(
                        duckDb,
                        "CREATE OR REPLACE TABLE %s AS FROM (%s) AS t(%s)"
                                .formatted(
                                        SqlText.quoteIdentifier(CompiledQuery.getFragmentName(resultIndex++)),
                                        resultsSql,
                                        step.columns().stream()
                                                .map(Column::name)
                                                .collect(Collectors.joining(", "))));
            }
            return runResidual(query, residual.finalSql(), residual.steps()).stream()
                    .map(List::toString)
                    .toList();
        } catch (SQLException exception) {
            throw DuckDbErrors.translate(exception);
        }
    }

    private static String toPartitionSql(PartitionedResidual.Step step, CompiledQuery query, int partition) {
        List<String> inputs = new ArrayList<>();
        for (PartitionedResidual.Input input : step.inputs()) {
            String keysSql = toKeysSql(query, input);
            // Like a hub, it drops the aggregate rows whose key a required input lacks.
            String filterSql = step.inputs().stream()
                    .filter(other -> other.isRequired() && !keysSql.isEmpty())
                    .map(other -> " AND hash(%s) IN (SELECT hash(%s) FROM main.%s)"
                            .formatted(
                                    keysSql,
                                    toKeysSql(query, other),
                                    SqlText.quoteIdentifier(CompiledQuery.getFragmentName(other.fragmentIndex()))))
                    .collect(Collectors.joining());
            inputs.add("%s AS (FROM main.%s WHERE hash(%s) %% 3 = %d%s)"
                    .formatted(
                            SqlText.quoteIdentifier(CompiledQuery.getFragmentName(inputs.size())),
                            SqlText.quoteIdentifier(CompiledQuery.getFragmentName(input.fragmentIndex())),
                            keysSql.isEmpty() ? "rowid" : keysSql,
                            partition,
                            filterSql));
        }
        return "WITH " + String.join(", ", inputs) + " " + step.sql();
    }

    private static String toKeysSql(CompiledQuery query, PartitionedResidual.Input input) {
        List<Column> columns = AggregateRows.getColumns(
                query.fragments().get(input.fragmentIndex()).definition());
        return input.keyIndexes().stream()
                .map(index -> "CAST(" + columns.get(index).name() + " AS VARCHAR)")
                .collect(Collectors.joining(", "));
    }

    public KeySet findKeys(Reduction reduction) {
        return findKeys(reduction, IntRanges.ALL);
    }

    public KeySet findKeys(Reduction reduction, IntRanges rankedSites) {
        return KeySet.parse(executeQuery(applyDays(reduction.createKeyQuery(rankedSites))), reduction.hasRanges());
    }

    /** Returns rows in a comparable order: unchanged if the last clause of sql orders them, and else sorted. */
    public static List<String> sortUnlessOrdered(String sql, List<String> rows) {
        return sql.matches("(?s).*ORDER BY (?:[^()]|\\([^()]*\\))*")
                ? rows
                : rows.stream().sorted().toList();
    }

    /** Throws a {@link CarpoolException} whose cause has PostgreSQL's SQLSTATE. */
    public List<String> queryPostgres(String sql) {
        try {
            return queryRows(postgres, sql);
        } catch (SQLException exception) {
            throw new CarpoolException(ErrorCode.INTERNAL_ERROR, "PostgreSQL rejects " + sql, exception);
        }
    }

    public List<String> execute(CompiledQuery query) {
        return executeQuery(query).stream().map(List::toString).toList();
    }

    private List<List<String>> executeQuery(CompiledQuery query) {
        try {
            for (int index = 0; index < query.getInputCount(); index++) {
                int inputIndex = index;
                String aggregateRows = IntStream.range(0, query.fragments().size())
                        .filter(fragmentIndex -> query.getInputIndex(fragmentIndex) == inputIndex)
                        .mapToObj(query.fragments()::get)
                        .flatMap(fragment -> IntStream.rangeClosed(1, siteCount)
                                .mapToObj(site -> "(" + toSiteSql(fragment, site) + ")"))
                        .collect(Collectors.joining(" UNION ALL "));
                Database.execute(
                        duckDb,
                        "CREATE OR REPLACE TABLE %s AS SELECT * FROM (%s) WHERE row_count > 0"
                                .formatted(
                                        SqlText.quoteIdentifier(CompiledQuery.getFragmentName(index)), aggregateRows));
            }
            assertThat(query.referenceColumns().keySet())
                    .allMatch(table -> catalog.getTable(table).isReference());
            return runResidual(query, query.residualSql(), List.of());
        } catch (SQLException exception) {
            throw DuckDbErrors.translate(exception);
        }
    }

    /** Runs sql in DuckDB and in the interpreter, on the tables of the query's fragments and of steps. */
    private List<List<String>> runResidual(CompiledQuery query, String sql, List<PartitionedResidual.Step> steps) {
        Map<String, TestingInterpreter.Table> tables =
                TestingInterpreter.getReferenceTables(query, catalog, table -> toTableSql(table, 0));
        List<List<Column>> inputs = Stream.concat(
                        query.fragments().stream()
                                .limit(query.getInputCount())
                                .map(fragment -> AggregateRows.getColumns(fragment.definition())),
                        steps.stream().map(PartitionedResidual.Step::columns))
                .toList();
        for (int index = 0; index < inputs.size(); index++) {
            String name = CompiledQuery.getFragmentName(index);
            tables.put(name, new TestingInterpreter.Table(SqlText.quoteIdentifier(name), inputs.get(index)));
        }
        return TestingInterpreter.runBoth(duckDb, sql, tables, () -> {
            try {
                return queryValues(duckDb, toWithSql(query.referenceColumns(), table -> toTableSql(table, 0)) + sql);
            } catch (SQLException exception) {
                throw DuckDbErrors.translate(exception);
            }
        });
    }

    /** Returns one line per fragment that has dates, with the types of literals and the quotes left out. */
    public static String describe(CompiledQuery query) {
        return query.fragments().stream()
                .filter(fragment -> !fragment.dates().isEmpty())
                .map(TestingDatabases::describe)
                .collect(Collectors.joining("\n"));
    }

    @Override
    public void close() throws SQLException {
        postgres.close();
        duckDb.close();
        database.close();
        server.close();
    }

    private String toSiteSql(Fragment fragment, int site) {
        AggregateDefinition definition = fragment.definition();
        assertThat(definition.streamExpressions()).noneMatch(Expressions::canFail);
        String rows = switch (definition.source()) {
            case Source.Derived derived ->
                "(" + toWithSql(derived.inputs(), table -> toDatedRowsSql(fragment, table, site)) + derived.sql() + ")";
            case Source.Table(String name) -> toDatedRowsSql(fragment, name, site);
        };
        LookupJoins joins = new LookupJoins(catalog, table -> toTableSql(table, site));
        String condition = joins.toConjunctionSql(fragment.siteFilter()) + " AND "
                + !fragment.dates().isEmpty();
        String labelled = "(SELECT *, %d AS %s FROM %s)"
                .formatted(site, SqlText.quoteIdentifier(AggregateRows.SITE.name()), rows);
        String input = "(SELECT i.*" + joins.getFromSql(labelled) + " WHERE " + condition + ")";
        return Rollup.fromRows(definition, null).toSql(input, catalog, table -> toTableSql(table, site));
    }

    private String toDatedRowsSql(Fragment fragment, String table, int site) {
        ColumnSchema date = catalog.getTable(table).findDateColumn().orElse(null);
        if (date == null || !fragment.definition().source().findDatedTable().equals(Optional.of(table))) {
            return toTableSql(table, site);
        }
        LookupJoins joins = new LookupJoins(catalog, name -> toTableSql(name, site));
        String condition = joins.toConjunctionSql(fragment.dateFilter().stream()
                .filter(conjunct -> DateBound.fromConjunct(conjunct).isEmpty())
                .toList());
        return "(SELECT i.*%s WHERE %s AND %s)"
                .formatted(
                        joins.getFromSql(toTableSql(table, site)), condition, toDatesSql(date, resolveDates(fragment)));
    }

    private static String toDatesSql(ColumnSchema column, IntRanges dates) {
        String dateSql = "least(coalesce(i.%s%s, %d), %d)"
                .formatted(
                        SqlText.quoteIdentifier(column.name()),
                        column.type().isInteger() ? "" : " - DATE '1970-01-01'",
                        Integer.MIN_VALUE,
                        Integer.MAX_VALUE - 1);
        return dates.isEmpty()
                ? "false"
                : IntStream.range(0, dates.getRangeCount())
                        .mapToObj(index -> "%s BETWEEN %d AND %d"
                                .formatted(dateSql, dates.getStart(index), dates.getEnd(index) - 1))
                        .collect(Collectors.joining(" OR ", "(", ")"));
    }

    private IntRanges resolveDates(Fragment fragment) {
        return fragment.dateFilter().stream()
                .flatMap(conjunct -> DateBound.fromConjunct(conjunct).stream())
                .map(bound -> database.query(
                                bound.toSql(table -> toTableSql(table, 0)),
                                row -> bound.selectDates(row.getObject(1, Long.class)))
                        .getFirst())
                .reduce(fragment.dates(), IntRanges::intersect);
    }

    private String toWithSql(Map<String, List<String>> columnsByTable, UnaryOperator<String> tableSql) {
        return columnsByTable.isEmpty()
                ? ""
                : columnsByTable.entrySet().stream()
                        .map(entry -> "%s AS NOT MATERIALIZED (SELECT %s FROM %s)"
                                .formatted(
                                        entry.getKey(),
                                        entry.getValue().stream()
                                                .map(SqlText::quoteIdentifier)
                                                .collect(Collectors.joining(", ")),
                                        tableSql.apply(entry.getKey())))
                        .collect(Collectors.joining(", ", "WITH ", " "));
    }

    private String toTableSql(String name, int site) {
        TableSchema table = catalog.getTable(name);
        return table.isReference()
                ? "stored." + name
                : DateRanges.addHiddenDate(
                        table, "(SELECT * FROM stored.%s WHERE %s = %d)".formatted(name, table.siteColumn(), site));
    }

    public static List<String> queryRows(Connection connection, String sql) throws SQLException {
        return queryValues(connection, sql).stream().map(List::toString).toList();
    }

    private static List<List<String>> queryValues(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet resultSet = statement.executeQuery(sql)) {
            List<List<String>> rows = new ArrayList<>();
            while (resultSet.next()) {
                rows.add(TestingInterpreter.readValues(resultSet));
            }
            return rows;
        }
    }

    private static String describe(Fragment fragment) {
        AggregateDefinition definition = fragment.definition();
        String source = switch (definition.source()) {
            case Source.Table table -> table.name();
            case Source.Derived derived ->
                "derived" + derived.inputs().keySet()
                        + describeClause(
                                "per",
                                derived.datedInput() == null
                                        ? List.of()
                                        : derived.datedInput().transactionKey());
        };
        List<String> measures = definition.measures().stream()
                .map(measure -> measure.kind() + "(" + String.join(", ", toTexts(measure.arguments())) + ")"
                        + describeClause("if", toTexts(measure.filter())))
                .toList();
        List<String> dates = fragment.dates().equals(IntRanges.ALL)
                ? List.of()
                : fragment.dates().bounds().stream()
                        .map(day -> day == Integer.MIN_VALUE || day == Integer.MAX_VALUE
                                ? "*"
                                : LocalDate.ofEpochDay(day).toString())
                        .toList();
        return source
                + describeClause("by", toTexts(definition.keys()))
                + describeClause("measures", measures)
                + describeClause("where", toTexts(definition.predicate()))
                + describeClause("sites", toTexts(fragment.siteFilter()))
                + describeClause("dates", dates)
                + describeClause("calendar", toTexts(fragment.dateFilter()));
    }

    private static String describeClause(String name, List<String> items) {
        return items.isEmpty() ? "" : " " + name + items;
    }

    private static List<String> toTexts(List<Expression> expressions) {
        return expressions.stream().map(TestingDatabases::toText).toList();
    }

    private static String toText(Expression expression) {
        List<String> operands = toTexts(expression.getChildren());
        return switch (expression) {
            case Expression.Column column -> column.name();
            case Expression.Literal literal -> String.valueOf(literal.text());
            case Expression.Lookup lookup -> lookup.table() + operands + "." + lookup.column();
            case Expression.Call call
            when call.name().equals("date_bound") -> operands.get(0) + " " + operands.get(1) + " subquery";
            case Expression.Call call
            when call.name().matches("\\W+|and|or") -> "(" + String.join(" " + call.name() + " ", operands) + ")";
            case Expression.Call call -> call.name() + "(" + String.join(", ", operands) + ")";
        };
    }
}
