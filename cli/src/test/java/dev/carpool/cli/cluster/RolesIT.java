package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.config.Revocations;
import dev.carpool.storage.Database;
import dev.carpool.transport.security.LiveUsers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Roles on a cluster of real processes. Each site has one sale, whose amount is the site's id. */
class RolesIT extends RestoreTestBase {
    private static final String SUM = "SELECT sum(amount) FROM sales";

    @Test
    void siteLimitsFollowMembershipsAndGrantedViewsThroughASchemaChange() throws Exception {
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        testing.membership.addSite(4, testing.writeSite(4, 4), null);
        ClusterUsers users = new ClusterUsers(testing.clusterDirectory);
        users.setUser(new Account("leaver", "analyst", 0, Map.of(), List.of(2), null));
        executeAsOperator("""
                CREATE ROLE readers; GRANT SELECT ON sales TO readers;
                CREATE ROLE north SITES (1) IN ROLE readers; CREATE ROLE south SITES (2, 4) IN ROLE readers;
                CREATE USER ana PASSWORD 'ana' IN ROLE north; CREATE USER bi PASSWORD 'bi' NOINHERIT SITES (1, 2) IN ROLE north, south;
                SET ROLE south; CREATE VIEW large AS SELECT sale_id, amount FROM sales WHERE amount > 2; GRANT SELECT ON large TO ana;
                SET ROLE leaver; CREATE VIEW inherited AS SELECT amount FROM sales; GRANT SELECT ON inherited TO ana""");
        try (Connection ana = connect("ana");
                Connection bi = connect("bi")) {
            assertThat(testing.querySum()).isEqualTo(7);
            Map<String, Long> expectedBySql = Map.of(
                    SUM,
                    1L,
                    "SELECT sum(amount) FROM large",
                    4L,
                    "SELECT sum(amount) FROM inherited",
                    2L,
                    "SELECT sum(10 * l.amount + s.amount) FROM large l JOIN sales s USING (sale_id)",
                    41L,
                    "SELECT count(*) FROM large WHERE 1 / (amount - 2) + 1 / (amount - 1) = 0",
                    1L,
                    "SELECT count(*) FROM large l, sales s WHERE 1 / (s.amount - 2) + 1 / (s.amount - 4) < 0",
                    1L,
                    "SELECT sum(8 / (amount - 2)) FROM large WHERE sale_id = 1",
                    4L);
            for (Map.Entry<String, Long> query : expectedBySql.entrySet()) {
                assertThat(TestingCluster.queryLong(ana, query.getKey()))
                        .as(query.getKey())
                        .isEqualTo(query.getValue());
            }
            assertThatThrownBy(() -> TestingCluster.queryLong(ana, "SELECT ('x' || amount)::int FROM large"))
                    .hasMessageContaining("hidden")
                    .hasMessageNotContaining("x4");
            Database.execute(bi, "SET ROLE south");
            assertThat(TestingCluster.queryLong(bi, SUM)).isEqualTo(2);

            // The grant of a second table at all sites leaves the first at its own.
            executeAsOperator("GRANT SELECT ON products TO ana; GRANT SELECT (amount) ON sales TO ana");
            assertThat(TestingCluster.queryLong(ana, SUM)).isEqualTo(1);
            executeAsOperator("GRANT south TO ana; ALTER ROLE south SITES (4)");
            assertThat(TestingCluster.queryLong(ana, SUM)).isEqualTo(5);

            users.removeUser("leaver");
            assertThat(TestingCluster.queryLong(ana, "SELECT sum(amount) FROM inherited"))
                    .isEqualTo(5);

            new ClusterSchema(testing.clusterDirectory, _ -> {})
                    .setSchema(
                            Files.writeString(
                                    directory.resolve("new.sql"),
                                    Files.readString(directory.resolve("schema.sql"))
                                            .replace("amount bigint,", "amount bigint, note text,")),
                            Map.of(),
                            false,
                            true);
            executeAsOperator("REVOKE north, south FROM ana");
            assertThat(TestingCluster.queryLong(ana, SUM)).isEqualTo(7);
            assertThat(TestingCluster.queryLong(ana, "SELECT sum(amount) FROM large"))
                    .isEqualTo(4);
            assertThatThrownBy(() -> TestingCluster.queryLong(ana, "SELECT count(note) FROM sales"))
                    .hasMessageContaining("does not exist");
        }
    }

