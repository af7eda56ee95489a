package dev.carpool.planner;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.KeySet;
import dev.carpool.core.query.Reduction;
import dev.carpool.core.statistics.TableStatistics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Decides whether a query runs the key query of a {@link Reduction} first. Its memory affects only the cost of a
 * query. It runs on the planner's thread.
 */
public final class ReductionAdvisor {
    /** The requests and replies of a further round, for each site. It also prices a hub's second read of a site that it holds. */
    static final double ROUND_BYTES = 400;

    /** A reported group of a top N, and a key's share of the second round's request and reply. */
    private static final double REPORTED_GROUP_BYTES = 5;

    private static final double LISTED_KEY_BYTES = 24;

    /** Estimates are rough and a round adds a wait, so a reduction must promise this ratio. */
    private static final double MIN_GAIN = 3;

    /** A reduction that selects dates wastes less if it is wrong, since its aggregate rows count towards the whole. */
    private static final double MIN_DATE_GAIN = 1.5;

    /** The assumed share of the keys that HAVING, LIMIT or a filter on a reference table keeps. */
    private static final double RESIDUAL_SELECTIVITY = 0.1;

    /** A fragment of this size costs the hubs more to merge than a round does, even if they retain its aggregate rows. */
    private static final double LARGE_MERGE_BYTES = 8 << 20;

    /** Where a site cannot rank its groups from its pre-aggregates, it takes about a second for this many rows. */
    private static final double MAX_RANKED_ROW_COUNT = 16e6;

    /** A key query that bounds nothing costs a small part of what one that succeeds saves. */
    private static final int MAX_FAILURES_PER_SUCCESS = 3;

    private static final int MAX_ENTRY_COUNT = 20_000;

    private static final int NOT_LISTED = -1;

    private final Planner planner;

    private final long minSavedBytes;

    private final Map<Shape, Integer> failureBalances = new HashMap<>();

    /**
     * A reduction to run.
     *
     * @param rankedSites the argument of {@link Reduction#createKeyQuery}
     * @param maxListSize the most keys that are worth sending to the sites one by one
     * @param estimatedBytes the bytes on site links for both rounds
     * @param unreducedBytes the bytes of the same fragments without the reduction
     */
    public record Choice(
            Reduction reduction,
            Shape shape,
            IntRanges rankedSites,
            int maxListSize,
            long estimatedBytes,
            long unreducedBytes) {
        /** Returns the query that follows the key query. */
        public CompiledQuery restrictQuery(CompiledQuery query, KeySet keys) {
            return shape.listedSizeClass != NOT_LISTED && (!keys.isComplete() || keys.getValueCount() > maxListSize)
                    ? reduction.removeFrom(query)
                    : reduction.restrictQuery(query, keys, maxListSize);
        }
    }

    /**
     * The reductions that are expected to succeed or fail alike.
     *
     * @param listedSizeClass the binary logarithm of the key query's input bytes, if the reduction saves only the hubs' time.
     *     Its keys must then fit a list, since ranges of scattered keys drop few rows, and keep a fragment from being shared.
     */
    public record Shape(Reduction.Basis basis, Source source, Expression key, boolean isOneSite, int listedSizeClass) {}

    /** A choice and its order among those of a query. {@code remainingShare} is that of the bytes which it saves. */
    private record Candidate(Choice choice, int priority, double remainingShare) {}

    /** A reduction must save {@code minSavedBytes} for each site whose columns the hubs lack. If that is negative, every reduction is chosen. */
    public ReductionAdvisor(Planner planner, long minSavedBytes) {
        this.planner = planner;

        this.minSavedBytes = minSavedBytes;
    }

    /**
     * Returns the reduction that saves most, if one is worth its round. Bytes on site links come before the hubs' time. For
     * those, one that selects dates comes first, since it keeps the fragments shareable. {@code slices} has one for each fragment.
     */
    public Optional<Choice> findChoice(CompiledQuery query, List<Slice> slices, ClusterView view) {
        return query.reductions().stream()
                .flatMap(reduction -> evaluateReduction(reduction, query, slices, view).stream())
                .min(Comparator.comparingInt(Candidate::priority).thenComparingDouble(Candidate::remainingShare))
                .map(Candidate::choice);
    }

