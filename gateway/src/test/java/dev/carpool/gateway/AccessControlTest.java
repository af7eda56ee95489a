package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import dev.carpool.core.config.User.UserRole;
import dev.carpool.gateway.http.UserRoutes;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Users are changed at coordinator 0, and connect to coordinator 1. */
class AccessControlTest {
    private static final Map<String, User> LATEST_USERS_BY_NAME = new HashMap<>();
    private static final Map<String, String> SECRETS_BY_NAME = new HashMap<>();
    private static final Set<String> EXTRA_NAMES = new HashSet<>();

    private static TestingCoordinators cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 3, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void resetScheduler() {
        cluster.scheduler.isHolding = false;
        cluster.scheduler.stalenessMs = 0;
        cluster.scheduler.heldExecutions.clear();
    }

    @ParameterizedTest
    @ValueSource(strings = {"disable", "require"})
    void removalEndsTheUsersConnectionsAndQueries(String sslMode) throws SQLException {
        setExtraUsers(createAnalyst("eve", Map.of()));
        try (Connection idle = connect("eve", "sslmode=" + sslMode);
                Connection busy = connect("eve", "sslmode=" + sslMode);
                Connection other = connect("ann", "")) {
            cluster.scheduler.isHolding = true;
            FutureTask<Boolean> execution =
                    new FutureTask<>(() -> busy.createStatement().execute("SELECT 1"));
            Thread.ofVirtual().start(execution);
            TestingCoordinators.waitUntil("the query runs", () -> !cluster.scheduler.heldExecutions.isEmpty());

            setExtraUsers();

            assertThatThrownBy(execution::get).hasCauseInstanceOf(SQLException.class);
            assertThatThrownBy(() -> idle.unwrap(PGConnection.class).getNotifications(60_000))
                    .hasMessageContaining("terminating connection because user \"eve\" was removed");
            assertThat(busy.isValid(60)).isFalse();
            assertThat(other.isValid(60)).isTrue();
        }
        TestingCoordinators.waitUntil(
                "the query is cancelled", cluster.scheduler.heldExecutions.getFirst()::isCancelled);
        assertThatThrownBy(() -> connect("eve", "")).hasMessageContaining("password authentication failed");
        assertThat(cluster.post(2, getSecret("eve"), Map.of("sql", "SELECT 1")).status())
                .isEqualTo(401);
    }

    @Test
    void newUserCannotReadTheResultsOfARemovedUserOfItsName() {
        setExtraUsers(createAnalyst("sam", Map.of()));
        String path = "/v1/queries/"
                + cluster.post(1, getSecret("sam"), Map.of("sql", "SELECT 1"))
                        .body()
                        .get("query_id")
                        .asText();
        assertThat(cluster.send(1, getSecret("sam"), "GET", path + "?wait_ms=60000", "")
                        .status())
                .isEqualTo(200);

        setExtraUsers();
        setExtraUsers(createAnalyst("sam", Map.of()));

        assertThat(cluster.send(1, getSecret("sam"), "GET", path, "").status()).isEqualTo(404);
    }

    @Test
    void usersDefaultAcceptsStaleAnswersUnlessTheConnectionOverridesIt() throws SQLException {
        setExtraUsers(createAnalyst("dashboard", Map.of("carpool.on_stale", "warning")));
        cluster.scheduler.stalenessMs = 61_000;
        try (Connection lenient = connect("dashboard", "");
                Connection strict = connect("dashboard", "options=-c%20carpool.on_stale=error")) {
            lenient.createStatement().execute("DISCARD ALL");
            assertThat(queryRows(lenient, "SELECT count(*) FROM items")).containsExactly("250");
            assertThatThrownBy(() -> queryRows(strict, "SELECT count(*) FROM items"))
                    .hasMessageContaining("stale answer");
        }
    }

    @Test
    void usersDefaultExcludesNoSiteFromAnAnswerWithoutRows() throws SQLException {
        setExtraUsers(createAnalyst("dashboard", Map.of("carpool.unavailable_sites", "exclude")));
        cluster.scheduler.unavailableSites = IntRanges.of(7);
        String sql = "SELECT excluded_sites() FROM items WHERE id = 7 AND id <> ALL (excluded_sites())";
        try (Connection connection = connect("dashboard", "")) {
            assertThat(queryRows(connection, sql)).containsExactly("{}");

            connection.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(queryRows(connection, "SELECT excluded_sites()")).containsExactly("{7}");
            assertThatThrownBy(() -> queryRows(connection, sql)).hasMessageContaining("excludes sites [7]");

            connection.createStatement().execute("ROLLBACK; SET carpool.unavailable_sites = 'exclude'");
            assertThat(queryRows(connection, sql)).isEmpty();
        }
    }

