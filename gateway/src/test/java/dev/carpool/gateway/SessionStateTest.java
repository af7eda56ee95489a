package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** What a session keeps between statements: portals, prepared statements, savepoints, views and temporary tables. */
class SessionStateTest {
    private static TestingCoordinators cluster;

    private Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 1, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void connect() throws SQLException {
        connection = cluster.connect(0, "preferQueryMode=extendedForPrepared&prepareThreshold=1");
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.abort(Runnable::run);
    }

    @Test
    void oversizedCopyDataIsNeverReadAsMessages() throws SQLException {
        execute("CREATE VIEW victim AS SELECT 1; CREATE TEMP TABLE list (item text)");
        byte[] sql = "DROP VIEW victim\0".getBytes(StandardCharsets.UTF_8);
        byte[] data = ByteBuffer.allocate(9 << 20)
                .put((byte) 'Q')
                .putInt(4 + sql.length)
                .put(sql)
                .array();
        CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY list FROM STDIN");

        assertThatThrownBy(() -> {
                    copy.writeToCopy(data, 0, data.length);
                    copy.endCopy();
                })
                .isInstanceOf(SQLException.class);

        try (Connection other = cluster.connect(0, "")) {
            assertThat(queryRows(other, "TABLE victim")).containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"11\n22\r33\n", "11\r\n22\n", "11\\.\n"})
    void copyRefusesMixedLineEndsAndAMisplacedEndMarker(String data) throws SQLException {
        execute("CREATE TEMP TABLE list (item text)");

        assertSqlState(
                "22P04",
                () -> connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY list FROM STDIN", new StringReader(data)));
    }

    @Test
    void cursorStaysFailedAfterAFailedFetch() throws SQLException {
        execute("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM items ORDER BY id");
        execute("FETCH 60 c");
        cluster.scheduler.pageReadFailures.add(ErrorCode.IO_ERROR);

        assertSqlState("58030", () -> execute("FETCH 60 c"));
        assertSqlState("55000", () -> execute("FETCH 60 c"));
    }

    @Test
    void fetchWaitsForAnUnavailablePage() throws SQLException {
        execute("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM items ORDER BY id");
        cluster.scheduler.pageReadFailures.add(ErrorCode.CANNOT_CONNECT_NOW);

        assertThat(queryRows(connection, "FETCH ALL c")).hasSize(TestingScheduler.ITEM_COUNT);
    }

    @Test
    void interleavedCursorsKeepTheirPositions() throws SQLException {
        execute(
                "BEGIN; DECLARE a CURSOR FOR SELECT id FROM items ORDER BY id; DECLARE b CURSOR FOR SELECT -id FROM items ORDER BY id");

        for (int id = 1; id <= TestingScheduler.ITEM_COUNT; id++) {
            assertThat(queryRows(connection, "FETCH a")).containsExactly(Integer.toString(id));
            assertThat(queryRows(connection, "FETCH b")).containsExactly(Integer.toString(-id));
        }
        assertThat(queryRows(connection, "FETCH a")).isEmpty();
    }

    @Test
    void driverPreparesAgainAfterTheColumnsChange() throws SQLException {
        execute("CREATE VIEW stock AS SELECT 900 AS on_hand, 25 AS on_order");
        try (PreparedStatement query = connection.prepareStatement("SELECT * FROM stock LIMIT ?");
                Connection other = cluster.connect(0, "")) {
            query.setInt(1, 1);
            query.execute();
            other.createStatement()
                    .execute("DROP VIEW stock; CREATE VIEW stock AS SELECT 25 AS on_order, 900 AS on_hand");

            ResultSet row = query.executeQuery();

            assertThat(row.next()).isTrue();
            assertThat(row.getInt("on_hand")).isEqualTo(900);
        }
    }

    @Test
    void rollbackClosesTheCursorsThatItCovers() throws SQLException {
        execute("BEGIN; DECLARE kept CURSOR WITH HOLD FOR SELECT 1; COMMIT");
        execute(
                "BEGIN; SAVEPOINT s; DECLARE c CURSOR FOR SELECT 1; ROLLBACK TO s; DECLARE c CURSOR WITH HOLD FOR SELECT 2");
        assertThat(queryRows(connection, "FETCH c")).containsExactly("2");
        execute("ROLLBACK");

        assertSqlState("34000", () -> execute("FETCH c"));
        assertThat(queryRows(connection, "FETCH kept")).containsExactly("1");
    }

    @Test
    void nowIsFixedWithinAnImplicitTransaction() throws SQLException {
        execute("CREATE TEMP TABLE times AS SELECT now() AS t; INSERT INTO times SELECT now()");
        execute("INSERT INTO times SELECT now()");

        assertThat(queryRows(connection, "SELECT count(DISTINCT t) FROM times")).containsExactly("2");
    }

    @Test
    void namedSavepointOutlastsADriversAutomaticOnes() throws SQLException {
        execute("BEGIN; SAVEPOINT mine; CREATE TEMP TABLE list (item text)");
        execute("SAVEPOINT automatic;".repeat(20_000));
        execute("ROLLBACK TO mine");

        assertSqlState("42P01", () -> execute("TABLE list"));
    }

    @Test
    void viewKeepsTheTimeZoneOfItsLiterals() throws SQLException {
        execute("SET TimeZone = 'Europe/Berlin'; CREATE VIEW march AS SELECT timestamptz '2026-03-01' AS t");
        execute("SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE");

        assertThat(queryRows(connection, "SELECT t::text FROM march")).containsExactly("2026-03-01 01:00:00+02");
    }

    @Test
    void zoneIntervalThatPostgresReadsInAnotherUnitIsRefused() throws SQLException {
        for (String interval : List.of("'5'", "'5:30' HOUR", "'5' HOUR TO MINUTE")) {
            assertSqlState("22023", () -> execute("SET TIME ZONE INTERVAL " + interval));
        }
        execute("SET TIME ZONE INTERVAL '-08:00' HOUR; SET TIME ZONE INTERVAL '5' HOUR");

        assertThat(queryRows(connection, "SHOW TimeZone")).containsExactly("<+05>-05");
    }

    @Test
    void readOnlySettingIsABoolean() throws SQLException {
        assertSqlState("22023", () -> execute("SET default_transaction_read_only = 'maybe'"));
        execute("SET default_transaction_read_only = 't'");

        assertSqlState("25006", () -> execute("CREATE TABLE read_only (id integer)"));
    }

    @Test
    void fetchUsesTheCurrentByteaOutput() throws SQLException {
        execute("BEGIN; DECLARE bytes CURSOR FOR SELECT 'a'::bytea FROM generate_series(1, 2)");
        execute("SET bytea_output = 'escape'");
        assertThat(queryRows(connection, "FETCH bytes")).containsExactly("a");

        execute("DECLARE arrays CURSOR FOR SELECT ARRAY[decode('5c7800', 'hex'), NULL] FROM generate_series(1, 2)");
        execute("SET TIME ZONE 'Asia/Tokyo'");
        assertThat(queryRows(connection, "FETCH arrays")).containsExactly("{\"\\\\\\\\x\\\\000\",NULL}");

        execute("SET bytea_output = 'hex'");
        assertThat(queryRows(connection, "FETCH bytes")).containsExactly("\\x61");
        assertThat(queryRows(connection, "FETCH arrays")).containsExactly("{\"\\\\x5c7800\",NULL}");
    }

    @Test
    void cursorLastsForAMessageOfSeveralStatements() throws SQLException {
        try (Connection simple = cluster.connect(0, "preferQueryMode=simple");
                Statement statement = simple.createStatement()) {
            statement.execute("DECLARE c CURSOR FOR SELECT 7; FETCH c");
            assertThat(statement.getMoreResults()).isTrue();
            assertThat(statement.getResultSet().next()).isTrue();
            assertThat(statement.getResultSet().getInt(1)).isEqualTo(7);

            assertSqlState("34000", () -> statement.execute("FETCH c"));
            assertSqlState("25P01", () -> statement.execute("DECLARE c CURSOR FOR SELECT 7"));
        }
    }

    @Test
    void chainedTransactionKeepsItsModes() throws SQLException {
        assertSqlState("25P01", () -> execute("COMMIT AND CHAIN"));
        execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET application_name = 'committed'");
        execute("COMMIT AND CHAIN");
        execute("SET application_name = 'rolled back'");
        execute("ROLLBACK AND CHAIN");

        assertThat(queryRows(connection, "SHOW application_name")).containsExactly("committed");
        assertThat(queryRows(connection, "SHOW transaction_isolation")).containsExactly("repeatable read");
        assertSqlState("25006", () -> execute("CREATE TABLE read_only (id integer)"));
    }

    @Test
    void transactionKeepsItsReadOnlyMode() throws SQLException {
        execute("BEGIN READ ONLY; SELECT count(*) FROM items");
        assertSqlState("25001", () -> execute("SET TRANSACTION READ WRITE"));
        execute("ROLLBACK");

        execute("SET default_transaction_read_only = on");
        execute("BEGIN; SET default_transaction_read_only = off");
        assertSqlState("25006", () -> execute("CREATE TABLE read_only (id integer)"));
        execute("ROLLBACK");

        execute("BEGIN; SET TRANSACTION READ WRITE; CREATE TABLE read_write (id integer); ROLLBACK");
    }

    @Test
    void columnMayBeNamedInformationSchema() throws SQLException {
        assertThat(queryRows(connection, "SELECT count(*) AS information_schema FROM items"))
                .containsExactly("250");
    }

    @Test
    void tableMayHaveTheAliasInformationSchema() throws SQLException {
        execute("CREATE TEMP TABLE aliased AS SELECT 7 AS quantity, 8 AS schemata");

        assertThat(queryRows(connection, "SELECT information_schema.quantity FROM aliased information_schema"))
                .containsExactly("7");
        assertThat(queryRows(connection, "SELECT count(*) > 0 FROM information_schema.schemata"))
                .containsExactly("t");
    }

    @Test
    void commitAcceptsAndNoChain() throws SQLException {
        execute("BEGIN; SET application_name = 'committed'");
        execute("COMMIT AND NO CHAIN");

        assertThat(queryRows(connection, "SHOW application_name")).containsExactly("committed");
    }

    @Test
    void tableFromAQueryKeepsOnlyDeclaredScales() throws SQLException {
        execute(
                "CREATE TEMP TABLE prices AS SELECT price AS a, price * 2 AS b, 1::numeric(5,1) AS c, id::numeric AS d FROM items LIMIT 0");
        execute("INSERT INTO prices VALUES (1.006, 1.006, 1.006, 1.006)");

        assertThat(queryRows(connection, "TABLE prices")).containsExactly("1.01|1.006|1.0|1.006");
    }

    @Test
    void tableFromAQueryKeepsTheScaleOfConditionalsAndSubqueries() throws SQLException {
        execute("""
                CREATE TEMP TABLE prices (a, b, c, d, e, f, g) AS SELECT coalesce(price, price), nullif(price, 0), (SELECT price FROM items LIMIT 1),
                    CASE WHEN id > 1 THEN price ELSE least(price, price) END, coalesce(price, 0), CASE WHEN id > 1 THEN price END,
                    (SELECT max(price) FROM items)
                FROM items LIMIT 0""");
        execute("INSERT INTO prices VALUES (1.006, 1.006, 1.006, 1.006, 1.006, 1.006, 1.006)");

        assertThat(queryRows(connection, "TABLE prices")).containsExactly("1.01|1.01|1.01|1.01|1.006|1.006|1.006");
    }

    @Test
    void tableFromAQueryKeepsTheModifiersOfTimestampsAndArrays() throws SQLException {
        execute("CREATE TEMP TABLE rounded AS SELECT now()::timestamp(0) AS a, ARRAY[price] AS b FROM items LIMIT 0");
        execute("INSERT INTO rounded VALUES ('2026-01-01 00:00:00.7', '{1.006}')");

        assertThat(queryRows(connection, "TABLE rounded")).containsExactly("2026-01-01 00:00:01|{1.01}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT max(c) FROM source                                                      | bpchar
            SELECT lag(v) OVER () FROM source                                              | character varying
            SELECT coalesce(v, v) FROM source                                              | character varying(2)
            SELECT v FROM source UNION SELECT v FROM source                                | character varying(2)
            SELECT DISTINCT ARRAY[c] FROM source                                           | character(4)[]
            SELECT t, t::timestamp AS u FROM source                                        | timestamp(1) without time zone
            SELECT t FROM source a FULL JOIN source b USING (t)                            | timestamp(1) without time zone
            WITH w AS (SELECT t FROM source LIMIT 1) SELECT b.t FROM w a, w b              | timestamp(1) without time zone
            SELECT current_timestamp(0)                                                    | timestamp(0) with time zone
            """)
    void tableFromAQueryHasPostgresTypeModifiers(String query, String expectedType) throws SQLException {
        execute("CREATE TEMP TABLE source (c char(4), v varchar(2), t timestamp(1)); CREATE TEMP TABLE target AS "
                + query);

        assertThat(
                        queryRows(
                                connection,
                                "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'target'::regclass AND attnum = 1"))
                .containsExactly(expectedType);
    }

    @Test
    void arrayColumnChecksTheLengthOfItsElements() throws SQLException {
        execute(
                "CREATE TEMP TABLE codes (v varchar(2)[], c char(2)[]); INSERT INTO codes VALUES (ARRAY['a   ', NULL], '{a}')");

        assertThat(queryRows(connection, "TABLE codes")).containsExactly("{\"a \",NULL}|{\"a \"}");
        assertThatThrownBy(() -> execute("INSERT INTO codes VALUES ('{abc}')")).hasMessageContaining("value too long");
    }

    @Test
    void cursorShowsItsRowsInTheZoneOfEachFetch() throws SQLException {
        execute(
                "SET TimeZone = 'Asia/Tokyo'; DECLARE times CURSOR WITH HOLD FOR SELECT t, ARRAY[t], t::text FROM (SELECT timestamptz '2026-01-01 12:00' t) s");
        execute("SET TimeZone = 'UTC'");

        assertThat(queryRows(connection, "FETCH times"))
                .containsExactly("2026-01-01 03:00:00+00|{\"2026-01-01 03:00:00+00\"}|2026-01-01 12:00:00+09");
    }

    @Test
    void characterKeyIgnoresItsPadding() throws SQLException {
        execute("CREATE TEMP TABLE codes (code bpchar PRIMARY KEY)");

        assertThatThrownBy(() -> execute("INSERT INTO codes VALUES ('a'), ('a ')"))
                .hasMessageContaining("duplicate key");
    }

    @Test
    void catalogResolvesNamesAsQueriesDo() throws SQLException {
        assertThat(
                        queryRows(
                                connection,
                                "SELECT to_regclass(' Public . ITEMS'), to_regclass('\"ITEMS\"') IS NULL, to_regtype('INT[]'), 'VARCHAR(3)'::regtype"))
                .containsExactly("items|t|integer[]|character varying");

        execute("CREATE TEMP TABLE items (code text PRIMARY KEY)");

        assertThat(
                        queryRows(
                                connection,
                                "SELECT attname, attnotnull, 'public.items'::regclass, pg_table_is_visible('public.items'::regclass) FROM pg_attribute WHERE attrelid = 'items'::regclass AND attrelid = to_regclass('pg_temp.items')"))
                .containsExactly("code|t|public.items|f");
    }

    @ParameterizedTest
    @CsvSource({"5.5s,5500ms", "60000,1min", "1.5 min,90s", "1e5,100s", "0.0001s,0", "90000000us,90s"})
    void statementTimeoutHasPostgresSyntax(String value, String expected) throws SQLException {
        execute("SET statement_timeout = '" + value + "'");

        assertThat(queryRows(connection, "SHOW statement_timeout")).containsExactly(expected);
    }

    @Test
    void byteaOutputAppliesToQueries() throws SQLException {
        String sql = "SELECT '\\x4100'::bytea::text";
        assertThat(queryRows(connection, sql)).containsExactly("\\x4100");

        execute("SET bytea_output = escape");

        assertThat(queryRows(connection, sql)).containsExactly("A\\000");
    }

    @Test
    void preparedStatementKeepsTheTimeZoneOfItsLiterals() throws SQLException {
        execute(
                "SET TimeZone = 'Asia/Tokyo'; PREPARE p AS SELECT timestamptz '2026-01-01 12:00'::text, $1::timestamptz::text");
        try (PreparedStatement statement = connection.prepareStatement("SELECT timestamptz '2026-01-01 12:00'::text")) {
            statement.executeQuery().close();
            execute("SET TimeZone = 'UTC'");

            assertThat(queryRows(connection, "EXECUTE p ('2026-01-01 12:00')"))
                    .containsExactly("2026-01-01 03:00:00+00|2026-01-01 12:00:00+00");
            try (ResultSet rows = statement.executeQuery()) {
                rows.next();
                assertThat(rows.getString(1)).isEqualTo("2026-01-01 03:00:00+00");
            }
        }
    }

    @Test
    void preparedStatementAndViewKeepTheTimeOfTheirLiterals() throws SQLException {
        String columns = "'now'::timestamptz AS instant, 'today'::date AS day";
        execute("SET TimeZone = 'Pacific/Kiritimati'; BEGIN");
        List<String> expected = queryRows(connection, "SELECT extract(epoch FROM now()), current_date, true");
        execute("CREATE VIEW creation_time AS SELECT " + columns);
        for (String name : List.of("true", "version()")) {
            execute(
                    "PREPARE \"%s\" AS SELECT extract(epoch FROM instant), day, $1::timestamptz = now() FROM (SELECT %s, %s) t"
                            .formatted(name, name, columns));
        }
        execute("COMMIT; SET TimeZone = 'Pacific/Pago_Pago'");

        assertThat(List.of(
                        "SELECT extract(epoch FROM instant), day, 'now'::timestamptz = now() FROM creation_time",
                        "EXECUTE \"true\" ('now')",
                        "EXECUTE \"version()\" ('now')"))
                .allSatisfy(sql -> assertThat(queryRows(connection, sql)).isEqualTo(expected));
        execute("DROP VIEW creation_time");
    }

    @Test
    void ddlOnItsRelationsRenewsTheLiteralsOfAPreparedStatement() throws SQLException {
        execute("CREATE VIEW renewed_base AS SELECT 1 AS id; CREATE VIEW renewed AS TABLE renewed_base");
        execute("PREPARE instant AS SELECT 'now'::timestamptz FROM renewed");
        List<String> original = queryRows(connection, "EXECUTE instant");
        execute("CREATE TABLE unrelated (id int)");
        assertThat(queryRows(connection, "EXECUTE instant")).isEqualTo(original);

        execute("CREATE OR REPLACE VIEW renewed_base AS SELECT 2 AS id");
        execute("BEGIN");
        List<String> expected = queryRows(connection, "SELECT now()");
        assertThat(queryRows(connection, "EXECUTE instant")).isEqualTo(expected);
        execute("COMMIT");
        assertThat(queryRows(connection, "EXECUTE instant")).isEqualTo(expected);
        execute("DROP VIEW renewed_base CASCADE; DROP TABLE unrelated");
    }

    @Test
    void tableFromAQueryKeepsIntervalQualifiers() throws SQLException {
        execute("CREATE TEMP TABLE declared (x interval hour)");
        execute("CREATE TEMP TABLE derived AS SELECT x, x::interval day AS y, x + x AS z FROM declared");
        execute("INSERT INTO derived VALUES ('1 day 2:30', '1 day 2:30', '1 day 2:30')");

        assertThat(queryRows(connection, "SELECT x::text, y::text, z::text FROM derived"))
                .containsExactly("1 day 02:00:00|1 day|1 day 02:30:00");
    }

    @Test
    void intervalColumnGivesItsUnitToUntypedInput() throws SQLException, IOException {
        execute("CREATE TEMP TABLE list (x interval day); INSERT INTO list VALUES ('1'); INSERT INTO list SELECT '2'");
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY list FROM STDIN", new StringReader("3\n"));

        assertThat(queryRows(connection, "SELECT x::text FROM list ORDER BY 1"))
                .containsExactly("1 day", "2 days", "3 days");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VALUES (?, '200')",
                "SELECT ?, '200'",
                "(SELECT (?), '200') LIMIT 1",
                "(a, b, x, y) SELECT *, ?, '200' FROM (VALUES (1, 2)) t"
            })
    void intervalColumnGivesNoUnitToAParameter(String source) throws SQLException {
        execute("CREATE TEMP TABLE list (x interval minute, y interval minute, a integer, b integer)");
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO list " + source)) {
            insert.setObject(1, "200", Types.OTHER);
            insert.execute();
        }

        assertThat(queryRows(connection, "SELECT x::text, y::text FROM list")).containsExactly("00:03:00|03:20:00");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"VALUES (true, 1), (17, 1)", "VALUES (true, true)", "SELECT 17, 1", "SELECT true, '1'::jsonb"})
    void insertAppliesNoExplicitCast(String source) throws SQLException {
        execute("CREATE TEMP TABLE list (is_active boolean, quantity integer)");
        execute("INSERT INTO list VALUES ('t', 1.5); INSERT INTO list SELECT false, '3'");

        assertSqlState("42804", () -> execute("INSERT INTO list " + source));
        assertThat(queryRows(connection, "TABLE list ORDER BY 2")).containsExactly("t|2", "f|3");
    }

    @Test
    void characterParameterIgnoresItsPadding() throws SQLException {
        execute("PREPARE p (bpchar) AS SELECT length($1), $1 || '-'");

        assertThat(queryRows(connection, "EXECUTE p ('AB   ')")).containsExactly("2|AB-");
    }

    @Test
    void queryMayUseNamesThatStartLikeTheCatalogs() throws SQLException {
        assertThat(queryRows(
                        connection,
                        "WITH pg_totals AS (SELECT count(*) AS pg_n FROM items) SELECT t.pg_n FROM pg_totals t"))
                .containsExactly("250");
    }

    @Test
    void catalogQueryEndsAtTheStatementTimeout() throws SQLException {
        execute("SET statement_timeout = 200");

        assertThatThrownBy(
                        () -> execute(
                                "SELECT count(*), version() FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE a + b <> 7 * a % 1000"))
                .hasMessageContaining("canceling statement due to statement timeout");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "5.5 | 2026-01-01 05:30:00+05:30 | 2026-07-01 05:30:00+05:30",
                "CET-1CEST,M3.5.0,M10.5.0/3 | 2026-01-01 01:00:00+01 | 2026-07-01 02:00:00+02",
                "AEST-10AEDT,M10.1.0,M4.1.0/3 | 2026-01-01 11:00:00+11 | 2026-07-01 10:00:00+10"
            })
    void timeZoneMayBeAFractionOrHaveRules(String zone, String expectedInJanuary, String expectedInJuly)
            throws SQLException {
        execute("SET TIME ZONE '" + zone + "'");

        assertThat(
                        queryRows(
                                connection,
                                "SELECT (timestamptz '2026-01-01 00:00Z' + (id - 1) * interval '4344 hours')::text FROM items WHERE id <= 2 ORDER BY id"))
                .containsExactly(expectedInJanuary, expectedInJuly);
    }

    @Test
    void replacedViewKeepsItsScale() throws SQLException {
        execute("CREATE VIEW scaled AS SELECT price FROM items");

        assertSqlState(
                "42P16", () -> execute("CREATE OR REPLACE VIEW scaled AS SELECT price::numeric(8,0) FROM items"));
    }

    @Test
    void fetchOfZeroRowsIsRefusedOnceItWouldRepeatARow() throws SQLException {
        execute("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM items");
        assertThat(queryRows(connection, "FETCH 0 c")).isEmpty();
        execute("FETCH c");

        assertSqlState("55000", () -> execute("FETCH 0 c"));
    }

    @Test
    void preparedFetchReadsACursorWithOtherColumns() throws SQLException {
        try (Connection other = cluster.connect(0, "prepareThreshold=1&preferQueryMode=extendedForPrepared")) {
            PreparedStatement fetch = other.prepareStatement("FETCH c");
            other.createStatement().execute("DECLARE c CURSOR WITH HOLD FOR SELECT 1 AS a");
            fetch.execute();
            other.createStatement().execute("CLOSE c; DECLARE c CURSOR WITH HOLD FOR SELECT 2 AS b, 3 AS a");

            ResultSet row = fetch.executeQuery();

            assertThat(row.next()).isTrue();
            assertThat(row.getInt("a")).isEqualTo(3);
        }
    }

    private void execute(String sql) throws SQLException {
        connection.createStatement().execute(sql);
    }

    private static void assertSqlState(String sqlState, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(sqlState));
    }
}
