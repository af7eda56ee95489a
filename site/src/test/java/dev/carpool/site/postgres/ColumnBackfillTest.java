package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site whose schema changes before or after that of its database. */
class ColumnBackfillTest extends TestingSourceBase {
    private static final String ITEMS = "CREATE TABLE items (id int PRIMARY KEY, amount int DEFAULT 0%s);";
    private static final String NOTES = "SELECT id, amount, md5(note) FROM %s ORDER BY id, amount";

    @Test
    void fillsLongValuesWhileRowsAndKeysChange() throws Exception {
        long incarnation = startItems();
        site.execute("ALTER TABLE items ADD note text; UPDATE items SET note = id || " + TOASTED_TEXT);
        AtomicBoolean isStopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection connection = server.connect(site.name)) {
            Future<?> writer = executor.submit(() -> {
                Random random = new Random(1);
                List<String> assignments = List.of(
                        "amount = amount + 1",
                        "amount = amount - 1",
                        "id = -id",
                        "note = nullif(note || 'x', left(note, amount))");
                while (!isStopped.get()) {
                    Thread.sleep(5);
                    int id = 1 + random.nextInt(300);
                    Database.execute(
                            connection,
                            "UPDATE items SET %s WHERE id IN (%d, -%2$d)"
                                    .formatted(assignments.get(random.nextInt(id < 30 ? 4 : 3)), id));
                }
                return null;
            });
            try {
                site.changeSchema(ITEMS.formatted(", note text"));
            } finally {
                isStopped.set(true);
            }
            writer.get();
        }
        site.assertEqualToSource(NOTES, "items");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void resumesAfterEachTruncationOfAnotherTable() throws Exception {
        String cartsSql = "CREATE TABLE carts (id int PRIMARY KEY);";
        createSite("", ITEMS.formatted(", note text") + cartsSql, ITEMS.formatted("") + cartsSql);
        // Each row has its own block, so that the table needs two passes. Row 5000 has a long value.
        site.execute("""
                ALTER TABLE items SET (fillfactor = 10), ALTER note SET STORAGE EXTERNAL;
                INSERT INTO items SELECT n, n, repeat('~', CASE n WHEN 5000 THEN 9000 ELSE 500 END) FROM generate_series(1, 8000) n""");
        try (TestingSourceProxy proxy = new TestingSourceProxy(server.getPort())) {
            site.port = proxy.getPort();
            site.startAndAwait();
            AtomicLong noteByteCount = new AtomicLong();
            AtomicInteger truncationCount = new AtomicInteger();
            proxy.replyInterceptor = reply -> {
                long byteCount =
                        reply.chars().filter(character -> character == '~').count();
                if (noteByteCount.addAndGet(byteCount) > 6000 * 500 && byteCount > 0) {
                    noteByteCount.set(0);
                    truncationCount.incrementAndGet();
                    site.execute("UPDATE items SET amount = 0 WHERE id = 5000; TRUNCATE carts");
                    site.awaitVersion();
                    throw new IOException("The session has ended");
                }
            };
            site.changeSchema(ITEMS.formatted(", note text") + cartsSql);

            assertThat(truncationCount).hasPositiveValue();
            site.assertEqualToSource(NOTES, "items");
        }
    }

    @Test
    void readsNoMorePassesForEmptyPartitions() throws Exception {
        String sourceSql = """
                CREATE TABLE items (id int PRIMARY KEY, amount int DEFAULT 0, note text) PARTITION BY RANGE (id);
                CREATE TABLE items_old PARTITION OF items FOR VALUES FROM (0) TO (1000) WITH (fillfactor = 10);
                INSERT INTO items SELECT n, n, repeat('x', 500) FROM generate_series(1, 900) n;
                DO $$ BEGIN FOR n IN 1000..1019 LOOP
                    EXECUTE format('CREATE TABLE items_%s PARTITION OF items FOR VALUES FROM (%1$s) TO (%s)', n, n + 1);
                END LOOP; END $$""";
        createSite("", sourceSql, ITEMS.formatted(""));
        try (TestingSourceProxy proxy = new TestingSourceProxy(server.getPort())) {
            site.port = proxy.getPort();
            site.startAndAwait();
            AtomicInteger boundedPassCount = new AtomicInteger();
            proxy.interceptor = request -> boundedPassCount.addAndGet(request.contains("ctid <") ? 1 : 0);
            site.changeSchema(ITEMS.formatted(", note text"));

            site.assertEqualToSource(NOTES, "items");
            assertThat(boundedPassCount).hasValue(0);
        }
    }

