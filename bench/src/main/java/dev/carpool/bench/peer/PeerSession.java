package dev.carpool.bench.peer;

import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.oracle.Oracle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One server that plays the head office and every store, with the proxy that counts its bytes and an oracle. */
public final class PeerSession implements AutoCloseable {
    /** Bytes are the measure here, whatever the compression costs. */
    private static final int ZSTD_LEVEL = 15;

    /** The bytes of one query, and how its rows differ from the oracle's. */
    public record Outcome(long bytes, Optional<String> difference) {}

    private final CountingProxy proxy;
    private final PeerServer server;
    private final Oracle oracle;

    private PeerSession(CountingProxy proxy, PeerServer server, Oracle oracle) {
        this.proxy = proxy;
        this.server = server;
        this.oracle = oracle;
    }

    /** Starts the peer in a new directory under scratchDirectory, and imports the data. */
    public static PeerSession start(
            PeerServer.Kind kind, Path program, Path dataDirectory, Path scratchDirectory, int threadCount)
            throws IOException, InterruptedException, SQLException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        int serverPort = ServerProcess.findFreePort();
        CountingProxy proxy = new CountingProxy(serverPort);
        PeerServer server = null;
        try {
            server = new PeerServer(
                    new PeerServer.Options(
                            kind,
                            program,
                            dataDirectory,
                            scratchDirectory,
                            UUID.randomUUID().toString(),
                            ZSTD_LEVEL),
                    new InetSocketAddress(loopback, serverPort),
                    IntStream.rangeClosed(1, ChainSpec.read(dataDirectory).getLastSiteId())
                            .boxed()
                            .collect(Collectors.toMap(
                                    siteId -> siteId, _ -> new InetSocketAddress(loopback, proxy.getPort()))));
            server.importStores(server.findStoreIds(""), threadCount);
            server.connectStores();
            return new PeerSession(proxy, server, new Oracle(BodegaSchema.SQL, dataDirectory, scratchDirectory));
        } catch (IOException | InterruptedException | SQLException | RuntimeException e) {
            try (proxy) {
                Optional.ofNullable(server).ifPresent(PeerServer::close);
            }
            throw e;
        }
    }

    /** Runs a query that {@link StarQuery#parse} accepts, on the stores that pass its site filter. Not thread-safe. */
    public Outcome runQuery(String sql) throws IOException, InterruptedException, SQLException {
        StarQuery query = StarQuery.parse(sql).orElseThrow();
        long startBytes = proxy.getByteCount();
        List<List<@Nullable String>> rows = server.queryRows(query);
        return new Outcome(
                proxy.getByteCount() - startBytes,
                oracle.findDifferences(List.of(new Oracle.Check(query.toOracleSql(), List.of(rows))))
                        .getFirst());
    }

    @Override
    public void close() throws IOException, SQLException {
        try (proxy;
                server) {
            oracle.close();
        }
    }
}
