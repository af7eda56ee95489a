package dev.carpool.site.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.VersionedStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentSchedulerTest {
    private static final Catalog CATALOG = SchemaParser.parse(
            "CREATE TABLE sales (site_id int, id int PRIMARY KEY, day date NOT NULL, amount numeric(8,2))",
            Set.of(),
            Settings.EMPTY);

    @Test
    void runsItsFirstRoundOnceTheHubsHaveConfirmedTheImport(@TempDir Path directory) {
        SiteSegments.Options options = new SiteSegments.Options(
                CATALOG, directory.resolve("segments"), SegmentLimits.forHeap(256 << 20, 1, 1), () -> false);
        try (Database database = Database.open(new Database.Options(null, 1, 256, directory.resolve("spill")));
                VersionedStore store = VersionedStore.open(
                        database,
                        StoreOptions.of(directory, 1, CATALOG).withHubs(true),
                        (connection, table) -> table.insertInitialRows(connection, """
                        (SELECT 1 AS site_id, n AS id, DATE '2024-01-01' AS day, 1.5 AS amount FROM range(1000) t(n))"""));
                SegmentScheduler scheduler = new SegmentScheduler(database, store, options)) {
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
}
