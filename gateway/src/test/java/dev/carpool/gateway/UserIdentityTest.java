package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.log.QueryTable;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.coordinator.roles.Role;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.coordinator.roles.RoleState;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.Revocations;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.gateway.http.UserRoutes;
import dev.carpool.transport.security.Credentials;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.ScramVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The log stands for a restored one, and each test hands it the later users or revocations that a hub would report. */
@Timeout(300)
class UserIdentityTest {
    private TestingCoordinators cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 1, Map.of());
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void userWhoseSecretsWereRotatedKeepsItsObjectsGrantsAndMemberships() throws SQLException {
        createOwner();
        UserList restored = getLiveUsers().get();
        UserList lost = restored.replaceUsers(restored.version() + 1, listUsers(createUser("alex", "rotated")));

        getLiveUsers().addRevocations(lost.revocations());
        awaitLoggedVersion(restored.version() + 1);

        assertThat(getSqlState(() -> connect("alex", "first"))).isEqualTo("28P01");
        assertThat(runQuery("partner", "partner", "TABLE revenue")).isEqualTo("42P01");
        assertThat(runQuery("operator", "operator", "CREATE USER alex")).isEqualTo("42710");
        assertThat(putUsers(lost.users())).isEqualTo(200);
        assertThat(runQuery("alex", "rotated", "SELECT amount, count(*) FROM budget, items GROUP BY 1"))
                .isEqualTo("[7|250]");
        assertThat(runQuery("partner", "partner", "TABLE revenue")).isEqualTo("[250]");
    }

    @Test
    void laterUserOfARemovedUsersNameGetsNothingOfIt() throws SQLException {
        createOwner();
        UserList restored = getLiveUsers().get();
        UserList lost = restored.replaceUsers(restored.version() + 1, listUsers())
                .replaceUsers(restored.version() + 2, listUsers(createUser("alex", "second")));

        getLiveUsers().update(lost);
        awaitLoggedVersion(lost.version());

        for (String sql : List.of("TABLE budget", "TABLE revenue", "TABLE items")) {
            assertThat(runQuery("alex", "second", sql)).as(sql).isEqualTo("42P01");
        }
        assertThat(runQuery("partner", "partner", "TABLE revenue")).isEqualTo("42P01");
        assertThat(cluster.send(0, "second", "GET", "/v1/history", "").body().get("records"))
                .isEmpty();
        assertThat(runQuery("operator", "operator", "TABLE budget")).isEqualTo("[7]");
    }

    @Test
    void dropRevokesItsObjectsGrantsWithoutGrowingTheRevocations() throws SQLException {
        String createSql =
                "CREATE SCHEMA marts; CREATE TABLE marts.base (id int); CREATE VIEW model AS TABLE marts.base; GRANT USAGE ON SCHEMA marts TO bob; GRANT SELECT ON marts.base, model TO bob";
        try (Connection owner = connect("ann", "ann")) {
            execute(owner, "CREATE VIEW kept AS SELECT 1; GRANT SELECT ON kept TO bob");
            List<?> keptGrants = getTable().getRoles().grants();
            execute(owner, createSql);
            RoleState backup = getTable().getRoles();

            for (int count = 0; count < 5; count++) {
                execute(owner, "DROP SCHEMA marts CASCADE");
                execute(owner, createSql);
            }

            RoleState current = getTable().getRoles();
            assertThat(backup.applyRevocations(getTable().getUsers().revocations(), 0)
                            .grants())
                    .isEqualTo(keptGrants);
            assertThat(current.applyRevocations(getTable().getUsers().revocations(), 0))
                    .isEqualTo(current);
            assertThat(getTable().getUsers().revocations().getEntries()).hasSize(3);
        }
    }

    @Test
    void restoredGrantsLackWhatNoInheritAMoveAndAnotherQueryHaveTaken() throws SQLException {
        createOwner();
        try (Connection operator = connect("operator", "operator")) {
            execute(
                    operator,
                    "CREATE SCHEMA private; GRANT USAGE ON SCHEMA private TO bob; GRANT SELECT ON budget TO partner, bob");
            execute(
                    operator,
                    "CREATE VIEW inner_items AS TABLE items; CREATE VIEW outer_items AS TABLE inner_items; CREATE VIEW same AS TABLE items; GRANT SELECT ON inner_items, outer_items TO bob; GRANT SELECT ON same TO ann");
            RoleState backup = getTable().getRoles();

            execute(operator, "ALTER ROLE alex NOINHERIT; ALTER TABLE budget SET SCHEMA private");
            execute(
                    operator,
                    "CREATE OR REPLACE VIEW inner_items AS SELECT * FROM items WHERE id = 1; CREATE OR REPLACE VIEW same AS TABLE items");

            Revocations revocations = getTable().getUsers().revocations();
            RoleState current = getTable().getRoles();
            assertThat(backup.applyRevocations(revocations, 0).grants())
                    .map(grant -> grant.permission().grantee() + " "
                            + grant.permission().kind())
                    .containsExactlyInAnyOrder(
                            "alex ROLE",
                            "readers SOURCE_TABLE",
                            "partner VIEW",
                            "ann VIEW",
                            "bob SCHEMA",
                            "bob SAVED_TABLE");
            assertThat(canReadItems(backup.applyRevocations(revocations, 0), "alex"))
                    .isFalse();
            assertThat(current.applyRevocations(revocations, 0).grants()).hasSameSizeAs(backup.grants());
        }
    }

    @Test
    void restoredUserWithALaterNoInheritKeepsItsMembershipsAndGrants() throws SQLException {
        createOwner();
        try (Connection operator = connect("operator", "operator")) {
            RoleState withoutAttributes = getTable().getRoles();
            execute(operator, "ALTER ROLE alex NOINHERIT");
            Revocations narrowed = getTable().getUsers().revocations();
            execute(operator, "ALTER ROLE alex INHERIT");
            Revocations widened = getTable().getUsers().revocations();
            RoleState withAttributes = getTable().getRoles();
            execute(operator, "ALTER ROLE alex NOINHERIT");

            for (RoleState backup : List.of(withoutAttributes, withAttributes)) {
                RoleState restored =
                        backup.applyRevocations(getTable().getUsers().revocations(), 0);
                assertThat(restored.grants()).isEqualTo(withoutAttributes.grants());
                assertThat(canReadItems(restored, "alex")).isFalse();
            }
            assertThat(canReadItems(
                            withoutAttributes.applyRevocations(narrowed, 0).applyRevocations(widened, 0), "alex"))
                    .isTrue();

            assertThat(putUsers(listUsers())).isEqualTo(200);
            assertThat(putUsers(listUsers(createUser("alex", "second")))).isEqualTo(200);
            execute(operator, "GRANT readers TO alex");
            execute(operator, "ALTER ROLE partner PASSWORD 'other'");
            assertThat(runQuery("alex", "second", "SELECT count(*) FROM items")).isEqualTo("[250]");
        }
    }

    @Test
    @ExpectedToFail(value = "restore_forgets_noinherit_without_membership", withExceptions = AssertionError.class)
    void restoredUserWithoutAMembershipKeepsALaterNoInherit() throws SQLException {
        try (Connection operator = connect("operator", "operator")) {
            execute(operator, "CREATE ROLE readers; GRANT SELECT ON items TO readers");
            assertThat(putUsers(listUsers(createUser("alex", "first")))).isEqualTo(200);
            RoleState backup = getTable().getRoles();

            execute(operator, "ALTER ROLE alex NOINHERIT");

            assertThat(backup.applyRevocations(getTable().getUsers().revocations(), 0)
                            .rolesByName())
                    .hasEntrySatisfying(
                            "alex", role -> assertThat(role.inherits()).isFalse());
        }
    }

    @Test
    @ExpectedToFail(value = "restore_forgets_later_passwords", withExceptions = AssertionError.class)
    void restoredRoleKnowsAPasswordThatWasRevokedAfterTheBackup() throws SQLException {
        try (Connection operator = connect("operator", "operator")) {
            execute(operator, "CREATE USER sam PASSWORD 'first'");
            RoleState backup = getTable().getRoles();

            execute(operator, "ALTER ROLE sam PASSWORD 'leaked'");
            execute(operator, "ALTER ROLE sam PASSWORD 'third'");

            assertThat(backup.applyRevocations(getTable().getUsers().revocations(), 0)
                            .rolesByName())
                    .hasEntrySatisfying(
                            "sam",
                            role -> assertThat(role.revokedVerifiers())
                                    .anyMatch(verifier ->
                                            ScramVerifier.parse(verifier).matchesPassword("leaked")));
        }
    }

    @Test
    void objectWhoseOwnerHadChangedGoesToTheOperator() throws Exception {
        createOwner();
        assertThat(runQuery("alex", "first", "CREATE SCHEMA drafts; CREATE TABLE kept (id int)"))
                .isEqualTo("00000");
        RoleState backup = getTable().getRoles();
        ViewState views = getTable().getViews();
        List<String> ids = List.of(
                views.viewsByName().get("budget").id(),
                views.schemasByName().get("drafts").id(),
                views.viewsByName().get("kept").id());

        assertThat(runQuery(
                        "operator", "operator", "ALTER TABLE budget OWNER TO bob; ALTER SCHEMA drafts OWNER TO bob"))
                .isEqualTo("00000");
        assertThat(ids)
                .map(id -> backup.isOwnershipRevoked(id, getTable().getUsers().revocations()))
                .containsExactly(true, true, false);

        // A site reports that the lost cluster had also given the third object away.
        assertThat(runQuery("operator", "operator", "ALTER TABLE budget OWNER TO alex"))
                .isEqualTo("00000");
        long version = getTable().getUsers().version();
        getLiveUsers().addRevocations(Revocations.ofKeys(List.of(backup.getOwnershipKey(ids.getLast())), 1));
        awaitLoggedVersion(version + 1);
        assertThat(runQuery("alex", "first", "TABLE kept")).isEqualTo("42P01");
        assertThat(runQuery("alex", "first", "TABLE budget")).isEqualTo("[7]");

        assertThat(runQuery("operator", "operator", "ALTER TABLE kept OWNER TO alex"))
                .isEqualTo("00000");
        assertThat(putUsers(
                        Stream.concat(getLiveUsers().get().users().stream(), Stream.of(createUser("other", "other")))
                                .toList()))
                .isEqualTo(200);
        assertThat(runQuery("alex", "first", "TABLE kept")).isEqualTo("[]");
    }

    @Test
    void restoredRolesKeepWhatWasGrantedAgainOrOnlyNarrowed() throws SQLException {
        try (Connection operator = connect("operator", "operator")) {
            execute(
                    operator,
                    "CREATE ROLE north SITES (1, 2); CREATE ROLE south; GRANT SELECT ON items TO north, south");
            RoleState backup = getTable().getRoles();

            execute(operator, "ALTER ROLE north SITES (1); REVOKE SELECT ON items FROM south");
            execute(operator, "GRANT SELECT ON items TO south");

            assertThat(backup.applyRevocations(getTable().getUsers().revocations(), 0)
                            .grants())
                    .map(grant -> grant.permission().grantee())
                    .containsExactlyInAnyOrder("north", "south");
        }
    }

    @Test
    void restoreGivesTheRightsOfBothClustersInAnyOrderOfReports() throws SQLException {
        try (Connection operator = connect("operator", "operator")) {
            execute(
                    operator,
                    "CREATE USER north SITES (1, 2, 3); CREATE ROLE south; GRANT SELECT ON items TO north, south");
            RoleState backup = getTable().getRoles();
            List<Revocations> reports = new ArrayList<>();
            for (String sql : List.of(
                    "ALTER ROLE north NOLOGIN NOINHERIT SITES (1); REVOKE SELECT ON items FROM south",
                    "ALTER ROLE north LOGIN SITES (1, 2, 4); GRANT SELECT ON items TO south",
                    "REVOKE SELECT ON items FROM south",
                    "DROP OWNED BY north; DROP ROLE north; CREATE USER north; GRANT SELECT ON items TO north, south")) {
                execute(operator, sql);
                reports.add(getTable().getUsers().revocations());
                assertThat(getTable().getRoles().applyRevocations(reports.getLast(), 0))
                        .isEqualTo(getTable().getRoles());
            }

            RoleState narrowed = backup.applyRevocations(reports.get(0), 0);
            assertThat(listGrantees(narrowed)).containsExactly("north");
            assertThat(narrowed.findLoginRole("north")).isEmpty();
            assertThat(listGrantees(narrowed.withoutRestoredRights().applyRevocations(reports.get(1), 0)))
                    .containsExactly("north");
            for (RoleState state : List.of(backup, narrowed)) {
                RoleState restored = state.applyRevocations(reports.get(1).union(reports.get(0)), 0);
                Role north = restored.findLoginRole("north").orElseThrow();
                assertThat(north.sites()).isEqualTo(IntRanges.of(1, 2));
                assertThat(north.inherits()).isFalse();
                assertThat(reports.get(1).containsKey(north.getLoginRevocationKey()))
                        .isFalse();
                assertThat(listGrantees(restored)).containsExactlyInAnyOrder("north", "south");
                assertThat(listGrantees(restored.applyRevocations(reports.get(2), 0)))
                        .containsExactly("north");
                assertThat(listGrantees(restored.applyRevocations(reports.get(3), 0)))
                        .containsExactly("south");
            }
            assertThat(reports.get(2).containsAll(reports.get(1))).isTrue();
            assertThat(reports.get(1).containsAll(reports.get(2))).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%1$s; %3$s; %2$s",
                "%3$s; %1$s; %2$s",
                "%1$s; %2$s; %3$s",
                "BEGIN, %1$s, %2$s, %3$s, COMMIT",
                "%1$s; ALTER VIEW report OWNER TO ann; %2$s"
            })
    void repeatedGrantOfAChangedViewDoesNotRestoreTheEarlierOne(String format) throws SQLException {
        try (Connection operator = connect("operator", "operator")) {
            execute(operator, "CREATE VIEW report AS TABLE items; GRANT SELECT ON report TO bob");
            RoleState backup = getTable().getRoles();

            for (String sql : format.formatted(
                            "REVOKE SELECT ON report FROM bob",
                            "GRANT SELECT ON report TO bob",
                            "CREATE OR REPLACE VIEW report AS SELECT * FROM items WHERE id = 1")
                    .split("[;,]", -1)) {
                execute(operator, sql);
            }

            Revocations revocations = getTable().getUsers().revocations();
            assertThat(listGrantees(backup.applyRevocations(revocations, 0))).isEmpty();
            assertThat(listGrantees(getTable().getRoles().applyRevocations(revocations, 0)))
                    .containsExactly("bob");
        }
    }

    @Test
    void revokedPasswordCannotBeSetAgainUnderAnotherSalt() throws SQLException {
        try (Connection operator = connect("operator", "operator")) {
            execute(operator, "CREATE USER sam PASSWORD '%s'".formatted(Credentials.createVerifier("leaked")));
            execute(operator, "ALTER ROLE sam PASSWORD 'second'");
            execute(operator, "ALTER ROLE sam PASSWORD 'second'");
            assertThat(getSqlState(operator, "ALTER ROLE sam PASSWORD 'leaked'"))
                    .isEqualTo("22023");
            assertThat(runQuery("sam", "second", "ALTER ROLE sam PASSWORD 'third'"))
                    .isEqualTo("00000");
            assertThat(runQuery("sam", "third", "ALTER ROLE sam PASSWORD 'second'"))
                    .isEqualTo("22023");
            assertThat(getSqlState(() -> connect("sam", "leaked"))).isEqualTo("28P01");
        }
    }

    @Test
    void verifiersWithManyIterationsDisplaceNoneOfTheLastHundredPasswords() throws SQLException {
        try (Connection operator = connect("operator", "operator")) {
            execute(operator, "CREATE USER sam PASSWORD 'leaked'");
            for (int index = 0; index < 100; index++) {
                String verifier = Credentials.createVerifier("password" + index).replace("$4096:", "$100000:");
                execute(operator, "ALTER ROLE sam PASSWORD '%s'".formatted(verifier));
            }

            assertThat(getSqlState(operator, "ALTER ROLE sam PASSWORD 'leaked'"))
                    .isEqualTo("22023");
            assertThat(getTable().getRoles().findLoginRole("sam").orElseThrow().revokedVerifiers())
                    .hasSize(5);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE private.pay", "DROP SCHEMA private CASCADE"})
    void resultOfAMovedTableStaysClosedAfterItsDrop(String dropSql) throws SQLException {
        try (Connection operator = connect("operator", "operator");
                Connection bob = connect("bob", "bob")) {
            execute(operator, "CREATE SCHEMA private; CREATE TABLE pay AS TABLE items; GRANT SELECT ON pay TO bob");
            execute(bob, "DECLARE rows_of_pay CURSOR WITH HOLD FOR TABLE pay; FETCH 1 FROM rows_of_pay");
            execute(operator, "ALTER TABLE pay SET SCHEMA private");
            execute(operator, dropSql);

            assertThat(getSqlState(bob, "FETCH 1 FROM rows_of_pay")).isEqualTo("42501");
        }
    }

    @Test
    void userNamedPublicIsRefusedAndOneOfAnEarlierReleaseLeavesTheGrantsToPublic() throws SQLException {
        createOwner();
        assertThat(runQuery("operator", "operator", "GRANT SELECT ON budget TO PUBLIC"))
                .isEqualTo("00000");
        List<User> withPublic = listUsers(createUser("public", "wallboard"));
        assertThat(putUsers(withPublic)).isEqualTo(400);

        UserList earlier = getLiveUsers().get();
        getLiveUsers().update(earlier.replaceUsers(earlier.version() + 1, withPublic));
        awaitLoggedVersion(earlier.version() + 1);
        assertThat(runQuery("public", "wallboard", "CREATE TABLE own (id int); GRANT SELECT ON own TO CURRENT_USER"))
                .isEqualTo("42939");
        assertThat(putUsers(listUsers())).isEqualTo(200);

        assertThat(runQuery("partner", "partner", "TABLE budget")).isEqualTo("[7]");
    }

    @Test
    void coordinatorWithADamagedFileHasTheConfiguredUsersIfTheyNeverChanged() throws IOException {
        cluster.stopNode(0);
        Path marker = cluster.getConfig(0).bootstrapMarker();
        Files.writeString(marker.resolveSibling(marker.getFileName() + ".users.json"), "{");

        cluster.startNode(0);

        TestingCoordinators.waitUntil(
                "a token is accepted",
                () -> cluster.send(0, "ann", "GET", "/v1/status", "").status() == 200);
    }

    @Test
    void firstRoleFixesTheConfiguredUsersInTheLog() throws SQLException {
        assertThat(runQuery("operator", "operator", "CREATE ROLE readers")).isEqualTo("00000");

        assertThat(getTable().getUsers().toUserList().users()).isEqualTo(listUsers());
    }

    private boolean canReadItems(RoleState state, String userName) {
        return new RoleDirectory(state, 0, getLiveUsers().get().users(), Set.of())
                .getRights(userName)
                .getGranteeNames()
                .contains("readers");
    }

    private static List<String> listGrantees(RoleState state) {
        return state.grants().stream()
                .map(grant -> grant.permission().grantee())
                .toList();
    }

    /** Defines alex, who reads items through a role, owns the table budget, and has granted the view revenue to partner. */
    private void createOwner() throws SQLException {
        assertThat(putUsers(listUsers(createUser("alex", "first")))).isEqualTo(200);
        assertThat(
                        runQuery(
                                "operator",
                                "operator",
                                "CREATE ROLE readers ROLE alex; GRANT SELECT ON items TO readers; CREATE USER partner PASSWORD 'partner'"))
                .isEqualTo("00000");
        assertThat(
                        runQuery(
                                "alex",
                                "first",
                                "CREATE TABLE budget AS SELECT 7 AS amount; CREATE VIEW revenue AS SELECT count(*) FROM items; GRANT SELECT ON revenue TO partner"))
                .isEqualTo("00000");
    }

    /** Returns the rows of a query that succeeds, and otherwise the SQLSTATE. */
    private String runQuery(String name, String password, String sql) throws SQLException {
        try (Connection connection = connect(name, password)) {
            String sqlState = getSqlState(connection, sql);
            return sqlState.equals("00000") && sql.matches("(SELECT|TABLE) .*")
                    ? queryRows(connection, sql).toString()
                    : sqlState;
        }
    }

    private Connection connect(String name, String password) throws SQLException {
        return TestingSessions.connect(cluster, 0, name, password, "");
    }

    private int putUsers(List<User> users) {
        return cluster.send(0, "operator", "PUT", "/v1/users", Json.toText(UserRoutes.Change.of(null, users)))
                .status();
    }

    private List<User> listUsers(User... extraUsers) {
        return Stream.concat(cluster.getConfig(0).users().stream(), Stream.of(extraUsers))
                .toList();
    }

    private static User createUser(String name, String secret) {
        return new User(
                name,
                User.UserRole.ANALYST,
                0,
                Credentials.digestToken(secret),
                Credentials.createVerifier(secret),
                null,
                Map.of(),
                new Privileges(null, Map.of()));
    }

    private void awaitLoggedVersion(long version) {
        TestingCoordinators.waitUntil(
                "the log has the users", () -> getTable().getUsers().version() >= version);
    }

    private LiveUsers getLiveUsers() {
        return cluster.getServices(0).users().getLiveUsers();
    }

    private QueryTable getTable() {
        return cluster.getServices(0).log().getTable();
    }
}
