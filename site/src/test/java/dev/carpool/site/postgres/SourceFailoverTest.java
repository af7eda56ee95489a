package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site whose database moves to another server. */
class SourceFailoverTest {
    private static final String IDS = "SELECT id FROM %s ORDER BY id";

    private TestingPostgres primary;
    private TestingReplica site;

    @BeforeEach
    void startPrimary(@TempDir Path directory) throws SQLException {
        primary = TestingPostgres.start("wal_level=logical", "max_slot_wal_keep_size=10GB", "autovacuum=off");
        site = new TestingReplica(primary, directory, "store", "CREATE TABLE t (id int PRIMARY KEY)");
        site.execute("INSERT INTO t VALUES (1)");
    }

    @AfterEach
    void stopPrimary() {
        site.close();
        primary.close();
    }

    @Test
    void copiesAgainAfterFailoverWithASlotAtItsPosition() throws Exception {
        site.startAndAwait();
        try (TestingPostgres standby = primary.createStandby()) {
            site.execute("INSERT INTO t VALUES (2)");
            site.awaitVersion();
            site.close();
            advanceSlotToPosition();
            primary.stopCleanly();
            primary.copySlotsTo(standby);
            promoteAndInsert(standby, 3);
            site.port = standby.getPort();
            site.start();

            assertThat(readIds()).containsExactly("1", "3");
        }
    }

    @Test
    void replacesTheSlotThatAFormerPrimaryStillHas() throws Exception {
        site.startAndAwait();
        try (TestingPostgres standby = primary.createStandby()) {
            site.close();
            primary.stopCleanly();
            promoteAndInsert(standby, 2);
            site.port = standby.getPort();
            site.startAndAwait();
            site.close();
            try (TestingPostgres formerPrimary = standby.createStandby()) {
                primary.copySlotsTo(formerPrimary);
                promoteAndInsert(formerPrimary, 3);
                site.port = formerPrimary.getPort();
                site.start();

                assertThat(readIds()).containsExactly("1", "2", "3");
            }
        }
    }

    @Test
    void confirmsNoVersionFromAReadOnlyFormerPrimary() throws Exception {
        try (TestingPostgres standby = primary.createStandby()) {
            site.otherHosts = ",127.0.0.1:" + standby.getPort();
            site.startAndAwait();
            setPrimaryReadOnly();
            promoteAndInsert(standby, 2);

            assertThat(readIds()).containsExactly("1", "2");
        }
    }

    @Test
    void followsAReadOnlyServerUntilItsAddressLeadsToAnother() throws Exception {
        try (TestingPostgres standby = primary.createStandby();
                TestingSourceProxy proxy = new TestingSourceProxy(primary.getPort())) {
            site.port = proxy.getPort();
            long incarnation = site.startAndAwait();
            setPrimaryReadOnly();
            promoteAndInsert(standby, 2);
            assertThat(readIds()).containsExactly("1");

            proxy.serverPort = standby.getPort();
            site.waitUntil(() -> site.getIncarnation() > incarnation);

            assertThat(readIds()).containsExactly("1", "2");
        }
    }

    @Test
    void leavesAWritableServerOnceItsAddressLeadsToAnotherPrimary() throws Exception {
        try (TestingPostgres standby = primary.createStandby();
                TestingSourceProxy proxy = new TestingSourceProxy(primary.getPort())) {
            site.port = proxy.getPort();
            long incarnation = site.startAndAwait();
            promoteAndInsert(standby, 2);

            proxy.serverPort = standby.getPort();
            site.waitUntil(() -> site.getIncarnation() > incarnation);

            assertThat(readIds()).containsExactly("1", "2");
        }
    }

    @Test
    void stallsWhileAFormerPrimaryOfItsUrlIsWritableAgain() throws Exception {
        try (TestingPostgres standby = primary.createStandby()) {
            site.otherHosts = ",127.0.0.1:" + standby.getPort();
            site.startAndAwait();
            primary.stopCleanly();
            promoteAndInsert(standby, 2);
            assertThat(readIds()).containsExactly("1", "2");
            long incarnation = site.getIncarnation();

            primary.restart();
            site.awaitUnavailableReason("several primaries");
            primary.stopCleanly();

            assertThat(readIds()).containsExactly("1", "2");
            assertThat(site.getIncarnation()).isEqualTo(incarnation);
        }
    }

