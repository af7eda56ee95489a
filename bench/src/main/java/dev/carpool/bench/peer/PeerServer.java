package dev.carpool.bench.peer;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.Directories;
import dev.carpool.bench.Parallel;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A running server of a peer, with replicas of the dimensions. It can play stores, the head office, or both. */
public final class PeerServer implements AutoCloseable {
    private static final int MEMORY_LIMIT_MIB = 4096;

    /** The systems that can be started. */
    public enum Kind {
        CLICKHOUSE,
        POSTGRES_FDW;

        @Override
        public String toString() {
            return Arguments.toLabel(this);
        }
    }

    /**
     * How to start a server.
     *
     * @param program the ClickHouse server, or the directory of PostgreSQL's programs
     * @param password the same at all servers that talk to each other
     * @param zstdLevel how ClickHouse compresses what the stores send
     */
    public record Options(
            Kind kind, Path program, Path dataDirectory, Path scratchDirectory, String password, int zstdLevel) {}

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Kind kind;
    private final Path dataDirectory;
    private final Database files;
    private final PeerEnvironment environment;
    private final Peer peer;

    /**
     * Starts the server in a new directory under the scratch directory.
     *
     * @param stores the servers to query, by site id; empty unless this one is the head office
     */
    public PeerServer(Options options, InetSocketAddress listenAddress, Map<Integer, InetSocketAddress> stores)
            throws IOException, InterruptedException, SQLException {
        kind = options.kind;
        dataDirectory = options.dataDirectory;
        Path directory =
                Files.createTempDirectory(options.scratchDirectory, "peer").toAbsolutePath();
        try {
            addResource(() -> Directories.deleteRecursively(directory));
            files = addResource(Database.open(new Database.Options(null, 1, MEMORY_LIMIT_MIB, null)));
            environment = new PeerEnvironment(
                    directory, BodegaSchema.parseCatalog(), listenAddress, stores, options.password);
            for (Dimension dimension : Dimension.values()) {
                writeCsv(
                        0,
                        environment.catalog().getTable(dimension.getTableName()),
                        environment.getCsvFile(dimension),
                        "");
            }
            peer = addResource(
                    kind == Kind.CLICKHOUSE
                            ? new ClickHousePeer(environment, options.program, options.zstdLevel)
                            : new PostgresPeer(environment, options.program));
        } catch (IOException | InterruptedException | SQLException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Imports the sales of the stores that this server plays. */
    public void importStores(List<Integer> siteIds, int threadCount) throws InterruptedException {
        Parallel.runAll(
                threadCount,
                siteIds.stream()
                        .<Callable<Path>>map(siteId -> () -> {
                            Path csvFile = environment.directory().resolve("sales_" + siteId + ".csv");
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
    }

    /** Declares the stores at the head office, once they have imported their sales, and connects to each. */
    void connectStores() throws IOException, InterruptedException, SQLException {
        for (int siteId : findStoreIds("")) {
            if (!environment.stores().containsKey(siteId)) {
                throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, "No address for site_id=" + siteId);
            }
            peer.declareStore(siteId);
        }
        queryRows(StarQuery.parse("SELECT count(*) FROM sales s WHERE s.sale_date = DATE '1980-01-01'")
                .orElseThrow());
    }

    /** Returns the cells of each store that passes the query's site filter. Several threads may call it at once. */
    List<List<@Nullable String>> queryRows(StarQuery query) throws IOException, InterruptedException, SQLException {
        return peer.queryRows(query, findStoreIds(query.siteFilter()));
    }

    @Override
    public synchronized void close() {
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

    List<Integer> findStoreIds(String siteFilter) {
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
