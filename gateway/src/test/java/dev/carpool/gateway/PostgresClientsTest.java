package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.carpool.core.testing.TestingPostgres;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Runs real clients, and compares what they read from the catalog with a real PostgreSQL that has the same table. */
class PostgresClientsTest {
    /** The interpreter that sees the distribution's python3-* packages. */
    private static final String PYTHON = "/usr/bin/python3";

    private static TestingCoordinators cluster;
    private static TestingPostgres postgres;

    private record ProcessOutput(int exitCode, String text) {}

    private interface RowsQuery {
        ResultSet run(Connection connection) throws SQLException;
    }

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        cluster = new TestingCoordinators(directory, 1, Map.of());
        postgres = TestingPostgres.start();
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE ROLE ann LOGIN");
            statement.execute("CREATE DATABASE carpool OWNER ann");
        }
        try (Connection connection = connectToPostgres();
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE items (id integer PRIMARY KEY, name text, price numeric(8, 2) NOT NULL)");
        }
    }

    @AfterAll
    static void stopServers() throws Exception {
        cluster.close();
        postgres.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\\d",
                "\\dt",
                "\\dt public.it*",
                "\\d items",
                "\\d items_pkey",
                "\\di",
                "\\dv",
                "\\dm",
                "\\ds",
                "\\df",
                "\\dT",
                "\\dD",
                "\\dp"
            })
    void psqlDescribesTheSchemaAsPostgresDoes(String command) throws Exception {
        assertThat(runClient(getCarpoolPort(), getPsql(), "-X", "-c", command))
                .isEqualTo(runClient(postgres.getPort(), getPsql(), "-X", "-c", command));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"\\d+", "\\d+ items", "\\dt+", "\\di+", "\\dn+", "\\l", "\\du", "\\dx", "\\db", "\\dconfig"})
    void psqlListsServerObjects(String command) throws Exception {
        ProcessOutput output = runClient(getCarpoolPort(), getPsql(), "-X", "-c", command);

        assertThat(output.exitCode()).as(output.text()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PREPARE p (numeric(8, 2), text) AS SELECT $1 * 2, $2, $3::date; EXECUTE p (1.005 + 1, 'a,)''b', '2024-02-29')",
                "PREPARE p AS SELECT 2 = ANY($1), $2 + 1; EXECUTE p (ARRAY[1, 2], NULL); DEALLOCATE p; EXECUTE p",
                "PREPARE p AS SELECT 1; EXECUTE p; PREPARE p AS SELECT 2",
                "PREPARE p (int) AS SELECT $1; EXECUTE p (1, 2)",
                "PREPARE p (int) AS SELECT $1; EXECUTE p ('x')",
                "PREPARE p (int) AS SELECT $1; EXECUTE p (1",
                "SELECT pg_catalog.set_config('TimeZone', 'Asia/' || 'Tokyo', false) AS zone; SELECT timestamptz '2024-01-01Z'",
                "BEGIN; SELECT set_config('a.b', 'x', true), set_config('a.c', 'y', false); COMMIT; SHOW a.c",
                "BEGIN; SELECT set_config('TimeZone', 'Asia/Tokyo', true); COMMIT; SHOW TimeZone",
                "SELECT set_config('unknown', '1', false)",
                "SET SESSION AUTHORIZATION DEFAULT; RESET ALL; CLOSE ALL; UNLISTEN *; DISCARD SEQUENCES; DISCARD TEMP"
            })
    void sessionCommandsBehaveAsInPostgres(String sql) throws Exception {
        String[] command = {
            getPsql(), "-XAt", "-v", "VERBOSITY=sqlstate", "-c", "SET client_min_messages = warning", "-c", sql
        };

        assertThat(runClient(getCarpoolPort(), command)).isEqualTo(runClient(postgres.getPort(), command));
    }

    @ParameterizedTest
    @ValueSource(strings = {"views.sql", "temporary_tables.sql", "copy.sql"})
    void scriptPrintsWhatItDoesInPostgres(String name) throws Exception {
        String[] command = {
            getPsql(),
            "-XAe",
            "-v",
            "VERBOSITY=sqlstate",
            "-c",
            "SET client_min_messages = warning; SET timezone = 'UTC'",
            "-f",
            "src/test/clients/" + name
        };
        assertThat(runClient(getCarpoolPort(), command).text().lines().toList())
                .containsExactlyElementsOf(
                        runClient(postgres.getPort(), command).text().lines().toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "binary"})
    void jdbcCopiesPostgresOutputInAndOutUnchanged(String format) throws Exception {
        String query =
                "SELECT n, n / 7.0 AS ratio, nullif(chr(n), 'a') || 'ü' AS label, DATE '2026-01-01' + n AS day FROM generate_series(1, 300) n";
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        ByteArrayOutputStream actual = new ByteArrayOutputStream();
        try (Connection reference = connectToPostgres();
                Connection connection = cluster.connect(0, "")) {
            reference
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (%s) TO STDOUT (FORMAT %s)".formatted(query, format), expected);
            connection.createStatement().execute("CREATE TEMP TABLE t (n int, ratio numeric, label text, day date)");
            CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
            assertThat(copy.copyIn(
                            "COPY t FROM STDIN (FORMAT %s)".formatted(format),
                            new ByteArrayInputStream(expected.toByteArray()),
                            7))
                    .isEqualTo(300);
            copy.copyOut("COPY (TABLE t ORDER BY n) TO STDOUT (FORMAT %s)".formatted(format), actual);
        }
        assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
    }

    @Test
    void temporaryTableTakesBatches() throws Exception {
        try (Connection connection = cluster.connect(0, "");
                PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?)")) {
            connection.createStatement().execute("CREATE TEMP TABLE t (id int PRIMARY KEY, note text)");
            for (int id = 0; id < 1000; id++) {
                insert.setInt(1, id);
                insert.setString(2, "it's " + id);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).containsOnly(1);
            insert.setInt(1, 7);
            assertThatThrownBy(insert::execute).hasMessageContaining("duplicate key");
            assertThatThrownBy(() -> connection
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyIn(
                                    "COPY t FROM STDIN",
                                    new ByteArrayInputStream(
                                            "7".repeat(17 << 20).getBytes(StandardCharsets.UTF_8))))
                    .hasMessageContaining("exceeds");
            assertThat(TestingCoordinators.queryRows(
                            connection, "SELECT count(*), min(note) FROM t JOIN items USING (id)"))
                    .containsExactly("250|it's 1");
        }
    }

    @Test
    void psqlPointsAtASyntaxErrorAsWithPostgres() throws Exception {
        String[] command = {getPsql(), "-X", "-c", "/* ü */\nSELECT id,\n  FROM items"};
        assertThat(runClient(getCarpoolPort(), command)).isEqualTo(runClient(postgres.getPort(), command));
    }

    @Test
    void setConfigTakesParameters() throws SQLException {
        assertSameRows(connection -> {
            PreparedStatement statement = connection.prepareStatement("SELECT set_config(?, ?, ?)");
            statement.setString(1, "application_name");
            statement.setString(2, "it's");
            statement.setBoolean(3, false);
            return statement.executeQuery();
        });
    }

    @Test
    void psqlRunsSeveralStatementsOverVerifiedTls() throws Exception {
        String target =
                "sslmode=verify-full sslrootcert=" + cluster.getConfig(0).tls().caFile();
        ProcessOutput output = runClient(
                getCarpoolPort(), getPsql(), "-XAt", target, "-c", "SELECT 'a;b'; SELECT count(*) FROM items");

        assertThat(output.text())
                .contains("a;b\n", "250\n")
                .containsPattern("NOTICE:  snapshot version \\d+, query id \\d+");
    }

    @Test
    void jdbcMetadataMatchesPostgres() throws SQLException {
        assertSameRows(
                connection -> connection.getMetaData().getTables(null, "public", "%", new String[] {"TABLE", "VIEW"}));
        assertSameRows(connection -> connection.getMetaData().getColumns(null, "public", "items", "%"));
        assertSameRows(connection -> connection.getMetaData().getPrimaryKeys(null, "public", "items"));
        assertSameRows(connection -> connection.getMetaData().getImportedKeys(null, "public", "items"));
        assertSameRows(connection -> connection.getMetaData().getExportedKeys(null, "public", "items"));
        assertSameRows(connection -> connection.getMetaData().getBestRowIdentifier(null, "public", "items", 0, true));
        assertSameRows(connection -> connection.getMetaData().getFunctions(null, "public", "%"));
        assertSameRows(connection -> connection.getMetaData().getProcedures(null, "public", "%"));

        assertSameRows(connection -> connection.getMetaData().getSchemas());
        try (Connection connection = cluster.connect(0, "")) {
            DatabaseMetaData metadata = connection.getMetaData();
            assertThat(readRows(metadata.getCatalogs())).containsExactly(List.of("table_cat=carpool"));
            assertThat(readRows(metadata.getIndexInfo(null, "public", "items", false, true))
                            .getFirst())
                    .contains("column_name=id");
            assertThat(readRows(metadata.getTypeInfo())).anyMatch(row -> row.contains("type_name=int4"));
            assertThat(readRows(metadata.getTablePrivileges(null, "public", "items")))
                    .isNotEmpty();
            assertThat(readRows(metadata.getUDTs(null, "public", "%", null))).isEmpty();
            assertThat(metadata.getSQLKeywords()).isNotNull();
            assertThat(metadata.getMaxTableNameLength()).isEqualTo(63);
            assertThat(connection.getSchema()).isEqualTo("public");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT current_user, current_database(), pg_catalog.current_schema(), current_setting('standard_conforming_strings')",
                "SELECT current_setting('server_version_num')::int / 10000",
                "SELECT user, 1.23456::numeric, 2 ^ 10, 7 / 2.0, round(2.5::float8), upper('é'), interval '25 hours', date '2026-01-31' + 1",
                "SELECT relname, relnatts / 7.0, avg(relnatts) OVER (), to_char(relnatts, '009') FROM pg_class WHERE oid = 'items'::regclass",
                "SELECT indkey, indkey[0], array_lower(indkey, 1), indrelid::regclass || '', indrelid::regclass::oid = indrelid FROM pg_index WHERE indrelid = to_regclass('items')",
                "SELECT pg_size_pretty(n), format_type(1231, 655366) FROM unnest(ARRAY[10239, 10240, 10485247, 10485248, -5e12]::int8[]) n ORDER BY n",
                "SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema = 'public'",
                "SELECT column_name, ordinal_position, is_nullable, data_type, numeric_precision, numeric_scale, udt_name"
                        + " FROM information_schema.columns WHERE table_name = 'items' ORDER BY ordinal_position",
                "SELECT k.column_name, c.constraint_type FROM information_schema.table_constraints c"
                        + " JOIN information_schema.key_column_usage k USING (constraint_name) WHERE c.table_name = 'items'",
                "SELECT tablename, has_table_privilege(current_user, quote_ident(schemaname) || '.' || tablename, 'SELECT')"
                        + " FROM pg_catalog.pg_tables WHERE schemaname !~ '^pg_' AND schemaname <> 'information_schema'",
                "SELECT attname, attrelid::regclass, atttypid::regtype FROM pg_attribute"
                        + " WHERE attrelid = 'public.items'::regclass AND attnum > 0 ORDER BY attnum",
                // The privileges in Metabase's sync, whose column names are keywords.
                "WITH t AS (SELECT tablename AS table, has_table_privilege(tablename, 'select') AS select, false AS update,"
                        + " false AS delete FROM pg_tables WHERE schemaname = 'public') SELECT t.*, t.update FROM t",
                // Relations and functions that DBeaver's navigator reads.
                "SELECT policyname FROM pg_policies UNION ALL SELECT conname FROM pg_conversion WHERE contoencoding < 0"
                        + " UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = 'items'::regclass",
                // The table list of Grafana's query builder.
                """
        SELECT quote_ident(table_name) AS "table" FROM information_schema.tables WHERE quote_ident(table_schema) IN (
            SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
            FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
                string_to_array(current_setting('search_path'), ',') s)""",
                // The type loading of Npgsql.
                """
        SELECT a.typname, a.oid, CASE WHEN pg_proc.proname = 'array_recv' THEN 'a' ELSE a.typtype END AS type, a.typelem
        FROM pg_type AS a JOIN pg_namespace AS ns ON ns.oid = a.typnamespace JOIN pg_proc ON pg_proc.oid = a.typreceive
        LEFT OUTER JOIN pg_range ON pg_range.rngtypid = a.oid WHERE a.typname IN ('int4', '_numeric') ORDER BY a.oid"""
            })
    void catalogQueryMatchesPostgres(String sql) throws SQLException {
        assertSameRows(connection -> connection.createStatement().executeQuery(sql));
    }

    @Test
    void catalogRefusesWritesAndDuckDbFunctions() throws SQLException {
        try (Connection connection = cluster.connect(0, "");
                Statement statement = connection.createStatement()) {
            Map.of(
                            "DELETE FROM pg_class",
                            "25006",
                            "WITH t AS (SELECT 1) DELETE FROM pg_class",
                            "25006",
                            "SELECT * FROM pg_class, duckdb_settings()",
                            "42883",
                            "SELECT * FROM pg_class, read_text('pom.xml')",
                            "42883",
                            "SELECT * FROM pg_class, 'pom.csv'",
                            "42601",
                            "SELECT current_user, 1 / 0",
                            "22012",
                            "SELECT 'missing'::regclass",
                            "42P01",
                            "SELECT current_setting('missing')",
                            "42704",
                            "SELECT * FROM pg_class, items",
                            "42P01")
                    .forEach((sql, code) -> assertThatThrownBy(() -> statement.execute(sql), sql)
                            .isInstanceOfSatisfying(
                                    SQLException.class,
                                    e -> assertThat(e.getSQLState())
                                            .as(e.getMessage())
                                            .isEqualTo(code)));
            assertThat(readRows(statement.executeQuery("SELECT relname FROM pg_class")))
                    .hasSize(2);
        }
    }

    @Test
    void sqlAlchemyReflectsTheSchemaAsFromPostgres() throws Exception {
        assumeInstalled(PYTHON, "-c", "import sqlalchemy, psycopg2");
        String script = "src/test/clients/sqlalchemy_client.py";

        assertThat(runClient(getCarpoolPort(), PYTHON, script))
                .isEqualTo(new ProcessOutput(
                        0, runClient(postgres.getPort(), PYTHON, script).text()));
    }

    @Test
    void psycopgWorks() throws Exception {
        assumeInstalled(PYTHON, "-c", "import psycopg");

        assertThat(runClient(getCarpoolPort(), PYTHON, "src/test/clients/psycopg_client.py"))
                .isEqualTo(new ProcessOutput(0, ""));
    }

    @Test
    void nodePostgresWorks() throws Exception {
        assumeInstalled("node", "-e", "require('pg')");

        assertThat(runClient(getCarpoolPort(), "node", "src/test/clients/node_client.js"))
                .isEqualTo(new ProcessOutput(0, ""));
    }

    private static void assertSameRows(RowsQuery query) throws SQLException {
        try (Connection actual = cluster.connect(0, "prepareThreshold=2");
                Connection expected = connectToPostgres()) {
            List<List<String>> expectedRows = readRows(query.run(expected));
            for (int repetition = 0; repetition < 4; repetition++) {
                assertThat(readRows(query.run(actual))).isEqualTo(expectedRows);
            }
        }
    }

    private static List<List<String>> readRows(ResultSet result) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int number = 1; number <= result.getMetaData().getColumnCount(); number++) {
                row.add(result.getMetaData().getColumnLabel(number).toLowerCase(Locale.ROOT) + "="
                        + result.getString(number));
            }
            rows.add(row);
        }
        return rows;
    }

    private static Connection connectToPostgres() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + postgres.getPort() + "/carpool", "ann", "ann");
    }

    private static int getCarpoolPort() {
        return cluster.getConfig(0).postgresPort();
    }

    private static String getPsql() {
        return postgres.getBinaryDirectory().resolve("psql").toString();
    }

    private static void assumeInstalled(String... command) throws Exception {
        String[] viaEnv = Stream.concat(Stream.of("env"), Stream.of(command)).toArray(String[]::new);
        assumeTrue(
                runClient(getCarpoolPort(), viaEnv).exitCode() == 0,
                "The client is not installed: " + List.of(command));
    }

    private static ProcessOutput runClient(int port, String... command) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment()
                .putAll(Map.of(
                        "PGHOST",
                        "127.0.0.1",
                        "PGPORT",
                        Integer.toString(port),
                        "PGUSER",
                        "ann",
                        "PGPASSWORD",
                        "ann",
                        "PGDATABASE",
                        "carpool"));
        Process process = builder.start();
        String text = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new ProcessOutput(process.waitFor(), text);
    }
}