    @Test
    void answerNamesNoExcludedSiteThatItsUserMayNotRead() throws SQLException {
        setExtraUsers(createAnalyst("manager", Map.of(), new Privileges(IntRanges.of(3, 9), null)));
        cluster.scheduler.unavailableSites = IntRanges.of(7, 9);
        try (Connection connection = connect("manager", "")) {
            connection.createStatement().execute("SET carpool.unavailable_sites = 'exclude'");

            assertThat(queryRows(connection, "SELECT excluded_sites()")).containsExactly("{9}");
        }
    }

    @Test
    void usersDefaultExcludesSitesOnlyFromAQueryThatShowsThem() throws SQLException {
        setExtraUsers(createAnalyst("dashboard", Map.of("carpool.unavailable_sites", "exclude")));
        cluster.scheduler.unavailableSites = IntRanges.of(7);
        String hidingSql = "SELECT count(*) FROM items WHERE id <> ALL (excluded_sites())";
        try (Connection connection = connect("dashboard", "")) {
            assertThat(queryRows(connection, "SELECT excluded_sites() FROM items LIMIT 1"))
                    .containsExactly("{7}");
            assertThat(queryRows(connection, hidingSql)).containsExactly("250");

            connection.createStatement().execute("SET carpool.unavailable_sites = 'exclude'");
            assertThat(queryRows(connection, hidingSql)).containsExactly("249");

            connection.createStatement().execute("RESET carpool.unavailable_sites");
            assertThat(queryRows(connection, hidingSql)).containsExactly("250");
        }
    }

    @Test
    void hiddenColumnsAndTablesDoNotExistForTheUser() throws SQLException {
        setExtraUsers(
                createAnalyst("clerk", Map.of(), new Privileges(null, Map.of("items", Set.of("name")))),
                createAnalyst("guest", Map.of(), new Privileges(null, Map.of())));
        try (Connection ann = connect("ann", "");
                Connection clerk = connect("clerk", "");
                Connection guest = connect("guest", "")) {
            ann.createStatement().execute("""
                    CREATE VIEW names AS SELECT b AS label FROM items i (a, b);
                    CREATE VIEW cheap AS SELECT name FROM items WHERE price < 2;
                    CREATE VIEW cheap_count AS SELECT count(*) FROM cheap""");
            for (String sql : List.of(
                    "SELECT price FROM items",
                    "SELECT name FROM items ORDER BY price",
                    "SELECT count(*) FROM items a JOIN items b USING (id)",
                    "SELECT 1 WHERE EXISTS (SELECT 1 FROM public.items WHERE price > 1)",
                    "EXPLAIN SELECT sum(price) FROM items",
                    "SELECT * FROM cheap",
                    "SELECT * FROM cheap_count")) {
                assertThat(queryRows(ann, sql)).isNotEmpty();
                assertThatThrownBy(() -> queryRows(clerk, sql), sql).hasMessageContaining("does not exist");
                assertThat(cluster.post(1, "clerk", Map.of("sql", sql)).status())
                        .isEqualTo(400);
            }
            for (String sql : List.of(
                    "CREATE VIEW leak AS SELECT price FROM items",
                    "CREATE TEMP TABLE leak AS SELECT price FROM items",
                    "DROP VIEW cheap_count",
                    "COPY items (price) TO STDOUT")) {
                assertThatThrownBy(() -> clerk.createStatement().execute(sql), sql)
                        .hasMessageContaining("does not exist");
            }
            clerk.createStatement().execute("DROP VIEW IF EXISTS cheap CASCADE");
            assertThat(queryRows(ann, "TABLE cheap_count")).isNotEmpty();
            assertThat(queryRows(clerk, "SELECT * FROM items ORDER BY 1 LIMIT 1"))
                    .containsExactly("item 1");
            assertThat(queryRows(clerk, "SELECT min(label) FROM names")).containsExactly("item 1");
            assertThatThrownBy(() -> queryRows(guest, "SELECT count(*) FROM items"))
                    .hasMessageContaining("does not exist");

            assertThatThrownBy(() -> guest.createStatement().execute("DROP VIEW items"))
                    .hasMessageContaining("does not exist");
            assertThatThrownBy(() -> clerk.createStatement().execute("DROP VIEW items"))
                    .hasMessageContaining("is not a view");

            String columns = "SELECT relname, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid";
            assertThat(queryRows(ann, columns)).contains("items|price", "items_pkey|id", "cheap|name");
            assertThat(queryRows(clerk, columns)).containsExactlyInAnyOrder("items|name", "names|label");
            assertThat(queryRows(clerk, "SELECT viewname FROM pg_views")).containsExactly("names");
            assertThat(queryRows(guest, columns)).isEmpty();
        }
    }

