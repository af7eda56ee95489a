package dev.carpool.bench.peer;

import dev.carpool.bench.Parallel;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.oracle.Oracle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The head office of a peer whose stores run on other machines. It times bursts of queries. */
public final class PeerBurst implements AutoCloseable {
    private final PeerServer.Options options;
    private final PeerServer server;

    /**
     * The waits of one burst, from its start to each query's last row.
     *
     * @param differences how answers differ from the oracle's, at the stores whose files the data directory has
     */
    public record Result(Histogram waitsMs, int checkedStoreCount, List<String> differences) {
        public String toText() {
            return "%,d queries: p50 %,d ms, p99 %,d ms, max %,d ms, %.2f queries a second. %d wrong at the %d checked stores."
                    .formatted(
                            waitsMs.getTotalCount(),
                            waitsMs.getValueAtPercentile(50),
                            waitsMs.getValueAtPercentile(99),
                            waitsMs.getMaxValue(),
                            1000.0 * waitsMs.getTotalCount() / waitsMs.getMaxValue(),
                            differences.size(),
                            checkedStoreCount);
        }
    }

    /** Starts the head office's server. */
    public PeerBurst(PeerServer.Options options, Map<Integer, InetSocketAddress> stores)
            throws IOException, InterruptedException, SQLException {
        this.options = options;
        server = new PeerServer(
                options, new InetSocketAddress(InetAddress.getLoopbackAddress(), ServerProcess.findFreePort()), stores);
        try {
            server.connectStores();
        } catch (IOException | InterruptedException | SQLException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    /** Submits all queries at once, and runs up to concurrency of them at a time. */
    public Result runQueries(List<StarQuery> queries, int concurrency)
            throws IOException, InterruptedException, SQLException {
        Set<String> checkedSites = server.findStoreIds("").stream()
                .map(String::valueOf)
                .filter(siteId -> Files.isDirectory(options.dataDirectory().resolve("site_" + siteId)))
                .collect(Collectors.toSet());
        Histogram waitsMs = new ConcurrentHistogram(3);
        long startNanos = System.nanoTime();
        List<Oracle.Check> checks = Parallel.runAll(
                concurrency,
                queries.stream()
                        .<Callable<Oracle.Check>>map(query -> () -> {
                            List<List<@Nullable String>> rows = server.queryRows(query);
                            waitsMs.recordValue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
                            return new Oracle.Check(
                                    query.toOracleSql(),
                                    List.of(rows.stream()
                                            .filter(row -> checkedSites.contains(row.getFirst()))
                                            .toList()));
                        })
                        .toList());
        try (Oracle oracle = new Oracle(BodegaSchema.SQL, options.dataDirectory(), options.scratchDirectory())) {
            return new Result(
                    waitsMs,
                    checkedSites.size(),
                    oracle.findDifferences(checks).stream()
                            .flatMap(Optional::stream)
                            .toList());
        }
    }

    @Override
    public void close() {
        server.close();
    }
}
