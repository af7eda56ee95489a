package dev.carpool.storage.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredStatisticsTest {
    private static final Catalog CATALOG = SchemaParser.parse(
            "CREATE TABLE sales (site_id int, id int PRIMARY KEY, amount int)", Set.of(), Settings.EMPTY);

    @Test
    void restartKeepsTheSampleOfALargeTableUntilItsIncarnationChanges(@TempDir Path directory) {
        try (Database database = Database.open(new Database.Options(directory.resolve("site.duckdb"), 1, 256, null))) {
            TableStatistics sampled;
            try (VersionedStore store = openStore(database, directory)) {
                sampled = store.getStatistics().get("sales");
                Change added = new Change("sales", Change.Operation.UPSERT, List.of("1", "-1", "5"));
                store.closeVersion(store.getCommitter().commit(new Transaction(null, 0, List.of(added))));
            }

            try (VersionedStore store = openStore(database, directory)) {
                assertThat(store.getStatistics()).containsEntry("sales", sampled);

                TableSchema sales = CATALOG.getTable("sales");
                store.createColumnFiller().fillConstant(sales, sales.getColumn("amount"), "7");

                assertThat(store.getStatistics().get("sales").rowCount()).isEqualTo(1_000_001);
            }
        }
    }

    private static VersionedStore openStore(Database database, Path directory) {
        return VersionedStore.open(
                database,
                StoreOptions.of(directory, 1, CATALOG),
                (connection, table) -> table.insertInitialRows(
                        connection, "(SELECT 1 AS site_id, n AS id, n % 9 AS amount FROM range(1000000) t(n))"));
    }
}
