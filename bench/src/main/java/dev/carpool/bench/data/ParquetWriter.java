package dev.carpool.bench.data;

import dev.carpool.core.SqlText;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Writes one site's Parquet files through a temporary DuckDB file, so that memory does not grow with the site. */
final class ParquetWriter implements AutoCloseable {
    private final Path directory;
    private final Path stagingFile;
    private final DuckDBConnection connection;
    private final Map<String, DuckDBAppender> appenders = new LinkedHashMap<>();
    private long rowCount;

    ParquetWriter(Path directory, List<String> tables, int threadCount) throws IOException, SQLException {
        this.directory = Files.createDirectories(directory);
        stagingFile = directory.resolve("staging.duckdb");
        deleteStagingFiles();
        connection = DriverManager.getConnection("jdbc:duckdb:").unwrap(DuckDBConnection.class);
        execute(
                "SET threads = %d; SET memory_limit = '%dMiB'; SET temp_directory = %s; ATTACH %s AS staging; USE staging"
                        .formatted(
                                threadCount,
                                768 + 256 * threadCount,
                                SqlText.quoteLiteral(stagingFile + ".tmp"),
                                SqlText.quoteLiteral(stagingFile.toString())));
        // The transaction is never committed, which avoids the write-ahead log.
        execute("BEGIN");
        for (String table : tables) {
            execute(BodegaSchema.getTable(table).toCreateSql());
            appenders.put(table, connection.createAppender("staging", "main", table));
        }
    }

    void append(Row row) throws SQLException {
        DuckDBAppender appender = Objects.requireNonNull(appenders.get(row.table()), row.table());
        appender.beginRow();
        for (Object value : row.values()) {
            switch (value) {
                case null -> appender.appendNull();
                case Integer number -> appender.append(number.intValue());
                case BigDecimal number -> appender.append(number);
                case Long number -> appender.append(number.longValue());
                case LocalDate date -> appender.append(date);
                case LocalDateTime time -> appender.append(time);
                case Boolean flag -> appender.append(flag.booleanValue());
                default -> appender.append((String) value);
            }
        }
        appender.endRow();
        rowCount++;
    }

    /** Writes the files and returns the number of rows in them. */
    long finish() throws SQLException {
        for (Map.Entry<String, DuckDBAppender> entry : appenders.entrySet()) {
            entry.getValue().close();
            execute("COPY %s TO %s (FORMAT parquet, COMPRESSION zstd, USE_TMP_FILE true)"
                    .formatted(
                            entry.getKey(),
                            SqlText.quoteLiteral(directory
                                    .resolve(entry.getKey() + ".parquet")
                                    .toString())));
        }
        return rowCount;
    }

    @Override
    public void close() throws IOException, SQLException {
        connection.close();
        deleteStagingFiles();
    }

    private void deleteStagingFiles() throws IOException {
        Files.deleteIfExists(stagingFile);
        Files.deleteIfExists(Path.of(stagingFile + ".wal"));
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
