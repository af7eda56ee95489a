package dev.carpool.transport.codec.multiset;

import dev.carpool.core.catalog.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Chooses the order of the added columns, and a stage for each. The date comes first, then identifiers by descending
 * distinct count, since a column can determine only those with fewer values, and then measures.
 */
final class StageSearch {
    private static final int MAX_KEY_COUNT = 6;
    private static final int MAX_INPUT_COUNT = 6;

    /** An input makes a column depend on another and costs time, so it must save this many bits per row. */
    private static final double INPUT_BITS = 0.015;

    /** An input or an option must also save this share, since less may be noise in the sample. */
    private static final double MIN_GAIN = 0.02;

    /** A context from under another key makes a hub fetch that key too, so it must save this share of the key's bits. */
    private static final double FOREIGN_KEY_SHARE = 0.1;

    /** A stage that is unlikely to be right for a column must reduce its cost to this share. */
    private static final double CLEAR_GAIN_FACTOR = 0.8;

    private final List<SqlType> types;
    private final List<ColumnProfile> profiles;
    private final StageEstimator estimator;
    private final int date;

    /** For each column, its most distant ancestor by keys. */
    private final int[] roots;

    private final BitSet measures = new BitSet();
    private final List<Integer> knownColumns = new ArrayList<>();
    private final List<Stage> chosenStages = new ArrayList<>();

    private StageSearch(List<SqlType> types, List<ColumnProfile> profiles, int date) {
        this.types = types;
        this.profiles = profiles;
        this.estimator = new StageEstimator(profiles);
        this.date = date;
        this.roots = IntStream.range(0, types.size()).toArray();
    }