    /** Returns the rows on the slice's dates at its largest site. */
    private static double estimateMaxRowCount(Slice slice, ClusterView view) {
        return streamStatistics(slice, view)
                .mapToDouble(statistics -> estimateRowCount(statistics, slice.dates()))
                .max()
                .orElse(0);
    }

    private static double estimateRowCount(TableStatistics statistics, IntRanges dates) {
        return (double) statistics.rowCount()
                * statistics.dates().intersect(dates).getSize()
                / Math.max(1, statistics.dates().getSize());
    }

    private static Stream<TableStatistics> streamStatistics(Slice slice, ClusterView view) {
        String table = slice.definition().source().findDatedTable().orElse("");
        return slice.sites().stream()
                .boxed()
                .flatMap(siteId -> Stream.ofNullable(
                        view.statistics().getOrDefault(siteId, Map.of()).get(table)));
    }

    /** Records whether a key query made its fragments smaller. */
    public void recordOutcome(Choice choice, boolean isRestricted) {
        clearIfFull(failureBalances);
        failureBalances.merge(
                choice.shape(),
                isRestricted ? -MAX_FAILURES_PER_SUCCESS : 1,
                (balance, change) -> Math.max(balance + change, -10 * MAX_FAILURES_PER_SUCCESS));
    }

    private static void clearIfFull(Map<?, ?> entries) {
        if (entries.size() >= MAX_ENTRY_COUNT) {
            entries.clear();
        }
    }

    private Optional<Candidate> evaluateReduction(
            Reduction reduction, CompiledQuery query, List<Slice> slices, ClusterView view) {
        List<Slice> targets = reduction.fragmentIndexes().stream()
                .map(slices::get)
                .filter(slice -> !slice.sites().isEmpty() && !slice.dates().isEmpty())
                .toList();
        if (targets.isEmpty()) {
            return Optional.empty();
        }
        Slice target = targets.getFirst();
        double siteCount = (double) target.sites().getSize();
        IntFunction<Shape> createShape = sizeClass ->
                new Shape(reduction.basis(), target.definition().source(), reduction.key(), siteCount == 1, sizeClass);
        int priority = reduction.isDateColumn() ? 0 : 1;
        if (minSavedBytes < 0) {
            Choice choice = new Choice(
                    reduction,
                    createShape.apply(NOT_LISTED),
                    findRankedSites(reduction, targets, view),
                    KeySet.MAX_SIZE,
                    0,
                    0);
            return Optional.of(new Candidate(choice, priority, 0));
        }
        double ownBytes = sumBytes(targets, slice -> planner.getUnsharedBytes(slice, view));
        if (ownBytes / siteCount < minSavedBytes) {
            return Optional.empty();
        }
        List<Slice> missingParts = findMissingParts(targets, view);
        double missingBytes = Math.min(ownBytes, sumBytes(missingParts, slice -> planner.getMissingBytes(slice, view)));
        if (missingBytes == 0 && (reduction.basis() instanceof Reduction.TopN || ownBytes < LARGE_MERGE_BYTES)) {
            return Optional.empty();
        }
        int missingSiteCount = planner.countNonEmptySites(withSites(target, getSites(missingParts)));
        IntRanges rankedSites = findRankedSites(reduction, targets, view);
        double reducedBytes = siteCount * ROUND_BYTES;
        double sourceBytes = 0;
        double mergedBytes = ownBytes;
        switch (reduction.basis()) {
            case Reduction.TopN topN ->
                reducedBytes += REPORTED_GROUP_BYTES
                                * topN.siteRowCount()
                                * planner.countNonEmptySites(withSites(target, rankedSites))
                        + LISTED_KEY_BYTES * topN.rowCount() * missingSiteCount;
            case Reduction.SemiJoin semiJoin -> {
                List<Slice> sources = reduction.keyQuery().fragments().stream()
                        .map(fragment -> toSlice(fragment, query, slices))
                        .toList();
                double selectivity = estimateSelectivity(semiJoin, sources, target, view);
                reducedBytes += sumBytes(findMissingParts(sources, view), slice -> planner.getMissingBytes(slice, view))
                        + selectivity * missingBytes;
                sourceBytes = sumBytes(sources, slice -> planner.getUnsharedBytes(slice, view));
                mergedBytes = sourceBytes + selectivity * ownBytes;
            }
        }
        boolean savesBytes = missingBytes >= (reduction.isDateColumn() ? MIN_DATE_GAIN : MIN_GAIN) * reducedBytes
                && missingBytes - reducedBytes >= (double) minSavedBytes * missingSiteCount
                && !isRankingTooSlow(reduction, targets, rankedSites, view);
        boolean savesMerge = ownBytes >= LARGE_MERGE_BYTES && ownBytes >= 2 * mergedBytes;
        boolean needsList =
                !savesBytes && !reduction.isDateColumn() && !reduction.key().equals(AggregateRows.SITE);
        Shape shape = createShape.apply(needsList ? Math.getExponent(1 + sourceBytes) : NOT_LISTED);
        if (!(savesBytes || savesMerge) || failureBalances.getOrDefault(shape, 0) >= MAX_FAILURES_PER_SUCCESS) {
            return Optional.empty();
        }
        int maxListSize = (int) Math.min(KeySet.MAX_SIZE, ownBytes / siteCount / 2 / LISTED_KEY_BYTES);
        Choice choice = new Choice(
                reduction, shape, rankedSites, maxListSize, Math.round(reducedBytes), Math.round(missingBytes));
        return Optional.of(
                savesBytes
                        ? new Candidate(choice, priority, reducedBytes / missingBytes)
                        : new Candidate(choice, Integer.MAX_VALUE, mergedBytes / ownBytes));
    }

