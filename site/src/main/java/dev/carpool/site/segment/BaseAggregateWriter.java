package dev.carpool.site.segment;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the base aggregates of one partition, block by block, each from the smallest one that covers it. */
final class BaseAggregateWriter {
    private static final Logger LOG = LoggerFactory.getLogger(BaseAggregateWriter.class);
    private static final int SAMPLE_ROW_COUNT = 4096;

    private final ColumnAggregator aggregator;
    private final Catalog catalog;
    private final SegmentedTable table;

    /** The aggregates that the engine cannot compute. */
    private final Set<Integer> failedIndexes = new HashSet<>();

    private final Map<Integer, SegmentWriter> writers = new HashMap<>();

    /** The aggregate rows of one block of rows. */
    private record Output(AggregateDefinition definition, BlockLayout layout, ColumnBlock block) {}

    BaseAggregateWriter(ColumnAggregator aggregator, Catalog catalog, SegmentedTable table) {
        this.aggregator = aggregator;
        this.catalog = catalog;
        this.table = table;
    }

    static int getDateIndex(AggregateDefinition definition, Catalog catalog) {
        return definition
                .keys()
                .indexOf(definition.source().findDateColumn(catalog).orElseThrow());
    }

    /**
     * Creates a writer that sorts the rows of each date by the integer key with the most values in a sample. That key
     * then takes a few bits, and needs no index.
     */
    static SegmentWriter createWriter(AggregateDefinition definition, Catalog catalog, ColumnBatch sample) {
        int dateIndex = getDateIndex(definition, catalog);
        return new SegmentWriter(
                AggregateRows.getColumns(definition),
                getDateName(definition, catalog),
                IntStream.range(0, definition.keys().size())
                        .filter(index -> index != dateIndex
                                && definition.keys().get(index).type().isInteger())
                        .mapToObj(index -> Map.entry(
                                index, countSampledValues(sample.columns().get(index))))
                        .max(Map.Entry.comparingByValue())
                        .map(key -> AggregateRows.getKeyColumn(definition, key.getKey())
                                .name())
                        .stream()
                        .toList());
    }

    private static String getDateName(AggregateDefinition definition, Catalog catalog) {
        return AggregateRows.getKeyColumn(definition, getDateIndex(definition, catalog))
                .name();
    }

    private static long countSampledValues(ColumnVector column) {
        return Arrays.stream(((ColumnVector.Longs) column).getValues())
                .limit(SAMPLE_ROW_COUNT)
                .distinct()
                .count();
    }

    /** Adds rows with the table's columns. The definitions are in descending order of size. */
    void addRows(ColumnBatch rows) {
        if (failedIndexes.size() == table.getBaseAggregates().size()) {
            return;
        }
        List<Column> columns = table.getBaseAggregates().stream()
                .flatMap(AggregateDefinition::streamExpressions)
                .flatMap(Expressions::streamColumns)
                .distinct()
                .toList();
        BlockLayout layout = aggregator.createLayout(columns, table.identity.dateName(), column -> column);
        ColumnBlock block = layout.createBlock(
                0,
                new ColumnBatch(
                        rows.rowCount(),
                        columns.stream()
                                .map(column -> rows.columns()
                                        .get(table.identity.columns().indexOf(column)))
                                .toList()));
        List<Output> outputs = new ArrayList<>();
        for (int index = 0; index < table.getBaseAggregates().size(); index++) {
            if (!failedIndexes.contains(index)) {
                AggregateDefinition definition = table.getBaseAggregates().get(index);
                try {
                    outputs.add(outputs.reversed().stream()
                            .flatMap(finer -> Rollup.fromAggregateRows(finer.definition(), definition, catalog)
                                    .map(rollup -> aggregateBlock(rollup, finer.layout(), finer.block()))
                                    .stream())
                            .findFirst()
                            .orElseGet(() -> aggregateBlock(Rollup.fromRows(definition, null), layout, block)));
                    ColumnBatch batch = outputs.getLast().block().toBatch();
                    writers.computeIfAbsent(index, _ -> createWriter(definition, catalog, batch))
                            .add(batch);
                } catch (UnsupportedAggregationException e) {
                    LOG.info("A partition of table={} lacks an aggregate: {}", table.identity.table(), e.getMessage());
                    writers.remove(index);
                    failedIndexes.add(index);
                }
            }
        }
    }

    Map<Integer, Segment> finish() {
        for (int index = 0; index < table.getBaseAggregates().size(); index++) {
            AggregateDefinition definition = table.getBaseAggregates().get(index);
            if (!failedIndexes.contains(index)) {
                writers.computeIfAbsent(
                        index,
                        _ -> new SegmentWriter(AggregateRows.getColumns(definition), getDateName(definition, catalog)));
            }
        }
        return writers.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, entry -> entry.getValue().finish()));
    }

    private Output aggregateBlock(Rollup rollup, BlockLayout layout, ColumnBlock block) {
        AggregationPlan plan = aggregator.plan(rollup, layout, null);
        return new Output(
                rollup.target(),
                plan.getOutputLayout(),
                plan.aggregateBlock(block, IntRanges.ALL).finishBlock(1));
    }
}