    @Test
    void followsOneServerUnderTwoHostNames() {
        site.otherHosts = ",localhost:" + primary.getPort();
        site.start();

        assertThat(readIds()).containsExactly("1");
    }

    @Test
    void copiesAgainFromASecondStandbyWithTheSameTimelineAndASlot() throws Exception {
        site.startAndAwait();
        try (TestingPostgres firstStandby = primary.createStandby();
                TestingPostgres secondStandby = primary.createStandby()) {
            site.close();
            primary.stopCleanly();
            primary.copySlotsTo(secondStandby);
            promoteAndInsert(firstStandby, 2);
            site.port = firstStandby.getPort();
            site.startAndAwait();
            site.close();
            promoteAndInsert(secondStandby, 3);
            site.port = secondStandby.getPort();
            site.start();

            assertThat(readIds()).containsExactly("1", "3");
        }
    }

    /** Gives the second standby a valid slot exactly at the site's position, as a copy of the first one's can be. */
    @Test
    void copiesAgainFromASecondStandbyWithASlotAtItsPosition() throws Exception {
        try (TestingPostgres firstStandby = primary.createStandby();
                TestingPostgres secondStandby = primary.createStandby()) {
            promoteAndInsert(firstStandby, 2);
            promoteAndInsert(secondStandby, 3);
            site.port = firstStandby.getPort();
            site.startAndAwait();
            site.close();
            long slotLsn;
            try (Connection connection = secondStandby.connect(site.name)) {
                Database.execute(connection, "CREATE PUBLICATION store FOR TABLE t");
                slotLsn = Database.query(
                                connection,
                                "SELECT lsn - '0/0' FROM pg_create_logical_replication_slot('store', 'pgoutput')",
                                row -> row.getLong(1))
                        .getFirst();
            }
            site.replacePosition(
                    position -> ((ObjectNode) position).put("lsn", slotLsn).toString());
            site.port = secondStandby.getPort();
            site.start();

            assertThat(readIds()).containsExactly("1", "3");
        }
    }

    @Test
    void copiesAgainFromAnOlderDiskImageWithASlotAtItsPosition() throws Exception {
        site.startAndAwait();
        try (TestingPostgres image = createDiskImage()) {
            site.execute("INSERT INTO t VALUES (2)");
            site.source.close();
            site.close();
            insertAndCreateSlotAtPosition(image, 3);

            site.start();

            assertThat(readIds()).containsExactly("1", "3");
        }
    }

    /** The image has the marker of the copy, and the site has written no later one. */
    @Test
    void copiesAgainAfterItsCrashFromALaterDiskImageWithASlotAtItsPosition() throws Exception {
        site.startAndAwait();
        try (TestingPostgres image = createDiskImage()) {
            site.execute("INSERT INTO t VALUES (2)");
            site.awaitVersion();
            site.close();
            insertAndCreateSlotAtPosition(image, 3);
            site.start();

            assertThat(readIds()).containsExactly("1", "3");
        }
    }

    @Test
    void copiesAgainFromADiskImageThatHasDiscardedTheOutcomesOfTheMarker() throws Exception {
        site.startAndAwait();
        try (TestingPostgres image = createDiskImage()) {
            site.execute("INSERT INTO t VALUES (2)");
            site.source.close();
            site.close();
            try (Connection connection = image.connect()) {
                Database.execute(connection, "ALTER DATABASE template0 ALLOW_CONNECTIONS true");
                for (int index = 0; index < 1000; index++) {
                    Database.execute(connection, "SELECT pg_current_xact_id()");
                }
            }
            for (String name : List.of("template0", "template1", "postgres", site.name)) {
                try (Connection connection = image.connect(name)) {
                    Database.execute(connection, "VACUUM FREEZE");
                }
            }
            // PostgreSQL deletes whole segments of a million outcomes, but the control file's oldest id takes effect at
            // once.
            image.stopCleanly();
            image.restart();
            insertAndCreateSlotAtPosition(image, 3);
            site.start();

            assertThat(readIds()).containsExactly("1", "3");
        }
    }

