package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.transport.codec.ChunkCodec;
import io.micrometer.core.instrument.Metrics;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Computes the cells of fragments. Segments are immutable, so results are cached by segment ids and never go stale. A
 * large additive fragment is the cached roll-up of its base segments plus the roll-up of their patches, so a repeated
 * query costs only the recent changes.
 */
final class FragmentReader {
    private static final int ESTIMATED_KEY_BYTES = 1024;

    private final StoreContext store;
    private final AsyncCache<Key, List<byte[]>> cache;

    private record Key(AggregateDefinition fragment, IntRanges dates, List<Long> segmentIds, long referenceVersion) {}

    FragmentReader(StoreContext store) {
        this.store = store;
        this.cache = Caffeine.newBuilder()
                .maximumWeight(store.settings.fragmentCacheBytes())
                .<Key, List<byte[]>>weigher((key, chunks) -> (int) Math.min(
                        Integer.MAX_VALUE,
                        ESTIMATED_KEY_BYTES
                                + 24L * key.segmentIds().size()
                                + chunks.stream()
                                        .mapToLong(chunk -> chunk.length)
                                        .sum()))
                .executor(store.executor)
                .buildAsync();
    }

    /** Blocks until the cells are computed. Work that has not started when isCancelled turns true is skipped. */
    List<byte[]> read(FragmentScan scan, BooleanSupplier isCancelled) {
        if (scan.segments().isEmpty()) {
            return List.of();
        }
        if (!store.settings.isRetaining()) {
            return compute(scan, isCancelled);
        }
        AggregateDefinition fragment = scan.rollup().target();
        // The segments already reflect the lookups that the sites evaluated.
        long referenceVersion = DefinitionInputs.getLastChangeVersion(
                DefinitionInputs.findLookups(scan.rollup().streamExpressions()), scan.references());
        Key key = new Key(fragment, scan.dates(), Segment.getIds(scan.segments()), referenceVersion);
        while (true) {
            CompletableFuture<List<byte[]>> computation = new CompletableFuture<>();
            CompletableFuture<List<byte[]>> result = cache.get(key, (_, _) -> computation);
            if (result.equals(computation)) {
                try {
                    computation.complete(compute(scan, isCancelled));
                } catch (RuntimeException | Error e) {
                    computation.completeExceptionally(e);
                }
            }
            try {
                return SqlWorkers.await(result);
            } catch (CancellationException e) {
                if (isCancelled.getAsBoolean()) {
                    throw e;
                }
                // The reader that started the shared computation left.
                cache.asMap().remove(key, result);
            }
        }
    }

    private List<byte[]> compute(FragmentScan scan, BooleanSupplier isCancelled) {
        FragmentScan patches = scan.withSegments(false);
        long rowCount = scan.estimateRows();
        if (!scan.isLinear() || patches.segments().isEmpty() || rowCount < store.settings.minRollupCells()) {
            return store.workers.call(scan.source().estimateRows(scan), () -> {
                throwIfCancelled(isCancelled);
                return scan.source().scan(scan, sql -> export(scan, sql));
            });
        }
        List<byte[]> baseCells = read(scan.withSegments(true), isCancelled);
        AggregateDefinition fragment = scan.rollup().target();
        return store.workers.call(patches.estimateRows() + ChunkCodec.getRowCount(baseCells), () -> {
            throwIfCancelled(isCancelled);
            try (ChunkScan base = ChunkScan.open(Cells.getColumns(fragment), baseCells)) {
                String rowsSql =
                        "(FROM %s UNION ALL (%s))".formatted(base.getRelationSql(), patches.toSql(store.catalog));
                return export(scan, CellSql.sumCells(fragment, rowsSql));
            }
        });
    }

    private List<byte[]> export(FragmentScan scan, String cellsSql) {
        return Objects.requireNonNull(Metrics.timer("carpool.store.rollups")
                .record(() -> store.database.call(connection -> ChunkIo.export(
                        connection,
                        "FROM (%s) WHERE row_count > 0".formatted(cellsSql),
                        Cells.getTypes(scan.rollup().target())))));
    }

    private static void throwIfCancelled(BooleanSupplier isCancelled) {
        if (isCancelled.getAsBoolean()) {
            throw new CancellationException("The reader of the fragment left");
        }
    }
}
