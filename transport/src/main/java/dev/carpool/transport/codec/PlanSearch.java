package dev.carpool.transport.codec;

import dev.carpool.transport.codec.CostEstimator.Estimate;
import dev.carpool.transport.codec.Predictor.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the predictor of each column, and the order in which the columns are coded, from the data alone. It tries each
 * kind of predictor with each base, and refines only the best. Its loops avoid streams, since a site runs them for
 * hundreds of small chunks before they are compiled.
 */
final class PlanSearch {
    private static final int NONE = Predictor.NONE;
    private static final int MIN_ROWS_FOR_RATIOS = 4;
    private static final int MIN_ROWS_FOR_GROUPS = 12;
    private static final int MAX_INPUT_COLUMNS = 10;
    private static final int MAX_GROUP_COLUMNS = 4;
    private static final int MAX_CATEGORY_GROUP_COLUMNS = 12;
    private static final int REFINED_COUNT = 3;

    private final CodingTable table;
    private final CostEstimator estimator;

    /** The columns that are coded before the search's: the sort keys first. */
    private final List<Integer> knownColumns;

    PlanSearch(CodingTable table, List<Integer> knownColumns, int sampleFactor) {
        this.table = table;
        this.knownColumns = knownColumns;
        this.estimator = new CostEstimator(table, sampleFactor);
    }

    /** Returns the plan of a sort key. {@code countColumn} holds the number of values that remain in each run. */
    ColumnPlan findKeyPlan(int column, int countColumn) {
        List<Estimate> found = new ArrayList<>();
        addEstimate(found, column, Predictor.of(Kind.ASCENDING, countColumn));
        if (!knownColumns.isEmpty() && table.getRowCount() >= MIN_ROWS_FOR_GROUPS) {
            addCategories(found, column, knownColumns);
        }
        return found.getFirst().plan();
    }

    /** Returns a plan for each of some columns, in coding order. */
    List<ColumnPlan> findPlans(List<Integer> columns) {
        List<List<Estimate>> candidates = new ArrayList<>();
        for (int column : columns) {
            candidates.add(listCandidates(column, columns.subList(0, Math.min(columns.size(), MAX_INPUT_COLUMNS))));
        }
        List<ColumnPlan> plans = new ArrayList<>();
        sumBits(improveOrder(candidates), plans);
        return plans;
    }

    /** Returns the estimates of a column, from the cheapest. */
    private List<Estimate> listCandidates(int column, List<Integer> inputs) {
        List<Estimate> found = new ArrayList<>();
        for (Kind kind : new Kind[] {Kind.ORIGIN, Kind.DELTA, Kind.MEAN_RATIO, Kind.CATEGORY}) {
            addEstimate(found, column, Predictor.of(kind, NONE));
        }
        if (table.getRowCount() < MIN_ROWS_FOR_RATIOS) {
            return found;
        }
        // Without enough sort keys, the leading columns are the likeliest identifiers.
        List<Integer> groups = new ArrayList<>(knownColumns);
        for (int input : inputs) {
            if (input < column && groups.size() < MAX_GROUP_COLUMNS - 1) {
                groups.add(input);
            }
        }
        groups.removeIf(group -> !hasRepeats(group));
        int sortGroup = groups.contains(table.sortColumn()) ? table.sortColumn() : NONE;
        addCategories(found, column, groups);
        for (int base : inputs) {
            if (base != column) {
                addRatios(found, column, base, sortGroup);
            }
        }
        List<Estimate> ranked = new ArrayList<>(found);
        ranked.removeIf(estimate -> estimate.plan().predictor().kind().isCategorical());
        for (Estimate estimate : ranked.subList(0, REFINED_COUNT)) {
            refinePredictor(found, estimate, inputs, groups);
        }
        for (int group : groups.subList(0, Math.min(groups.size(), 2))) {
            addEstimate(found, column, Predictor.of(Kind.DELTA, NONE).withGroups(group, NONE));
            addEstimate(found, column, Predictor.of(Kind.MEAN_RATIO, NONE).withGroups(group, NONE));
        }
        return found;
    }

    private void addCategories(List<Estimate> found, int column, List<Integer> groups) {
        addEstimate(found, column, Predictor.of(Kind.REPEAT, NONE));
        for (int group : groups.subList(0, Math.min(groups.size(), MAX_CATEGORY_GROUP_COLUMNS))) {
            addEstimate(found, column, Predictor.of(Kind.REPEAT, NONE).withGroups(group, NONE));
            addEstimate(found, column, Predictor.of(Kind.CATEGORY, NONE).withGroups(group, NONE));
        }
    }

    private void addRatios(List<Estimate> found, int column, int base, int sortGroup) {
        addEstimate(
                found,
                column,
                Predictor.of(Kind.ORIGIN, base).withFactor(table.getColumn(column).unit == 1 ? base : NONE));
        addEstimate(found, column, Predictor.of(Kind.MEAN_RATIO, base));
        addEstimate(found, column, Predictor.of(Kind.SCALED, base));
        addEstimate(found, column, Predictor.of(Kind.RATIO, base).withGroups(sortGroup, NONE));
        if (sortGroup != NONE) {
            addEstimate(found, column, Predictor.of(Kind.MEAN_RATIO, base).withGroups(sortGroup, NONE));
            addEstimate(found, column, Predictor.of(Kind.MULTIPLE, base).withGroups(sortGroup, NONE));
        }
    }

