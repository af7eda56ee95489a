package dev.carpool.site.scan;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.site.segment.SiteSegments;
import dev.carpool.transport.protocol.TransferKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Opens the segments that a definition reads. It is thread-safe. */
record SegmentInputs(SiteSegments segments, DependencyVerifier verifier, LookupVersions lookupVersions) {
    /** Returns false for a site-local query that DuckDB computes faster from its own tables, or with {@link DerivedRows}. */
    static boolean suitsEngine(Source source) {
        if (!(source instanceof Source.Derived derived)) {
            return true;
        }
        Source.DatedInput input = derived.datedInput();
        Source.Structure structure = derived.structure();
        return input != null
                && (structure.grouping() != null
                        ? !input.transactionKey().isEmpty()
                        : structure.query() != null && input.summedColumns().isEmpty());
    }

    /** Returns whether a definition's aggregate rows merge across dates, whatever a site's rows are. */
    static boolean alwaysMergesAcrossDates(AggregateDefinition definition, Catalog catalog) {
        return definition
                .source()
                .findDateColumn(catalog)
                .filter(date -> definition.keys().contains(date)
                        || (definition.source() instanceof Source.Table
                                && listDistinctCounts(definition).isEmpty()))
                .isPresent();
    }

    /** Returns nothing unless every table has the columns and the changes of the task's versions. */
    Optional<SegmentScan.Input> openInput(ScanInputs inputs, ScanTask task) {
        TransferKey key = task.getKey();
        AggregateDefinition definition = inputs.definition();
        Map<String, SegmentedTable> tables = new HashMap<>();
        for (Map.Entry<String, Set<String>> entry : definition.getReadColumns().entrySet()) {
            TableSchema schema = inputs.catalog().getTable(entry.getKey());
            if (!schema.isReference()) {
                Optional<SegmentedTable> table = segments.openTable(
                        inputs.reader(),
                        schema.name(),
                        entry.getValue(),
                        key.getEarlierVersion(),
                        key.getLaterVersion());
                if (table.isEmpty()) {
                    return Optional.empty();
                }
                tables.put(schema.name(), table.get());
            }
        }
        SegmentedTable table =
                definition.source().findDatedTable().map(tables::get).orElse(null);
        // The engine restricts a table to the dates also where it looks it up.
        boolean looksUpItself = definition
                .streamExpressions()
                .flatMap(Expressions::streamLookups)
                .anyMatch(lookup ->
                        Optional.of(lookup.table()).equals(definition.source().findDatedTable()));
        if (table == null || looksUpItself) {
            return Optional.empty();
        }
        return Optional.of(new SegmentScan.Input(
                inputs,
                tables,
                table,
                version -> lookupVersions.createTables(inputs, key, version),
                mergesAcrossDates(inputs, key),
                BaseAggregateMatch.find(table, definition, inputs.catalog()).orElse(null),
                task::isAbandoned));
    }

    /** Returns whether a definition's aggregate rows merge across dates at the versions of a transfer. It scans no table. */
    boolean mergesAcrossDates(ScanInputs inputs, TransferKey key) {
        AggregateDefinition definition = inputs.definition();
        if (alwaysMergesAcrossDates(definition, inputs.catalog())) {
            return true;
        }
        if (definition.source().findDateColumn(inputs.catalog()).isEmpty()) {
            return false;
        }
        List<Measure> distinctCounts = listDistinctCounts(definition);
        return switch (definition.source()) {
            case Source.Table table ->
                distinctCounts.stream()
                        .allMatch(measure ->
                                verifier.isDateProven(inputs, key, table.name(), getColumnNames(measure.arguments())));
            case Source.Derived derived ->
                distinctCounts.isEmpty()
                        && derived.datedInput() != null
                        && verifier.isDateProven(
                                inputs,
                                key,
                                derived.datedInput().table(),
                                derived.datedInput().transactionKey());
        };
    }

    private static List<Measure> listDistinctCounts(AggregateDefinition definition) {
        return definition.measures().stream()
                .filter(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                .toList();
    }

    private static List<String> getColumnNames(List<Expression> expressions) {
        return expressions.stream()
                .filter(Column.class::isInstance)
                .map(column -> ((Column) column).name())
                .toList();
    }
}