    @Test
    void narrowingPrivilegesEndsConnectionsAndHidesEarlierResults() throws SQLException {
        setExtraUsers(createAnalyst("kim", Map.of()));
        String path = "/v1/queries/"
                + cluster.post(1, getSecret("kim"), Map.of("sql", "TABLE items"))
                        .body()
                        .get("query_id")
                        .asText();
        try (Connection connection = connect("kim", "")) {
            setExtraUsers(createAnalyst("kim", Map.of(), new Privileges(IntRanges.of(3), null)));
            assertThat(connection.isValid(60)).isFalse();
        }
        assertThat(cluster.send(1, getSecret("kim"), "GET", path, "").status()).isEqualTo(404);
        assertThat(cluster.send(1, getSecret("kim"), "GET", "/metrics", "").status())
                .isEqualTo(403);
    }

    @Test
    void viewIsCommittedToEveryCoordinatorAndChangedOnlyByItsOwner() throws SQLException {
        try (Connection ann = cluster.connect(0, "");
                Connection bob = connect("bob", "");
                Connection operator = connect("operator", "")) {
            for (int round = 0; round < 20; round++) {
                ann.createStatement().execute("CREATE OR REPLACE VIEW latest AS SELECT " + round + " AS round");
                assertThat(queryRows(bob, "TABLE latest")).containsExactly(Integer.toString(round));
            }
            for (String sql : List.of("DROP VIEW latest", "CREATE OR REPLACE VIEW latest AS SELECT 1 AS round")) {
                assertThatThrownBy(() -> bob.createStatement().execute(sql)).hasMessageContaining("must be owner");
            }
            operator.createStatement().execute("DROP VIEW latest");

            ann.createStatement().execute("BEGIN; CREATE VIEW other AS SELECT 1; CREATE VIEW latest AS SELECT 'ann'");
            bob.createStatement().execute("CREATE VIEW latest AS SELECT 'bob'");
            assertThatThrownBy(() -> ann.createStatement().execute("COMMIT")).hasMessageContaining("already exists");
            assertThat(queryRows(ann, "TABLE latest")).containsExactly("bob");
            assertThatThrownBy(() -> queryRows(ann, "TABLE other")).hasMessageContaining("does not exist");
            bob.createStatement().execute("DROP VIEW latest");
        }
    }

    @Test
    void historyShowsEachQueryOnceToItsUserAndToOperators() throws SQLException {
        setExtraUsers(createAnalyst("lee", Map.of()));
        try (Connection connection = connect("lee", "");
                PreparedStatement query = connection.prepareStatement("SELECT id FROM items WHERE name <> ?")) {
            query.setString(1, "item 1");
            query.execute();
            assertThatThrownBy(() -> queryRows(connection, "SELECT id / 0 FROM items"))
                    .isInstanceOf(SQLException.class);
        }
        cluster.scheduler.isHolding = true;
        cluster.post(2, "lee", Map.of("sql", "SELECT 'secret'"));

        for (String reader : List.of("lee", "operator")) {
            assertThat(findRecords(
                            reader, "/v1/history?user=lee", "sql", "parameters", "state", "row_count", "error_code"))
                    .containsExactly(
                            "SELECT 'secret'|null|running|null|null",
                            "SELECT id / 0 FROM items|null|failed|null|22012",
                            "SELECT id FROM items WHERE name <> $1|'item 1'|succeeded|249|null");
        }
        assertThat(findRecords("lee", "/v1/history?state=failed&limit=1", "error_code"))
                .containsExactly("22012");
        assertThat(findRecords("bob", "/v1/history?limit=10000", "user")).doesNotContain("lee");
        assertThat(cluster.send(2, "bob", "GET", "/v1/history?user=lee", "").status())
                .isEqualTo(403);
        assertThat(cluster.send(2, "bob", "GET", "/v1/history?from_ms=0", "").status())
                .isEqualTo(400);
    }

