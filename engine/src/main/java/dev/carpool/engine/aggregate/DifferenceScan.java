package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ComputeMetrics;
import dev.carpool.engine.scan.GatheredBlock;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.ColumnForm;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the signed aggregate rows that lead to one site's snapshot from another version, in the two steps of
 * {@link Maintenance}. It reads only the changed rows, and the rows of the changed reference keys.
 *
 * @param inputs has the reference tables of the snapshot
 * @param definition is additive
 */
public record DifferenceScan(Inputs inputs, SiteSnapshot site, AggregateDefinition definition, IntRanges dates) {
    /** Gathering a row costs about as much as scanning this many at both versions. */
    private static final int ROWS_PER_SELECTED_ROW = 64;

    private static final int MIN_SELECTED_ROW_LIMIT = 256;

    private interface Planner {
        AggregationPlan createPlan(@Nullable LookupTables references);
    }

    private record DatedRows(GatheredBlock rows, IntRanges dates) {
        int countRows() {
            return rows.getDateRuns().countRows(dates);
        }
    }

    /** Gathered rows of one site. */
    private record SiteBlock(int siteId, GatheredBlock rows) implements Block {
        @Override
        public int getSiteId() {
            return siteId;
        }

        @Override
        public DateRuns getDateRuns() {
            return rows.getDateRuns();
        }

        @Override
        public PackedColumn getColumn(ColumnForm form) {
            return rows.getColumn(form);
        }
    }

    /**
     * Returns signed rows whose keys may repeat.
     *
     * @param covering null to read the changed keys from the table's rows
     * @throws UnsupportedAggregationException if only a scan of both versions can find them, or is cheaper
     */
    public List<ColumnBatch> computeRows(
            long fromVersion, LookupTables fromReferences, @Nullable CoveringRows covering) {
        List<ChangedKeys> keys = findChangedKeys(fromReferences);
        ShardRows rows = inputs.openSites(IntRanges.of(site.siteId()));
        IntRanges rowDates = inputs.table().date() == null ? IntRanges.ALL : dates;
        Planner rowPlanner = references -> inputs.table().plan(Rollup.fromRows(definition, Segment.WEIGHT), references);
        Planner keyPlanner = rowPlanner;
        List<DatedRows> affected = List.of();
        if (!keys.isEmpty() && covering != null) {
            ComputeContext context = inputs.table().context();
            keyPlanner = references ->
                    new ScanSource.SharedAggregateRows(context, covering.aggregate()).plan(definition, references);
            affected = covering.parts().get().stream()
                    .map(part -> new DatedRows(covering.selectKeys(context.caches(), part, keys), part.dates()))
                    .toList();
        } else if (!keys.isEmpty()) {
            affected = selectKeys(rows, keys, rowDates);
        }
        GatheredBlock changes =
                rows.getChanges(List.of(new ShardRows.SiteVersion(site.siteId(), site.incarnation(), fromVersion)));
        List<ColumnBatch> signedRows = new ArrayList<>();
        aggregateRows(List.of(new DatedRows(changes, rowDates)), rowPlanner, fromReferences, 1, signedRows);
        aggregateRows(affected, keyPlanner, fromReferences, -1, signedRows);
        aggregateRows(affected, keyPlanner, inputs.getReferences(), 1, signedRows);
        return signedRows;
    }

    /** Tests on the median date whether the keys have few rows. */
    private static List<DatedRows> selectKeys(ShardRows rows, List<ChangedKeys> keys, IntRanges rowDates) {
        IntRanges filledDates = rows.getDates().intersect(rowDates);
        filledDates.stream().skip(filledDates.getSize() / 2).findFirst().ifPresent(date -> {
            int rowCount = rows.selectKeys(keys, IntRanges.of(date), false).getRowCount();
            if (rowCount > MIN_SELECTED_ROW_LIMIT + rows.countRows(date) / ROWS_PER_SELECTED_ROW) {
                throw new UnsupportedAggregationException(
                        "The changed keys have row_count=%d on date=%d".formatted(rowCount, date));
            }
        });
        return Periods.listPeriods(filledDates, Periods.FOUR_WEEKS).stream()
                .flatMap(period -> rows.selectKeyParts(keys, period, false).stream())
                .map(part -> new DatedRows(part, rowDates))
                .toList();
    }

    private void aggregateRows(
            List<DatedRows> parts,
            Planner planner,
            @Nullable LookupTables references,
            int sign,
            List<ColumnBatch> output) {
        if (parts.stream().allMatch(part -> part.countRows() == 0)) {
            return;
        }
        Aggregation aggregation = planner.createPlan(references).start();
        for (DatedRows part : parts) {
            ComputeMetrics.CORRECTED_ROWS.increment(part.countRows());
            aggregation.add(new SiteBlock(site.siteId(), part.rows()), part.dates());
        }
        output.add(aggregation.finishBlock(sign).toBatch());
    }

    /** A lookup of the site alone has one value, which another site's reassignment leaves as it is. */
    private List<ChangedKeys> findChangedKeys(LookupTables earlier) {
        Map<Boolean, List<Expression>> lookupsByIsConstant = definition
                .streamExpressions()
                .<Expression>flatMap(Expressions::streamLookups)
                .distinct()
                .filter(lookup -> !ReferenceVersions.of(Stream.of(lookup), earlier)
                        .equals(ReferenceVersions.of(Stream.of(lookup), inputs.getReferences())))
                .collect(Collectors.partitioningBy(
                        lookup -> Expressions.streamColumns(lookup).allMatch(AggregateRows.SITE::equals)));
        for (Expression lookup : lookupsByIsConstant.getOrDefault(true, List.of())) {
            if (!Objects.equals(evaluateConstant(lookup, earlier), evaluateConstant(lookup, inputs.getReferences()))) {
                throw new UnsupportedAggregationException("The site has another " + Expressions.toSql(lookup));
            }
        }
        return ChangedKeys.find(inputs, defineKeys(lookupsByIsConstant.getOrDefault(false, List.of())), earlier);
    }

    private @Nullable String evaluateConstant(Expression lookup, @Nullable LookupTables references) {
        AggregationPlan plan = inputs.table().plan(Rollup.fromRows(defineKeys(List.of(lookup)), null), references);
        ColumnBlock row =
                new BlockLayout(List.of(), Set.of(), null).createBlock(site.siteId(), new ColumnBatch(1, List.of()));
        return ColumnBatches.getText(
                plan.projectRows(row, IntRanges.ALL).columns().getFirst(), 0);
    }

    private AggregateDefinition defineKeys(List<Expression> keys) {
        return new AggregateDefinition(definition.source(), List.of(), keys, List.of());
    }
}
