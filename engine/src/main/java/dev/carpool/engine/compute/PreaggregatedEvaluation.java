package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.sql.Preaggregation;
import dev.carpool.engine.sql.SqlEvaluator;
import dev.carpool.storage.Database;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.storage.columnar.SplitSums;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes a request's rows for a fragment that only DuckDB can finish. The engine evaluates its {@link Preaggregation}
 * like any other fragment: for all sites at once, from materialized aggregates, and with a kept result.
 *
 * @param engine evaluates a request, or throws {@link UnsupportedAggregationException}
 */
record PreaggregatedEvaluation(
        Database database,
        ComputeContext context,
        Request request,
        RequestTasks tasks,
        NativeMemoryGuard memoryGuard,
        BiFunction<Request, RequestTasks, List<byte[]>> engine) {
    private static final Logger LOG = LoggerFactory.getLogger(PreaggregatedEvaluation.class);

    /** The rows of one statement. Fewer groups are always accepted. */
    private static final int STATEMENT_ROW_COUNT = 500_000;

    /** With fewer rows for each group, hashing them costs more than DuckDB saves. */
    private static final int MIN_ROWS_PER_GROUP = 4;

    /** Bounds the chunks, to which the limit of a fragment does not apply. */
    private static final long MAX_GROUP_COUNT = Runtime.getRuntime().maxMemory() / 1024;

    /**
     * Returns null if DuckDB must read each site by itself.
     *
     * @param isOverflow whether the fragment itself has exceeded 64 bits
     */
    @Nullable
    List<byte[]> findChunks(boolean isOverflow) {
        AggregateDefinition fragment = request.fragment();
        Preaggregation preaggregation = Preaggregation.find(context, fragment);
        if (preaggregation == null) {
            return null;
        }
        ScanSource.StoredRows table = new ScanSource.StoredRows(context, (Source.Table) fragment.source());
        // A fragment that has exceeded the memory has no fewer groups as a preaggregation.
        return (table.looksUpOnlyReferences(fragment)
                        && !table.hasUniqueKeys(preaggregation.getSharedAggregate())
                        && (isOverflow || !preaggregation.isFragmentSupported()))
                ? findChunks(preaggregation, isOverflow)
                : null;
    }

    private @Nullable List<byte[]> findChunks(Preaggregation preaggregation, boolean splitsSums) {
        AggregateDefinition definition = splitsSums
                ? SplitSums.splitSums(preaggregation.getSharedAggregate())
                : preaggregation.getSharedAggregate();
        if (definition.equals(request.fragment())) {
            return null;
        }
        String table = ((Source.Table) definition.source()).name();
        long rowCount = request.rows().stream()
                .mapToLong(input -> input.getRows(table).countRows())
                .sum();
        Request reduced = new Request(
                definition, request.rows(), definition, List.of(), request.references(), request.replicas());
        List<byte[]> chunks;
        try {
            chunks = tasks.computeIntermediate(
                    Math.min(MAX_GROUP_COUNT, Math.max(STATEMENT_ROW_COUNT, rowCount / MIN_ROWS_PER_GROUP)),
                    reducedTasks -> engine.apply(reduced, reducedTasks));
        } catch (UnsupportedAggregationException e) {
            LOG.debug("A preaggregation has failed: {}", e.getMessage());
            return (e.isOverflow() && !splitsSums) ? findChunks(preaggregation, true) : null;
        }
        SqlEvaluator sql = new SqlEvaluator(database, context, tasks::throwIfStopped);
        return tasks
                .runStage(
                        groupChunks(chunks),
                        ChunkCodec.getRowCount(chunks),
                        group -> memoryGuard.call(() -> {
                            List<byte[]> output = new ArrayList<>();
                            sql.rollUpChunks(
                                    preaggregation, splitsSums, group, batch -> output.add(tasks.encodeChunk(batch)));
                            return output;
                        }))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the input of each statement. A distinct count must see all of a site's values at once. */
    private List<List<byte[]>> groupChunks(List<byte[]> chunks) {
        boolean isDivisible = request.fragment().measures().stream().noneMatch(Shape::isDistinct);
        List<List<byte[]>> groups = new ArrayList<>();
        long rowCount = 0;
        for (byte[] chunk : chunks) {
            if (groups.isEmpty() || (isDivisible && rowCount >= STATEMENT_ROW_COUNT)) {
                groups.add(new ArrayList<>());
                rowCount = 0;
            }
            groups.getLast().add(chunk);
            rowCount += ChunkCodec.getRowCount(chunk);
        }
        return groups;
    }
}
