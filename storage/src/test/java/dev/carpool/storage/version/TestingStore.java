package dev.carpool.storage.version;

import dev.carpool.core.WriteTracker;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** A store in a directory, by default of site 7, with a manual clock. */
final class TestingStore implements AutoCloseable {
    static final Catalog CATALOG = SchemaParser.parse("""
            CREATE TABLE sales (site_id int, receipt_id bigint, line int, day date NOT NULL, amount numeric(8,2),
                                PRIMARY KEY (site_id, receipt_id, line));
            CREATE TABLE notes (site_id int, code numeric PRIMARY KEY, note text, other text);
            """, Set.of(), Settings.EMPTY);

    final AtomicReference<Instant> now = new AtomicReference<>(Instant.parse("2030-01-01T00:00:00Z"));
    final AtomicLong nanos = new AtomicLong();
    final Path dataDirectory;
    final Path markerFile;
    Database database;
    VersionedStore store;
    /** These apply from the next start on. */
    TableLoader loader;

    boolean hasHubs;
    WriteTracker writes = new WriteTracker();

    private final int siteId;
    private final Catalog catalog;

    TestingStore(Path directory, TableLoader loader) {
        this(directory, loader, 7, CATALOG);
    }

    TestingStore(Path directory, TableLoader loader, int siteId, Catalog catalog) {
        this.siteId = siteId;
        this.catalog = catalog;
        this.dataDirectory = directory.resolve("data");
        this.markerFile = directory.resolve("marker");
        this.loader = loader;
        open();
    }

    void open() {
        database = Database.open(
                new Database.Options(dataDirectory.resolve("site.duckdb"), 2, 256, dataDirectory.resolve("spill")));
        Settings settings = new Settings(Map.of("site.idempotency_key_count", "100"));
        try {
            store = VersionedStore.open(
                    database,
                    StoreOptions.of(dataDirectory, markerFile, siteId, catalog, settings)
                            .withClocks(now::get, nanos::get)
                            .withHubs(hasHubs)
                            .withWriteTracker(writes),
                    loader);
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    void restart() {
        close();
        open();
    }

    /** Lets time pass, or sets the wall clock back if {@code duration} is negative. */
    void advanceClock(Duration duration) {
        nanos.addAndGet(Math.max(0, duration.toNanos()));
        stepWallClock(duration);
    }

    void stepWallClock(Duration duration) {
        now.updateAndGet(instant -> instant.plus(duration));
    }

    long getWallVersion() {
        return now.get().toEpochMilli() * 1000;
    }

    long commit(Change... changes) {
        return store.getCommitter().commit(new Transaction(null, 0, List.of(changes)));
    }

    /** Logs a commit while the store is closed, as an earlier release may have done. */
    void appendToLog(Commit commit) {
        try (CommitLog log = new CommitLog(dataDirectory.resolve("commit-log"), Map.of(), writes)) {
            log.append(commit);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Closes a version and returns a table's rows at it. */
    List<String> readRows(String table, long version) {
        store.closeVersion(version);
        try (StoreReader reader = store.openReader(version)) {
            return queryRows(reader.getSnapshotSql(table, version));
        }
    }

    List<String> queryRows(String relationSql) {
        return database.query("SELECT concat_ws('|', *COLUMNS(*)) FROM " + relationSql, row -> row.getString(1));
    }

    static Change upsertSale(long receiptId, int line, String day, String amount) {
        return new Change("sales", Change.Operation.UPSERT, List.of("7", "" + receiptId, "" + line, day, amount));
    }

    static Change deleteSale(long receiptId, int line) {
        return new Change("sales", Change.Operation.DELETE, Arrays.asList("7", "" + receiptId, "" + line, null, null));
    }

    @Override
    public void close() {
        store.close();
        database.close();
    }
}
