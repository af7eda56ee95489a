package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.planner.cost.CostModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Merges covers that have the same source, predicate and dates, where the union of their keys and measures is smaller. */
public final class GroupMerger {
    /** Bounds the comparisons for each cover. */
    private static final int MAX_MERGE_TARGETS = 8;

    private final Catalog catalog;
    private final CostModel costModel;
    private final PushDown pushDown;

    GroupMerger(Catalog catalog, CostModel costModel, PushDown pushDown) {
        this.catalog = catalog;
        this.costModel = costModel;
        this.pushDown = pushDown;
    }

    List<Group> merge(List<Group> groups, double scanWeight, BooleanSupplier isExpired) {
        Map<Scan, List<Group>> mergedByScan = new LinkedHashMap<>();
        for (Group group : groups.stream()
                .sorted(Comparator.comparingDouble(Group::bytes).reversed())
                .toList()) {
            AggregateDefinition definition = group.cover().definition();
            List<Group> targets = mergedByScan.computeIfAbsent(
                    new Scan(
                            definition.source(),
                            definition.predicate(),
                            group.cover().dates(),
                            definition.isAdditive()),
                    _ -> new ArrayList<>());
            if (isExpired.getAsBoolean() || !mergeInto(targets, group, scanWeight)) {
                targets.add(group);
            }
        }
        return mergedByScan.values().stream().flatMap(List::stream).toList();
    }

    /**
     * Gives each cover's readers to a cover of the same definition that contains it. A hub then starts one large
     * transfer, which compresses better and takes one scan, and not the small one first.
     */
    public static List<Group> mergeContained(List<Group> groups, CostModel costModel) {
        Map<Identity, List<Group>> mergedByIdentity = new LinkedHashMap<>();
        List<Group> sorted = new ArrayList<>(groups);
        sorted.sort(Comparator.comparingDouble(
                group -> -(double) group.cover().sites().getSize()
                        * group.cover().dates().getSize()));
        for (Group group : sorted) {
            Slice cover = group.cover();
            IntRanges exactDates = costModel.hasDateKey(cover.definition()) ? IntRanges.EMPTY : cover.dates();
            List<Group> targets = mergedByIdentity.computeIfAbsent(
                    new Identity(cover.definition(), exactDates), _ -> new ArrayList<>());
            int index = 0;
            while (index < targets.size() && !contains(targets.get(index).cover(), cover)) {
                index++;
            }
            if (index == targets.size()) {
                targets.add(new Group(cover, new ArrayList<>(), 0));
            }
            Group target = targets.get(index);
            target.requests().addAll(group.requests());
            targets.set(index, new Group(target.cover(), target.requests(), target.bytes() + group.bytes()));
        }
        return mergedByIdentity.values().stream().flatMap(List::stream).toList();
    }

    private static boolean contains(Slice outer, Slice inner) {
        return outer.dates().containsAll(inner.dates()) && outer.sites().containsAll(inner.sites());
    }

    private boolean mergeInto(List<Group> targets, Group group, double scanWeight) {
        AggregateDefinition right = group.cover().definition();
        for (int index = 0; index < Math.min(targets.size(), MAX_MERGE_TARGETS); index++) {
            Group target = targets.get(index);
            AggregateDefinition left = target.cover().definition();
            AggregateDefinition union = left.equals(right)
                    ? left
                    : new AggregateDefinition(
                            left.source(),
                            left.predicate(),
                            pushDown.reduceKeys(concat(left.keys(), right.keys())),
                            concat(left.measures(), right.measures()),
                            left.determinedKeys());
            Slice cover = new Slice(
                    union,
                    target.cover().sites().union(group.cover().sites()),
                    group.cover().dates());
            if (costModel.getCost(cover, scanWeight)
                            <= costModel.getCost(target.cover(), scanWeight)
                                    + costModel.getCost(group.cover(), scanWeight)
                    && canServe(union, target)
                    && canServe(union, group)) {
                targets.set(
                        index,
                        new Group(cover, concat(target.requests(), group.requests()), costModel.getBytes(cover)));
                return true;
            }
        }
        return false;
    }

    private boolean canServe(AggregateDefinition cover, Group group) {
        return cover.equals(group.cover().definition())
                || (cover.keys().containsAll(cover.determinedKeys())
                        && group.requests().stream()
                                .allMatch(request -> Rollup.fromCells(cover, request.fragment.definition(), catalog)
                                        .isPresent()));
    }

    private static <T> List<T> concat(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private record Identity(AggregateDefinition definition, IntRanges exactDates) {}

    private record Scan(Source source, List<Expression> predicate, IntRanges dates, boolean isAdditive) {}
}