    /** Tries an offset such as a discount, then other groups, then a factor, each with the best of the steps before. */
    private void refinePredictor(List<Estimate> found, Estimate initial, List<Integer> inputs, List<Integer> groups) {
        int column = initial.plan().column();
        Predictor predictor = initial.plan().predictor();
        Kind kind = predictor.kind();
        if (predictor.base() == NONE) {
            return;
        }
        List<Estimate> refined = new ArrayList<>(List.of(initial));
        if (kind == Kind.RATIO || kind == Kind.ORIGIN) {
            for (int offset : inputs) {
                if (offset != column && offset != predictor.base()) {
                    addEstimate(refined, column, predictor.withOffset(offset, -1));
                    addEstimate(refined, column, predictor.withOffset(offset, 1));
                }
            }
        }
        if (kind == Kind.RATIO || kind == Kind.MEAN_RATIO) {
            predictor = refined.getFirst().plan().predictor();
            for (int group : groups.subList(0, Math.min(groups.size(), MAX_GROUP_COLUMNS))) {
                if (group != table.sortColumn()) {
                    addEstimate(refined, column, predictor.withGroups(group, NONE));
                    if (predictor.firstGroup() != NONE) {
                        addEstimate(refined, column, predictor.withGroups(predictor.firstGroup(), group));
                    }
                }
            }
        }
        if (kind != Kind.MULTIPLE && kind != Kind.SCALED) {
            predictor = refined.getFirst().plan().predictor();
            for (int factor : inputs) {
                if (factor != column
                        && factor != predictor.factor()
                        && (kind != Kind.RATIO || factor == predictor.base())) {
                    addEstimate(refined, column, predictor.withFactor(factor));
                }
            }
        }
        for (Estimate estimate : refined) {
            insertEstimate(found, estimate);
        }
    }

    /** Returns whether a column can form groups, which a sort key with a new value in nearly every row cannot. */
    private boolean hasRepeats(int column) {
        if (table.getRowCount() < MIN_ROWS_FOR_GROUPS || column != table.sortColumn()) {
            return table.getRowCount() >= MIN_ROWS_FOR_GROUPS;
        }
        long[] values = table.getColumn(column).values;
        int repeatCount = 0;
        for (int row = 1; row < values.length && repeatCount <= values.length / 16; row++) {
            repeatCount += values[row] == values[row - 1] ? 1 : 0;
        }
        return repeatCount > values.length / 16;
    }

    private void addEstimate(List<Estimate> ranked, int column, Predictor predictor) {
        insertEstimate(ranked, estimator.estimateCost(column, predictor));
    }

    private static void insertEstimate(List<Estimate> ranked, Estimate estimate) {
        int index = ranked.size();
        while (index > 0 && ranked.get(index - 1).bits() > estimate.bits()) {
            index--;
        }
        ranked.add(index, estimate);
    }

    /** Moves one column at a time while that lowers the total, since a column can only use those before it. */
    private List<List<Estimate>> improveOrder(List<List<Estimate>> initialOrder) {
        List<List<Estimate>> order = initialOrder;
        double bits = sumBits(order, new ArrayList<>());
        int end = table.getRowCount() < MIN_ROWS_FOR_RATIOS ? 0 : Math.min(order.size(), MAX_INPUT_COLUMNS);
        for (boolean isImproved = true; isImproved; ) {
            isImproved = false;
            for (int from = 0; from < end; from++) {
                for (int to = 0; to < end; to++) {
                    List<List<Estimate>> moved = new ArrayList<>(order);
                    moved.add(to, moved.remove(/* index */ from));
                    double movedBits = to == from || to == from - 1 ? bits : sumBits(moved, new ArrayList<>());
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

    /** Adds each column's cheapest plan that reads only earlier columns to {@code plans}, and returns their bits. */
    private double sumBits(List<List<Estimate>> order, List<ColumnPlan> plans) {
        boolean[] isPending = new boolean[table.columns().size()];
        for (List<Estimate> candidates : order) {
            isPending[candidates.getFirst().plan().column()] = true;
        }
        double bits = 0;
        for (List<Estimate> candidates : order) {
            int index = 0;
            while (hasPendingInput(candidates.get(index).plan().predictor(), isPending)) {
                index++;
            }
            bits += candidates.get(index).bits();
            plans.add(candidates.get(index).plan());
            isPending[plans.getLast().column()] = false;
        }
        return bits;
    }

    private static boolean hasPendingInput(Predictor predictor, boolean[] isPending) {
        for (int input : predictor.getInputs()) {
            if (input != NONE && isPending[input]) {
                return true;
            }
        }
        return false;
    }
}
