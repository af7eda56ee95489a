package dev.carpool.site.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.Transaction;
import dev.carpool.storage.version.VersionedStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentSchedulerTest {
    private static final Catalog CATALOG = SchemaParser.parse(
            "CREATE TABLE sales (site_id int, id int PRIMARY KEY, day date NOT NULL, amount numeric(8,2))",
            Set.of(),
            Settings.EMPTY);

    @Test
    void runsItsFirstRoundOnceTheHubsHaveConfirmedTheImport(@TempDir Path directory) {
        try (Database database = openDatabase(directory);
                VersionedStore store = openStore(database, directory, true);
                SegmentScheduler scheduler = createScheduler(database, store, directory)) {
            CompletableFuture<Boolean> isBuilt = new CompletableFuture<>();
            scheduler.start(
                    Duration.ofHours(1),
                    () -> {},
                    () -> isBuilt.complete(scheduler
                            .getSegments()
                            .findTable("sales")
                            .filter(table -> !table.getBaseAggregates().isEmpty())
                            .isPresent()));
            assertThat(isBuilt).failsWithin(500, TimeUnit.MILLISECONDS);
            assertThat(scheduler.findUnavailableReason()).contains(SegmentScheduler.BUILDING_REASON);

            store.getVerifier().confirmImport();

            assertThat(isBuilt).succeedsWithin(Duration.ofMinutes(2)).isEqualTo(true);
        }
    }

    @Test
    void omitsTheWarmUpFromTheFirstRoundOfASiteWithCommits(@TempDir Path directory) {
        try (Database database = openDatabase(directory);
                VersionedStore store = openStore(database, directory, false);
                SegmentScheduler scheduler = createScheduler(database, store, directory)) {
            store.getCommitter()
                    .commit(new Transaction(
                            null,
                            0,
                            List.of(new Change(
                                    "sales", Change.Operation.UPSERT, List.of("1", "1000", "2024-01-02", "2.50")))));
            AtomicInteger roundCount = new AtomicInteger();
            CompletableFuture<Integer> firstWarmUpRound = new CompletableFuture<>();

            scheduler.start(
                    Duration.ofSeconds(4),
                    roundCount::incrementAndGet,
                    () -> firstWarmUpRound.complete(roundCount.get()));

            assertThat(scheduler.findUnavailableReason()).isEmpty();
            assertThat(firstWarmUpRound).succeedsWithin(Duration.ofMinutes(2)).matches(round -> round > 1);
        }
    }

    private static Database openDatabase(Path directory) {
        return Database.open(new Database.Options(null, 1, 256, directory.resolve("spill")));
    }

    private static VersionedStore openStore(Database database, Path directory, boolean hasHubs) {
        return VersionedStore.open(
                database,
                StoreOptions.of(directory, 1, CATALOG).withHubs(hasHubs),
                (connection, table) -> table.insertInitialRows(connection, """
                        (SELECT 1 AS site_id, n AS id, DATE '2024-01-01' AS day, 1.5 AS amount FROM range(1000) t(n))"""));
    }

    private static SegmentScheduler createScheduler(Database database, VersionedStore store, Path directory) {
        return new SegmentScheduler(
                database,
                store,
                new SiteSegments.Options(
                        CATALOG, directory.resolve("segments"), SegmentLimits.forHeap(256 << 20, 1, 1), () -> false));
    }
}
