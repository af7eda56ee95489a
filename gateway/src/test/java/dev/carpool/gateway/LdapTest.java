package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ModificationType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class LdapTest {
    private static final String COUNT = "SELECT count(*) FROM items";
    private static final String GROUP_ROLE_SQL =
            "CREATE ROLE finance LDAP GROUP 'CN=Finance, DC=example, DC=org'; GRANT SELECT ON items TO finance";

    private static TestingLdap ldap;
    private static TestingCoordinators cluster;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        ldap = new TestingLdap(Files.createDirectory(directory.resolve("ldap")));
        ldap.addGroup("finance");
        ldap.addGroup("unmapped");
        ldap.addUser("maria", "finance");
        cluster = new TestingCoordinators(directory, 1, ldap.getSettings("ldaps://127.0.0.1:" + ldap.tlsPort));
        executeAsOperator(cluster, GROUP_ROLE_SQL);
    }

    @AfterAll
    static void stopServers() {
        ldap.close();
        cluster.close();
    }

    @Test
    void memberOfAMappedGroupSignsInOverBothProtocols() throws Exception {
        try (Connection maria = connect(cluster, "maria")) {
            assertThat(queryRows(maria, "SELECT current_user, count(*) FROM items"))
                    .containsExactly("maria|250");
            assertThat(getSqlState(maria, "ALTER ROLE maria PASSWORD 'outlives the directory'"))
                    .isEqualTo("42501");
        }
        String token = TestingSessions.signIn(cluster, 0, "maria", "maria secret");
        assertThat(cluster.post(0, token, Map.of("sql", COUNT)).status()).isEqualTo(202);
        assertThat(cluster.send(0, token, "GET", "/v1/users/me", "")
                        .body()
                        .get("name")
                        .asText())
                .isEqualTo("maria");
        assertThat(cluster.send(0, token, "GET", "/v1/users", "").status()).isEqualTo(403);
    }

    @ParameterizedTest
    @CsvSource({
        "maria,wrong",
        "maria,''",
        "MARIA,maria secret",
        "'maria ',maria secret",
        "mar*,maria secret",
        "*)(uid=maria,maria secret",
        "nobody,nobody secret",
        "'',x"
    })
    void wrongNameOrPasswordIsRefused(String name, String password) throws Exception {
        assertThat(TestingSessions.signIn(cluster, 0, name, password)).isEqualTo("401");
    }

    @Test
    void entryCannotSignInAsAUserAGroupRoleOrADisabledRole() throws Exception {
        ldap.addUser("stranger", "unmapped");
        for (String name : List.of("operator", "finance", "disabled", "local")) {
            ldap.addUser(name, "finance");
        }
        executeAsOperator(cluster, "CREATE ROLE disabled NOLOGIN; CREATE USER local PASSWORD 'other'");
        for (String name : List.of("stranger", "operator", "finance", "disabled", "local")) {
            assertThat(getSqlState(() -> connect(cluster, name))).as(name).isEqualTo("28P01");
            assertThat(TestingSessions.signIn(cluster, 0, name, name + " secret"))
                    .as(name)
                    .isEqualTo("401");
        }
    }

    @Test
    void clientWithoutTlsIsNotAskedForItsPassword() {
        assertThat(getSqlState(() -> TestingSessions.connect(cluster, 0, "maria", "maria secret", "sslmode=disable")))
                .isEqualTo("28000");
    }

    @Test
    void openSessionFollowsTheDirectory() throws Exception {
        ldap.addUser("omar", "finance");
        try (Connection omar = connect(cluster, "omar")) {
            String token = TestingSessions.signIn(cluster, 0, "omar", "omar secret");
            ldap.changeMember(ModificationType.DELETE, "finance", "omar");
            TestingCoordinators.waitUntil(
                    "the membership ends", () -> getSqlState(omar, COUNT).equals("42P01"));
            ldap.changeMember(ModificationType.ADD, "finance", "omar");
            TestingCoordinators.waitUntil(
                    "the membership returns", () -> getSqlState(omar, COUNT).equals("00000"));

            ldap.removeUser("omar");

            TestingCoordinators.waitUntil(
                    "the session ends", () -> getSqlState(omar, "SHOW role").matches("57P01|08..."));
            assertThat(cluster.post(0, token, Map.of("sql", "SELECT 1")).status())
                    .isEqualTo(401);
        }
    }

    @Test
    void userInMoreGroupsThanTheSizeLimitKeepsItsRoleAndBlocksNoRefresh() throws Exception {
        ldap.addUser("manager", "finance");
        ldap.addUser("mover", "finance");
        executeAsOperator(cluster, "CREATE ROLE dissolved LDAP GROUP 'cn=dissolved,dc=example,dc=org'");
        try (Connection manager = connect(cluster, "manager");
                Connection mover = connect(cluster, "mover")) {
            for (int number = 0; number < 6; number++) {
                ldap.addGroup("project" + number);
                ldap.changeMember(ModificationType.ADD, "project" + number, "manager");
            }
            connect(cluster, "manager").close();

            ldap.changeMember(ModificationType.DELETE, "finance", "mover");
            TestingCoordinators.waitUntil(
                    "mover loses its role", () -> getSqlState(mover, COUNT).equals("42P01"));
            assertThat(queryRows(manager, COUNT)).containsExactly("250");
            ldap.changeMember(ModificationType.DELETE, "finance", "manager");
            TestingCoordinators.waitUntil(
                    "manager loses its role", () -> getSqlState(manager, COUNT).equals("42P01"));
        }
    }

    @Test
    void localPasswordEndsTheSessionsThatTheDirectoryHasAuthenticated() throws Exception {
        ldap.addUser("noor", "finance");
        try (Connection noor = connect(cluster, "noor")) {
            executeAsOperator(cluster, "ALTER ROLE noor PASSWORD 'local'");
            executeAsOperator(cluster, "ALTER ROLE noor PASSWORD NULL");

            assertThat(getSqlState(noor, "SHOW role")).matches("57P01|08...");
        }
    }

    /** The certificate names 127.0.0.1 and not localhost, and the JVM's own authorities have not signed it. */
    @ParameterizedTest
    @CsvSource({
        "ldap://127.0.0.1,true,00000",
        "ldap://localhost,true,08006",
        "ldaps://localhost,true,08006",
        "ldaps://127.0.0.1,false,08006"
    })
    void serverMustProveItsName(String url, boolean trustsAuthority, String expectedSqlState, @TempDir Path directory)
            throws Exception {
        Map<String, String> settings =
                new HashMap<>(ldap.getSettings(url + ":" + (url.startsWith("ldaps") ? ldap.tlsPort : ldap.plainPort)));
        if (!trustsAuthority) {
            settings.remove("ldap.ca_file");
        }
        try (TestingCoordinators other = new TestingCoordinators(directory, 1, settings)) {
            executeAsOperator(other, GROUP_ROLE_SQL);
            assertThat(getSqlState(() -> connect(other, "maria").close())).isEqualTo(expectedSqlState);
        }
    }

    private static Connection connect(TestingCoordinators coordinators, String name) throws SQLException {
        return TestingSessions.connect(coordinators, 0, name, name + " secret", "sslmode=require");
    }

    private static void executeAsOperator(TestingCoordinators coordinators, String sql) throws SQLException {
        try (Connection operator = TestingSessions.connect(coordinators, 0, "operator", "operator", "")) {
            execute(operator, sql);
        }
    }
}