    @Test
    void auditLogHasTheEventsOfEveryCoordinator() throws SQLException {
        setExtraUsers();
        setExtraUsers(createAnalyst("max", Map.of(), new Privileges(null, Map.of())));
        assertThatThrownBy(() -> cluster.connect(0, "user=max&password=wrong")).isInstanceOf(SQLException.class);
        try (Connection connection = connect("max", "")) {
            connection.createStatement().execute("CREATE VIEW audited AS SELECT 1");
            connection.createStatement().execute("BEGIN; DROP VIEW audited; ROLLBACK");
            assertThatThrownBy(() -> queryRows(connection, "TABLE items")).isInstanceOf(SQLException.class);
        }
        assertThat(cluster.send(0, "max", "POST", "/v1/views", "{\"sql\": \"DROP VIEW audited\"}")
                        .status())
                .isEqualTo(200);
        assertThat(cluster.send(0, "max", "GET", "/v1/audit", "").status()).isEqualTo(403);
        setExtraUsers();

        assertThat(findRecords("operator", "/v1/audit?user=max", "action", "node"))
                .containsExactlyInAnyOrder(
                        "authentication_failed|coordinator-0",
                        "login|coordinator-1",
                        "view_created|coordinator-1",
                        "statement_refused|coordinator-1",
                        "view_dropped|coordinator-0",
                        "request_refused|coordinator-0");
        assertThat(findRecords("operator", "/v1/audit?action=user_removed&limit=1", "user", "address", "detail"))
                .containsExactly("operator|127.0.0.1|max");
        assertThat(findRecords("operator", "/v1/audit?action=user_added&limit=1", "detail")
                        .getFirst())
                .contains("max")
                .doesNotContain("SCRAM", "sha256");
    }

    @Test
    void auditLogNamesTheViewsThatCascadeDrops() throws SQLException {
        setExtraUsers(createAnalyst("kim", Map.of(), new Privileges(null, Map.of())));
        try (Connection kim = connect("kim", "");
                Connection bob = connect("bob", "")) {
            kim.createStatement().execute("CREATE VIEW base_a AS SELECT 1 AS n; CREATE VIEW base_b AS SELECT 1 AS n");
            bob.createStatement()
                    .execute("CREATE VIEW direct_a AS TABLE base_a; CREATE VIEW indirect_a AS TABLE direct_a;"
                            + " CREATE VIEW direct_b AS TABLE base_b");
            kim.createStatement().execute("BEGIN; DROP VIEW base_b CASCADE; ROLLBACK");
            // direct_a exists before and after this transaction, but bob's view of that name is dropped.
            kim.createStatement().execute("BEGIN; DROP VIEW base_a CASCADE; CREATE VIEW direct_a AS SELECT 2; COMMIT");
        }
        assertThat(cluster.send(
                                0,
                                getSecret("kim"),
                                "POST",
                                "/v1/views",
                                "{\"sql\": \"DROP VIEW base_b, direct_a CASCADE\"}")
                        .status())
                .isEqualTo(200);
        setExtraUsers();

        assertThat(findRecords("operator", "/v1/audit?user=kim&action=view_dropped", "detail"))
                .containsExactlyInAnyOrder(
                        "base_a CASCADE", "direct_a", "indirect_a", "base_b, direct_a CASCADE", "direct_b");
    }

    @Test
    void auditLogOrdersACascadedDropBeforeALaterCreation() throws SQLException {
        setExtraUsers(createAnalyst("noor", Map.of(), new Privileges(null, Map.of())));
        try (Connection noor = connect("noor", "")) {
            noor.createStatement().execute("CREATE VIEW base_c AS SELECT 1; CREATE VIEW direct_c AS TABLE base_c");
            noor.createStatement().execute("BEGIN; DROP VIEW base_c CASCADE; CREATE VIEW direct_c AS SELECT 2; COMMIT");
            noor.createStatement().execute("DROP VIEW direct_c");
        }
        setExtraUsers();

        assertThat(findRecords("operator", "/v1/audit?user=noor", "action"))
                .containsSequence("view_dropped", "view_created", "view_dropped", "view_dropped");
    }