    @Test
    void restoreBringsBackNoRevokedGrantOrPassword() throws Exception {
        List<String> restoredNames = List.of("hub-1", COORDINATOR);
        executeAsOperator("""
                CREATE USER kept PASSWORD 'kept'; CREATE USER revoked PASSWORD 'revoked'; CREATE USER leaked PASSWORD 'leaked';
                CREATE ROLE wide; CREATE USER narrowed PASSWORD 'narrowed' IN ROLE wide; GRANT SELECT ON sales TO kept, revoked, wide;
                CREATE USER overlapping PASSWORD 'overlapping' SITES (1, 2); CREATE USER moved PASSWORD 'moved' SITES (9);
                CREATE USER dropped PASSWORD 'dropped'; CREATE USER member PASSWORD 'member' IN ROLE dropped;
                GRANT SELECT ON sales TO overlapping, moved, dropped""");
        for (String name : restoredNames) {
            backUpNode(name);
        }
        executeAsOperator(
                "REVOKE SELECT ON sales FROM revoked; ALTER ROLE leaked PASSWORD 'new'; ALTER ROLE wide SITES (9)");
        executeAsOperator(
                "ALTER ROLE overlapping SITES (1, 3); ALTER ROLE moved SITES (1); DROP OWNED BY dropped; DROP ROLE dropped");
        while (!readRevocations("site-1").equals(readRevocations(COORDINATOR))) {
            Thread.sleep(100);
        }
        testing.cluster.stop();
        for (String name : restoredNames) {
            restoreNode(name);
        }
        startUnconfirmed(List.of("site-0", "site-1", "hub-1", COORDINATOR));
        confirmRestore(null, false);
        while (!readRevocations("site-1").equals(readRevocations(COORDINATOR))) {
            Thread.sleep(100);
        }

        try (Connection kept = connect("kept");
                Connection revoked = connect("revoked");
                Connection narrowed = connect("narrowed");
                Connection overlapping = connect("overlapping");
                Connection moved = connect("moved");
                Connection member = connect("member")) {
            assertThat(TestingCluster.queryLong(kept, SUM)).isEqualTo(1);
            assertThatThrownBy(() -> TestingCluster.queryLong(revoked, SUM)).hasMessageContaining("does not exist");
            assertThat(TestingCluster.queryLong(narrowed, "SELECT count(*) FROM sales"))
                    .isZero();
            assertThat(TestingCluster.queryLong(moved, "SELECT count(*) FROM sales"))
                    .isZero();
            assertThat(TestingCluster.queryLong(overlapping, SUM)).isEqualTo(1);
            assertThatThrownBy(() -> TestingCluster.queryLong(member, SUM)).hasMessageContaining("does not exist");
            assertThat(TestingCluster.queryLong(member, "SELECT count(*) FROM pg_auth_members"))
                    .isZero();
        }
        assertThatThrownBy(() -> connect("dropped")).hasMessageContaining("password authentication failed");
        assertThatThrownBy(() -> connect("leaked")).hasMessageContaining("password authentication failed");
    }

    private Revocations readRevocations(String nodeName) throws IOException {
        return new LiveUsers(NodeFile.read(testing.clusterDirectory.getNodeFile(nodeName)))
                .get()
                .revocations();
    }

    private void executeAsOperator(String sql) throws Exception {
        try (Connection operator = testing.connect()) {
            Database.execute(operator, sql);
        }
    }

    private Connection connect(String name) throws Exception {
        URI url = URI.create(Objects.requireNonNull(getNode(COORDINATOR).postgresUrl()));
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/carpool".formatted(url.getHost(), url.getPort()), name, name);
    }
}
