package dev.carpool.sql.decompose;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.rewrite.Substitution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Splits an aggregate into partial aggregates and a final one. Calls that need different keys read separate {@link
 * AggregateBranch}es, so that {@code count(DISTINCT customer_id)} does not widen the fragment of a sum beside it.
 */
final class AggregateDecomposer {
    /** Each branch has a column for the operands of all others, so the residual grows with the square of their number. */
    private static final int MAX_SEPARATE_BRANCH_COUNT = 32;

    /** The limit after merging, above which the residual aggregates the input's rows. */
    private static final int MAX_BRANCH_COUNT = 100;

    private final Decomposer decomposer;
    private final ColumnAllocator allocator;

    AggregateDecomposer(Decomposer decomposer) {
        this.decomposer = decomposer;
        this.allocator = decomposer.getAllocator();
    }

    /** The calls of one branch have equal strategies, operands and filters, as far as these matter to the strategy. */
    private record BranchKey(CallStrategy strategy, List<Expression> operands, List<Expression> filter) {}

    Relation decompose(Aggregate original) {

        SelectBlock block = SelectBlock.of(original.input());
        Substitution inlining = block.getInlining();
        Aggregate aggregate = new Aggregate(
                block.getFilteredBase(),
                inlining.applyToValues(original.keys()),
                original.groupingSets(),
                original.calls().stream()
                        .map(call -> isGrouping(call) ? call : Relations.mapOperands(call, inlining))
                        .toList());
        Optional<Aggregate> merged = new AggregateMerger(decomposer).merge(aggregate);
        if (merged.isPresent()) {
            return decompose(merged.get());
        }
        if (!decomposer.isAggregatable(block.base())) {
            return evaluateOnRows(original);
        }
        if (block.base() instanceof Relation.Scan && Relations.readsSiteTable(block.base(), decomposer.getCatalog())) {
            Optional<Relation> rewritten =
                    new QuotientAggregates(decomposer.getCatalog(), allocator).rewrite(aggregate, this::decompose);
            if (rewritten.isPresent()) {
                return rewritten.get();
            }
        }
        Optional<SiteRows> siteRows = decomposer.getLocality().findSiteRows(aggregate.input());
        CallClassifier classifier = new CallClassifier(aggregate, siteRows.orElse(null), decomposer.getCatalog());
        // Among rows that tie, two evaluations of a limit or a window can differ.
        boolean isRepeatable =
                Relations.streamNodes(aggregate).noneMatch(node -> node instanceof Sort || node instanceof Window);
        if (!Relations.isPlainGroupBy(aggregate)
                && aggregate.calls().stream()
                        .anyMatch(call -> classifier.classify(call).needsOneGroupingSet())) {
            return isRepeatable ? splitGroupingSets(aggregate) : evaluateOnRows(original);
        }
        Map<BranchKey, List<AggregateCall>> callsByBranch = groupCalls(aggregate, classifier, false);
        if (callsByBranch.size() > MAX_SEPARATE_BRANCH_COUNT) {
            callsByBranch = groupCalls(aggregate, classifier, true);
        }
        return callsByBranch.size() > (isRepeatable ? MAX_BRANCH_COUNT : 1)
                ? evaluateOnRows(original)
                : combineBranches(aggregate, callsByBranch, classifier);
    }

    private Relation evaluateOnRows(Aggregate aggregate) {
        boolean keepsDuplicates = !aggregate.calls().stream().allMatch(CallClassifier::ignoresDuplicates);
        return Relations.mapInputs(aggregate, input -> decomposer.rewrite(input, keepsDuplicates));
    }

