package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.hub.store.ReferenceCorrections.AffectedCells;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Metrics;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Computes the cells of fragments. Segments are immutable, so results are cached by segment ids and never go stale. A
 * large fragment is the cached roll-up of its base segments, combined with the roll-up of their patches or of the
 * patched dates, so a repeated query costs only the recent changes.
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
                        ESTIMATED_KEY_BYTES + 24L * key.segmentIds().size() + ChunkCodec.getByteCount(chunks)))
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
                return StoreWorkers.await(result);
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
        if (!store.settings.isRetaining() || scan.estimateRows() < store.settings.minRollupCells()) {
            return scanAncestor(cover, scan, isCancelled);
        }
        FragmentScan patches = scan.selectSegments(false);
        if (!patches.segments().isEmpty()) {
            return computeFromBases(cover, scan, patches, isCancelled);
        }
        FragmentScan baseline = scan.isLinear() ? cover.corrections.moveToBaseline(scan) : scan;
        if (baseline.getReferenceVersion() == scan.getReferenceVersion()) {
            return scanAncestor(cover, baseline, isCancelled);
        }
        try (AffectedCells affected = cover.corrections.openAffectedCells(scan, baseline)) {
            if (affected == null) {
                return scanAncestor(cover, scan, isCancelled);
            }
            List<Segment> copies = affected.getCopies(scan.segments());
            return addCells(
                    scan,
                    read(cover, baseline, isCancelled),
                    Segment.countRows(copies),
                    isCancelled,
                    () -> Stream.concat(
                                    scan.withSegments(affected.table, copies).compute(store).stream(),
                                    baseline.withSegments(affected.table, copies).compute(store).stream()
                                            .map(cells -> CellMerges.negateCells(
                                                    scan.rollup().target(), cells)))
                            .toList());
        }
    }

    /** Signed patches add to the result of the bases. Otherwise that result serves the dates without a patch. */
    private List<byte[]> computeFromBases(
            AggregateRegistry.Entry cover, FragmentScan scan, FragmentScan patches, BooleanSupplier isCancelled) {
        if (!scan.isLinear() && !scan.isSeparableByDate()) {
            return scanAncestor(cover, scan, isCancelled);
        }
        FragmentScan recent = scan.isLinear()
                ? patches
                : scan.withDates(scan.table().getDates(patches.segments()).intersect(scan.dates()));
        FragmentScan bases = scan.selectSegments(true)
                .withDates(scan.isLinear() ? scan.dates() : scan.dates().subtract(recent.dates()));
        return addCells(
                scan, read(cover, bases, isCancelled), recent.estimateRows(), isCancelled, () -> recent.compute(store));
    }

    /** A large scan is divided by site, so that it uses the idle workers and delays no small one for long. */
    private List<byte[]> scanAncestor(AggregateRegistry.Entry cover, FragmentScan scan, BooleanSupplier isCancelled) {
        cover.rollups.chargeScan(scan);
        long rowCount = cover.rollups.estimateRows(scan);
        int splitCount = store.settings.getSplitCount(rowCount, store.workers.getIdleCount());
        List<List<Segment>> groups = splitCount > 1 ? Segment.splitBySite(scan.segments(), splitCount) : List.of();
        if (groups.size() <= 1) {
            return StoreWorkers.await(submit(rowCount, isCancelled, () -> cover.rollups.scan(scan)));
        }
        List<CompletableFuture<List<byte[]>>> parts = groups.stream()
                .map(group -> submit(
                        rowCount / groups.size(),
                        isCancelled,
                        () -> cover.rollups.scan(scan.withSegments(scan.table(), group))))
                .toList();
        // The segments stay pinned until every part has ended, even if one fails.
        StoreWorkers.await(CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new)));
        List<byte[]> chunks =
                parts.stream().flatMap(part -> part.join().stream()).toList();
        long cellCount = ChunkCodec.getRowCount(chunks);
        // Parts of this size have few keys in common, as a rule, and the residual query combines those.
        return cellCount > 3 * store.settings.minRollupCells()
                ? chunks
                : addCells(scan, List.of(), cellCount, isCancelled, () -> ChunkCodec.decodeAll(chunks));
    }

    /** Combines chunks with the cells that a worker computes from about inputRowCount rows. */
    private List<byte[]> addCells(
            FragmentScan scan,
            List<byte[]> chunks,
            long inputRowCount,
            BooleanSupplier isCancelled,
            Supplier<List<ColumnBatch>> computation) {
        return StoreWorkers.await(submit(inputRowCount + ChunkCodec.getRowCount(chunks), isCancelled, () -> {
            List<ColumnBatch> cells = computation.get();
            AggregateDefinition fragment = scan.rollup().target();
            if (cells.isEmpty()) {
                return chunks;
            }
            if (ChunkCodec.getRowCount(chunks) > store.settings.minRollupCells() / 20) {
                return PartialCells.addCells(store, fragment, chunks, cells);
            }
            return ChunkCodec.encodeFast(CellMerges.combineResults(
                    store,
                    fragment,
                    Stream.concat(ChunkCodec.decodeAll(chunks).stream(), cells.stream())
                            .toList()));
        }));
    }

    private <T> CompletableFuture<T> submit(long inputRowCount, BooleanSupplier isCancelled, Supplier<T> work) {
        return store.workers.submit(inputRowCount, () -> {
            throwIfCancelled(isCancelled);
            return Objects.requireNonNull(Metrics.timer("carpool.store.rollups").record(work));
        });
    }

    private static void throwIfCancelled(BooleanSupplier isCancelled) {
        if (isCancelled.getAsBoolean()) {
            throw new CancellationException("The reader of the fragment left");
        }
    }
}
