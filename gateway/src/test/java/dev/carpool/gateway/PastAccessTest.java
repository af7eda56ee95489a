package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.Json;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import dev.carpool.gateway.http.UserRoutes;
import dev.carpool.transport.security.Credentials;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An as_of_version needs the reader's own right to each table, from that version until now. */
@Timeout(300)
class PastAccessTest {
    private static final AtomicInteger CASE_NUMBER = new AtomicInteger();

    private static TestingCoordinators cluster;
    private static Connection operator;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new TestingCoordinators(directory, 1, Map.of());
        operator = TestingSessions.connect(cluster, 0, "operator", "operator", "");
        execute(operator, "CREATE TABLE ticks (id int)");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        operator.close();
        cluster.close();
    }

    /** Each case has a login role r#, a role g#, the tables t# and s#.t, and the view v# of t#. A bar separates transactions. */
    @ParameterizedTest
    @CsvSource(delimiter = ':', textBlock = """
            GRANT SELECT ON t# TO r#: GRANT SELECT ON t# TO r#, g#: TABLE t#: 00000
            SELECT 1: GRANT SELECT ON t# TO r#: TABLE t#: 72000
            SELECT 1: GRANT SELECT ON t# TO r#: TABLE v#: 72000
            SELECT 1: GRANT SELECT ON t# TO PUBLIC: TABLE t#: 72000
            GRANT SELECT ON t# TO r#: REVOKE SELECT ON t# FROM r# | GRANT SELECT ON t# TO r#: TABLE t#: 72000
            GRANT SELECT ON t# TO r#: GRANT SELECT ON t# TO g#; GRANT g# TO r# | REVOKE SELECT ON t# FROM r#: TABLE t#: 00000
            GRANT SELECT ON t# TO g#; GRANT g# TO r#: GRANT SELECT ON t# TO r# | DROP OWNED BY g#; DROP ROLE g#: TABLE t#: 00000
            GRANT SELECT ON t# TO g#: GRANT g# TO r#: TABLE t#: 72000
            GRANT SELECT ON t# TO g#: GRANT g# TO r#: SET ROLE g#; TABLE t#: 72000
            GRANT SELECT ON t# TO g#; GRANT g# TO r#; ALTER ROLE r# NOINHERIT: ALTER ROLE r# INHERIT: TABLE t#: 72000
            GRANT SELECT ON t# TO g#; GRANT g# TO r#; ALTER ROLE r# NOINHERIT: SELECT 1: SET ROLE g#; TABLE t#: 00000
            GRANT SELECT ON t# TO PUBLIC: DROP ROLE r# | CREATE USER r# PASSWORD 'r#': TABLE t#: 72000
            GRANT SELECT ON t# TO PUBLIC: DROP ROLE r#; CREATE USER r# PASSWORD 'r#': TABLE t#: 72000
            GRANT SELECT (id) ON items TO r#: GRANT SELECT ON items TO r#: SELECT id FROM (SELECT id, price FROM items) i: 72000
            GRANT SELECT (id) ON items TO r#; CREATE VIEW w# AS SELECT id, price FROM items: GRANT SELECT ON items TO r#: SELECT id FROM w#: 72000
            SELECT 1: ALTER TABLE t# OWNER TO r#: TABLE t#: 72000
            ALTER TABLE t# OWNER TO r#: ALTER TABLE t# OWNER TO g#; GRANT SELECT ON t# TO r#: TABLE t#: 00000
            GRANT SELECT ON s#.t TO r#: GRANT USAGE ON SCHEMA s# TO r#: TABLE s#.t: 72000
            GRANT SELECT ON s#.t TO r#: ALTER SCHEMA s# OWNER TO r#: TABLE s#.t: 72000
            GRANT SELECT ON s#.t TO r#: ALTER TABLE s#.t RENAME TO m#; ALTER TABLE s#.m# SET SCHEMA public: TABLE m#: 72000
            GRANT SELECT ON s#.t TO r#; GRANT USAGE ON SCHEMA s# TO r#: SELECT 1: TABLE s#.t: 00000
            GRANT SELECT ON v# TO r#: SELECT 1: TABLE v#: 72000
            GRANT SELECT ON v#, t# TO r#: SELECT 1: TABLE v#: 00000
            CREATE VIEW w# AS SELECT price FROM items; GRANT SELECT ON w# TO r#; GRANT SELECT (id) ON items TO r#: SELECT 1: TABLE w#: 72000
            SELECT 1: GRANT SELECT ON items TO r#: SELECT count(*) FROM items: 72000
            SELECT 1: GRANT SELECT ON items TO r#: SELECT 1: 00000
            GRANT SELECT (id) ON items TO r#: GRANT SELECT ON items TO r#: SELECT max(id) FROM items: 00000
            GRANT SELECT (id) ON items TO r#: GRANT SELECT ON items TO r#: SELECT max(price) FROM items: 72000
            """)
    void pastVersionNeedsAnUninterruptedOwnRight(
            String earlierSql, String laterSql, String query, String expectedSqlState) throws SQLException {
        String number = Integer.toString(CASE_NUMBER.incrementAndGet());
        executeTransactions(
                "CREATE USER r# PASSWORD 'r#'; CREATE ROLE g#; CREATE TABLE t# AS SELECT 1 AS id; CREATE SCHEMA s#; CREATE TABLE s#.t (id int); CREATE VIEW v# AS TABLE t# | "
                        + earlierSql,
                number);
        long earlierVersion = createVersion();
        executeTransactions(laterSql, number);

        assertThat(readAt("r" + number, earlierVersion, query.replace("#", number)))
                .isEqualTo(expectedSqlState);
        assertThat(readAt("r" + number, 0, query.replace("#", number))).isEqualTo("00000");
        if (!laterSql.equals("SELECT 1")) {
            assertThat(readAt("r" + number, createVersion(), query.replace("#", number)))
                    .isEqualTo("00000");
        }
    }

    @Test
    void definedUserReadsThePastOfTheColumnsThatItsDefinitionHad() throws SQLException {
        long firstVersion = createVersion();
        User user = Credentials.createUser("dana", User.UserRole.ANALYST, 0, "dana", "dana");
        defineUser(user, Set.of("id"));
        long secondVersion = createVersion();
        defineUser(user, Set.of("id", "price"));

        assertThat(List.of(
                        readAt("ann", firstVersion, "SELECT max(id) FROM items"),
                        readAt("dana", firstVersion, "SELECT max(id) FROM items"),
                        readAt("dana", secondVersion, "SELECT max(id) FROM items"),
                        readAt("dana", secondVersion, "SELECT max(price) FROM items")))
                .containsExactly("00000", "72000", "00000", "72000");
    }

    private static void defineUser(User user, Set<String> columnNames) {
        User limited = new User(
                user.name(),
                user.role(),
                0,
                user.tokenSha256(),
                user.scramVerifier(),
                null,
                Map.of(),
                new Privileges(null, Map.of("items", columnNames)));
        List<User> users = Stream.concat(cluster.getConfig(0).users().stream(), Stream.of(limited))
                .toList();
        assertThat(cluster.send(0, "operator", "PUT", "/v1/users", Json.toText(UserRoutes.Change.of(null, users)))
                        .status())
                .isEqualTo(200);
    }

    private static void executeTransactions(String sql, String number) throws SQLException {
        for (String transaction : sql.replace("#", number).split("\\|", -1)) {
            execute(operator, transaction);
        }
    }

    /** Returns a snapshot version that has every change so far. */
    private static long createVersion() throws SQLException {
        execute(operator, "INSERT INTO ticks VALUES (1)");
        return Long.parseLong(queryRows(operator, "SELECT snapshot_version() FROM ticks LIMIT 1")
                .getFirst());
    }

    /** Returns the SQLSTATE of a role's query at a version, or at the newest one for 0. */
    private static String readAt(String name, long version, String sql) throws SQLException {
        try (Connection reader = TestingSessions.connect(cluster, 0, name, name, "")) {
            if (version != 0) {
                execute(reader, "SET carpool.as_of_version = " + version);
            }
            return getSqlState(reader, sql);
        }
    }
}
