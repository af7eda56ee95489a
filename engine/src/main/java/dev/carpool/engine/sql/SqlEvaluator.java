package dev.carpool.engine.sql;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.compute.FragmentEvaluator.AggregateRowInput;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ComputeMetrics;
import dev.carpool.storage.CancellationScope;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.ChunkScan.LazyBatch;
import dev.carpool.storage.Database;
import dev.carpool.storage.columnar.SplitSums;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.PatchedRows;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes aggregate rows in DuckDB, which supports every fragment and spills. It streams the segments one block at a time. Each
 * method runs one statement on the calling thread, and omits the aggregate rows whose counts and sums are all 0.
 */
public final class SqlEvaluator {
    private static final Logger LOG = LoggerFactory.getLogger(SqlEvaluator.class);

    private final Database database;
    private final ComputeContext context;
    private final Runnable cancellationCheck;
    private final Map<AggregateDefinition, Optional<SiteQueryScan>> queryScans = new ConcurrentHashMap<>();
    private final Map<Preaggregation, SiteLookupJoin> lookupJoins = new ConcurrentHashMap<>();

    /** {@code cancellationCheck} runs before each block, and stops the statement by throwing. */
    public SqlEvaluator(Database database, ComputeContext context, Runnable cancellationCheck) {
        this.database = database;
        this.context = context;
        this.cancellationCheck = cancellationCheck;
    }

    public ComputeContext context() {
        return context;
    }

    /** Aggregates one site's rows. It runs no statement if the engine can group them, run their subquery or join their lookups. */
    public void aggregateRows(
            AggregateDefinition fragment,
            RowInput input,
            @Nullable Preaggregation preaggregation,
            Consumer<ColumnBatch> output) {
        List<ColumnBatch> aggregateRows = null;
        try {
            aggregateRows = queryScans
                    .computeIfAbsent(
                            fragment,
                            _ -> Optional.ofNullable(SiteQueryScan.find(context, fragment, cancellationCheck)))
                    .map(scan -> scan.aggregateSite(input))
                    .orElse(null);
        } catch (UnsupportedAggregationException e) {
            LOG.debug("A site-local query runs in DuckDB: {}", e.getMessage());
        }
        if (aggregateRows == null && preaggregation != null) {
            aggregateRows = preaggregation.findFragmentRows(input, cancellationCheck);
        }
        if (aggregateRows != null) {
            aggregateRows.forEach(output);
        } else {
            aggregateRowsInSql(fragment, input, preaggregation, output);
        }
    }

    private void aggregateRowsInSql(
            AggregateDefinition fragment,
            RowInput input,
            @Nullable Preaggregation preaggregation,
            Consumer<ColumnBatch> output) {
        List<ColumnBatch> aggregateRows =
                preaggregation == null ? null : preaggregation.findAggregateRows(input, cancellationCheck);
        List<ColumnBatch> joinedRows = (preaggregation == null || aggregateRows == null)
                ? null
                : findJoinedRows(preaggregation, input, aggregateRows);
        if (joinedRows != null) {
            joinedRows.forEach(output);
            return;
        }
        try (OpenScans scans = new OpenScans(cancellationCheck)) {
            Map<String, String> siteTables = new HashMap<>();
            fragment.getReadColumns().forEach((name, columns) -> {
                TableSchema table = context.catalog().getTable(name);
                if (!table.isReference()) {
                    boolean isLookedUp = fragment.streamExpressions()
                            .flatMap(Expressions::streamLookups)
                            .anyMatch(lookup -> lookup.table().equals(name));
                    if (aggregateRows != null && !isLookedUp) {
                        return;
                    }
                    Set<String> names = new TreeSet<>(columns);
                    names.addAll(isLookedUp ? table.primaryKey() : List.of());
                    siteTables.put(
                            name,
                            openTable(
                                    scans,
                                    table,
                                    names,
                                    input,
                                    isLookedUp ? null : FilteredInput.find(context, fragment, name)));
                }
            });
            if (preaggregation != null && aggregateRows != null) {
                List<LazyBatch> batches = aggregateRows.stream()
                        .map(batch -> new LazyBatch(List.of(), batch.rowCount(), () -> batch))
                        .toList();
                exportAggregateRows(
                        preaggregation.rollup,
                        scans.open(
                                AggregateRows.SITE,
                                input.siteId(),
                                AggregateRows.getColumns(preaggregation.sharedAggregate),
                                batches),
                        siteTables,
                        output);
                return;
            }
            String sourceSql = switch (fragment.source()) {
                case Source.Table table -> getTableSql(siteTables, table.name());
                case Source.Derived derived -> derived.toSql(table -> getTableSql(siteTables, table));
            };
            String inputSql = "(SELECT *, CAST(%d AS INTEGER) AS %s FROM %s AS r)"
                    .formatted(input.siteId(), quoteIdentifier(AggregateRows.SITE.name()), sourceSql);
            exportAggregateRows(Rollup.fromRows(fragment, null), inputSql, siteTables, output);
        }
    }

