package dev.carpool.bench.data;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.Parallel;
import dev.carpool.bench.Resources;
import dev.carpool.core.SqlText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/**
 * Writes the data directory of a hotel group: a second schema, with integer date keys and three fact tables. Of the
 * spec, stores are hotels, products are items and lines are charges.
 */
public final class HotelGenerator {
    public static final String SCHEMA_NAME = "hotels";
    public static final String SPEC_FILE_NAME = "hotels.json";
    private static final String SCHEMA_SQL = Resources.readText("/hotels/schema.sql");
    private static final List<String> DIMENSION_TABLES = List.of("dates", "hotels", "items", "guests");
    private static final List<String> FACT_TABLES = List.of("stays", "charges", "refunds");
    /** Each thread holds a whole site in memory. */
    private static final int THREAD_COUNT = 4;

    private final ChainSpec spec;
    private final Path directory;

    public HotelGenerator(ChainSpec spec, Path directory) {
        this.spec = spec;
        this.directory = directory;
    }

    /** Writes the given sites, or all if siteIds is empty, and returns the row count. */
    public long generateSites(Set<Integer> siteIds) throws IOException, InterruptedException {
        siteIds.forEach(siteId -> Arguments.checkRange("--site", siteId, 0, spec.storeCount()));
        if (Files.exists(directory.resolve(ChainSpec.FILE_NAME))) {
            throw Arguments.createError(directory + " holds a grocery chain; choose another directory");
        }
        spec.writeFile(Files.createDirectories(directory).resolve(SPEC_FILE_NAME));
        Files.writeString(directory.resolve(DataGenerator.SCHEMA_FILE_NAME), SCHEMA_SQL);
        List<Callable<Long>> tasks = IntStream.rangeClosed(0, spec.storeCount())
                .filter(siteId -> siteIds.isEmpty() || siteIds.contains(siteId))
                .<Callable<Long>>mapToObj(siteId -> () -> writeSite(siteId))
                .toList();
        return Parallel.runAll(THREAD_COUNT, tasks).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private long writeSite(int siteId) throws IOException, SQLException {
        Path siteDirectory = Files.createDirectories(directory.resolve("site_" + siteId));
        Map<String, Object> variables = Map.of(
                "seed", spec.seed(),
                "site_id", siteId,
                "first_date", "DATE '" + spec.getFirstDate() + "'",
                "day_count", spec.dayCount(),
                "hotel_count", spec.storeCount(),
                "item_count", spec.productCount(),
                "charges_per_day", spec.linesPerDay());
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            for (var variable : variables.entrySet()) {
                statement.execute("SET VARIABLE %s = %s".formatted(variable.getKey(), variable.getValue()));
            }
            statement.execute(SCHEMA_SQL + Resources.readText("/hotels/dimensions.sql"));
            if (siteId != 0) {
                statement.execute(Resources.readText("/hotels/facts.sql"));
            }
            long rowCount = 0;
            for (String table : siteId == 0 ? DIMENSION_TABLES : FACT_TABLES) {
                String file = siteDirectory.resolve(table + ".parquet").toString();
                rowCount += statement.executeLargeUpdate(
                        "COPY %s TO %s (COMPRESSION zstd)".formatted(table, SqlText.quoteLiteral(file)));
            }
            return rowCount;
        }
    }
}
