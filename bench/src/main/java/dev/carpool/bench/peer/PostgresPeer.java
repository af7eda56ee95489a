package dev.carpool.bench.peer;

import dev.carpool.bench.Parallel;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** postgres_fdw over a view at each site that joins the dimensions, so that the whole aggregation is pushed down. */
final class PostgresPeer implements Peer {
    private static final String SETTINGS =
            "max_connections=1000 unix_socket_directories= fsync=off shared_buffers=1GB work_mem=128MB jit=off max_parallel_workers_per_gather=0";
    /** postgres_fdw does not push down a function with a text argument, so the view computes these. */
    private static final String DERIVED_COLUMNS_SQL = """
            CAST(date_trunc('week', CAST(s.sale_date AS timestamp)) AS date) AS s_week,
            CAST(date_trunc('month', CAST(s.sale_date AS timestamp)) AS date) AS s_month,
            CAST(date_part('hour', s.sold_at) AS integer) AS s_hour""";

    /** One statement computes at a store while the rows of another cross its link. */
    private static final int CONNECTIONS_PER_STORE = 2;

    private final PeerEnvironment environment;
    private final ServerProcess server;
    private final Map<Integer, BlockingQueue<Connection>> connectionsBySiteId = new ConcurrentHashMap<>();

    PostgresPeer(PeerEnvironment environment, Path binaryDirectory)
            throws IOException, InterruptedException, SQLException {
        this.environment = environment;
        Path directory = environment.directory();
        Path passwordFile = Files.writeString(directory.resolve("password"), environment.password());
        List<String> prefix = List.of();
        if (System.getProperty("user.name").equals("root")) {
            // PostgreSQL refuses to run as root.
            prefix = List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups");
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        }
        new ServerProcess(
                        directory,
                        Stream.concat(
                                        prefix.stream(),
                                        Stream.of(
                                                binaryDirectory
                                                        .resolve("initdb")
                                                        .toString(),
                                                "--pgdata=data",
                                                "--username=postgres",
                                                "--auth=scram-sha-256",
                                                "--pwfile=" + passwordFile,
                                                "--locale=C",
                                                "--encoding=UTF8",
                                                "--no-sync"))
                                .toList())
                .waitForSuccess();
        Files.writeString(
                directory.resolve("data/pg_hba.conf"), "host all all all scram-sha-256\n", StandardOpenOption.APPEND);
        server = new ServerProcess(
                directory,
                Stream.of(
                                prefix.stream(),
                                Stream.of(
                                        binaryDirectory.resolve("postgres").toString(),
                                        "-D",
                                        "data",
                                        "--listen_addresses="
                                                + environment.listenAddress().getHostString(),
                                        "--port=" + environment.listenAddress().getPort()),
                                Stream.of(SETTINGS.split(" ")).map(setting -> "--" + setting))
                        .flatMap(Function.identity())
                        .toList());
        try (Connection headOffice = server.waitForConnection(this::openConnection)) {
            execute(headOffice, "CREATE EXTENSION postgres_fdw; CREATE SCHEMA store;" + BodegaSchema.SQL);
            for (Dimension dimension : Dimension.values()) {
                execute(
                        headOffice,
                        "COPY %1$s FROM %2$s CSV; ANALYZE %1$s"
                                .formatted(
                                        dimension.getTableName(),
                                        SqlText.quoteLiteral(environment
                                                .getCsvFile(dimension)
                                                .toString())));
            }
        } catch (SQLException e) {
            server.close();
            throw e;
        }
    }

    @Override
    public void importSales(int siteId, Path csvFile) throws SQLException {
        String columns = Stream.concat(
                        environment.getSalesColumns().stream()
                                .map(column -> "s.%1$s AS s_%1$s".formatted(column.name())),
                        Stream.of(Dimension.values())
                                .flatMap(dimension -> environment.getColumns(dimension).stream()
                                        .map(column ->
                                                "%1$s.%2$s AS %1$s_%2$s".formatted(dimension.alias, column.name()))))
                .collect(Collectors.joining(", "));
        String joins = Stream.of(Dimension.values())
                .map(dimension -> " LEFT" + dimension.getJoinSql())
                .collect(Collectors.joining());
        try (Connection connection = openConnection()) {
            execute(connection, """
                    CREATE UNLOGGED TABLE store.sales_%1$d (LIKE sales);
                    COPY store.sales_%1$d FROM %2$s (FORMAT csv, FREEZE);
                    CREATE INDEX ON store.sales_%1$d USING brin (sale_date);
                    ANALYZE store.sales_%1$d;
                    CREATE VIEW store.site_%1$d AS SELECT %3$s, %4$s FROM store.sales_%1$d s%5$s
                    """.formatted(
                            siteId, SqlText.quoteLiteral(csvFile.toString()), columns, DERIVED_COLUMNS_SQL, joins));
        }
    }

