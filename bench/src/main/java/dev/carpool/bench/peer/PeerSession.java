package dev.carpool.bench.peer;

import dev.carpool.bench.Directories;
import dev.carpool.bench.Parallel;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.oracle.Oracle;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A running peer that holds a chain's sales, with the proxy that counts its bytes and an oracle for its answers. */
public final class PeerSession implements AutoCloseable {
    private static final int MEMORY_LIMIT_MIB = 4096;
    private static final String CONNECTING_SQL = "SELECT count(*) FROM sales s WHERE s.sale_date = DATE '1980-01-01'";

    /** The systems that can be started. */
    public enum Kind {
        CLICKHOUSE,
        POSTGRES_FDW
    }

    /** The bytes of one query, and how its rows differ from the oracle's. */
    public record Outcome(long bytes, Optional<String> difference) {}

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Path dataDirectory;
    private final Database files;
    private final CountingProxy proxy;
    private final Peer peer;
    private final Oracle oracle;

    /**
     * Starts the peer in a new directory under scratchDirectory, and imports the data.
     *
     * @param program the ClickHouse server, or the directory of PostgreSQL's programs
     */
    public PeerSession(Kind kind, Path program, Path dataDirectory, Path scratchDirectory, int threadCount)
            throws IOException, InterruptedException, SQLException {
        this.dataDirectory = dataDirectory;
        Path directory = Files.createTempDirectory(scratchDirectory, "peer").toAbsolutePath();
        try {
            files = addResource(Database.open(new Database.Options(null, 1, MEMORY_LIMIT_MIB, null)));
            int serverPort = ServerProcess.findFreePort();
            proxy = addResource(new CountingProxy(serverPort));
            PeerEnvironment environment = new PeerEnvironment(
                    directory,
                    BodegaSchema.parseCatalog(),
                    serverPort,
                    proxy.getPort(),
                    UUID.randomUUID().toString());
            for (Dimension dimension : Dimension.values()) {
                writeCsv(
                        0,
                        environment.catalog().getTable(dimension.getTableName()),
                        environment.getCsvFile(dimension),
                        "");
            }
            peer = addResource(
                    kind == Kind.CLICKHOUSE
                            ? new ClickHousePeer(environment, program)
                            : new PostgresPeer(environment, program));
            resources.addLast(() -> Directories.deleteRecursively(directory));
            Parallel.runAll(
                    threadCount,
                    findStoreIds("").stream()
                            .<Callable<Path>>map(siteId -> () -> {
                                Path csvFile = directory.resolve("sales_" + siteId + ".csv");
                                writeCsv(
                                        siteId,
                                        environment.catalog().getTable("sales"),
                                        csvFile,
                                        kind == Kind.CLICKHOUSE ? "\\N" : "");
                                peer.importSales(siteId, csvFile);
                                Files.delete(csvFile);
                                return csvFile;
                            })
                            .toList());
            oracle = addResource(new Oracle(BodegaSchema.SQL, dataDirectory, scratchDirectory));
            // Connection setup belongs to no query.
            runQuery(CONNECTING_SQL);
        } catch (IOException | InterruptedException | SQLException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Runs a query that {@link StarQuery#parse} accepts, on the stores that pass its site filter. Not thread-safe. */
    public Outcome runQuery(String sql) throws IOException, InterruptedException, SQLException {
        StarQuery query = StarQuery.parse(sql).orElseThrow();
        long startBytes = proxy.getByteCount();
        List<List<@Nullable String>> rows = peer.queryRows(query, findStoreIds(query.siteFilter()));
        return new Outcome(
                proxy.getByteCount() - startBytes,
                oracle.findDifferences(List.of(new Oracle.Check(query.toOracleSql(), List.of(rows))))
                        .getFirst());
    }

    @Override
    public void close() {
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception e) {
                throw CarpoolException.from(e);
            }
        }
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    private List<Integer> findStoreIds(String siteFilter) {
        return files.query(
                "SELECT site_id FROM %s t WHERE site_type = 'store'%s ORDER BY 1"
                        .formatted(toScanSql(0, "sites"), siteFilter.replace("s.site_id", "t.site_id")),
                row -> row.getInt(1));
    }

    /** Writes booleans as 0 and 1, which both peers read. */
    private void writeCsv(int siteId, TableSchema table, Path csvFile, String nullText) {
        String columns = table.columns().stream()
                .map(column -> column.type().equals(SqlType.BOOLEAN)
                        ? "CAST(%s AS INTEGER)".formatted(column.name())
                        : column.name())
                .collect(Collectors.joining(", "));
        files.execute("COPY (SELECT %s FROM %s) TO %s (HEADER false, NULLSTR %s)"
                .formatted(
                        columns,
                        toScanSql(siteId, table.name()),
                        SqlText.quoteLiteral(csvFile.toString()),
                        SqlText.quoteLiteral(nullText)));
    }

    private String toScanSql(int siteId, String table) {
        return "read_parquet(%s)"
                .formatted(SqlText.quoteLiteral(dataDirectory
                        .resolve("site_" + siteId)
                        .resolve(table + ".parquet")
                        .toString()));
    }
}
