package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.ScanPrice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Merges covers that have the same source, predicate and dates, where the union of their keys and measures is smaller. */
public final class RequestGroupMerger {
    /** Bounds the comparisons for each shared aggregate. */
    private static final int MAX_MERGE_TARGETS = 8;

    private final Catalog catalog;
    private final CostModel costModel;
    private final PushDown pushDown;

    RequestGroupMerger(Catalog catalog, CostModel costModel, PushDown pushDown) {
        this.catalog = catalog;
        this.costModel = costModel;
        this.pushDown = pushDown;
    }

    List<RequestGroup> merge(List<RequestGroup> groups, ScanPrice scanPrice, BooleanSupplier isExpired) {
        Map<Scan, List<RequestGroup>> mergedByScan = new LinkedHashMap<>();
        for (RequestGroup group : groups.stream()
                .sorted(Comparator.comparingDouble(RequestGroup::bytes).reversed())
                .toList()) {
            AggregateDefinition definition = group.sharedAggregate().definition();
            List<RequestGroup> targets = mergedByScan.computeIfAbsent(
                    new Scan(
                            definition.source(),
                            definition.predicate(),
                            group.sharedAggregate().dates(),
                            definition.isAdditive()),
                    _ -> new ArrayList<>());
            if (isExpired.getAsBoolean() || !mergeInto(targets, group, scanPrice)) {
                targets.add(group);
            }
        }
        return mergedByScan.values().stream().flatMap(List::stream).toList();
    }

    /**
     * Gives each shared aggregate's readers to a shared aggregate of the same definition that contains it. A hub then
     * starts one large transfer, which compresses better and takes one scan, and not the small one first.
     */
    public static List<RequestGroup> mergeContained(List<RequestGroup> groups, CostModel costModel) {
        Map<Identity, List<RequestGroup>> mergedByIdentity = new LinkedHashMap<>();
        List<RequestGroup> sorted = new ArrayList<>(groups);
        sorted.sort(Comparator.comparingDouble(
                group -> -(double) group.sharedAggregate().sites().getSize()
                        * group.sharedAggregate().dates().getSize()));
        for (RequestGroup group : sorted) {
            Slice sharedAggregate = group.sharedAggregate();
            IntRanges exactDates =
                    costModel.hasDateKey(sharedAggregate.definition()) ? IntRanges.EMPTY : sharedAggregate.dates();
            List<RequestGroup> targets = mergedByIdentity.computeIfAbsent(
                    new Identity(sharedAggregate.definition(), exactDates), _ -> new ArrayList<>());
            int index = 0;
            while (index < targets.size() && !contains(targets.get(index).sharedAggregate(), sharedAggregate)) {
                index++;
            }
            if (index == targets.size()) {
                targets.add(new RequestGroup(sharedAggregate, new ArrayList<>(), 0));
            }
            RequestGroup target = targets.get(index);
            target.requests().addAll(group.requests());
            targets.set(
                    index,
                    new RequestGroup(target.sharedAggregate(), target.requests(), target.bytes() + group.bytes()));
        }
        return mergedByIdentity.values().stream().flatMap(List::stream).toList();
    }

    private static boolean contains(Slice outer, Slice inner) {
        return outer.dates().containsAll(inner.dates()) && outer.sites().containsAll(inner.sites());
    }

    private boolean mergeInto(List<RequestGroup> targets, RequestGroup group, ScanPrice scanPrice) {
        AggregateDefinition right = group.sharedAggregate().definition();
        for (int index = 0; index < Math.min(targets.size(), MAX_MERGE_TARGETS); index++) {
            RequestGroup target = targets.get(index);
            AggregateDefinition left = target.sharedAggregate().definition();
            if (!canShareDeterminedKeys(left, right)) {
                continue;
            }
            AggregateDefinition union = left.equals(right)
                    ? left
                    : new AggregateDefinition(
                            left.source(),
                            left.predicate(),
                            pushDown.reduceKeys(concat(left.keys(), right.keys())),
                            concat(left.measures(), right.measures()),
                            left.determinedKeys());
            Slice sharedAggregate = new Slice(
                    union,
                    target.sharedAggregate()
                            .sites()
                            .union(group.sharedAggregate().sites()),
                    group.sharedAggregate().dates());
            if (costModel.getCost(sharedAggregate, scanPrice)
                            <= costModel.getCost(target.sharedAggregate(), scanPrice)
                                    + costModel.getCost(group.sharedAggregate(), scanPrice)
                    && canServe(union, target)
                    && canServe(union, group)) {
                targets.set(
                        index,
                        new RequestGroup(
                                sharedAggregate,
                                concat(target.requests(), group.requests()),
                                costModel.getBytes(sharedAggregate)));
                return true;
            }
        }
        return false;
    }

    /**
     * The union claims that each counted value determines left's determinedKeys, which a site checks on all of its rows
     * unless it has a proof. A definition with determinedKeys counts only values that include the table's determinant.
     */
    private static boolean canShareDeterminedKeys(AggregateDefinition left, AggregateDefinition right) {
        return left.determinedKeys().isEmpty()
                || !right.determinedKeys().isEmpty()
                || listCountedArguments(left).containsAll(listCountedArguments(right));
    }

    private static List<List<Expression>> listCountedArguments(AggregateDefinition definition) {
        return definition.measures().stream()
                .filter(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                .map(Measure::arguments)
                .toList();
    }

    private boolean canServe(AggregateDefinition sharedAggregate, RequestGroup group) {
        return sharedAggregate.equals(group.sharedAggregate().definition())
                || (sharedAggregate.keys().containsAll(sharedAggregate.determinedKeys())
                        && group.requests().stream()
                                .allMatch(request -> Rollup.fromAggregateRows(
                                                sharedAggregate, request.fragment.definition(), catalog)
                                        .isPresent()));
    }

    private static <T> List<T> concat(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private record Identity(AggregateDefinition definition, IntRanges exactDates) {}

    private record Scan(Source source, List<Expression> predicate, IntRanges dates, boolean isAdditive) {}
}
