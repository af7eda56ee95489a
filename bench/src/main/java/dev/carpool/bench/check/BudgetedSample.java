package dev.carpool.bench.check;

import dev.carpool.bench.data.DataSubset;
import dev.carpool.bench.data.DataSubset.Slice;
import dev.carpool.bench.data.TableExtents;
import dev.carpool.bench.history.HistoryEvent.Submission;
import dev.carpool.bench.oracle.ReadSetAnalyzer;
import dev.carpool.bench.workload.QueryClass;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Chooses the answers to compare when the whole chain exceeds the oracle's row budget, and the rows that they read. */
final class BudgetedSample {
    /** How many queries of each class are searched for one that reads the whole chain. */
    private static final int SEARCHED_QUERY_COUNT = 200;

    /** How many queries of each template and class are searched for the one that reads the fewest rows. */
    private static final int SEARCHED_SHAPE_QUERY_COUNT = 40;
    /** Cheap queries come first: in each pass, a query may take this share of the remaining budget. */
    private static final List<Double> BUDGET_SHARES = List.of(1 / 16.0, 1 / 4.0, 1.0, 0.0);

    private final TableExtents extents;
    private final ReadSetAnalyzer analyzer;
    private final SubmissionTimes times;
    private final long maxRowCount;
    private final Map<String, List<Slice>> slicesByKey = new HashMap<>();
    private final Map<String, List<Slice>> slicesBySql = new HashMap<>();
    private final DataSubset subset = new DataSubset();
    private final Set<Submission> selected = new LinkedHashSet<>();
    private final Set<String> uncoveredShapes = new TreeSet<>();
    private long rowCount;

    BudgetedSample(TableExtents extents, ReadSetAnalyzer analyzer, SubmissionTimes times, long maxRowCount) {
        this.extents = extents;
        this.analyzer = analyzer;
        this.times = times;
        this.maxRowCount = maxRowCount;
    }

    /** Selects among shuffledQueries each class's cheapest chain-wide query and each template's cheapest query, and then the
     * candidates that fit. */
    List<Submission> selectQueries(List<Submission> shuffledQueries, List<Submission> candidates) throws SQLException {
        for (QueryClass queryClass : QueryClass.values()) {
            List<Submission> queries = shuffledQueries.stream()
                    .filter(query -> query.query().queryClass() == queryClass)
                    .limit(SEARCHED_QUERY_COUNT)
                    .toList();
            analyzeQueries(queries);
            queries.stream()
                    .filter(query -> isChainWide(query) && readsGeneratedRows(query))
                    .min(Comparator.comparingLong(this::estimateMissingRows))
                    .ifPresent(query -> selectIfAffordable(query, 1));
        }
        selectEachShape(shuffledQueries);
        analyzeQueries(candidates);
        for (double share : BUDGET_SHARES) {
            candidates.forEach(query -> selectIfAffordable(query, share));
        }
        selected.forEach(query -> uncoveredShapes.remove(query.query().getShape()));
        return List.copyOf(selected);
    }

    DataSubset getSubset() {
        return subset;
    }

    /** Returns one line for each class. */
    List<String> describeSelection() {
        List<String> lines = new ArrayList<>();
        for (QueryClass queryClass : QueryClass.values()) {
            List<Submission> queries = selected.stream()
                    .filter(query -> query.query().queryClass() == queryClass)
                    .toList();
            List<Submission> chainWide =
                    queries.stream().filter(this::isChainWide).toList();
            lines.add("  %s: %,d answers of %,d templates; %,d are chain-wide, and %,d of those read generated rows"
                    .formatted(
                            queryClass.getLabel(),
                            queries.size(),
                            queries.stream()
                                    .map(query -> query.query().template())
                                    .distinct()
                                    .count(),
                            chainWide.size(),
                            chainWide.stream().filter(this::readsGeneratedRows).count()));
        }
        lines.add(
                uncoveredShapes.isEmpty()
                        ? "  Every template is covered."
                        : "  NOT COVERED within --max-rows: " + String.join(", ", uncoveredShapes));
        return lines;
    }

    private void selectEachShape(List<Submission> shuffledQueries) throws SQLException {
        Map<String, List<Submission>> queriesByShape = shuffledQueries.stream()
                .collect(Collectors.groupingBy(query -> query.query().getShape(), TreeMap::new, Collectors.toList()));
        uncoveredShapes.addAll(queriesByShape.keySet());
        List<Submission> cheapestQueries = new ArrayList<>();
        for (List<Submission> allQueries : queriesByShape.values()) {
            List<Submission> queries =
                    allQueries.stream().limit(SEARCHED_SHAPE_QUERY_COUNT).toList();
            analyzeQueries(queries);
            cheapestQueries.add(queries.stream()
                    .filter(this::readsGeneratedRows)
                    .min(Comparator.comparingLong(this::estimateMissingRows))
                    .orElse(queries.getFirst()));
        }
        cheapestQueries.sort(Comparator.comparingLong(this::estimateMissingRows));
        cheapestQueries.forEach(query -> selectIfAffordable(query, 1));
    }

    private void analyzeQueries(List<Submission> queries) throws SQLException {
        for (Submission query : queries) {
            if (!slicesByKey.containsKey(query.key())) {
                Set<Slice> slices = new LinkedHashSet<>();
                for (String sql : times.getPossibleTexts(query)) {
                    if (!slicesBySql.containsKey(sql)) {
                        slicesBySql.put(sql, analyzer.findSlices(sql));
                    }
                    slices.addAll(slicesBySql.get(sql));
                }
                slicesByKey.put(query.key(), List.copyOf(slices));
            }
        }
    }

    private void selectIfAffordable(Submission query, double budgetShare) {
        if (selected.contains(query) || estimateMissingRows(query) > budgetShare * (maxRowCount - rowCount)) {
            return;
        }
        selected.add(query);
        for (Slice slice : getSlices(query)) {
            rowCount += extents.estimateMissingRows(slice, subset);
            subset.add(slice);
        }
    }

    private long estimateMissingRows(Submission query) {
        return getSlices(query).stream()
                .mapToLong(slice -> extents.estimateMissingRows(slice, subset))
                .sum();
    }

    private boolean isChainWide(Submission query) {
        return getSlices(query).stream().allMatch(extents::hasAllStores);
    }

    /** A query about the live date reads only rows that the replay committed. */
    private boolean readsGeneratedRows(Submission query) {
        return getSlices(query).stream().anyMatch(slice -> extents.estimateMissingRows(slice, new DataSubset()) > 0);
    }

    private List<Slice> getSlices(Submission query) {
        return Objects.requireNonNull(slicesByKey.get(query.key()));
    }
}
