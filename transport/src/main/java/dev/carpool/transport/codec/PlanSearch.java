package dev.carpool.transport.codec;

import dev.carpool.transport.codec.Predictor.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the predictor of each column, and the order in which the columns are coded, from the data alone. */
final class PlanSearch {
    private static final int NONE = Predictor.NONE;
    private static final int MIN_ROWS_FOR_RATIOS = 8;
    private static final int MAX_INPUT_COLUMNS = 10;
    private static final int MAX_GROUP_COLUMNS = 4;
    private static final int BASES_WITH_OFFSETS = 2;
    private static final int BITS_PER_INPUT = 8;

    private final long[][] columns;
    private final List<Integer> varyingColumns;
    private final List<Integer> keys;
    private final CostEstimator estimator;

    /** For each column, its candidates from the cheapest. */
    private final Map<Integer, List<Candidate>> candidates = new HashMap<>();

    private record Candidate(ColumnPlan plan, double bits) {}

    PlanSearch(long[][] columns, List<Integer> varyingColumns) {
        this.columns = columns;
        this.varyingColumns = varyingColumns;
        this.keys = findSortKeys();
        this.estimator = new CostEstimator(columns, keys);
    }

    int getKeyCount() {
        return keys.size();
    }

    /** Returns a plan for each varying column, in coding order: the sort keys, then the others. */
    List<ColumnPlan> findPlans() {
        List<Integer> others =
                varyingColumns.stream().filter(column -> !keys.contains(column)).toList();
        varyingColumns.forEach(column -> candidates.put(column, listCandidates(column, others)));
        List<Integer> order =
                improveOrder(Stream.concat(keys.stream(), others.stream()).toList());
        return IntStream.range(0, order.size())
                .mapToObj(position -> chooseContext(findBest(order, position).plan(), order.subList(0, position)))
                .toList();
    }

    /** Returns the columns by which the rows are sorted, most significant first, until they identify each row. */
    private List<Integer> findSortKeys() {
        List<Integer> sortKeys = new ArrayList<>();
        int[] tiedRows = IntStream.range(1, columns[0].length).toArray();
        for (int index = 0; index < varyingColumns.size() && tiedRows.length > 0; index++) {
            int column = varyingColumns.get(index);
            long[] values = columns[column];
            if (!sortKeys.contains(column)
                    && Arrays.stream(tiedRows).allMatch(row -> values[row] >= values[row - 1])
                    && Arrays.stream(tiedRows).anyMatch(row -> values[row] > values[row - 1])) {
                sortKeys.add(column);
                tiedRows = Arrays.stream(tiedRows)
                        .filter(row -> values[row] == values[row - 1])
                        .toArray();
                index = -1;
            }
        }
        return sortKeys;
    }

    private List<Candidate> listCandidates(int column, List<Integer> others) {
        long minimum = Arrays.stream(columns[column]).min().orElseThrow();
        long unit = estimator.findUnit(column);
        // An origin costs as much as one value, and would break divisibility by the unit.
        long origin = unit == 1 && (minimum > 1 || keys.contains(column)) ? minimum : 0;
        List<Candidate> found = new ArrayList<>();
        Consumer<Predictor> trial = predictor -> {
            ColumnPlan plan = new ColumnPlan(column, predictor, origin, unit, NONE);
            found.add(new Candidate(
                    plan,
                    estimator.estimateBits(plan)
                            + BITS_PER_INPUT * predictor.streamInputs().count()));
        };
        trial.accept(Predictor.of(Kind.ORIGIN));
        if (columns[column].length < MIN_ROWS_FOR_RATIOS) {
            trial.accept(Predictor.of(Kind.DELTA));
        } else {
            List<Integer> inputs = others.stream()
                    .filter(other -> other != column && !keys.contains(column))
                    .limit(MAX_INPUT_COLUMNS)
                    .toList();
            List<Predictor> groups = listGroups(column, inputs);
            for (Predictor group : groups) {
                Stream.of(Kind.DELTA, Kind.REPEAT, Kind.MEAN_RATIO)
                        .forEach(kind -> trial.accept(combine(kind, NONE, NONE, 0, group)));
            }
            for (int base : inputs) {
                trial.accept(combine(Kind.SCALED, base, NONE, 0, groups.getFirst()));
                trial.accept(
                        new Predictor(Kind.MULTIPLE, base, NONE, 0, keys.isEmpty() ? NONE : keys.getFirst(), NONE));
                for (Predictor group : groups) {
                    Stream.of(Kind.RATIO, Kind.MEAN_RATIO)
                            .forEach(kind -> trial.accept(combine(kind, base, NONE, 0, group)));
                }
            }
            found.sort(Comparator.comparingDouble(Candidate::bits));
            tryOffsets(
                    found.stream()
                            .map(candidate -> candidate.plan().predictor())
                            .toList(),
                    inputs,
                    trial);
        }
        found.sort(Comparator.comparingDouble(Candidate::bits));
        return found;
    }

