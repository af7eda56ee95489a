package dev.carpool.site.scan;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.ChunkScan;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Computes the first aggregation of a derived source in the engine. A source that is one aggregate gets its output rows.
 * One that only sums some columns gets a base aggregate's partial sums, in the shape of its table's rows. The relations
 * stay readable until it is closed.
 */
final class DerivedRows implements AutoCloseable {
    private final SegmentInputs segmentInputs;
    private final SegmentEvaluator evaluator;
    private final ScanTask task;
    private final BiConsumer<SegmentScan.Input, RuntimeException> errorHandler;
    private final List<ChunkScan> scans = new ArrayList<>();

    /** {@code errorHandler} learns why the table's rows serve instead. */
    DerivedRows(
            SegmentInputs segmentInputs,
            SegmentEvaluator evaluator,
            ScanTask task,
            BiConsumer<SegmentScan.Input, RuntimeException> errorHandler) {
        this.segmentInputs = segmentInputs;
        this.evaluator = evaluator;
        this.task = task;
        this.errorHandler = errorHandler;
    }

    /** Returns the aggregate whose aggregate rows can replace the rows of a source's dated table. */
    static Optional<AggregateDefinition> findDefinition(Source source, Catalog catalog) {
        if (!(source instanceof Source.Derived derived)) {
            return Optional.empty();
        }
        Source.DatedInput input = derived.datedInput();
        if (input == null || input.summedColumns().isEmpty()) {
            return Optional.empty();
        }
        TableSchema table = catalog.getTable(input.table());
        List<Expression> keys = new ArrayList<>();
        List<Measure> sums = new ArrayList<>();
        for (String name : Objects.requireNonNull(derived.inputs().get(table.name()))) {
            Column column = new Column(name, table.getColumn(name).type());
            if (input.summedColumns().contains(name)) {
                sums.add(Measure.of(Measure.Kind.SUM, column));
            } else if (!name.equals(table.siteColumn())) {
                keys.add(column);
            }
        }
        return Optional.of(new AggregateDefinition(new Source.Table(table.name()), List.of(), keys, sums));
    }

    /** Returns a relation with the columns that the source reads of its dated table, if the engine can sum them. */
    Optional<String> findRowsSql(ScanInputs inputs, long version, IntRanges dates) {
        return findDefinition(inputs.definition().source(), inputs.catalog())
                .flatMap(definition -> computeAggregateRows(inputs, definition, version, dates, false)
                        .map(aggregateRows -> openRelation(inputs, definition, aggregateRows)));
    }

    /** Returns the output of a source that is one aggregate of its dated table, if the engine can compute that. */
    Optional<String> findOutputSql(ScanInputs inputs, Source.Derived derived, long version, IntRanges dates) {
        Source.Grouping grouping = derived.structure().grouping();
        if (grouping == null
                || derived.columns().isEmpty()
                || !derived.findDatedTable()
                        .equals(grouping.definition().source().findDatedTable())) {
            return Optional.empty();
        }
        // A source that suits the engine gets here only after the engine has failed on its rows.
        return computeAggregateRows(inputs, grouping.definition(), version, dates, !SegmentInputs.suitsEngine(derived))
                .map(aggregateRows -> {
                    LookupJoins joins = inputs.createJoins(version);
                    String outputsSql = IntStream.range(0, derived.columns().size())
                            .mapToObj(index -> joins.toSql(grouping.outputs().get(index)) + " AS "
                                    + quoteIdentifier(
                                            derived.columns().get(index).name()))
                            .collect(Collectors.joining(", "));
                    String conditionSql = joins.toConjunctionSql(grouping.conjuncts());
                    return "(SELECT %s%s WHERE %s)"
                            .formatted(
                                    outputsSql,
                                    joins.getFromSql(openAggregateRows(grouping.definition(), aggregateRows)),
                                    conditionSql);
                });
    }

    @Override
    public void close() {
        scans.forEach(ChunkScan::close);
    }

    /** Without {@code mayReadRows}, it returns nothing unless a base aggregate covers the definition. */
    private Optional<List<ColumnBatch>> computeAggregateRows(
            ScanInputs inputs, AggregateDefinition definition, long version, IntRanges dates, boolean mayReadRows) {
        SegmentScan.Input input = segmentInputs
                .openInput(inputs.withDefinition(definition), task)
                .filter(opened -> (mayReadRows || opened.match() != null) && opened.hasDates(dates))
                .orElse(null);
        if (input == null) {
            return Optional.empty();
        }
        try {
            ColumnBatch rows =
                    evaluator.runScan(new SegmentScan(input, dates, version)).mergeRows();
            return Optional.of(rows.rowCount() == 0 ? List.of() : List.of(rows));
        } catch (RuntimeException e) {
            errorHandler.accept(input, e);
            return Optional.empty();
        }
    }

    private String openAggregateRows(AggregateDefinition definition, List<ColumnBatch> aggregateRows) {
        ChunkScan scan = ChunkScan.openDecoded(AggregateRows.getColumns(definition), aggregateRows);
        scans.add(scan);
        return scan.getRelationSql();
    }

    private String openRelation(ScanInputs inputs, AggregateDefinition definition, List<ColumnBatch> aggregateRows) {
        TableSchema table = inputs.catalog().getTable(((Source.Table) definition.source()).name());
        String siteColumn = Objects.requireNonNull(table.siteColumn());
        List<String> outputs = new ArrayList<>(List.of("CAST(%d AS %s) AS %s"
                .formatted(
                        inputs.siteId(),
                        table.getColumn(siteColumn).type().getDuckDbType(),
                        quoteIdentifier(siteColumn))));
        for (int index = 0; index < definition.keys().size(); index++) {
            outputs.add(renameColumn(
                    AggregateRows.getKeyColumn(definition, index),
                    definition.keys().get(index)));
        }
        for (int index = 0; index < definition.measures().size(); index++) {
            outputs.add(renameColumn(
                    AggregateRows.getMeasureColumn(definition, index),
                    definition.measures().get(index).arguments().getFirst()));
        }
        return "(SELECT %s FROM %s)"
                .formatted(String.join(", ", outputs), openAggregateRows(definition, aggregateRows));
    }

    private static String renameColumn(Column aggregateRowColumn, Expression tableColumn) {
        return aggregateRowColumn.name() + " AS " + quoteIdentifier(((Column) tableColumn).name());
    }
}
