package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.site.preaggregate.KeyDependencies;
import dev.carpool.site.preaggregate.PreaggregateMaintenance;
import dev.carpool.site.preaggregate.Preaggregates;
import dev.carpool.site.scan.ScanRoute.Scope;
import dev.carpool.site.scan.SharedPasses.BlockReader;
import dev.carpool.site.scan.SharedPasses.PassInput;
import dev.carpool.site.scan.SharedPasses.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Aggregates a table's rows at one version: from the {@link RowCache} where it is valid, and otherwise from DuckDB. */
final class RowScans {
    /** The distinct values of this many rows stay in the CPU cache, and a statement's fixed cost is small beside them. */
    private static final long ROWS_PER_PARTITION = 500_000;

    private static final int GROUP_BYTES_PER_ROW = 8;
    private static final int DISTINCT_BYTES_PER_ROW = 64;

    private final SharedPasses passes;
    private final RowCache cache;
    private final Preaggregates preaggregates;
    private final KeyDependencies dependencies;
    private final long maxPassBytes;

    /** {@code maxPassBytes} limits the groups of one pass. */
    RowScans(SharedPasses passes, RowCache cache, PreaggregateMaintenance maintenance, long maxPassBytes) {
        this.passes = passes;
        this.cache = cache;
        preaggregates = maintenance.getPreaggregates();
        dependencies = maintenance.getDependencies();
        this.maxPassBytes = maxPassBytes;
    }

    /** Returns a value that is equal for the definitions whose scans should share a pass. */
    Set<Expression> getPassKey(AggregateDefinition definition, Catalog catalog) {
        return cache.hasColumns(definition)
                ? Set.of()
                : RowProjection.findKeys(
                        definition,
                        ScanInputs.findDateColumn(definition, catalog).orElse(null));
    }

    /** Returns whether the cache has a definition's columns, and the dates have so few rows that the groups probably fit. */
    boolean isShortCachedScan(AggregateDefinition definition, IntRanges dates) {
        String table = definition.source().findDatedTable().orElseThrow();
        double rowCount = preaggregates.estimateShare(table, dates)
                * preaggregates
                        .findStatistics(table)
                        .map(TableStatistics::rowCount)
                        .orElse(0L);
        return cache.hasColumns(definition) && rowCount * GROUP_BYTES_PER_ROW <= maxPassBytes;
    }

    /** Runs roll-ups from rows. {@code inputs} may be those of any target. */
    void scanRows(Scope scope, ScanInputs inputs, long version, List<Target> targets) {
        Map<Boolean, List<Target>> targetsByAdditivity = targets.stream()
                .collect(Collectors.groupingBy(
                        target -> hasOnlyDailyDistinctCounts(target.rollup().target(), inputs, version),
                        TreeMap::new,
                        Collectors.toList()));
        targetsByAdditivity.forEach((isPartitioned, members) -> runPass(
                scope,
                inputs,
                version,
                isPartitioned ? partitionDates(getTable(inputs)) : List.of(IntRanges.ALL),
                members));
    }

    private void runPass(
            Scope scope, ScanInputs inputs, long version, List<IntRanges> partitions, List<Target> targets) {
        Column dateColumn = inputs.findDateColumn().orElse(null);
        List<Column> columns = findColumns(targets.stream(), dateColumn);
        RowCache.TableRows cached = cache.findRows(inputs, version)
                .filter(rows -> rows.source()
                        .projection()
                        .getColumnsByExpression()
                        .keySet()
                        .containsAll(columns))
                .orElse(null);
        if (cached == null) {
            BlockSource source = passes.createSource(scope.source(), targets, dateColumn);
            passes.run(
                    new PassInput(scope, source, partitions, createStreamReader(inputs, version, _ -> source)),
                    targets);
            return;
        }
        // Few targets reach beyond the cache, so each statement has only the columns of those that read its dates.
        BlockReader streamReader = createStreamReader(
                inputs,
                version,
                dates -> passes.createSource(
                        scope.source(),
                        findColumns(
                                targets.stream().filter(target -> target.dates().intersects(dates)), dateColumn),
                        Set.of(),
                        dateColumn));
        BlockReader reader = (dates, output) -> {
            for (RowCache.DatedBlock block : cached.blocks()) {
                if (block.dates().intersects(dates)) {
                    output.accept(
                            cached.file().openBlock(block.block()),
                            block.dates().intersect(dates));
                }
            }
            streamReader.readBlocks(dates.subtract(cached.dates()), output);
        };
        passes.run(new PassInput(scope, cached.source(), partitions, reader), targets);
    }

    private static List<Column> findColumns(Stream<Target> targets, @Nullable Column dateColumn) {
        return Stream.concat(
                        Stream.ofNullable(dateColumn),
                        targets.flatMap(
                                target -> RowCache.findColumns(target.rollup().target()).stream()))
                .distinct()
                .toList();
    }

    private static BlockReader createStreamReader(
            ScanInputs inputs, long version, Function<IntRanges, BlockSource> sourceFactory) {
        return (dates, output) -> {
            for (IntRanges range :
                    inputs.findDateColumn().isEmpty() ? List.of(dates) : BlockSource.splitRanges(dates)) {
                sourceFactory
                        .apply(range)
                        .streamAhead(
                                inputs.connection(),
                                inputs.getRowsSql(version, range),
                                block -> output.accept(block, IntRanges.ALL));
            }
        };
    }

    /** Returns whether a definition has distinct counts, and each counted value is proven to occur on one date. */
    private boolean hasOnlyDailyDistinctCounts(AggregateDefinition definition, ScanInputs inputs, long version) {
        Optional<Column> dateColumn = inputs.findDateColumn();
        List<Measure> counts = definition.measures().stream()
                .filter(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                .toList();
        return dateColumn.isPresent()
                && !counts.isEmpty()
                && counts.stream()
                        .allMatch(count -> dependencies.isProven(
                                getTable(inputs),
                                count.arguments().stream()
                                        .filter(Column.class::isInstance)
                                        .map(column -> ((Column) column).name())
                                        .toList(),
                                List.of(dateColumn.get().name()),
                                version));
    }

    /** Returns consecutive ranges that cover all dates. */
    private List<IntRanges> partitionDates(String table) {
        List<IntRanges> partitions = new ArrayList<>();
        int start = Integer.MIN_VALUE;
        TableStatistics statistics = preaggregates.findStatistics(table).orElse(null);
        if (statistics != null && !statistics.dates().isEmpty()) {
            IntRanges span = statistics.dates();
            long partitionRowCount = Math.min(ROWS_PER_PARTITION, maxPassBytes / DISTINCT_BYTES_PER_ROW);
            long dateCount = Math.max(1, span.getSize() * partitionRowCount / Math.max(1, statistics.rowCount()));
            for (long laterCount = span.getSize() - dateCount; laterCount > 0; laterCount -= dateCount) {
                int end = DateRanges.selectLatest(span, laterCount).getStart(0);
                partitions.add(IntRanges.range(start, end));
                start = end;
            }
        }
        partitions.add(IntRanges.range(start, Integer.MAX_VALUE));
        return partitions;
    }

    private static String getTable(ScanInputs inputs) {
        return ((Source.Table) inputs.definition().source()).name();
    }
}
