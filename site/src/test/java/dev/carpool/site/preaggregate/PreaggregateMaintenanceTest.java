package dev.carpool.site.preaggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.Json;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.SqlCompiler;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreaggregateMaintenanceTest {
    private static final Catalog CATALOG = SchemaParser.parse(
            "CREATE TABLE sales (site_id int, id int PRIMARY KEY, day date NOT NULL, amount numeric(8,2), flags bigint)",
            Set.of(),
            Settings.EMPTY);

    @Test
    void runsItsFirstRoundOnceTheHubsHaveConfirmedTheImport(@TempDir Path directory) {
        try (Database database = Database.open(new Database.Options(null, 1, 256, directory.resolve("spill")));
                VersionedStore store = VersionedStore.open(
                        database,
                        StoreOptions.of(directory, 1, CATALOG).withHubs(true),
                        (connection, table) -> table.insertInitialRows(connection, """
                        (SELECT 1 AS site_id, n AS id, DATE '2024-01-01' AS day, 1.5 AS amount, 0 AS flags FROM range(1000) t(n))"""));
                PreaggregateMaintenance maintenance = new PreaggregateMaintenance(database, CATALOG, store, 1)) {
            CompletableFuture<Boolean> isBuilt = new CompletableFuture<>();
            maintenance.start(
                    Duration.ofHours(1),
                    () -> isBuilt.complete(
                            !maintenance.getPreaggregates().getAll().isEmpty()));
            assertThat(isBuilt.copy()
                            .completeOnTimeout(true, 500, TimeUnit.MILLISECONDS)
                            .join())
                    .isTrue();
            assertThat(maintenance.findUnavailableReason()).contains(PreaggregateMaintenance.BUILDING_REASON);

            store.getVerifier().confirmImport();

            assertThat(isBuilt).succeedsWithin(Duration.ofMinutes(2)).isEqualTo(true);
        }
    }

    @Test
    void upgradeDropsOnlyThePreaggregatesOfJavaFunctions() {
        try (Database database = Database.openInMemory()) {
            PreaggregateTables tables = buildWithoutZoneDigests(database, "flags", "flags::text ~ '[[:<:]]1'");
            assertThat(tables.load()).hasSize(2);

            database.execute(
                    "DROP TABLE %s.%s".formatted(PreaggregateTables.SCHEMA, PreaggregateTables.FUNCTIONS_MARKER));

            assertThat(tables.load()).extracting(Preaggregate::id).containsExactly(0L);
        }
    }

    @Test
    void upgradeDropsThePreaggregatesOfOtherZoneRules() {
        try (Database database = Database.openInMemory()) {
            String key = "CASE WHEN flags = 1 THEN timestamp '2026-01-01' END AT TIME ZONE ";
            PreaggregateTables tables = buildWithoutZoneDigests(database, key + "'+09:00'", key + "'Asia/Tokyo'");

            assertThat(tables.load()).extracting(Preaggregate::id).containsExactly(0L);
        }
    }

    /** Builds a pre-aggregate for each key as earlier releases did. Its id is the key's index. */
    private static PreaggregateTables buildWithoutZoneDigests(Database database, String... keys) {
        PreaggregateTables tables = new PreaggregateTables(database, CATALOG);
        tables.load();
        for (int index = 0; index < keys.length; index++) {
            String sql = "SELECT day, %s, count(*) FROM sales GROUP BY 1, 2".formatted(keys[index]);
            String json = Json.toText(new SqlCompiler(CATALOG)
                    .compile(sql, new QueryContext(0, "UTC", List.of()))
                    .fragments()
                    .getFirst()
                    .definition());
            AggregateDefinition definition =
                    Json.fromText(json.replaceAll("@\\p{XDigit}{12}", ""), AggregateDefinition.class);
            tables.build(new Preaggregate(index, 1, definition, 1, 0, 0), List.of(), _ -> "");
        }
        return tables;
    }

    @Test
    void keepsTheOtherMeasuresWhenOneColumnGetsExtremeValues(@TempDir Path directory) {
        try (Database database = Database.open(new Database.Options(null, 1, 256, directory.resolve("spill")));
                VersionedStore store = VersionedStore.open(
                        database,
                        StoreOptions.of(directory, 1, CATALOG),
                        (connection, table) -> table.insertInitialRows(connection, """
                        (SELECT 1 AS site_id, n AS id, DATE '2024-01-01' AS day, 1.5 AS amount, n % 2 AS flags FROM range(1000) t(n))"""));
                PreaggregateMaintenance maintenance = new PreaggregateMaintenance(database, CATALOG, store, 1)) {
            Measure amount = Measure.of(Measure.Kind.SUM, new Expression.Column("amount", SqlType.numeric(8, 2)));
            maintenance.run();
            assertThat(maintenance.getPreaggregates().getAll())
                    .isNotEmpty()
                    .allMatch(built -> built.definition().measures().size() == 2);

            store.closeVersion(store.getCommitter()
                    .commit(new Transaction(
                            null,
                            0,
                            List.of(new Change(
                                    "sales",
                                    Change.Operation.UPSERT,
                                    List.of("1", "0", "2024-01-01", "1.50", Long.toString(Long.MIN_VALUE)))))));
            maintenance.run();

            assertThat(maintenance.getPreaggregates().getAll())
                    .isNotEmpty()
                    .allMatch(built -> built.definition().measures().equals(List.of(amount)));
        }
    }
}