    @Test
    void refusesColumnUntilTheStoreHasItAndFillsItWithoutACommit() throws SQLException {
        long incarnation = startItems();
        site.changeSchema(ITEMS.formatted(", note text NOT NULL"));
        long earlyVersion = site.awaitVersion();
        assertFails(ErrorCode.UNDEFINED_COLUMN, "items.note does not exist at site 7", () -> checkReadable("note"));
        checkReadable("amount");

        site.close();
        site.execute("UPDATE items SET amount = -1 WHERE id = 1");
        site.execute("ALTER TABLE items ADD note text NOT NULL DEFAULT 'old'");
        site.execute("INSERT INTO items VALUES (0, 0, 'new')");
        site.start();
        site.awaitBackfill();

        checkReadable("note");
        site.assertEqualToSource(NOTES, "items");
        assertFails(
                ErrorCode.SNAPSHOT_TOO_OLD,
                "items.note",
                () -> site.source.getStore().checkReadable(Map.of("items", List.of("note")), earlyVersion));
        assertThat(site.queryChanges("SELECT DISTINCT id FROM %s ORDER BY id", "items", earlyVersion))
                .containsExactly(List.of("0"), List.of("1"));
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @ParameterizedTest
    @CsvSource({"none, true", "other, false"})
    void servesTheDefaultUntilTheStoreHasTheColumn(String storeDefault, boolean keepsIncarnation) throws SQLException {
        long incarnation = startItems();
        site.changeSchema(ITEMS.formatted(", note text NOT NULL DEFAULT 'none'"));
        site.execute("INSERT INTO items VALUES (0, 0)");
        checkReadable("note");
        assertThat(site.querySite("SELECT note, count(*) FROM %s GROUP BY 1", "items", site.awaitVersion()))
                .containsExactly(List.of("none", "301"));

        site.execute("ALTER TABLE items ADD note text NOT NULL DEFAULT '%s'; UPDATE items SET note = 'x' WHERE id = 1"
                .formatted(storeDefault));
        site.awaitBackfill();
        site.assertEqualToSource(NOTES, "items");
        assertThat(site.getIncarnation() == incarnation).isEqualTo(keepsIncarnation);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT
            UPDATE items SET note = 'none'
            """)
    void refusesTheVersionsAtWhichItServedAnotherDefault(String laterSql) throws SQLException {
        startItems();
        site.changeSchema(ITEMS.formatted(", note text DEFAULT 'none'"));
        long servedVersion = getCurrentVersion();
        site.checkReadable(servedVersion);
        site.close();
        site.execute("ALTER TABLE items ADD note text DEFAULT 'other'");
        long alteredVersion = getCurrentVersion();
        site.execute(laterSql);
        site.start();
        site.awaitBackfill();

        assertTooOld("note", servedVersion);
        assertTooOld("note", alteredVersion);
        assertThat(site.source.getStore().getColumnStates().findUnverifiedTables(alteredVersion))
                .containsExactly("items");
        checkReadable("note");
        site.assertEqualToSource(NOTES, "items");
    }

    @Test
    void keepsTheVersionsOfADefaultThatTheStoreConfirms() throws SQLException {
        startItems();
        site.changeSchema(ITEMS.formatted(", note text DEFAULT 'none'"));
        long servedVersion = site.awaitVersion();

        site.execute("ALTER TABLE items ADD note text DEFAULT 'none'; INSERT INTO items VALUES (0, 0, 'new')");
        site.awaitBackfill();

        site.source.getStore().checkReadable(Map.of("items", List.of("note")), servedVersion);
    }

    @Test
    void refusesTheVersionsOfAnEarlierDefault() throws SQLException {
        startItems();
        site.changeSchema(ITEMS.formatted(", note text DEFAULT 'first'"));
        long servedVersion = getCurrentVersion();
        site.checkReadable(servedVersion);

        site.changeSchema(ITEMS.formatted(", note text DEFAULT 'second'"));

        assertTooOld("note", servedVersion);
        checkReadable("note");
    }

    @ParameterizedTest
    @CsvSource({"0", "5"})
    void refusesTheVersionsAtWhichTheStoreHadADroppedColumn(int copiedAmount) throws SQLException {
        createSite(ITEMS.formatted(""));
        site.execute("INSERT INTO items VALUES (1, %d)".formatted(copiedAmount));
        site.settings.put("absent_tables.7", "items.amount");
        site.startAndAwait();
        site.close();
        site.execute("INSERT INTO items VALUES (2, 9)");
        long earlierVersion = getCurrentVersion();
        site.execute("ALTER TABLE items DROP amount");
        site.start();
        site.awaitBackfill();

        assertTooOld("amount", earlierVersion);
        site.source.getStore().checkReadable(Map.of("items", List.of("id")), earlierVersion);
        assertThat(site.querySite("SELECT count(*) FROM %s", "items", earlierVersion))
                .containsExactly(List.of("2"));
        checkReadable("amount");
    }

    @Test
    void neverReplacesARenamedColumnByItsDefault() throws SQLException {
        long incarnation = startItems();
        site.execute("ALTER TABLE items RENAME amount TO total; INSERT INTO items VALUES (0, 5)");
        assertFails(ErrorCode.UNDEFINED_COLUMN, "items.amount", () -> checkReadable("amount"));
        assertThat(site.source.getUndeclaredAbsences()).containsExactly("items.amount");
        assertThat(site.getIncarnation()).isGreaterThan(incarnation);
        site.assertEqualToSource("SELECT count(*) FROM %s", "items");

        site.execute("ALTER TABLE items RENAME total TO amount");
        site.awaitBackfill();
        site.assertEqualToSource("SELECT id, amount FROM %s ORDER BY id", "items");
        assertThat(site.source.findUnavailableReason()).isEmpty();
    }

    @Test
    void followsOtherColumnsWhileAValueDoesNotFit() throws SQLException {
        startItems();
        site.execute("ALTER TABLE items ADD note text; UPDATE items SET note = 'too long' WHERE id = 1");
        site.awaitVersion();
        site.beginSchemaChange(ITEMS.formatted(", note varchar(3)"));
        site.waitUntil(() -> site.source.findUnavailableReason().orElse("").contains("column \"note\""));
        site.execute("DELETE FROM items WHERE id = 2");
        site.assertEqualToSource("SELECT count(*) FROM %s", "items");
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, "items.note", () -> checkReadable("note"));

        site.execute("UPDATE items SET note = 'abc' WHERE id = 1");
        site.awaitBackfill();
        site.assertEqualToSource(NOTES, "items");
    }

    @Test
    void readsATableWithoutKeyAgain() throws SQLException {
        createSite("CREATE TABLE items (id int, amount int); ALTER TABLE items REPLICA IDENTITY FULL");
        site.execute("INSERT INTO items VALUES (1, 1), (1, 1), (2, 2)");
        long incarnation = site.startAndAwait();
        site.changeSchema("CREATE TABLE items (id int, amount int, note text)");
        site.execute("DELETE FROM items WHERE id = 2");
        site.awaitVersion();
        site.execute("ALTER TABLE items ADD note text DEFAULT 'a'");
        site.awaitBackfill();
        site.execute("UPDATE items SET amount = 3");
        site.assertEqualToSource(NOTES, "items");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void widensAKeyBeforeTheStoreDoes() throws SQLException {
        long incarnation = startItems();
        long version = site.awaitVersion();
        site.changeSchema(ITEMS.formatted("").replace("id int", "id bigint"));
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
        assertThat(site.awaitVersion()).isEqualTo(version);
        site.execute("ALTER TABLE items ALTER id TYPE bigint; INSERT INTO items VALUES (9000000000, 1)");
        assertThat(site.querySite("SELECT count(*), max(\"id#1\") FROM %s", "items#1", site.awaitVersion()))
                .containsExactly(List.of("301", "9000000000"));
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void refusesOnlyTheAddedTableThatItCannotRead() throws SQLException {
        createSite(ITEMS.formatted(""));
        site.execute("CREATE PUBLICATION %s FOR TABLE items".formatted(site.name));
        site.startAndAwait();
        String returnsSql = "CREATE TABLE returns (id int PRIMARY KEY);";
        site.execute(returnsSql + "INSERT INTO returns VALUES (1); INSERT INTO items VALUES (1, 1)");
        site.changeSchema(ITEMS.formatted("") + returnsSql);
        site.assertEqualToSource("SELECT id FROM %s", "items");
        assertFails(
                ErrorCode.UNDEFINED_COLUMN,
                "site 7 cannot read table returns",
                () -> site.source.getStore().checkReadable(Map.of("returns", List.of()), site.awaitVersion()));
        assertThat(site.source.findUnavailableReason().orElseThrow()).contains("ALTER PUBLICATION");

        site.execute("ALTER PUBLICATION %s ADD TABLE returns".formatted(site.name));
        site.waitUntil(() -> site.source.getWarnings().stream().noneMatch(warning -> warning.contains("returns")));
        site.awaitBackfill();
        site.assertEqualToSource("SELECT id FROM %s", "returns");
    }

    private long startItems() throws SQLException {
        createSite(ITEMS.formatted(""));
        site.execute("INSERT INTO items SELECT n, n FROM generate_series(1, 300) n");
        return site.startAndAwait();
    }

    private static void assertFails(ErrorCode expectedCode, String expectedPart, Runnable action) {
        assertThatThrownBy(action::run)
                .hasMessageContaining(expectedPart)
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }

    private void checkReadable(String column) {
        site.source.getStore().checkReadable(Map.of("items", List.of(column)), site.awaitVersion());
    }

    private void assertTooOld(String column, long version) {
        assertFails(
                ErrorCode.SNAPSHOT_TOO_OLD,
                "items." + column,
                () -> site.source.getStore().checkReadable(Map.of("items", List.of(column)), version));
    }
}
