package dev.carpool.hub.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.transport.codec.ChunkCodec;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of join steps, by the content of all that they read. A query with a deferred input cannot use the {@link
 * ResidualCache}, since that input's content is known only to the step.
 */
final class JoinResultCache {
    private static final int ENTRY_OVERHEAD_BYTES = 4096;
    private static final double CACHE_SHARE = 0.25;

    private final Cache<Key, List<byte[]>> results;

    private record Key(RowPlan.Query query, List<List<String>> digests, List<Long> referenceVersions) {}

    JoinResultCache(MemoryPool memory) {
        results = memory.createCache(
                CACHE_SHARE,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(2)).executor(Runnable::run),
                (_, chunks) -> ENTRY_OVERHEAD_BYTES + ChunkCodec.getByteCount(chunks));
    }

    /** Returns the rows of an earlier run of a join on equal inputs, or calls {@code runner}, as it does for any other step. */
    List<byte[]> getRows(
            PartitionedResidual.Step step,
            List<List<PartialResultData>> inputs,
            @Nullable LookupTables references,
            Supplier<List<byte[]>> runner) {
        if (!(step.operator() instanceof PartitionedResidual.Operator.Join join)) {
            return runner.get();
        }
        Key key = new Key(
                join.query(),
                inputs.stream()
                        .map(input ->
                                input.stream().map(PartialResultData::digest).toList())
                        .toList(),
                join.query()
                        .streamExpressions()
                        .flatMap(Expressions::streamLookups)
                        .flatMap(lookup -> Stream.of(
                                Objects.requireNonNull(references).getIncarnation(),
                                references.getLastChangeVersion(lookup.table(), lookup.column())))
                        .toList());
        List<byte[]> rows = results.getIfPresent(key);
        if (rows == null) {
            rows = runner.get();
            results.put(key, rows);
        }
        return rows;
    }
}
