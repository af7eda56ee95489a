package dev.carpool.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.membership.MembershipStatus;
import dev.carpool.core.Json;
import dev.carpool.core.config.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local cluster over two small tables. Site N starts with one sale of N, so a sum identifies a set of sites. */
final class TestingCluster implements AutoCloseable {
    final LocalCluster cluster;
    final LocalMembership membership;
    final ClusterDirectory clusterDirectory;

    private final Path directory;
    private final HttpClient client = HttpClient.newHttpClient();

    TestingCluster(Path directory) {
        this.directory = directory;
        clusterDirectory = new ClusterDirectory(directory.resolve("a cluster"));
        cluster = new LocalCluster(directory.resolve("a cluster"), _ -> {});
        membership = new LocalMembership(directory.resolve("a cluster"), _ -> {});
    }

    void start(int coordinatorCount, int hubCount, int... siteIds) throws IOException, InterruptedException {
        for (int siteId : siteIds) {
            writeSite(siteId, siteId);
        }
        start(coordinatorCount, hubCount, Map.of("snapshot.interval_ms", "200"));
    }

    /** Starts the sites whose directories have been written. */
    void start(int coordinatorCount, int hubCount, Map<String, String> settings)
            throws IOException, InterruptedException {
        Path schemaFile = Files.writeString(directory.resolve("schema.sql"), """
                CREATE TABLE products (product_id integer PRIMARY KEY, name text NOT NULL);
                CREATE TABLE sales (site_id integer, sale_id integer, amount bigint, PRIMARY KEY (site_id, sale_id));
                """);
        cluster.configure(new LocalClusterOptions(
                schemaFile, directory.resolve("the data"), coordinatorCount, hubCount, null, settings));
        cluster.start();
    }

    /** Writes a site's import directory, whose one row names rowSiteId. */
    Path writeSite(int siteId, int rowSiteId) throws IOException {
        Path siteDirectory =
                Files.createDirectories(directory.resolve("the data").resolve("site_" + siteId));
        Files.writeString(
                siteDirectory.resolve("sales.csv"), "site_id,sale_id,amount\n" + rowSiteId + ",1," + siteId + "\n");
        return siteDirectory;
    }

    /** Connects to the last coordinator. */
    Connection connect() throws IOException, SQLException {
        URI url = URI.create(Objects.requireNonNull(
                cluster.readClusterFile().getNodes(Role.COORDINATOR).getLast().postgresUrl()));
        String[] credentials = url.getUserInfo().split(":", 2);
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/carpool".formatted(url.getHost(), url.getPort()),
                credentials[0],
                credentials[1]);
    }

    long querySum() throws IOException, SQLException {
        try (Connection connection = connect()) {
            return queryLong(connection, "SELECT sum(amount) FROM sales");
        }
    }

    static long queryLong(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getLong(1);
        }
    }

    /** Posts a body, or gets the path if there is none. It throws IOException unless the status is a success. */
    JsonNode send(ClusterFile.Node node, String path, @Nullable Object body) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(node.httpUrl() + path))
                .header("Authorization", "Bearer " + cluster.readClusterFile().token());
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
        }
        HttpResponse<String> response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() >= 300) {
            throw new IOException("status=" + response.statusCode() + ", body=" + response.body());
        }
        return Json.MAPPER.readTree(response.body());
    }

    MembershipStatus getMembership() throws IOException, InterruptedException {
        try (ClusterClient operator = new ClusterClient(cluster.readClusterFile())) {
            return operator.getMembership();
        }
    }

    void killNodeAndDeleteData(String name) throws IOException, InterruptedException {
        ClusterFile.Node node = cluster.readClusterFile().getNode(name);
        ProcessHandle process =
                ProcessHandle.of(Objects.requireNonNull(node.pid())).orElseThrow();
        process.destroyForcibly();
        Processes.stop(List.of(process));
        try (Stream<Path> paths = Files.walk(node.dataDirectory())) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    @Override
    public void close() throws IOException {
        client.close();
        try {
            cluster.stop();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