    /** Returns null unless the engine can compute a fragment once it has joined the site tables that it looks up. */
    private @Nullable List<ColumnBatch> findJoinedRows(
            Preaggregation preaggregation, RowInput input, List<ColumnBatch> aggregateRows) {
        try {
            return lookupJoins
                    .computeIfAbsent(preaggregation, _ -> new SiteLookupJoin(context, preaggregation))
                    .aggregateSite(input, aggregateRows);
        } catch (UnsupportedAggregationException e) {
            LOG.debug("A fragment's groups are rolled up in DuckDB: {}", e.getMessage());
            return null;
        }
    }

    /**
     * Rolls up rows of a preaggregation, from any sites.
     *
     * @param hasSplitSums whether the chunks have the columns of {@link SplitSums#splitSums}
     */
    public void rollUpChunks(
            Preaggregation preaggregation, boolean hasSplitSums, List<byte[]> chunks, Consumer<ColumnBatch> output) {
        AggregateDefinition definition = preaggregation.sharedAggregate;
        try (ChunkScan scan = ChunkScan.open(
                AggregateRows.getColumns(hasSplitSums ? SplitSums.splitSums(definition) : definition), chunks)) {
            String inputSql =
                    hasSplitSums ? SplitSums.toCombiningSql(definition, scan.getRelationSql()) : scan.getRelationSql();
            int siteIndex = definition.keys().indexOf(AggregateRows.SITE);
            if (siteIndex >= 0) {
                inputSql = "(SELECT *, %s AS %s FROM %s)"
                        .formatted(
                                AggregateRows.getKeyColumn(definition, siteIndex)
                                        .name(),
                                quoteIdentifier(AggregateRows.SITE.name()),
                                inputSql);
            }
            exportAggregateRows(preaggregation.rollup, inputSql, Map.of(), output);
        }
    }

    /** Rolls up one site's rows of a shared aggregate. */
    public void computeAggregateRows(
            AggregateDefinition sharedAggregate, Rollup rollup, AggregateRowInput input, Consumer<ColumnBatch> output) {
        SiteRows aggregateRows = input.aggregateRows();
        try (OpenScans scans = new OpenScans(cancellationCheck)) {
            List<Segment> segments = Stream.concat(
                            aggregateRows.segments().stream(), Stream.ofNullable(aggregateRows.changes()))
                    .toList();
            String inputSql = openSegments(
                    scans, input.siteId(), segments, AggregateRows.getColumns(sharedAggregate), aggregateRows.dates());
            if (aggregateRows.changes() != null && !rollup.target().isAdditive()) {
                // A key that the changes remove must not reach a minimum or a distinct count.
                inputSql = "(SELECT *, CAST(%d AS INTEGER) AS %s FROM (%s) WHERE row_count > 0)"
                        .formatted(
                                input.siteId(),
                                quoteIdentifier(AggregateRows.SITE.name()),
                                Rollup.fromOwnAggregateRows(sharedAggregate)
                                        .toSql(inputSql, context.catalog(), table -> table));
            }
            exportAggregateRows(rollup, inputSql, Map.of(), output);
        }
    }

