package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.core.Json;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.View;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes of saved tables: their progress, their staged files, their warnings, and the keys of an earlier release. */
class SavedTableCommitTest {
    private static final String BOB = "user=bob&password=bob";
    private static final int MAX_COMMITS_PER_WRITER = 1000;

    private static TestingCoordinators cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 3, Map.of("tables.quota_mib.bob", "1"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** The writers stop after a number of commits, so the outcome does not depend on a timer. */
    @Test
    void followerCommitsBetweenTheCommitsOfTheLeader() throws Exception {
        int leader = cluster.getLeaderIndex(0);
        AtomicBoolean isDone = new AtomicBoolean();
        try (Connection loader = cluster.connect((leader + 1) % 3, "");
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            execute(loader, "CREATE TABLE events (n int); CREATE TABLE batches (code text)");
            String insertSql = "INSERT INTO batches SELECT md5(n || random()::text) FROM generate_series(1, 10000) n";
            for (int index = 0; index < 7; index++) {
                execute(loader, insertSql);
            }
            // The commit of the eighth file merges them.
            execute(loader, "BEGIN; " + insertSql);
            long startVersion = getViews().version();
            List<Future<Boolean>> writers = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                writers.add(executor.submit(() -> insertEventsUntil(leader, isDone)));
            }
            TestingCoordinators.waitUntil("the writers commit", () -> getViews().version() > startVersion + 8);
            try {
                execute(loader, "COMMIT");
            } finally {
                isDone.set(true);
            }
            for (Future<Boolean> writer : writers) {
                assertThat(writer.get()).as("the follower has committed first").isTrue();
            }
            assertThat(queryRows(loader, "SELECT count(*) FROM batches")).containsExactly("80000");
        }
    }

    @Test
    void releasedSavepointsKeepNoFiles() throws SQLException {
        try (Connection bob = cluster.connect(0, BOB)) {
            execute(bob, "BEGIN; CREATE TEMP TABLE notes (text text)");
            for (int index = 0; index < 6; index++) {
                execute(bob, "SAVEPOINT s; TRUNCATE notes; INSERT INTO notes SELECT repeat('x', 400000); RELEASE s");
            }
            execute(bob, "SAVEPOINT s; TRUNCATE notes; ROLLBACK TO s");
            assertThat(queryRows(bob, "SELECT length(text) FROM notes")).containsExactly("400000");
        }
    }

    @Test
    void parameterOfASelectListHasTheTypeOfItsColumn() throws SQLException {
        try (Connection ann = cluster.connect(0, "");
                PreparedStatement insert = ann.prepareStatement("INSERT INTO loads (day, id) SELECT ?, ? WHERE true")) {
            execute(ann, "CREATE TABLE loads (id int, day date)");
            assertThat(insert.getParameterMetaData().getParameterTypeName(1)).isEqualTo("date");
            assertThat(insert.getParameterMetaData().getParameterTypeName(2)).isEqualTo("int4");
        }
    }

    @Test
    void httpReportsTheWarningOfAStaleSource() {
        cluster.scheduler.stalenessMs = 100_000;
        try {
            String body = Json.toText(Map.of("sql", "CREATE TABLE stale AS SELECT id, snapshot_time() FROM items"));
            assertThat(cluster.send(0, "ann", "POST", "/v1/statements", body)
                            .body()
                            .at("/warnings/0")
                            .asText())
                    .startsWith("stale answer");
        } finally {
            cluster.scheduler.stalenessMs = 0;
        }
    }

    @Test
    void duplicateKeyOfAnEarlierReleaseIsReportedAndNotReliedOn() throws SQLException {
        String groupedSql = "SELECT id, amount FROM budget GROUP BY id ORDER BY id";
        try (Connection ann = cluster.connect(0, "");
                Connection bob = cluster.connect(1, BOB);
                Statement statement = ann.createStatement()) {
            execute(
                    ann,
                    "CREATE TABLE legacy (id int, amount int); INSERT INTO legacy VALUES (1, 10), (1, 11), (2, 20)");
            View legacy = getViews().viewsByName().get("legacy");
            SavedTable rows = new SavedTable(List.of(0), List.of(0), false, legacy.getFiles(), 0, List.of());
            QueryLog log = cluster.getServices(0).log();
            log.commit(new Command.ChangeViews(
                    getViews().version(),
                    List.of(),
                    List.of(View.createTable("budget", "ann", legacy.columns(), rows)),
                    null,
                    1));
            execute(ann, "GRANT SELECT ON budget TO bob");

            assertThat(TestingCoordinators.readRows(statement.executeQuery("SELECT count(*) FROM budget")))
                    .containsExactly("3");
            assertThat(statement.getWarnings().getMessage()).contains("(id)=(1)");
            assertThatThrownBy(() -> execute(ann, groupedSql)).hasMessageContaining("(id)=(1)");
            assertThat(getSqlState(bob, groupedSql)).isEqualTo("42803");
            assertThat(getSqlState(ann, "INSERT INTO budget VALUES (2, 0)")).isEqualTo("23505");

            execute(ann, "DELETE FROM budget WHERE amount = 11");
            assertThat(queryRows(ann, groupedSql)).containsExactly("1|10", "2|20");
        }
    }

    /** Returns whether isDone was set in time. */
    private static boolean insertEventsUntil(int nodeIndex, AtomicBoolean isDone) throws SQLException {
        try (Connection connection = cluster.connect(nodeIndex, "")) {
            for (int index = 0; index < MAX_COMMITS_PER_WRITER && !isDone.get(); index++) {
                execute(connection, "INSERT INTO events VALUES (1)");
            }
        }
        return isDone.get();
    }

    private static ViewState getViews() {
        return cluster.getServices(0).log().getTable().getViews();
    }
}
