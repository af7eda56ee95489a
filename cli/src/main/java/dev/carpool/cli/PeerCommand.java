package dev.carpool.cli;

import dev.carpool.bench.peer.PeerBurst;
import dev.carpool.bench.peer.PeerServer;
import dev.carpool.bench.peer.StarQuery;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs ClickHouse or postgres_fdw on separate machines, to compare waits. */
@Command(
        name = "peer",
        description = "Runs another database system on separate machines, to compare its waits with Carpool's.",
        subcommands = {PeerCommand.Serve.class, PeerCommand.Replay.class})
final class PeerCommand {
    private PeerCommand() {}

    /** The options of every server. */
    static final class ServerOptions {
        /** Waits are the measure here, and higher levels cost the stores more time than they save on the links. */
        private static final int ZSTD_LEVEL = 1;

        @Option(
                names = "--kind",
                required = true,
                paramLabel = "NAME",
                description = "One of ${COMPLETION-CANDIDATES}.")
        private PeerServer.Kind kind = PeerServer.Kind.CLICKHOUSE;

        @Option(
                names = "--program",
                required = true,
                paramLabel = "PATH",
                description = "The ClickHouse server, or the directory of initdb and postgres.")
        private Path program = Path.of("");

        @Option(
                names = "--data",
                required = true,
                paramLabel = "DATA_DIR",
                description = "A generated chain with site 0.")
        private Path dataDirectory = Path.of("");

        @Option(
                names = "--directory",
                required = true,
                paramLabel = "DIR",
                description = "Holds the server while it runs.")
        private Path directory = Path.of("");

        @Option(
                names = "--password-file",
                required = true,
                paramLabel = "FILE",
                description = "Letters and digits; the same at every server.")
        private Path passwordFile = Path.of("");

        PeerServer.Options toServerOptions() throws IOException {
            String password = Files.readString(passwordFile).strip();
            if (!password.matches("[A-Za-z0-9]+")) {
                throw new CarpoolException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "The password must be letters and digits: file=" + passwordFile);
            }
            return new PeerServer.Options(
                    kind,
                    program.toAbsolutePath(),
                    dataDirectory,
                    Files.createDirectories(directory),
                    password,
                    ZSTD_LEVEL);
        }
    }

    /** Runs a store's server. */
    @Command(name = "serve", description = "Imports one store's sales, and serves them until it is stopped.")
    static final class Serve implements Callable<Integer> {
        @Mixin
        private ServerOptions server = new ServerOptions();

        @Option(names = "--site", required = true, paramLabel = "ID")
        private int siteId;

        @Option(names = "--listen", required = true, paramLabel = "HOST:PORT")
        private String listenAddress = "";

        @Override
        public Integer call() throws IOException, InterruptedException, SQLException {
            try (PeerServer store = new PeerServer(server.toServerOptions(), parseAddress(listenAddress), Map.of())) {
                Runtime.getRuntime().addShutdownHook(new Thread(store::close));
                store.importStores(List.of(siteId), 1);
                System.out.println("Serving site_id=" + siteId);
                new CountDownLatch(1).await();
            }
            return 0;
        }
    }

    /** Runs the head office. */
    @Command(
            name = "replay",
            description =
                    "Starts the head office, and times a trace's queries as one burst. Exits with 1 on a wrong answer.",
            showDefaultValues = true)
    static final class Replay implements Callable<Integer> {
        @Mixin
        private ServerOptions server = new ServerOptions();

        @Option(names = "--store", required = true, split = ",", paramLabel = "ID=HOST:PORT")
        private Map<Integer, String> stores = new HashMap<>();

        @Option(names = "--trace", required = true, paramLabel = "FILE", description = "From workload --peer-queries.")
        private Path traceFile = Path.of("");

        @Option(names = "--concurrency", paramLabel = "N", description = "Queries that run at once.")
        private int concurrency = 16;

        @Option(names = "--repeat", paramLabel = "N", description = "Bursts to run, one after another.")
        private int burstCount = 2;

        @Override
        public Integer call() throws IOException, InterruptedException, SQLException {
            List<StarQuery> queries = TraceQuery.FILE_FORMAT.read(traceFile).stream()
                    .map(query -> StarQuery.parse(query.sql())
                            .orElseThrow(() -> new CarpoolException(
                                    ErrorCode.FEATURE_NOT_SUPPORTED,
                                    "A query is not rewritten for the peers: " + query.sql())))
                    .toList();
            Map<Integer, InetSocketAddress> addresses = new HashMap<>();
            stores.forEach((siteId, address) -> addresses.put(siteId, parseAddress(address)));
            try (PeerBurst headOffice = new PeerBurst(server.toServerOptions(), addresses)) {
                for (int index = 0; index < burstCount; index++) {
                    PeerBurst.Result result = headOffice.runQueries(queries, concurrency);
                    System.out.println(result.toText());
                    if (!result.differences().isEmpty()) {
                        result.differences().forEach(System.out::println);
                        return 1;
                    }
                }
            }
            return 0;
        }
    }

    private static InetSocketAddress parseAddress(String text) {
        URI uri = URI.create("tcp://" + text);
        if (uri.getHost() == null || uri.getPort() < 0) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, "Expected HOST:PORT: address=" + text);
        }
        return new InetSocketAddress(uri.getHost(), uri.getPort());
    }
}
