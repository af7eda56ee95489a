package dev.carpool.hub.store;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A roll-up of blocks with one layout. It runs in the columnar engine if that can, and in DuckDB otherwise. */
final class PreparedRollup {
    private static final Logger LOG = LoggerFactory.getLogger(PreparedRollup.class);

    private final StoreContext store;
    private final Rollup rollup;
    private final BlockLayout layout;
    private final @Nullable ReferenceSnapshot references;
    private final @Nullable AggregationPlan plan;

    /** {@code references} is null only if the roll-up has no lookups. */
    PreparedRollup(StoreContext store, Rollup rollup, BlockLayout layout, @Nullable ReferenceSnapshot references) {
        this.store = store;
        this.rollup = rollup;
        this.layout = layout;
        this.references = references;
        this.plan = compilePlan();
    }

    /** Returns the cells, without those whose counts and sums are all 0. It belongs on a worker thread. */
    List<ColumnBatch> compute(List<BlockRange> input) {
        return compute(input, batch -> batch);
    }

    /** Encodes each batch as it is produced, so that a result too large for the engine is never on the heap decoded. */
    List<byte[]> computeChunks(List<BlockRange> input) {
        return compute(input, batch -> ChunkCodec.encode(batch, Compression.FAST));
    }

    private <T> List<T> compute(List<BlockRange> input, Function<ColumnBatch, T> converter) {
        if (plan != null) {
            try {
                Aggregation aggregation = plan.start();
                for (BlockRange range : input) {
                    range.blocks().get().forEach(block -> aggregation.add(block, range.dates()));
                }
                return aggregation.finish().stream().map(converter).toList();
            } catch (UnsupportedAggregationException e) {
                logFallback(e);
            }
        }
        return computeWithSql(input, converter);
    }

    private @Nullable AggregationPlan compilePlan() {
        try {
            return store.aggregator.plan(rollup, layout, references);
        } catch (UnsupportedAggregationException e) {
            logFallback(e);
            return null;
        }
    }

    private <T> List<T> computeWithSql(List<BlockRange> input, Function<ColumnBatch, T> converter) {
        Metrics.counter("carpool.store.sql.rollups").increment();
        List<ChunkScan.LazyBatch> batches = input.stream()
                .map(range -> new ChunkScan.LazyBatch(
                        List.of((long) range.siteId()), (int) range.estimatedRowCount(), range::toBatch))
                .toList();
        List<T> cells = new ArrayList<>();
        try (ChunkScan scan = ChunkScan.openBatches(layout.getColumns(), batches)) {
            String sql = "FROM (%s) WHERE %s"
                    .formatted(
                            rollup.toSql(
                                    scan.getRelationSql(), store.catalog, DefinitionInputs.getTableSql(references)),
                            toNonZeroSql(rollup.target()));
            store.database.run(connection -> ChunkIo.exportBatches(
                    connection, sql, Cells.getTypes(rollup.target()), batch -> cells.add(converter.apply(batch))));
        }
        return cells;
    }

    private static void logFallback(UnsupportedAggregationException reason) {
        LOG.debug("A roll-up runs in DuckDB: {}", reason.getMessage());
    }

    private static String toNonZeroSql(AggregateDefinition definition) {
        StringBuilder sql = new StringBuilder(Cells.ROW_COUNT.name() + " <> 0");
        for (int index = 0; index < definition.measures().size(); index++) {
            Measure measure = definition.measures().get(index);
            if (measure.isAdditive()) {
                sql.append(" OR %s <> 0"
                        .formatted(Cells.getMeasureColumn(definition, index).name()));
            }
        }
        return sql.toString();
    }
}
