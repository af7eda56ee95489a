package dev.carpool.bench.shard;

import dev.carpool.bench.Parallel;
import dev.carpool.bench.TableDefinition;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.replay.QueryOutcome;
import dev.carpool.bench.workload.QueryClass;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBConnection;

/** The peer: one DuckDB database with all sites' generated rows in native tables, sorted by date and primary key. */
public final class CentralDuckDb implements AutoCloseable {
    /** One in this many queries of a burst first runs untimed, to fill the buffer pool. */
    private static final int WARM_UP_STRIDE = 10;

    private final DuckDBConnection connection;
    private final int concurrency;
    /** DuckDB keeps no results, so a repeated burst is not run again. */
    private final Map<List<TraceQuery>, BurstResult> resultsByBurst = new HashMap<>();

    /** The figures of one burst. */
    public record BurstResult(
            Waits waits,
            Map<QueryClass, Waits> waitsByClass,
            double cpuSeconds,
            Map<QueryClass, Double> cpuSecondsByClass) {}

    private record Timing(QueryOutcome outcome, double cpuSeconds) {}

    /** Opens the database for concurrency queries at once. Each runs on its caller's thread alone, and all share the buffer pool. */
    public CentralDuckDb(Path databaseFile, int concurrency) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("duckdb.read_only", "true");
        properties.setProperty("threads", "1");
        connection = DriverManager.getConnection("jdbc:duckdb:" + databaseFile, properties)
                .unwrap(DuckDBConnection.class);
        this.concurrency = concurrency;
    }

    /** Loads the files of dataDirectory. An interrupted load leaves no databaseFile. */
    public static void createDatabase(Path dataDirectory, Path databaseFile) throws IOException, SQLException {
        Path partialFile = databaseFile.resolveSibling("partial.duckdb");
        try (Connection target = DriverManager.getConnection("jdbc:duckdb:" + partialFile);
                Statement statement = target.createStatement()) {
            for (TableDefinition table :
                    TableDefinition.parseAll(BodegaSchema.SQL).values()) {
                List<String> sortKey = new ArrayList<>(table.primaryKey());
                int dateIndex = table.columnTypes().indexOf("DATE");
                if (dateIndex >= 0 && sortKey.size() > 1) {
                    sortKey.addFirst(table.columnNames().get(dateIndex));
                }
                statement.execute("DROP TABLE IF EXISTS " + table.name());
                statement.execute(table.toCreateSql());
                statement.execute("INSERT INTO %s BY NAME FROM read_parquet(%s) ORDER BY %s"
                        .formatted(
                                table.name(),
                                SqlText.quoteLiteral(dataDirectory + "/site_*/" + table.name() + ".parquet"),
                                String.join(", ", sortKey)));
            }
            statement.execute("CHECKPOINT");
        }
        Files.move(partialFile, databaseFile);
    }

    /** Runs the queries in the order of their times. A wait starts when its query is due. */
    public BurstResult runBurst(List<TraceQuery> burst) throws InterruptedException {
        BurstResult result = resultsByBurst.get(burst);
        if (result == null) {
            var _ = runQueries(IntStream.range(0, burst.size())
                    .filter(index -> index % WARM_UP_STRIDE == 0)
                    .mapToObj(index -> burst.get(index).withTime(0))
                    .toList());
            List<Timing> timings = runQueries(burst);
            List<QueryOutcome> outcomes = timings.stream().map(Timing::outcome).toList();
            result = new BurstResult(
                    Waits.of(outcomes),
                    Waits.groupWaits(outcomes, TraceQuery::queryClass),
                    timings.stream().mapToDouble(Timing::cpuSeconds).sum(),
                    timings.stream()
                            .collect(Collectors.groupingBy(
                                    timing -> timing.outcome().query().queryClass(),
                                    TreeMap::new,
                                    Collectors.summingDouble(Timing::cpuSeconds))));
            resultsByBurst.put(burst, result);
        }
        return result;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private List<Timing> runQueries(List<TraceQuery> queries) throws InterruptedException {
        long startNanos = System.nanoTime();
        return Parallel.runAll(
                concurrency,
                queries.stream()
                        .<Callable<Timing>>map(query -> () -> runQuery(query, startNanos + query.timeMs() * 1_000_000))
                        .toList());
    }

    private Timing runQuery(TraceQuery query, long dueNanos) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        try (Connection reader = connection.duplicate();
                Statement statement = reader.createStatement()) {
            long initialCpuNanos = threads.getCurrentThreadCpuTime();
            // The driver materializes the whole result before it returns.
            statement.executeQuery(query.sql()).close();
            return new Timing(
                    new QueryOutcome(query, (System.nanoTime() - dueNanos) / 1_000_000, null, null),
                    (threads.getCurrentThreadCpuTime() - initialCpuNanos) / 1e9);
        } catch (SQLException e) {
            throw new CarpoolException(
                    ErrorCode.DATA_EXCEPTION,
                    "The central DuckDB cannot run %s: %s".formatted(query.sql(), e.getMessage()),
                    e);
        }
    }
}
