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
final class GroupMerger {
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

    List<Group> merge(List<Group> groups, BooleanSupplier isExpired) {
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
            if (isExpired.getAsBoolean() || !mergeInto(targets, group)) {
                targets.add(group);
            }
        }
        return mergedByScan.values().stream().flatMap(List::stream).toList();
    }

    private boolean mergeInto(List<Group> targets, Group group) {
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
            double bytes = costModel.getBytes(cover);
            if (bytes <= target.bytes() + group.bytes() && canServe(union, target) && canServe(union, group)) {
                targets.set(index, new Group(cover, concat(target.requests(), group.requests()), bytes));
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

    private record Scan(Source source, List<Expression> predicate, IntRanges dates, boolean isAdditive) {}
}
