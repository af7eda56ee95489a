package dev.carpool.hub.residual;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.result.EncodedResult;
import dev.carpool.protocol.RunQuery;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.Database;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ResidualThreadsTest {
    private static final Catalog CATALOG =
            SchemaParser.parse("CREATE TABLE sales (sale_id integer PRIMARY KEY)", Set.of(), Settings.EMPTY);
    private static final int ROW_COUNT = 120_000;

    @TempDir
    private Path directory;

    @Test
    void concatenatingWindowRunsOnOneThreadWhereAnotherWindowHasSeveral() {
        assertThat(runsInParallel("max(sale_id::text)")).isTrue();
        assertThat(runsInParallel("string_agg(sale_id::text, ',')")).isFalse();
    }

    private boolean runsInParallel(String call) {
        CompiledQuery query = new SqlCompiler(CATALOG)
                .compile(
                        "SELECT min(w) FROM (SELECT %s OVER (PARTITION BY sale_id / 2) AS w FROM sales) t"
                                .formatted(call),
                        new QueryContext(0, "UTC", List.of()));
        RunQuery.Input input = new RunQuery.Input(
                AggregateRows.getColumns(query.fragments().getFirst().definition()), List.of(0));
        ColumnBatch rows = new ColumnBatch(
                ROW_COUNT,
                List.of(
                        ColumnVector.Longs.of(LongStream.range(0, ROW_COUNT).toArray()),
                        ColumnVector.Longs.of(
                                LongStream.generate(() -> 1).limit(ROW_COUNT).toArray())));
        // The statement returns a row only in the parallel database.
        String sql = "SELECT t.* FROM (%s) t, main.marker".formatted(query.residualSql());
        try (Database serial = openDatabase(0);
                Database parallel = openDatabase(1);
                EncodedResult result = new ResidualRunner(
                                CATALOG,
                                serial,
                                parallel,
                                () -> true,
                                1 << 24,
                                directory,
                                new MemoryPool(1 << 30),
                                NativeMemoryGuard.create(1 << 20),
                                (_, _) -> List.of())
                        .runResidual(
                                new RunQuery(
                                        1,
                                        1,
                                        "result",
                                        List.of(input),
                                        sql,
                                        1,
                                        0,
                                        Map.of(),
                                        List.of(),
                                        null,
                                        null,
                                        null),
                                1,
                                List.of(ChunkCodec.encodeFast(List.of(rows))),
                                null,
                                new CompletableFuture<>())) {
            return result.getRowCount() == 1;
        }
    }

    private static Database openDatabase(int markerRowCount) {
        Database database = Database.openInMemory();
        database.run(PostgresFunctions::install);
        database.execute("CREATE TABLE marker AS FROM range(%d)".formatted(markerRowCount));
        return database;
    }
}
