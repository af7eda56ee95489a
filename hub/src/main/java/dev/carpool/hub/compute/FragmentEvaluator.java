package dev.carpool.hub.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.memory.MemoryPool;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.segment.PatchedRows;
import dev.carpool.storage.segment.RowIndex;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the cells of fragments from column segments and from retained cells. It is thread-safe. */
public final class FragmentEvaluator implements AutoCloseable {
    private final Supplier<Catalog> catalog;
    private final Database database;
    private final WorkerPool workers;
    private final MemoryPool memory;

    /** {@code tables} has every site table that the fragment reads. A looked-up table needs its primary key columns. */
    public record RowInput(int siteId, Map<String, SiteRows> tables) {}

    /** One site's cells of the request's cover. */
    public record CellInput(int siteId, SiteRows cells) {}

    /**
     * A site may occur in both lists, with disjoint dates, only if the fragment's cells of disjoint dates add up.
     *
     * @param references null only if no reference table is looked up
     */
    public record Request(
            AggregateDefinition fragment,
            List<RowInput> rows,
            AggregateDefinition cover,
            List<CellInput> cells,
            long version,
            @Nullable ReferenceSnapshot references) {}

    public FragmentEvaluator(
            Supplier<Catalog> catalog, Database database, WorkerPool workers, MemoryPool memory, Settings settings) {
        this.catalog = catalog;
        this.database = database;
        this.workers = workers;
        this.memory = memory;
    }

    /**
     * Returns FAST chunks with the columns of {@link Cells}. Keys may repeat, and row counts are positive. It blocks, so
     * call it on a virtual thread. It throws CancellationException once isCancelled is true.
     */
    public List<byte[]> evaluate(Request request, BooleanSupplier isCancelled) {
        SqlEvaluator sql = new SqlEvaluator(database, catalog.get(), request.references());
        List<CompletableFuture<List<byte[]>>> parts = new ArrayList<>();
        try (var _ = memory.reserve(MemoryPool.Purpose.SCAN, 1 << 20)) {
            for (RowInput input : request.rows()) {
                parts.add(submit(
                        input.tables().values().stream()
                                .mapToLong(FragmentEvaluator::countRows)
                                .sum(),
                        isCancelled,
                        output -> sql.aggregateRows(request.fragment(), input, output)));
            }
            for (CellInput input : request.cells()) {
                Rollup rollup = Rollup.fromCells(request.cover(), request.fragment(), sql.catalog())
                        .orElseThrow();
                parts.add(submit(
                        countRows(input.cells()),
                        isCancelled,
                        output -> sql.aggregateCells(request.cover(), rollup, input, output)));
            }
            return parts.stream()
                    .flatMap(part -> WorkerPool.await(part).stream())
                    .toList();
        }
    }

    /** Returns the signed cells of an additive definition over a table, from signed rows on some dates. It runs on the calling thread. */
    public List<ColumnBatch> aggregateChanges(
            AggregateDefinition definition,
            int siteId,
            Segment changes,
            IntRanges dates,
            @Nullable ReferenceSnapshot references) {
        List<ColumnBatch> cells = new ArrayList<>();
        new SqlEvaluator(database, catalog.get(), references)
                .aggregateSegments(
                        Rollup.fromRows(definition, Segment.WEIGHT),
                        siteId,
                        List.of(changes),
                        changes.getColumns(),
                        dates,
                        cells::add);
        return cells;
    }

    /**
     * Returns one cell for each key. For an additive definition that is the sum, unless it is all 0. Otherwise later
     * segments replace cells, and a row count of 0 removes one. It runs on the calling thread.
     */
    public List<ColumnBatch> mergeCells(AggregateDefinition definition, List<Segment> segments) {
        List<Column> columns = Cells.getColumns(definition);
        if (definition.isAdditive()) {
            List<ColumnBatch> cells = new ArrayList<>();
            new SqlEvaluator(database, catalog.get(), null)
                    .aggregateSegments(
                            Rollup.fromOwnCells(definition), 0, segments, columns, IntRanges.ALL, cells::add);
            return cells;
        }
        List<String> names = columns.stream().map(Column::name).toList();
        ColumnBatch newestFirst = ColumnBatches.concatenate(segments.reversed().stream()
                .flatMap(segment -> PatchedRows.readRows(segment, names, IntRanges.ALL).stream())
                .toList());
        int keyCount = definition.keys().size();
        int[] firstRows =
                new RowIndex(Cells.getTypes(definition).subList(0, keyCount), newestFirst).findRows(newestFirst);
        int[] currentRows = IntStream.range(0, firstRows.length)
                .filter(row -> firstRows[row] == row
                        && ((ColumnVector.Longs) newestFirst.columns().get(keyCount)).get(row) != 0)
                .toArray();
        return currentRows.length == 0 ? List.of() : List.of(newestFirst.selectRows(currentRows));
    }

    /**
     * Passes on all rows of base, in its columns, after those of the changes that are on some dates. Throws DATA_CORRUPTED
     * if a removed row is not there.
     *
     * @param dates includes every date of base
     */
    public static void applyChanges(Segment base, Segment changes, IntRanges dates, Consumer<ColumnBatch> output) {
        PatchedRows.getBatches(List.of(base), changes, base.getColumns(), base.getDateName(), dates)
                .forEach(batch -> output.accept(batch.supplier().get()));
    }

    private static long countRows(SiteRows rows) {
        return rows.segments().stream().mapToLong(Segment::getRowCount).sum();
    }

    private CompletableFuture<List<byte[]>> submit(
            long rowCount, BooleanSupplier isCancelled, Consumer<Consumer<ColumnBatch>> work) {
        return workers.submit(rowCount, () -> {
            if (isCancelled.getAsBoolean()) {
                throw new CancellationException("The fragment was cancelled");
            }
            List<byte[]> chunks = new ArrayList<>();
            work.accept(batch -> chunks.add(ChunkCodec.encode(batch, Compression.FAST)));
            return chunks;
        });
    }

    @Override
    public void close() {}
}