    @Override
    public void declareStore(int siteId) throws SQLException {
        InetSocketAddress address = Objects.requireNonNull(environment.stores().get(siteId));
        try (Connection connection = openConnection()) {
            execute(connection, """
                    CREATE SERVER site_%1$d FOREIGN DATA WRAPPER postgres_fdw OPTIONS (
                        host %2$s, port '%3$d', dbname 'postgres', sslmode 'disable',
                        fetch_size '1000000', fdw_tuple_cost '1000000000');
                    CREATE USER MAPPING FOR postgres SERVER site_%1$d OPTIONS (user 'postgres', password %4$s)
                    """.formatted(
                            siteId,
                            SqlText.quoteLiteral(address.getHostString()),
                            address.getPort(),
                            SqlText.quoteLiteral(environment.password())));
            // With large row estimates and costs, the planner aggregates at the site. It ignores a gain below 1% of the
            // scan's cost.
            execute(connection, """
                    IMPORT FOREIGN SCHEMA store LIMIT TO (site_%1$d) FROM SERVER site_%1$d INTO public;
                    UPDATE pg_class SET reltuples = 1e15, relpages = 1 WHERE oid = 'public.site_%1$d'::regclass
                    """.formatted(siteId));
        }
        BlockingQueue<Connection> connections = new ArrayBlockingQueue<>(CONNECTIONS_PER_STORE, true);
        connectionsBySiteId.put(siteId, connections);
        while (connections.remainingCapacity() > 0) {
            Connection connection = openConnection();
            connections.add(connection);
            // This opens the connection to the store, which belongs to no query.
            execute(connection, "SELECT 1 FROM site_%d LIMIT 1".formatted(siteId));
        }
    }

    /** postgres_fdw runs the branches of this UNION ALL one after another, so each site gets a statement of its own. */
    @Override
    public List<List<@Nullable String>> queryRows(StarQuery query, List<Integer> siteIds) throws InterruptedException {
        return Parallel.runAll(
                        Math.max(1, siteIds.size()),
                        siteIds.stream()
                                .<Callable<List<List<@Nullable String>>>>map(
                                        siteId -> () -> querySiteRows(query, siteId))
                                .toList())
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public void close() throws SQLException {
        try (server) {
            for (Connection connection : connectionsBySiteId.values().stream()
                    .flatMap(BlockingQueue::stream)
                    .toList()) {
                connection.close();
            }
        }
    }

    private List<List<@Nullable String>> querySiteRows(StarQuery query, int siteId)
            throws SQLException, InterruptedException {
        BlockingQueue<Connection> connections = Objects.requireNonNull(connectionsBySiteId.get(siteId));
        Connection connection = connections.take();
        try {
            return querySiteRows(connection, query, siteId);
        } finally {
            connections.add(connection);
        }
    }

    private static List<List<@Nullable String>> querySiteRows(Connection connection, StarQuery query, int siteId)
            throws SQLException {
        String sql = query.toPeerSql(
                List.of(siteId),
                StarQuery.Measure::toSql,
                dimension -> "%s.%s IS NOT NULL".formatted(dimension.alias, dimension.keyColumn),
                false);
        List<String> plan = readRows(connection, "EXPLAIN " + sql).stream()
                .map(Object::toString)
                .toList();
        if (plan.stream().noneMatch(line -> line.contains("Relations: Aggregate on"))) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "postgres_fdw does not push down the aggregation of %s: %s".formatted(sql, plan));
        }
        return readRows(connection, sql);
    }

    private static List<List<@Nullable String>> readRows(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            List<List<@Nullable String>> rows = new ArrayList<>();
            while (result.next()) {
                rows.add(Database.getTexts(result, 1));
            }
            return rows;
        }
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private Connection openConnection() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/postgres?prepareThreshold=0"
                        .formatted(
                                environment.getLocalHost(),
                                environment.listenAddress().getPort()),
                "postgres",
                environment.password());
    }
}
