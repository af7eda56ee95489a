package dev.carpool.hub.residual;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.result.EncodedResult;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.codec.ChunkCodec;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results of residual queries, by the content of all that they read. An entry cannot go stale, and serves every
 * snapshot version at which the fragments have the same aggregate rows.
 */
public final class ResidualCache {
    private static final int ENTRY_OVERHEAD_BYTES = 4096;

    private final Catalog catalog;
    private final Cache<Key, EncodedResult> results;

    private record Key(
            String sql,
            List<List<Column>> columns,
            List<List<String>> digests,
            List<Long> referenceVersions,
            long maxResultMib) {}

    public ResidualCache(Catalog catalog, MemoryPool memory) {
        this.catalog = catalog;
        results = memory.createCache(
                1,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(2)).executor(Runnable::run),
                (_, result) -> ENTRY_OVERHEAD_BYTES + ChunkCodec.getByteCount(result.getPayloads()));
    }

    /**
     * Returns the result of an earlier run on equal inputs, or calls {@code runner}.
     *
     * @param digests for each input of the request, those of its partial results
     * @param references null if the residual reads no reference table
     */
    public EncodedResult getResult(
            RunQuery request,
            List<List<String>> digests,
            @Nullable ReferenceSnapshot references,
            Supplier<EncodedResult> runner) {
        if (CompiledQuery.isVolatile(request.residualSql())) {
            return runner.get();
        }
        Key key = new Key(
                request.residualSql(),
                request.inputs().stream().map(RunQuery.Input::columns).toList(),
                digests,
                request.getReferenceTables().stream()
                        .map(table -> getLastChangeVersion(table, Objects.requireNonNull(references)))
                        .toList(),
                request.maxResultMib());
        EncodedResult result = results.getIfPresent(key);
        Metrics.counter("carpool.hub.residuals", "source", result == null ? "sql" : "cache")
                .increment();
        if (result == null) {
            result = runner.get();
            if (result.isOnHeap()) {
                results.put(key, result);
            }
        }
        return result;
    }

    private long getLastChangeVersion(String table, ReferenceSnapshot references) {
        return catalog.getTable(table).columns().stream()
                .mapToLong(column -> references.getLastChangeVersion(table, column.name()))
                .max()
                .orElseThrow();
    }
}