    @Test
    void continuesOnAPromotedServerAfterItsCrash() throws Exception {
        try (TestingPostgres standby = primary.createStandby()) {
            promoteAndInsert(standby, 2);
            site.port = standby.getPort();
            long incarnation = site.startAndAwait();
            site.close();
            standby.stopImmediately();
            standby.restart();

            assertThat(site.startAndAwait()).isEqualTo(incarnation);
        }
    }

    @Test
    void continuesAPositionWithoutTimelineOnlyOnTheFirstTimeline() throws Exception {
        long incarnation = site.startAndAwait();
        assertThat(restartWithoutTimeline()).isEqualTo(incarnation);

        try (TestingPostgres standby = primary.createStandby()) {
            site.close();
            promoteAndInsert(standby, 2);
            site.port = standby.getPort();
            incarnation = site.startAndAwait();
            site.close();
            assertThat(site.startAndAwait()).isEqualTo(incarnation);

            assertThat(restartWithoutTimeline()).isGreaterThan(incarnation);
        }
    }

    /** From PostgreSQL 17 on, pg_upgrade refuses a slot that has any change or message left. */
    @Test
    void leavesNothingInTheSlotAfterACleanStop() throws SQLException {
        long incarnation = site.startAndAwait();
        site.execute("INSERT INTO t VALUES (2)");

        site.source.close();

        assertThat(site.querySource("""
                SELECT lsn FROM pg_logical_slot_peek_binary_changes(
                    'store', NULL, NULL, 'proto_version', '1', 'publication_names', 'store', 'messages', 'true')""")).isEmpty();
        site.close();
        assertThat(site.startAndAwait()).isEqualTo(incarnation);
        assertThat(readIds()).containsExactly("1", "2");
    }

    /** Returns a running copy of the primary on the same timeline, without its slot. */
    private TestingPostgres createDiskImage() throws IOException, SQLException {
        TestingPostgres image = primary.createStandby();
        image.restart();
        try (Connection connection = image.connect()) {
            Files.delete(Path.of(
                    Database.query(connection, "SHOW data_directory", row -> row.getString(1))
                            .getFirst(),
                    "standby.signal"));
        }
        image.stopImmediately();
        image.restart();
        return image;
    }

    /** Also directs the stopped site to {@code server}. */
    private void insertAndCreateSlotAtPosition(TestingPostgres server, int id) throws IOException, SQLException {
        site.port = server.getPort();
        try (Connection connection = server.connect(site.name)) {
            Database.execute(connection, "INSERT INTO t VALUES (%d)".formatted(id));
            long slotLsn = Database.query(
                            connection,
                            "SELECT lsn - '0/0' FROM pg_create_logical_replication_slot('store', 'pgoutput')",
                            row -> row.getLong(1))
                    .getFirst();
            site.replacePosition(
                    position -> ((ObjectNode) position).put("lsn", slotLsn).toString());
        }
    }

    private long restartWithoutTimeline() throws IOException {
        site.close();
        site.replacePosition(position -> ((ObjectNode) position)
                .put("format_version", 3)
                .without("timeline")
                .toString());
        return site.startAndAwait();
    }

    private void advanceSlotToPosition() throws Exception {
        long[] lsn = new long[1];
        site.replacePosition(position -> {
            lsn[0] = position.path("lsn").asLong();
            return position.toString();
        });
        try (Connection connection = primary.connect(site.name)) {
            ReplicationSlot slot = new ReplicationSlot(site.name);
            slot.awaitRelease(connection);
            slot.advanceTo(connection, lsn[0]);
        }
    }

    private void setPrimaryReadOnly() throws SQLException {
        site.execute("ALTER SYSTEM SET default_transaction_read_only = on");
        site.execute("SELECT pg_reload_conf()");
        site.waitUntilSourceHasRow("SELECT 1 WHERE current_setting('transaction_read_only')::boolean");
    }

    /** Also extends the new timeline's WAL beyond the site's position. */
    private void promoteAndInsert(TestingPostgres standby, int id) throws SQLException {
        standby.restart();
        standby.promoteStandby();
        try (Connection connection = standby.connect(site.name)) {
            Database.execute(
                    connection,
                    "INSERT INTO t VALUES (%d); CREATE TABLE filler_%1$d AS SELECT generate_series(1, 10000)"
                            .formatted(id));
        }
    }

    private List<String> readIds() {
        return site.querySite(IDS, "t", site.awaitVersion()).stream()
                .map(List::getFirst)
                .toList();
    }
}
