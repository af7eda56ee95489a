package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Exports of many pages from a cluster of real processes. DuckDB reads the Parquet files. */
@Timeout(300)
class ExtractIT {
    private static final int ROW_COUNT = 600_000;
    private static final String LARGE_SQL =
            "SELECT n, CASE WHEN n % 7 > 0 THEN 'a,' || n END AS name FROM generate_series(1, " + ROW_COUNT
                    + ") n, sales ORDER BY n";

    /** For each value: its SQL, then the type and the text that DuckDB must read. */
    private static final String VALUES = """
            n % 3 = 0 | BOOLEAN | false
            (-32768)::smallint | SMALLINT | -32768
            2147483647 | INTEGER | 2147483647
            -9223372036854775807 | BIGINT | -9223372036854775807
            1.5::real | FLOAT | 1.5
            '-Infinity'::float8 | DOUBLE | -inf
            (-0.05)::numeric(12,2) | DECIMAL(12,2) | -0.05
            (-12345678901234567890123456.789)::numeric(38,3) | DECIMAL(38,3) | -12345678901234567890123456.789
            n::numeric / 3 | VARCHAR | 0.33333333333333333333
            date '1969-12-31' | DATE | 1969-12-31
            time '23:59:59.000001' | TIME | 23:59:59.000001
            timestamp '1900-01-02 03:04:05.5' | TIMESTAMP | 1900-01-02 03:04:05.5
            timestamptz '2026-07-01 12:00' | TIMESTAMP WITH TIME ZONE | 2026-07-01 10:00:00+00
            'jamón'::text | VARCHAR | jamón
            decode('00ff', 'hex') | BLOB | \\x00\\xFF
            ARRAY[1, 2] | VARCHAR | {1,2}
            interval '1 day' | VARCHAR | 1 day
            """;

    @TempDir
    static Path directory;

    private static TestingCluster testing;

    @BeforeAll
    static void startCluster() throws Exception {
        testing = new TestingCluster(directory);
        testing.writeSite(1, 1);
        testing.start(1, 2, Map.of("result.max_mib", "1"));
        execute("CREATE USER ana PASSWORD 'secret'; GRANT SELECT ON sales TO ana");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        testing.close();
    }

    @Test
    void raisedLimitAllowsALargeExportInEachFormat() throws Exception {
        assertRefused("54000", LARGE_SQL, "csv");
        setLimit("64");

        List<String> lines = Files.readAllLines(exportFile(LARGE_SQL, "csv, HEADER", ROW_COUNT));
        assertThat(lines).hasSize(ROW_COUNT + 1).startsWith("n,name");
        assertThat(IntStream.rangeClosed(1, ROW_COUNT)
                        .filter(n -> !lines.get(n).equals(n + (n % 7 > 0 ? ",\"a," + n + '"' : ","))))
                .isEmpty();
        assertThat(
                        readParquet(
                                exportFile(LARGE_SQL, "parquet", ROW_COUNT),
                                "count(*) FILTER (n = file_row_number + 1 AND name IS NOT DISTINCT FROM CASE WHEN n % 7 > 0 THEN 'a,' || n END)::text"))
                .isEqualTo(Integer.toString(ROW_COUNT));

        setLimit("0");
        assertRefused("54000", LARGE_SQL, "csv");
    }

    @Test
    void parquetKeepsEachTypeAndNull() throws Exception {
        for (String line : VALUES.lines().toList()) {
            List<String> parts = List.of(line.split(" \\| ", -1));
            Path file = exportFile(
                    "SELECT CASE WHEN n <> 2 THEN %s END AS v FROM generate_series(1, 20) n ORDER BY n"
                            .formatted(parts.getFirst()),
                    "parquet",
                    20);

            assertThat(readParquet(
                            file,
                            "concat_ws(' | ', min(typeof(v)), min(v::text) FILTER (file_row_number = 0), count(v))"))
                    .isEqualTo(parts.get(1) + " | " + parts.get(2) + " | 19");
        }
        assertThat(readParquet(
                        exportFile("SELECT n, nullif(n % 3, 1) = 0 AS v FROM generate_series(1, 99) n", "parquet", 99),
                        "count(*) FILTER (v IS NOT DISTINCT FROM (nullif(n % 3, 1) = 0))::text"))
                .isEqualTo("99");
    }

    @Test
    void parquetHasEmptyAndCatalogResultsAndRefusesAmbiguousNames() throws Exception {
        assertThat(readParquet(exportFile("SELECT * FROM sales WHERE amount < 0", "parquet", 0), "count(amount)::text"))
                .isEqualTo("0");
        assertThat(readParquet(
                        exportFile("SELECT oid, typname FROM pg_type WHERE oid = 23", "parquet", 1), "oid || typname"))
                .isEqualTo("23int4");
        assertRefused("42701", "SELECT 1, 2", "parquet");
        assertRefused("0A000", "SELECT 1", "parquet, HEADER");
    }

    private static void setLimit(String mib) throws Exception {
        execute("ALTER ROLE ana SET carpool.max_result_mib = " + mib);
    }

    private static void execute(String sql) throws IOException, SQLException {
        try (Connection connection = testing.connect()) {
            connection.createStatement().execute(sql);
        }
    }

    private static void assertRefused(String sqlState, String sql, String format) {
        assertThatThrownBy(() -> exportFile(sql, format, 0))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo(sqlState));
    }

    private static Path exportFile(String sql, String format, long expectedRowCount) throws IOException, SQLException {
        Path file = Files.createTempFile(directory, "extract", "");
        int port = URI.create(Objects.requireNonNull(testing.cluster
                        .readClusterFile()
                        .getNode("coordinator-1")
                        .postgresUrl()))
                .getPort();
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/carpool".formatted(port), "ana", "secret");
                OutputStream output = Files.newOutputStream(file)) {
            connection.createStatement().execute("SET TimeZone = 'Europe/Madrid'");
            assertThat(connection
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyOut("COPY (%s) TO STDOUT (FORMAT %s)".formatted(sql, format), output))
                    .isEqualTo(expectedRowCount);
        }
        return file;
    }

    private static String readParquet(Path file, String valueSql) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("SET TimeZone = 'UTC'");
            ResultSet rows = statement.executeQuery(
                    "SELECT %s FROM read_parquet('%s', file_row_number = true)".formatted(valueSql, file));
            rows.next();
            return rows.getString(1);
        }
    }
}
