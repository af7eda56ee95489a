package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.hub.store.ReferenceCorrections.AffectedCells;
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
    List<byte[]> read(AggregateRegistry.Entry cover, FragmentScan scan, BooleanSupplier isCancelled) {
        if (scan.segments().isEmpty()) {
            return List.of();
        }
        if (!store.settings.isRetaining()) {
            return compute(cover, scan, isCancelled);
        }
        AggregateDefinition fragment = scan.rollup().target();
        Key key = new Key(fragment, scan.dates(), Segment.getIds(scan.segments()), scan.getReferenceVersion());
        while (true) {
            CompletableFuture<List<byte[]>> computation = new CompletableFuture<>();
            CompletableFuture<List<byte[]>> result = cache.asMap().putIfAbsent(key, computation);
            if (result == null) {
                result = computation;
                try {
                    computation.complete(compute(cover, scan, isCancelled));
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

    private List<byte[]> compute(AggregateRegistry.Entry cover, FragmentScan scan, BooleanSupplier isCancelled) {
        if (!scan.isLinear()
                || !store.settings.isRetaining()
                || scan.estimateRows() < store.settings.minRollupCells()) {
            return scanAncestor(cover, scan, isCancelled);
        }
        FragmentScan patches = scan.selectSegments(false);
        if (!patches.segments().isEmpty()) {
            List<byte[]> baseCells = read(cover, scan.selectSegments(true), isCancelled);
            return addCells(scan, baseCells, patches.toSql(store.catalog), patches.estimateRows(), isCancelled);
        }
        FragmentScan baseline = cover.corrections.moveToBaseline(scan);
        if (baseline.getReferenceVersion() == scan.getReferenceVersion()) {
            return scanAncestor(cover, baseline, isCancelled);
        }
        try (AffectedCells affected = cover.corrections.openAffectedCells(scan, baseline)) {
            if (affected == null) {
                return scanAncestor(cover, scan, isCancelled);
            }
            List<Segment> copies = affected.getCopies(scan.segments());
            String correctionSql = "(%s) UNION ALL (%s)"
                    .formatted(
                            scan.withSegments(affected.table, copies).toSql(store.catalog),
                            CellSql.negateCells(
                                    scan.rollup().target(),
                                    baseline.withSegments(affected.table, copies)
                                            .toSql(store.catalog)));
            return addCells(
                    scan, read(cover, baseline, isCancelled), correctionSql, Segment.countRows(copies), isCancelled);
        }
    }

    /** A statement has one thread, so a large scan is divided by site among the workers that are idle. */
    private List<byte[]> scanAncestor(AggregateRegistry.Entry cover, FragmentScan scan, BooleanSupplier isCancelled) {
        AggregateDefinition fragment = scan.rollup().target();
        long rowCount = cover.rollups.estimateRows(scan);
        List<List<Segment>> groups = Segment.splitBySite(
                scan.segments(),
                fragment.isAdditive() ? store.settings.getSplitCount(rowCount, store.workers.getIdleCount()) : 1);
        if (groups.size() <= 1) {
            return SqlWorkers.await(submitScan(cover, scan, rowCount, isCancelled));
        }
        List<CompletableFuture<List<byte[]>>> parts = groups.stream()
                .map(group -> submitScan(
                        cover, scan.withSegments(scan.table(), group), rowCount / groups.size(), isCancelled))
                .toList();
        // The segments stay pinned until every part has ended, even if one fails.
        SqlWorkers.await(CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new)));
        List<byte[]> cells =
                parts.stream().flatMap(part -> part.join().stream()).toList();
        return sumCells(scan, cells, "", 0, isCancelled);
    }

    private CompletableFuture<List<byte[]>> submitScan(
            AggregateRegistry.Entry cover, FragmentScan scan, long rowCount, BooleanSupplier isCancelled) {
        return store.workers.submit(rowCount, () -> {
            throwIfCancelled(isCancelled);
            return cover.rollups.scan(scan, sql -> export(scan, sql));
        });
    }

    private List<byte[]> addCells(
            FragmentScan scan,
            List<byte[]> cells,
            String signedCellsSql,
            long inputRowCount,
            BooleanSupplier isCancelled) {
        return sumCells(scan, cells, " UNION ALL (%s)".formatted(signedCellsSql), inputRowCount, isCancelled);
    }

    /** Adds up the cells, and the rows of the set operations in unionSql, which may be empty. */
    private List<byte[]> sumCells(
            FragmentScan scan, List<byte[]> cells, String unionSql, long inputRowCount, BooleanSupplier isCancelled) {
        AggregateDefinition fragment = scan.rollup().target();
        return store.workers.call(inputRowCount + ChunkCodec.getRowCount(cells), () -> {
            throwIfCancelled(isCancelled);
            try (ChunkScan chunks = ChunkScan.open(Cells.getColumns(fragment), cells)) {
                return export(
                        scan, CellSql.sumCells(fragment, "(FROM %s%s)".formatted(chunks.getRelationSql(), unionSql)));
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