    /** Computes a roll-up of some columns of segments, which include their date column. */
    public void aggregateSegments(
            Rollup rollup,
            int siteId,
            List<Segment> segments,
            List<Column> columns,
            IntRanges dates,
            Consumer<ColumnBatch> output) {
        try (OpenScans scans = new OpenScans(cancellationCheck)) {
            exportAggregateRows(rollup, openSegments(scans, siteId, segments, columns, dates), Map.of(), output);
        }
    }

    private static String openSegments(
            OpenScans scans, int siteId, List<Segment> segments, List<Column> columns, IntRanges dates) {
        return scans.open(
                AggregateRows.SITE,
                siteId,
                columns,
                segments.stream()
                        .flatMap(segment ->
                                PatchedRows.getBatches(List.of(segment), null, columns, segment.getDateName(), dates)
                                        .stream())
                        .toList());
    }

    private static String openTable(
            OpenScans scans, TableSchema table, Set<String> names, RowInput input, @Nullable FilteredInput filter) {
        SiteRows rows = input.getRows(table.name());
        String siteName = Objects.requireNonNull(table.siteColumn());
        String dateName = table.findDateColumn().map(ColumnSchema::name).orElse(null);
        List<Column> columns = Stream.concat(names.stream(), Stream.ofNullable(dateName))
                .distinct()
                .filter(name -> !name.equals(siteName))
                .map(name -> new Column(name, table.getColumn(name).type()))
                .toList();
        List<LazyBatch> filtered = filter == null ? null : filter.findBatches(input.siteId(), rows, columns);
        return scans.open(
                new Column(siteName, table.getColumn(siteName).type()),
                input.siteId(),
                columns,
                filtered != null
                        ? filtered
                        : PatchedRows.getBatches(rows.segments(), rows.changes(), columns, dateName, rows.dates()));
    }

    private String getTableSql(Map<String, String> siteTables, String table) {
        String sql = siteTables.get(table);
        return sql != null
                ? sql
                : Objects.requireNonNull(context.references(), "references is null")
                        .getRelationSql(table);
    }

    private void exportAggregateRows(
            Rollup rollup, String inputSql, Map<String, String> siteTables, Consumer<ColumnBatch> output) {
        AggregateDefinition target = rollup.target();
        StringBuilder sql = new StringBuilder("FROM (%s) WHERE row_count <> 0"
                .formatted(rollup.toSql(inputSql, context.catalog(), table -> getTableSql(siteTables, table))));
        for (int index = 0; index < target.measures().size(); index++) {
            if (target.measures().get(index).isAdditive()) {
                sql.append(" OR %s <> 0"
                        .formatted(AggregateRows.getMeasureColumn(target, index).name()));
            }
        }
        CancellationScope.callDatabase(
                database,
                connection ->
                        ChunkIo.exportBatches(connection, sql.toString(), AggregateRows.getTypes(target), output));
    }

    /** The relations of one statement. */
    private static final class OpenScans implements AutoCloseable {
        private final List<ChunkScan> scans = new ArrayList<>();
        private final Runnable cancellationCheck;

        OpenScans(Runnable cancellationCheck) {
            this.cancellationCheck = cancellationCheck;
        }

        String open(Column siteColumn, long siteId, List<Column> columns, List<LazyBatch> batches) {
            if (scans.isEmpty()) {
                ComputeMetrics.SQL_SCANS.increment();
            }
            scans.add(ChunkScan.openBatches(
                    Stream.concat(Stream.of(siteColumn), columns.stream()).toList(),
                    batches.stream()
                            .map(batch -> new LazyBatch(List.of(siteId), batch.estimatedRowCount(), () -> {
                                cancellationCheck.run();
                                return batch.supplier().get();
                            }))
                            .toList()));
            return scans.getLast().getRelationSql();
        }

        @Override
        public void close() {
            scans.forEach(ChunkScan::close);
        }
    }
}