    @Test
    void viewCannotBreakTheCatalogQueriesOfOtherUsers() throws SQLException {
        try (Connection ann = connect("ann", "");
                Connection bob = connect("bob", "")) {
            for (String sql :
                    List.of("CREATE VIEW pg_class AS SELECT 1", "CREATE VIEW v (information_schema) AS SELECT 1")) {
                assertThatThrownBy(() -> ann.createStatement().execute(sql)).hasMessageContaining("reserved");
            }
            ann.createStatement().execute("CREATE VIEW banner AS SELECT 1");
            assertThat(queryRows(bob, "SELECT version() AS banner").getFirst()).startsWith("PostgreSQL");
            ann.createStatement().execute("DROP VIEW banner");
        }
    }

    @Test
    void invalidChangeIsRefused() {
        List<User> configured = cluster.getConfig(0).users();
        assertThat(putUsers("ann", configured).status()).isEqualTo(403);
        assertThat(putUsers("operator", List.of(createAnalyst("eve", Map.of())))
                        .body()
                        .toString())
                .contains("no operator");
        for (User invalid : List.of(
                createAnalyst("ann", Map.of()),
                createAnalyst("n".repeat(257), Map.of()),
                createAnalyst("eve", Map.of("carpool.on_stale", "x")))) {
            assertThat(putUsers(
                                    "operator",
                                    Stream.concat(configured.stream(), Stream.of(invalid))
                                            .toList())
                            .status())
                    .isEqualTo(400);
        }
    }

    @Test
    void revokedTokenOrPasswordIsRefusedUnderAnyName() {
        User removed = createAnalyst("rex", Map.of());
        setExtraUsers(removed);
        setExtraUsers();
        User other = createAnalyst("roy", Map.of());

        for (User user : List.of(
                removed,
                other.withVerifiers(new User.Verifiers(removed.tokenSha256(), other.scramVerifier()), null),
                other.withVerifiers(new User.Verifiers(other.tokenSha256(), removed.scramVerifier()), null),
                other.withVerifiers(
                        other.listVerifiers().getFirst(),
                        removed.listVerifiers().getFirst()))) {
            TestingCoordinators.Response response = putUsers(
                    "operator",
                    Stream.concat(cluster.getConfig(0).users().stream(), Stream.of(user))
                            .toList());

            assertThat(response.status()).isEqualTo(400);
            assertThat(response.body().toString()).contains(user.name(), "has been revoked");
        }
    }

    @Test
    void keyOfARemovedUserStartsANewQuery() {
        setExtraUsers(createAnalyst("kay", Map.of()));
        String oldId = cluster.post(1, getSecret("kay"), Map.of("sql", "SELECT 1", "idempotency_key", "k"))
                .body()
                .get("query_id")
                .asText();
        setExtraUsers();
        setExtraUsers(createAnalyst("kay", Map.of()));

        Map<String, String> request = Map.of("sql", "SELECT 2", "idempotency_key", "k");
        String newId = cluster.post(1, getSecret("kay"), request)
                .body()
                .path("query_id")
                .asText();

        assertThat(newId).isNotEqualTo(oldId);
        assertThat(cluster.post(2, getSecret("kay"), request)
                        .body()
                        .path("query_id")
                        .asText())
                .isEqualTo(newId);
        assertThat(cluster.send(1, getSecret("kay"), "GET", "/v1/queries/" + newId + "?wait_ms=60000", "")
                        .body()
                        .at("/rows/0/0")
                        .asText())
                .isEqualTo("2");
    }

    @Test
    void viewsOfARemovedUserPassToTheOperator() {
        setExtraUsers(createAnalyst("vic", Map.of()));
        assertThat(cluster.send(
                                1,
                                getSecret("vic"),
                                "POST",
                                "/v1/views",
                                "{\"sql\": \"CREATE VIEW inherited AS SELECT 1\"}")
                        .status())
                .isEqualTo(200);
        setExtraUsers();
        setExtraUsers(createAnalyst("vic", Map.of()));

        String drop = "{\"sql\": \"DROP VIEW inherited\"}";
        assertThat(cluster.send(1, getSecret("vic"), "POST", "/v1/views", drop).status())
                .isEqualTo(403);
        assertThat(cluster.send(1, "operator", "POST", "/v1/views", drop).status())
                .isEqualTo(200);
    }

