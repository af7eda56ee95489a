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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the base aggregates of one partition, block by block, each from the smallest one that covers it. */
final class BaseAggregateWriter {
    private static final Logger LOG = LoggerFactory.getLogger(BaseAggregateWriter.class);

    private final ColumnAggregator aggregator;
    private final Catalog catalog;
    private final SegmentedTable table;

    /** It loses the aggregates that the engine cannot compute. */
    private final Map<Integer, SegmentWriter> writers = new HashMap<>();

    /** The aggregate rows of one block of rows. */
    private record Output(AggregateDefinition definition, BlockLayout layout, ColumnBlock block) {}

    BaseAggregateWriter(ColumnAggregator aggregator, Catalog catalog, SegmentedTable table) {
        this.aggregator = aggregator;
        this.catalog = catalog;
        this.table = table;
        for (int index = 0; index < table.getBaseAggregates().size(); index++) {
            AggregateDefinition definition = table.getBaseAggregates().get(index);
            int dateIndex = definition
                    .keys()
                    .indexOf(definition.source().findDateColumn(catalog).orElseThrow());
            writers.put(
                    index,
                    new SegmentWriter(
                            AggregateRows.getColumns(definition),
                            AggregateRows.getKeyColumn(definition, dateIndex).name()));
        }
    }

    /** Adds rows with the table's columns. The definitions are in descending order of size. */
    void addRows(ColumnBatch rows) {
        if (writers.isEmpty()) {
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
            SegmentWriter writer = writers.get(index);
            if (writer != null) {
                AggregateDefinition definition = table.getBaseAggregates().get(index);
                try {
                    outputs.add(outputs.reversed().stream()
                            .flatMap(finer -> Rollup.fromAggregateRows(finer.definition(), definition, catalog)
                                    .map(rollup -> aggregateBlock(rollup, finer.layout(), finer.block()))
                                    .stream())
                            .findFirst()
                            .orElseGet(() -> aggregateBlock(Rollup.fromRows(definition, null), layout, block)));
                    writer.add(outputs.getLast().block().toBatch());
                } catch (UnsupportedAggregationException e) {
                    LOG.info("A partition of table={} lacks an aggregate: {}", table.identity.table(), e.getMessage());
                    writers.remove(index);
                }
            }
        }
    }

    Map<Integer, Segment> finish() {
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