    /** With mergesByColumns, calls that read the same columns share a branch, as those of a pivot do, except for percentiles. */
    private static Map<BranchKey, List<AggregateCall>> groupCalls(
            Aggregate aggregate, CallClassifier classifier, boolean mergesByColumns) {
        List<AggregateCall> calls =
                aggregate.calls().stream().filter(call -> !isGrouping(call)).toList();
        // A branch may leave out the rows that its filter rejects, if the groups of those rows appear all the same.
        boolean hasAllGroups = aggregate.keys().isEmpty()
                || calls.stream().anyMatch(call -> classifier.classify(call) == CallStrategy.MEASURE);
        Map<BranchKey, List<AggregateCall>> callsByBranch = new LinkedHashMap<>();
        for (AggregateCall call : calls) {
            CallStrategy strategy = classifier.classify(call);
            BranchKey key = new BranchKey(strategy, List.of(), List.of());
            AggregateCall branchCall = call;
            boolean hasKeyOperands = strategy != CallStrategy.MEASURE && strategy != CallStrategy.SITE_DISTINCT_COUNT;
            if (hasKeyOperands && mergesByColumns && strategy != CallStrategy.WEIGHTED_PERCENTILE) {
                key = new BranchKey(
                        strategy,
                        List.copyOf(Relations.getColumns(
                                Relations.streamOperands(call).toList())),
                        List.of());
            } else if (hasKeyOperands) {
                branchCall = CallClassifier.moveCaseToFilter(call);
                List<Expression> filter = CallClassifier.getConjuncts(branchCall);
                if (hasAllGroups && filter.stream().noneMatch(Expressions::canFail)) {
                    branchCall = new AggregateCall(
                            call.output(),
                            call.name(),
                            branchCall.arguments(),
                            call.isDistinct(),
                            null,
                            branchCall.orderBy());
                } else {
                    filter = List.of();
                }
                List<Expression> operands = Relations.streamOperands(branchCall)
                        .filter(operand -> !(operand instanceof Expression.Literal))
                        .toList();
                key = new BranchKey(strategy, operands, filter);
            }
            callsByBranch.computeIfAbsent(key, _ -> new ArrayList<>()).add(branchCall);
        }
        if (callsByBranch.isEmpty()) {
            callsByBranch.put(new BranchKey(CallStrategy.MEASURE, List.of(), List.of()), List.of());
        }
        return callsByBranch;
    }

    private Relation combineBranches(
            Aggregate aggregate, Map<BranchKey, List<AggregateCall>> callsByBranch, CallClassifier classifier) {
        List<Expression> keyValues = Relations.getValues(aggregate.keys());
        SelectBlock input = SelectBlock.of(aggregate.input());
        List<AggregateBranch> branches = new ArrayList<>();
        callsByBranch.forEach((key, calls) -> {
            Relation rows = Relations.createFilter(
                    input.base(), Predicates.splitConjuncts(Predicates.concat(input.conjuncts(), key.filter)));
            branches.add(new AggregateBranch(decomposer, classifier, rows, keyValues, key.strategy, calls));
        });

        List<Column> keyColumns = keyValues.stream()
                .map(value -> allocator.createColumn(value.type()))
                .toList();
        List<Column> operandColumns = branches.stream()
                .flatMap(branch -> branch.getOperandColumns().stream())
                .toList();
        Relation union = Relations.createUnionAll(
                branches.stream()
                        .map(branch -> branch.toRelation(operandColumns))
                        .toList(),
                Predicates.concat(keyColumns, operandColumns),
                allocator);
        List<Assignment> keys = IntStream.range(0, keyColumns.size())
                .mapToObj(index -> new Assignment(aggregate.keys().get(index).output(), keyColumns.get(index)))
                .toList();
        List<AggregateCall> finalCalls = new ArrayList<>(aggregate.calls().stream()
                .filter(AggregateDecomposer::isGrouping)
                .toList());
        Map<Column, Expression> results = new HashMap<>();
        for (AggregateBranch branch : branches) {
            finalCalls.addAll(branch.getFinalCalls());
            results.putAll(branch.getResults());
        }
        return Relations.createProject(
                new Aggregate(union, keys, aggregate.groupingSets(), finalCalls),
                Substitution.of(results).applyToValues(Relations.toIdentity(aggregate.getOutput())));
    }

    /** Returns the union of one plain GROUP BY for each grouping set. */
    private Relation splitGroupingSets(Aggregate aggregate) {
        List<Relation> inputs = new ArrayList<>();
        for (List<Integer> set : aggregate.groupingSets()) {
            List<Assignment> keys =
                    set.stream().distinct().map(aggregate.keys()::get).toList();
            Map<Column, Expression> constants = new HashMap<>();
            aggregate.keys().stream()
                    .filter(key -> !keys.contains(key))
                    .map(Assignment::output)
                    .forEach(key -> constants.put(key, ExpressionFactory.nullOf(key.type())));
            List<AggregateCall> calls = new ArrayList<>();
            for (AggregateCall call : aggregate.calls()) {
                if (isGrouping(call)) {
                    long mask = 0;
                    for (Expression key : call.arguments()) {
                        mask = 2 * mask + (constants.containsKey((Column) key) ? 1 : 0);
                    }
                    constants.put(
                            call.output(),
                            new Expression.Literal(
                                    Long.toString(mask), call.output().type()));
                } else {
                    calls.add(call);
                }
            }
            inputs.add(new Project(
                    decompose(Relations.createAggregate(aggregate.input(), keys, calls)),
                    aggregate.getOutput().stream()
                            .map(column -> new Assignment(
                                    allocator.createColumn(column.type()), constants.getOrDefault(column, column)))
                            .toList()));
        }
        return Relations.createUnionAll(inputs, aggregate.getOutput(), allocator);
    }

    private static boolean isGrouping(AggregateCall call) {
        return call.name().equals("grouping");
    }
}