    static List<Stage> chooseStages(List<SqlType> types, List<ColumnProfile> profiles, int givenCount, int date) {
        StageSearch search = new StageSearch(types, profiles, date);
        search.findMeasures();
        List<Integer> pending = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
            (column < givenCount ? search.knownColumns : pending).add(column);
        }
        if (pending.removeIf(column -> column == date)) {
            search.addStage(Stage.of(date, Stage.Kind.DELTA, Stage.NONE, Stage.NONE));
        }
        pending.sort(search.getDistinctCountOrder());
        for (int column : pending) {
            if (!search.measures.get(column)) {
                search.addStage(search.chooseStage(column));
            }
        }
        pending.removeAll(search.knownColumns);
        search.addMeasures(pending.reversed());
        return search.groupByRoot(givenCount);
    }

    /**
     * Puts the stages that descend from the same key together, and the largest such group first. Its values then need
     * no assignment to rows, and each further group needs one.
     */
    private List<Stage> groupByRoot(int givenCount) {

        int[] sizes = new int[roots.length];
        for (Stage stage : chosenStages) {

            sizes[roots[stage.column()]] += measures.get(stage.column()) ? 2 : 1;
        }
        List<Stage> pending = new ArrayList<>(chosenStages);
        pending.sort(Comparator.<Stage, Boolean>comparing(stage -> stage.column() != date)
                .thenComparingInt(stage -> -sizes[roots[stage.column()]])
                .thenComparingInt(stage -> roots[stage.column()]));
        List<Stage> ordered = new ArrayList<>();
        Set<Integer> available = new HashSet<>(knownColumns.subList(0, givenCount));
        while (!pending.isEmpty()) {
            Stage next = pending.stream()
                    .filter(stage -> available.containsAll(stage.getInputs()))
                    .findFirst()
                    .orElseThrow();
            pending.remove(next);
            ordered.add(next);
            available.add(next.column());
        }
        return ordered;
    }

    private void addStage(Stage stage) {
        chosenStages.add(stage);
        roots[stage.column()] = stage.key() == Stage.NONE ? stage.column() : roots[stage.key()];
        knownColumns.add(stage.column());
    }

    /** The measure that best predicts the others comes first, and the others by ascending cost. */
    private void addMeasures(List<Integer> columns) {
        Map<Integer, Stage> stages = new LinkedHashMap<>();
        columns.forEach(column -> stages.put(column, chooseKey(column)));
        List<Integer> ordered = new ArrayList<>(columns);
        ordered.sort(Comparator.comparingDouble(column -> getCost(Objects.requireNonNull(stages.get(column)))));
        List<Integer> bases = ordered.subList(0, Math.min(ordered.size(), 3));
        bases.stream()
                .min(Comparator.comparingDouble(base -> stages.values().stream()
                        .mapToDouble(stage -> getCostGivenBase(stage, base))
                        .sum()))
                .ifPresent(base -> {
                    ordered.removeIf(base::equals);
                    ordered.addFirst(base);
                });
        ordered.forEach(column -> addStage(chooseStage(column)));
    }

    private double getCostGivenBase(Stage stage, int base) {
        double cost = getCost(stage);
        for (int key : stage.key() == Stage.NONE ? findKeys() : List.of(stage.key())) {
            if (stage.column() != base) {
                cost = Math.min(
                        cost,
                        getCost(createStage(stage.column(), Stage.Kind.RATIO, key)
                                .withBase(base)));
            }
        }
        return cost;
    }

    private Stage chooseStage(int column) {
        Stage best = chooseKey(column);
        List<Integer> operands = findKnownColumns(input -> measures.get(column)
                ? measures.get(input)
                : isTime(column) && types.get(input).equals(types.get(column)));
        Stage difference = createStage(column, Stage.Kind.DISTRIBUTION, Stage.NONE);
        if (measures.get(column)) {
            best = selectBetter(best, chooseRatio(column, best.key(), operands));
        }
        for (int offset : operands) {
            best = selectBetter(best, difference.withOffset(offset));
        }
        int key = best.key();
        for (int context : findKnownColumns(input -> input != date && input != key && isContext(input))) {
            best = selectBetter(best, best.withContext(context));
        }
        if (key != Stage.NONE && !best.hasOption(Stage.SHARED_STATE) && best.kind() == Stage.Kind.DELTA) {
            Stage shared = best.toggleOption(Stage.SHARED_STATE);
            best = getCost(shared) < CLEAR_GAIN_FACTOR * getCost(best) ? shared : best;
        }
        return chooseOptions(best);
    }

    private Stage chooseRatio(int column, int likelyKey, List<Integer> operands) {
        Stage best = createStage(column, Stage.Kind.RATIO, likelyKey);
        for (int base : operands) {
            best = selectBetter(best, best.withBase(base));
        }
        for (int key : best.base() == Stage.NONE ? List.<Integer>of() : findKeys()) {
            best = selectBetter(best, createStage(column, Stage.Kind.RATIO, key).withBase(best.base()));
        }
        // Without its offset, the right base is hardly better than others. It is usually the first measure.
        Stage plain = best;
        for (int base : operands.isEmpty() ? operands : List.of(operands.getLast(), plain.base())) {
            for (int offset : operands) {
                if (offset != base) {
                    Stage shifted = plain.withBase(base).withOffset(offset);
                    best = selectBetter(selectBetter(best, shifted), shifted.toggleOption(Stage.ADD_OFFSET));
                }
            }
        }
        // A percentage, such as a rate of discount, is the key of the ratio between two amounts.
        for (int key : findKnownColumns(input -> profiles.get(input).distinctCount <= StagePlan.MAX_CATEGORY_COUNT
                && types.get(input).isExactNumber())) {
            for (int base : findKnownColumns(
                    input -> measures.get(input) && profiles.get(column).isProportionalTo(profiles.get(input)))) {
                best = selectBetter(
                        best, createStage(column, Stage.Kind.RATIO, key).withBase(base));
            }
        }
        return chooseOptions(best);
    }

    private Stage chooseKey(int column) {
        ColumnProfile profile = profiles.get(column);
        Stage best = createStage(column, Stage.Kind.HISTOGRAM, Stage.NONE);
        Stage undated = Stage.of(column, Stage.Kind.HISTOGRAM, Stage.NONE, Stage.NONE);
        // A histogram for each date takes time for every value on every date.
        boolean isSparse = date != Stage.NONE
                && profile.isRecurring
                && (long) profile.distinctCount * profiles.get(date).distinctCount > 4L * profile.values.length;
        best = getCost(undated) < getCost(best) * (isSparse ? 1.01 : 0.99) ? undated : best;
        if (profile.isRecurringKey || date == Stage.NONE) {
            best = selectBetter(best, createStage(column, Stage.Kind.DISTRIBUTION, Stage.NONE));
        }
        for (int key : findKeys()) {
            if (roots[key] != key
                    && profiles.get(roots[key]).distinctCount >= profiles.get(key).distinctCount
                    && (measures.get(column) || !profiles.get(key).isRecurringKey)
                    && profiles.get(key).distinctCount > StagePlan.MAX_CATEGORY_COUNT) {
                // The key's own key predicts at least as well.
                continue;
            }
            if (getCost(best) < 0.15 * profile.entropyBits + INPUT_BITS) {
                break;
            }
            // An earlier key that determines this one is the better choice, unless the samples differ clearly.
            boolean isDetermined =
                    best.key() != Stage.NONE && (roots[key] == best.key() || !profiles.get(key).isRecurringKey);
            boolean isTransactionByDimension = !measures.get(column)
                    && !profile.isRecurringKey
                    && profiles.get(key).isRecurringKey
                    && profiles.get(key).distinctCount > StagePlan.MAX_CATEGORY_COUNT;
            Stage keyed = chooseKind(column, key);
            best = getCost(keyed) < getCost(best) * (isDetermined || isTransactionByDimension ? CLEAR_GAIN_FACTOR : 1)
                    ? keyed
                    : best;
        }
        return best;
    }

    private Stage chooseKind(int column, int key) {
        Stage repeat = createStage(column, Stage.Kind.REPEAT, key);
        Stage delta = createStage(column, Stage.Kind.DELTA, key);
        // The model of identifiers learns more slowly than a sample shows.
        boolean isIdentifier = !measures.get(column)
                && !isTime(column)
                && profiles.get(column).isRecurring
                && profiles.get(key).isRecurringKey;
        Stage best = getCost(delta) < getCost(repeat) * (isIdentifier ? CLEAR_GAIN_FACTOR : 1) ? delta : repeat;
        if (measures.get(column) || profiles.get(column).getFrequentValues().size() > 1) {
            Stage distribution = createStage(column, Stage.Kind.DISTRIBUTION, key);
            best = selectBetter(
                    best, getCost(distribution) < 2 * getCost(best) ? chooseOptions(distribution) : distribution);
        }
        boolean hasLargePartitions = profiles.get(key).distinctCount < profiles.get(key).values.length / 256;
        return hasLargePartitions ? selectBetter(best, createStage(column, Stage.Kind.HISTOGRAM, key)) : best;
    }

    private Stage chooseOptions(Stage stage) {
        Stage best = stage;
        for (int option = 0; option < best.kind().optionCount; option++) {
            Stage changed = best.toggleOption(1 << option);
            best = getCost(changed) * (1 + MIN_GAIN) < getCost(best) ? changed : best;
        }
        return best;
    }

    private Stage createStage(int column, Stage.Kind kind, int key) {
        Stage stage = Stage.of(column, kind, date, key);
        return key != Stage.NONE && (kind == Stage.Kind.HISTOGRAM || !profiles.get(key).isRecurringKey)
                ? stage.toggleOption(Stage.SHARED_STATE)
                : stage;
    }

    private Stage selectBetter(Stage first, Stage second) {
        return getCost(second) < getCost(first) ? second : first;
    }

    private double getCost(Stage stage) {
        int inputCount = stage.getInputs().size() - (stage.date() == Stage.NONE ? 0 : 1);
        boolean hasForeignContext = stage.context() != Stage.NONE
                && (stage.key() == Stage.NONE || roots[stage.context()] != roots[stage.key()]);
        double foreignBits = hasForeignContext && roots[stage.context()] != stage.context()
                ? profiles.get(roots[stage.context()]).entropyBits
                : 0;
        return estimator.estimateBits(stage) * (1 + MIN_GAIN * inputCount)
                + INPUT_BITS * inputCount
                + FOREIGN_KEY_SHARE * foreignBits;
    }

    private List<Integer> findKeys() {
        return knownColumns.stream()
                .filter(column -> column != date
                        && profiles.get(column).distinctCount > 1
                        && (!measures.get(column)
                                || profiles.get(column).distinctCount <= StagePlan.MAX_CATEGORY_COUNT))
                .sorted(getDistinctCountOrder())
                .limit(MAX_KEY_COUNT)
                .toList();
    }

    /** Returns the latest ones that match. */
    private List<Integer> findKnownColumns(Predicate<Integer> filter) {
        return knownColumns.reversed().stream()
                .filter(filter)
                .limit(MAX_INPUT_COUNT)
                .toList();
    }

    private Comparator<Integer> getDistinctCountOrder() {
        return Comparator.comparingInt(column -> -profiles.get(column).distinctCount);
    }

    private boolean isContext(int column) {
        ColumnProfile profile = profiles.get(column);
        return profile.distinctCount > 1
                && (profile.distinctCount <= StagePlan.MAX_CATEGORY_COUNT
                        || profile.getCount(profile.mode) > profile.values.length / 5);
    }

    private boolean isTime(int column) {
        return List.of(SqlType.Kind.DATE, SqlType.Kind.TIMESTAMP, SqlType.Kind.TIMESTAMPTZ)
                .contains(types.get(column).kind());
    }

    /** Fractional types are measures. So are two integer columns of which one divides the other, like a quantity and an
     * amount, and integers that are about proportional to a measure. */
    private void findMeasures() {
        for (int column = 0; column < types.size(); column++) {
            if (List.of(SqlType.Kind.NUMERIC, SqlType.Kind.REAL, SqlType.Kind.DOUBLE)
                    .contains(types.get(column).kind())) {
                measures.set(column);
            }
            for (int factor = 0; factor < types.size(); factor++) {
                if (factor != column
                        && types.get(factor).isInteger()
                        && (measures.get(column) || types.get(column).isInteger())
                        && profiles.get(column).isMultipleOf(profiles.get(factor))) {
                    measures.set(column);
                    measures.set(factor);
                }
            }
        }
        for (int column = 0; column < types.size(); column++) {
            ColumnProfile profile = profiles.get(column);
            if (types.get(column).isInteger()
                    && measures.stream().anyMatch(measure -> profile.isProportionalTo(profiles.get(measure)))) {
                measures.set(column);
            }
        }
    }
}