    /** Tries {@code ratio * base +- offset}, such as a net amount from a quantity and a discount, on the best bases. */
    private void tryOffsets(List<Predictor> ranked, List<Integer> inputs, Consumer<Predictor> trial) {
        List<Integer> bases = ranked.stream()
                .filter(predictor -> predictor.kind() == Kind.RATIO)
                .map(Predictor::base)
                .distinct()
                .limit(BASES_WITH_OFFSETS)
                .toList();
        int group = keys.isEmpty() ? NONE : keys.getFirst();
        for (int base : bases) {
            for (int offset : inputs) {
                if (offset != base) {
                    IntStream.of(-1, 1)
                            .forEach(sign -> trial.accept(new Predictor(Kind.RATIO, base, offset, sign, group, NONE)));
                }
            }
        }
    }

    /** Returns the groupings to learn by, as predictors: all rows, one column, and the first sort key with another. */
    private List<Predictor> listGroups(int column, List<Integer> inputs) {
        // Without enough sort keys, the leading columns are the likeliest identifiers.
        List<Integer> groupColumns = keys.contains(column)
                ? keys.subList(0, keys.indexOf(column))
                : Stream.concat(keys.stream(), inputs.stream().filter(input -> input < column))
                        .limit(Math.max(keys.size(), MAX_GROUP_COLUMNS - 1))
                        .toList();
        List<Predictor> groups = new ArrayList<>(List.of(Predictor.of(Kind.ORIGIN)));
        for (int groupColumn : groupColumns.stream().limit(MAX_GROUP_COLUMNS).toList()) {
            groups.add(new Predictor(Kind.ORIGIN, NONE, NONE, 0, groupColumn, NONE));
            if (keys.indexOf(groupColumn) > 0) {
                groups.add(new Predictor(Kind.ORIGIN, NONE, NONE, 0, keys.getFirst(), groupColumn));
            }
        }
        return groups;
    }

    private static Predictor combine(Kind kind, int base, int offset, int offsetSign, Predictor group) {
        return new Predictor(kind, base, offset, offsetSign, group.firstGroup(), group.secondGroup());
    }

    /** Moves one column at a time while that lowers the total, since a column can only use those before it. */
    private List<Integer> improveOrder(List<Integer> initialOrder) {
        List<Integer> order = initialOrder;
        double bits = sumBits(order);
        int end = Math.min(order.size(), keys.size() + MAX_INPUT_COLUMNS);
        for (boolean isImproved = true; isImproved; ) {
            isImproved = false;
            for (int from = keys.size(); from < end; from++) {
                for (int to = keys.size(); to < end; to++) {
                    List<Integer> moved = new ArrayList<>(order);
                    moved.add(to, moved.remove(/* index */ from));
                    double movedBits = sumBits(moved);
                    if (movedBits < bits - 1) {
                        order = moved;
                        bits = movedBits;
                        isImproved = true;
                    }
                }
            }
        }
        return order;
    }

    private double sumBits(List<Integer> order) {
        return IntStream.range(0, order.size())
                .mapToDouble(position -> findBest(order, position).bits())
                .sum();
    }

    private Candidate findBest(List<Integer> order, int position) {
        List<Integer> earlier = order.subList(0, position);
        return Objects.requireNonNull(candidates.get(order.get(position))).stream()
                .filter(candidate -> candidate.plan().predictor().streamInputs().allMatch(earlier::contains))
                .findFirst()
                .orElseThrow();
    }

    private ColumnPlan chooseContext(ColumnPlan plan, List<Integer> earlier) {
        return earlier.stream()
                .limit(columns[0].length < MIN_ROWS_FOR_RATIOS ? 0 : MAX_INPUT_COLUMNS)
                .map(context -> new ColumnPlan(plan.column(), plan.predictor(), plan.origin(), plan.unit(), context))
                .map(candidate -> new Candidate(candidate, estimator.estimateBits(candidate)))
                .min(Comparator.comparingDouble(Candidate::bits))
                .map(Candidate::plan)
                .orElse(plan);
    }
}