    private static boolean isRankingTooSlow(
            Reduction reduction, List<Slice> targets, IntRanges rankedSites, ClusterView view) {
        return reduction.basis() instanceof Reduction.TopN
                && !ranksPartialSums(reduction)
                && targets.stream()
                                .mapToDouble(slice -> estimateMaxRowCount(withSites(slice, rankedSites), view))
                                .sum()
                        > MAX_RANKED_ROW_COUNT;
    }

    /** One site's missing columns must not count as missing at the other sites, as they do for a shared aggregate. */
    private List<Slice> findMissingParts(List<Slice> slices, ClusterView view) {
        return slices.stream()
                .flatMap(slice -> planner.findMissingParts(slice, view).stream())
                .toList();
    }

    /** Returns the sites for which the hubs cannot compute a top N's scores, or {@link IntRanges#ALL} if that is all of them. */
    private IntRanges findRankedSites(Reduction reduction, List<Slice> targets, ClusterView view) {
        if (reduction.basis() instanceof Reduction.SemiJoin) {
            return IntRanges.ALL;
        }
        IntRanges sites = getSites(targets);
        IntRanges dates = IntRanges.unionAll(targets.stream().map(Slice::dates).toList());
        IntRanges rankedSites = getSites(findMissingParts(
                reduction.keyQuery().fragments().stream()
                        .filter(Reduction::isRanking)
                        .map(fragment -> new Slice(fragment.definition(), sites, dates))
                        .toList(),
                view));
        return rankedSites.equals(sites) ? IntRanges.ALL : rankedSites;
    }

    private static IntRanges getSites(List<Slice> slices) {
        return IntRanges.unionAll(slices.stream().map(Slice::sites).toList());
    }

    private static Slice withSites(Slice slice, IntRanges sites) {
        return new Slice(slice.definition(), slice.sites().intersect(sites), slice.dates());
    }

