package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.residual.ResidualCache;
import dev.carpool.hub.residual.ResidualRunner;
import dev.carpool.hub.result.EncodedResult;
import dev.carpool.protocol.ResultPage;
import dev.carpool.protocol.RunQuery;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.storage.schema.SchemaParser;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs residuals through the cache and a runner with two separate databases, as a hub does. */
class ResidualCacheTest {
    private static final Catalog CATALOG = SchemaParser.parse(
            "CREATE TABLE stores (id bigint PRIMARY KEY, name text);", Set.of("stores"), Settings.EMPTY);
    private static final String SQL = "SELECT min(name) || count(*) FROM \"$fragment0\" JOIN stores ON id = k0 % 2";

    private final Database serial = Database.openInMemory();
    private final Database parallel = Database.openInMemory();
    private final ResidualRunner runner = new ResidualRunner(
            CATALOG,
            serial,
            parallel,
            () -> false,
            1 << 20,
            Path.of("unused"),
            new MemoryPool(1 << 20),
            NativeMemoryGuard.create(1024),
            (_, _) -> List.of());
    private final ResidualCache cache = new ResidualCache(CATALOG, new MemoryPool(1 << 20));
    private int runCount;

    /** A snapshot whose only store is named after the version of the last change. */
    private record Snapshot(long changeVersion) implements ReferenceSnapshot {
        @Override
        public String getRelationSql(String table) {
            return "(SELECT id, 'v%d:' AS name FROM store_ids)".formatted(changeVersion);
        }

        @Override
        public long getLastChangeVersion(String table, String column) {
            return column.equals("name") ? changeVersion : 1;
        }

        @Override
        public Freshness getFreshness() {
            throw new UnsupportedOperationException();
        }
    }

    ResidualCacheTest() {
        serial.execute("CREATE TABLE store_ids AS SELECT CAST(1 AS BIGINT) AS id");
    }

    @AfterEach
    void closeDatabases() {
        serial.close();
        parallel.close();
    }

    @Test
    void runsAgainOnlyIfAggregateRowsOrReferenceRowsDiffer() {
        assertThat(runQuery(SQL, 4, 1)).isEqualTo("v1:2");
        assertThat(runQuery(SQL, 4, 1)).isEqualTo("v1:2");
        assertThat(runCount).isEqualTo(1);
        assertThat(runQuery(SQL, 6, 1)).isEqualTo("v1:3");
        assertThat(runQuery(SQL, 4, 2)).isEqualTo("v2:2");
        assertThat(runCount).isEqualTo(3);
    }

    @Test
    void neverCachesVolatileResults() {
        for (String value : List.of("random()", CompiledQuery.SNAPSHOT_VERSION_TOKEN)) {
            runQuery("SELECT " + value, 1, 1);
            runQuery("SELECT " + value, 1, 1);
        }
        assertThat(runCount).isEqualTo(4);
    }

    @Test
    void largeResidualReadsReferenceTablesOfTheOtherDatabase() {
        assertThat(runQuery(SQL, 2_400_000, 5)).isEqualTo("v5:1200000");
    }

    /** Returns the only value of the result. */
    private @Nullable String runQuery(String sql, int aggregateRowCount, long changeVersion) {
        List<byte[]> aggregateRows = serial.call(connection ->
                ChunkIo.export(connection, "FROM range(%d)".formatted(aggregateRowCount), List.of(SqlType.BIGINT)));
        List<List<byte[]>> chunks = List.of(aggregateRows);
        RunQuery.Input input = new RunQuery.Input(List.of(new Column("k0", SqlType.BIGINT)), List.of());
        RunQuery request = new RunQuery(
                1,
                1,
                "result",
                List.of(input),
                sql,
                1,
                0,
                Map.of("stores", List.of("id")),
                List.of(),
                null,
                null,
                null);
        Snapshot snapshot = new Snapshot(changeVersion);
        EncodedResult result = cache.getResult(
                request,
                List.of(List.of(PartialResultData.create(null, aggregateRows, null, null)
                        .digest())),
                snapshot,
                () -> {
                    runCount++;
                    return runner.runResidual(request, 7, chunks, snapshot, new CompletableFuture<>());
                });
        ResultPage.Key key = new ResultPage.Key("result", 0);
        return result.createPage("result", 0)
                .decodeRows(key, result.getDigest())
                .getFirst()
                .getFirst();
    }
}
