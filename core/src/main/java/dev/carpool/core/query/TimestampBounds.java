package dev.carpool.core.query;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The conjuncts of a fragment that bound one timestamp column. The {@link TimestampDays} of the query's snapshot version
 * divide the fragment's dates into whole dates, on which every row passes the conjuncts, edge dates, on which some rows
 * may pass, and dates that are not read.
 *
 * @param certainDays the days on which every timestamp passes
 * @param possibleDays the days on which any timestamp may pass
 * @param dayQuery returns the rows that {@link TimestampDays#parse} reads
 */
public record TimestampBounds(
        int fragmentIndex,
        List<Expression> conjuncts,
        IntRanges certainDays,
        IntRanges possibleDays,
        CompiledQuery dayQuery) {
    /** Returns the query with all bounds applied that have this day query. Both queries must read one version. */
    public static CompiledQuery applyDays(CompiledQuery query, CompiledQuery dayQuery, TimestampDays days) {
        CompiledQuery result = query;
        for (TimestampBounds bounds : query.timestampBounds()) {
            if (bounds.dayQuery.equals(dayQuery)) {
                result = splitFragment(
                        result,
                        bounds.fragmentIndex,
                        bounds.conjuncts,
                        days.findDates(bounds.possibleDays),
                        days.findDates(IntRanges.ALL.subtract(bounds.certainDays)));
            }
        }
        return result.withoutTimestampBounds(bounds -> bounds.dayQuery.equals(dayQuery));
    }

    /**
     * Divides a fragment into its whole dates and its edges.
     *
     * @param passingDates a superset of the dates with a row that passes the conjuncts
     * @param failingDates a superset of the dates with a row that does not
     */
    public static CompiledQuery splitFragment(
            CompiledQuery query,
            int fragmentIndex,
            List<Expression> conjuncts,
            IntRanges passingDates,
            IntRanges failingDates) {
        Fragment fragment = query.fragments().get(fragmentIndex);
        AggregateDefinition definition = fragment.definition();
        // The hull adds only dates without rows, so that days on which the sites were closed do not divide the range.
        IntRanges wholeDates = getHull(passingDates.subtract(failingDates))
                .subtract(failingDates)
                .intersect(fragment.dates());
        IntRanges edgeDates = passingDates.intersect(failingDates).intersect(fragment.dates());

        List<Fragment> fragments = new ArrayList<>(query.fragments());
        List<Integer> edgeInputs = new ArrayList<>(query.edgeInputs());
        boolean addsAcrossDates =
                definition.measures().stream().noneMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT);
        if (wholeDates.isEmpty() || (!addsAcrossDates && !edgeDates.isEmpty())) {
            fragments.set(fragmentIndex, fragment.withDates(wholeDates.union(edgeDates)));
        } else {
            AggregateDefinition unbounded = definition.withPredicate(definition.predicate().stream()
                    .filter(conjunct -> !conjuncts.contains(conjunct))
                    .toList());
            fragments.set(fragmentIndex, fragment.withDefinition(unbounded).withDates(wholeDates));
            if (!edgeDates.isEmpty()) {
                fragments.add(fragment.withDates(edgeDates));
                edgeInputs.add(fragmentIndex);
            }
        }
        return new CompiledQuery(
                fragments,
                query.residualSql(),
                query.referenceColumns(),
                query.columns(),
                query.returnsEveryRow(),
                query.reductions().stream()
                        .map(reduction -> updateReduction(
                                reduction,
                                fragments,
                                fragmentIndex,
                                query.fragments().size()))
                        .toList(),
                query.partitioning(),
                query.timestampBounds(),
                edgeInputs);
    }

    /** A reduction also restricts the edge, and a top N ranks only the dates that its fragments read. */
    private static Reduction updateReduction(
            Reduction reduction, List<Fragment> fragments, int fragmentIndex, int edgeIndex) {
        if (!reduction.fragmentIndexes().contains(fragmentIndex)) {
            return reduction;
        }
        List<Integer> indexes = Stream.concat(reduction.fragmentIndexes().stream(), Stream.of(edgeIndex))
                .filter(index -> index < fragments.size())
                .toList();
        CompiledQuery keyQuery = reduction.keyQuery();
        if (reduction.basis() instanceof Reduction.TopN) {
            Optional<String> table =
                    fragments.get(fragmentIndex).definition().source().findDatedTable();
            IntRanges dates = indexes.stream()
                    .map(index -> fragments.get(index).dates())
                    .reduce(IntRanges.EMPTY, IntRanges::union);
            keyQuery = keyQuery.mapAllFragments(
                    ranking -> ranking.definition().source().findDatedTable().equals(table)
                            ? ranking.withDates(ranking.dates().intersect(dates))
                            : ranking);
        }
        return new Reduction(reduction.basis(), indexes, reduction.key(), reduction.isDateColumn(), keyQuery);
    }

    private static IntRanges getHull(IntRanges dates) {
        return dates.isEmpty() ? dates : IntRanges.range(dates.getStart(0), dates.getEnd(dates.getRangeCount() - 1));
    }
}