    private static boolean ranksPartialSums(Reduction reduction) {
        return reduction.keyQuery().fragments().stream()
                .filter(Reduction::isRanking)
                .allMatch(fragment -> fragment.definition().source() instanceof Source.Derived derived
                        && derived.datedInput() != null
                        && !derived.datedInput().summedColumns().isEmpty());
    }

    private static double sumBytes(List<Slice> slices, ToDoubleFunction<Slice> getBytes) {
        return slices.stream()
                .filter(slice -> !slice.sites().isEmpty() && !slice.dates().isEmpty())
                .mapToDouble(getBytes)
                .sum();
    }

    /** A fragment of a key query reads the same sites and dates as the query's own fragment of that input. */
    private static Slice toSlice(Fragment fragment, CompiledQuery query, List<Slice> slices) {
        for (int index = 0; index < slices.size(); index++) {
            Fragment other = query.fragments().get(index);
            if (other.siteFilter().equals(fragment.siteFilter())
                    && other.dates().equals(fragment.dates())
                    && other.dateFilter().equals(fragment.dateFilter())) {
                return new Slice(
                        fragment.definition(),
                        slices.get(index).sites(),
                        slices.get(index).dates());
            }
        }
        return new Slice(fragment.definition(), getSites(slices), fragment.dates());
    }

    /** Returns the share of its table's key values that the filters of the first source keep, beyond those of target. */
    private double estimateSelectivity(
            Reduction.SemiJoin semiJoin, List<Slice> sources, Slice target, ClusterView view) {
        if (semiJoin.hasResidualFilter()
                || sources.isEmpty()
                || !(sources.getFirst().definition().source() instanceof Source.Table(String table))) {
            return semiJoin.findsDates() ? 1 : RESIDUAL_SELECTIVITY;
        }
        Slice source = sources.getFirst();
        AggregateDefinition definition = source.definition();
        if (semiJoin.findsDates()) {
            double dateShare = estimateMaxRowCount(source, view)
                    / Math.max(1, estimateMaxRowCount(new Slice(definition, source.sites(), IntRanges.ALL), view));
            // A target with a bound of its own is assumed to have the dates that it needs.
            return target.dates().equals(IntRanges.ALL) ? dateShare : 1;
        }
        List<Expression> commonConjuncts = definition.predicate().stream()
                .filter(target.definition().predicate()::contains)
                .toList();
        Slice unfiltered = new Slice(
                new AggregateDefinition(definition.source(), commonConjuncts, definition.keys(), List.of()),
                source.sites(),
                IntRanges.ALL);
        double selectivity = sumBytes(List.of(source), slice -> planner.getUnsharedBytes(slice, view))
                / Math.max(1, sumBytes(List.of(unfiltered), slice -> planner.getUnsharedBytes(slice, view)));
        return Math.min(selectivity, estimateTransactionShare(source, table, view));
    }

    /**
     * Returns the share of a table's rows on the sites and dates of a slice that is grouped by a transaction key, such
     * as a shipment; otherwise 1. The size estimates miss that each value of such a key has one site and one date.
     */
    private static double estimateTransactionShare(Slice slice, String table, ClusterView view) {
        List<String> keyNames = slice.definition().keys().stream()
                .map(key -> key instanceof Column column ? column.name() : "")
                .toList();
        double totalRowCount = 0;
        double selectedRowCount = 0;
        for (var site : view.statistics().entrySet()) {
            TableStatistics statistics = site.getValue().get(table);
            if (statistics != null && statistics.rowCount() > 0) {
                if (!statistics.determinant().equals(keyNames)) {
                    return 1;
                }
                totalRowCount += (double) statistics.rowCount();
                if (slice.sites().contains(site.getKey())) {
                    selectedRowCount += estimateRowCount(statistics, slice.dates());
                }
            }
        }
        return totalRowCount == 0 ? 1 : selectedRowCount / totalRowCount;
    }
}