    @Test
    void onlyASourceHasASiteIdAndItNeedsOne() {
        setExtraUsers(createAnalyst("writer", Map.of()));
        ObjectNode body =
                cluster.send(0, "operator", "GET", "/v1/users", "").body().deepCopy();
        ObjectNode user = (ObjectNode)
                body.retain("users").get("users").get(body.get("users").size() - 1);
        IntSupplier putBody = () ->
                cluster.send(0, "operator", "PUT", "/v1/users", body.toString()).status();

        user.put("role", "SOURCE").remove("site_id");
        int sourceWithoutSiteStatus = putBody.getAsInt();
        user.put("site_id", 0);
        int sourceStatus = putBody.getAsInt();
        user.put("role", "ANALYST").put("site_id", 2);

        assertThat(List.of(sourceWithoutSiteStatus, sourceStatus, putBody.getAsInt()))
                .containsExactly(400, 200, 400);
    }

    @Test
    void sitesOfADefinitionAreIds() {
        setExtraUsers(createAnalyst("sid", Map.of()));
        ObjectNode body =
                cluster.send(0, "operator", "GET", "/v1/users", "").body().deepCopy();
        long version = body.get("version").asLong();
        body.retain("users").put("expected_version", version);
        ObjectNode user = (ObjectNode) body.get("users").get(body.get("users").size() - 1);

        user.putObject("privileges").putArray("sites").add(1).add(3);
        assertThat(cluster.send(0, "operator", "PUT", "/v1/users", body.toString())
                        .status())
                .isEqualTo(400);
        user.set("sites", user.remove("privileges").get("sites"));
        assertThat(cluster.send(0, "operator", "PUT", "/v1/users", body.toString())
                        .status())
                .isEqualTo(200);
        assertThat(cluster.send(0, "sid", "GET", "/v1/users/me", "").body().get("sites"))
                .hasToString("[1,3]");
        user.remove("sites");
        assertThat(cluster.send(0, "operator", "PUT", "/v1/users", body.toString())
                        .status())
                .isEqualTo(409);
    }

    private static User createAnalyst(String name, Map<String, String> settings) {
        return createAnalyst(name, settings, Privileges.ALL);
    }

    /** Returns the token and password of the latest user of a name. Those of the first one are that name. */
    private static String getSecret(String name) {
        return SECRETS_BY_NAME.getOrDefault(name, name);
    }

    /** Returns a user that keeps its secrets if it exists, and otherwise gets new ones. */
    private static User createAnalyst(String name, Map<String, String> settings, Privileges privileges) {
        if (!EXTRA_NAMES.contains(name)) {
            String secret = SECRETS_BY_NAME.merge(name, name, (previous, _) -> previous + "x");
            LATEST_USERS_BY_NAME.put(name, Credentials.createUser(name, UserRole.ANALYST, 0, secret, secret));
        }
        User user = LATEST_USERS_BY_NAME.get(name);
        return new User(name, user.role(), 0, user.tokenSha256(), user.scramVerifier(), null, settings, privileges);
    }

    private static void setExtraUsers(User... users) {
        EXTRA_NAMES.clear();
        Stream.of(users).map(User::name).forEach(EXTRA_NAMES::add);
        assertThat(putUsers(
                                "operator",
                                Stream.concat(cluster.getConfig(0).users().stream(), Stream.of(users))
                                        .toList())
                        .status())
                .isEqualTo(200);
        TestingCoordinators.waitUntil(
                "every node has the users",
                () -> cluster.send(0, "operator", "GET", "/v1/users", "")
                        .body()
                        .get("pending_nodes")
                        .isEmpty());
    }

    private static TestingCoordinators.Response putUsers(String caller, List<User> users) {
        return cluster.send(
                0,
                caller,
                "PUT",
                "/v1/users",
                Json.MAPPER.valueToTree(UserRoutes.Change.of(null, users)).toString());
    }

    private static Connection connect(String name, String options) throws SQLException {
        return cluster.connect(1, "user=%s&password=%s&%s".formatted(name, getSecret(name), options));
    }

    /** Returns the given fields of each record that coordinator 2 finds, separated by {@code |}. */
    private static List<String> findRecords(String user, String path, String... fields) {
        return cluster.send(2, user, "GET", path, "")
                .body()
                .get("records")
                .valueStream()
                .map(record -> Stream.of(fields)
                        .map(field -> record.get(field).asText())
                        .collect(Collectors.joining("|")))
                .toList();
    }
}
