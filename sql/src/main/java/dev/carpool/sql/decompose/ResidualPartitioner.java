package dev.carpool.sql.decompose;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.KeyValues;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.core.query.PartitionedResidual.Operator;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Recursive;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.SetKind;
import dev.carpool.sql.plan.Relation.SetOperation;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.With;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.ColumnPruner;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.rewrite.Substitution;
import dev.carpool.sql.write.RelationWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits the aggregates and limits of a residual into a partial operator on each hash partition and a final one, where
 * their input is a distinct count, a join or a grouping that the hubs cannot reduce on their own sites.
 */
public final class ResidualPartitioner {
    private static final Set<String> IDEMPOTENT_CALLS = Set.of("min", "max", "bool_and", "bool_or");

    /** Each join tries its keys on its inputs, so the search is exponential in the depth of the plan. */
    private static final int MAX_VISIT_COUNT = 5_000;

    private final Catalog catalog;
    private final ColumnAllocator allocator;
    private final List<Fragment> fragments;
    private final List<String> fragmentNames;
    private final List<PercentileInput> percentileInputs;
    private final List<PartitionedResidual.Step> steps = new ArrayList<>();
    private int visitCount;

    public ResidualPartitioner(Decomposer decomposer) {
        catalog = decomposer.getCatalog();
        allocator = decomposer.getAllocator();
        fragments = decomposer.getFragments();
        percentileInputs = decomposer.getPercentileInputs();
        fragmentNames = IntStream.range(0, fragments.size())
                .mapToObj(CompiledQuery::getFragmentName)
                .toList();
    }

    /** Returns null if no operator gains from partitions. {@code toSql} renders a relation as the residual. */
    public @Nullable PartitionedResidual partitionResidual(Relation residual, Function<Relation, String> toSql) {
        Relation result = splitOperators(residual);
        return steps.isEmpty()
                ? null
                : new PartitionedResidual(
                        List.copyOf(steps),
                        toSql.apply(result),
                        streamFragmentScans(result)
                                .map(scan -> fragmentNames.indexOf(scan.name()))
                                .distinct()
                                .toList());
    }

    private Relation splitOperators(Relation relation) {
        Optional<Relation> split = switch (relation) {
            case Aggregate aggregate -> splitAggregate(aggregate);
            case Sort sort -> splitLimit(sort);
            case Scan scan -> selectRanks(scan);
            case Recursive _, With _ -> Optional.of(relation);
            default -> Optional.empty();
        };
        return split.orElseGet(() -> Relations.mapInputs(relation, this::splitOperators));
    }

    private Optional<Relation> splitLimit(Sort sort) {
        long rowCount = sort.limit() + sort.offset();
        if (sort.limit() < 0 || rowCount < 0 || isDistinctCountOfFewGroups(sort.input())) {
            return Optional.empty();
        }
        return findKeys(sort.input(), List.of(), false)
                .flatMap(keys -> addStep(new Sort(sort.input(), sort.keys(), rowCount, 0), keys, new Operator.Sql()))
                .map(rows -> new Sort(rows, sort.keys(), sort.limit(), sort.offset()));
    }

    /** The merge hub can rank such groups itself, so they need not be partitioned by their keys, which is slower. */
    private boolean isDistinctCountOfFewGroups(Relation relation) {
        if (relation instanceof Project || relation instanceof Filter) {
            return isDistinctCountOfFewGroups(Relations.getInputs(relation).getFirst());
        }
        return relation instanceof Aggregate aggregate
                && isSplittable(aggregate)
                && new DistinctCountPushdown(allocator, this::getFragmentKeys).hasFewGroups(aggregate);
    }

    private static boolean isSplittable(Aggregate aggregate) {
        return Relations.isPlainGroupBy(aggregate)
                && aggregate.calls().stream().allMatch(ResidualPartitioner::isMergeable);
    }

    private Optional<Relation> splitAggregate(Aggregate aggregate) {
        if (!isSplittable(aggregate)) {
            return Optional.empty();
        }
        int stepCount = steps.size();
        return new DistinctCountPushdown(allocator, this::getFragmentKeys)
                .rewriteAggregate(aggregate, this::addDistinctCountStep)
                .or(() -> {
                    // The steps of earlier counts are unused if a later one has none.
                    steps.subList(stepCount, steps.size()).clear();
                    return splitCalls(aggregate);
                });
    }

    private Optional<Relation> selectRanks(Scan scan) {
        return percentileInputs.stream()
                .filter(input -> input.scan().equals(scan))
                .findFirst()
                .flatMap(input -> input.findValueColumn(getFragmentKeys(scan))
                        .flatMap(value -> addStep(
                                scan,
                                Map.of(scan, List.of(scan.getOutput().indexOf(value))),
                                new Operator.RankSelection(input.fractions()))));
    }

    private Map<Column, Expression> getFragmentKeys(Scan scan) {
        Map<Column, Expression> keys = new LinkedHashMap<>();
        if (fragmentNames.contains(scan.name())) {
            AggregateDefinition definition =
                    fragments.get(fragmentNames.indexOf(scan.name())).definition();
            for (int index = 0; index < definition.keys().size(); index++) {
                Expression key = definition.keys().get(index);
                Relations.findScanColumn(
                                scan,
                                AggregateRows.getKeyColumn(definition, index).name())
                        .ifPresent(column -> keys.put(column, key));
            }
        }
        return keys;
    }

    private Optional<Relation> addDistinctCountStep(Aggregate count) {
        return findKeys(count.input(), count.calls().getFirst().arguments(), true)
                .flatMap(keys -> addStep(count, keys, new Operator.DistinctCount()));
    }

    private Optional<Relation> splitCalls(Aggregate aggregate) {
        // Distinct counts add across partitions of their argument.
        List<List<Expression>> requirements = aggregate.calls().stream()
                .filter(call -> call.isDistinct() && !IDEMPOTENT_CALLS.contains(call.name()))
                .map(AggregateCall::arguments)
                .toList();
        Optional<Map<Scan, List<Integer>>> keys =
                requirements.isEmpty() ? findKeys(aggregate.input(), List.of(), false) : Optional.of(Map.of());
        for (List<Expression> arguments : requirements) {
            keys = mergeKeys(keys, findKeys(aggregate.input(), arguments, true));
        }
        Map<Column, Column> partials = new LinkedHashMap<>();
        aggregate.getOutput().forEach(column -> partials.put(column, allocator.createColumn(column.type())));
        Substitution toPartial = Substitution.of(partials);
        Relation partial = new Project(
                aggregate,
                partials.entrySet().stream()
                        .map(entry -> new Assignment(entry.getValue(), entry.getKey()))
                        .toList());
        return keys.flatMap(found -> addStep(partial, found, new Operator.Sql()))
                .map(rows -> Relations.createAggregate(
                        rows,
                        aggregate.keys().stream()
                                .map(key -> new Assignment(key.output(), toPartial.apply(key.output())))
                                .toList(),
                        aggregate.calls().stream()
                                .map(call -> new AggregateCall(
                                        call.output(),
                                        IDEMPOTENT_CALLS.contains(call.name()) ? call.name() : "sum",
                                        List.of(toPartial.apply(call.output())),
                                        false,
                                        null,
                                        List.of()))
                                .toList()));
    }

    private static boolean isMergeable(AggregateCall call) {
        return Relations.isDeterministic(call)
                && !call.name().equals("grouping")
                && call.arguments().size() <= 1;
    }

    /** Returns a scan of the step's results, unless the step needs no exchange of aggregate rows or cannot run by itself. */
    private Optional<Relation> addStep(Relation partial, Map<Scan, List<Integer>> keys, Operator operator) {
        List<Column> output = partial.getOutput().stream().distinct().toList();
        if (keys.values().stream().allMatch(List::isEmpty)
                || output.isEmpty()
                || !output.stream().allMatch(column -> Predicates.hasExactEquality(column.type()))
                || !Relations.getCorrelatedColumns(partial).isEmpty()) {
            return Optional.empty();
        }
        List<Scan> scans = streamFragmentScans(partial).distinct().toList();
        List<Column> columns = IntStream.range(0, output.size())
                .mapToObj(index -> new Column("c" + index, output.get(index).type()))
                .toList();
        String name = CompiledQuery.getFragmentName(fragments.size() + steps.size());
        Relation pruned = ColumnPruner.pruneTo(renameScans(partial, scans), output);
        String sql = new RelationWriter(catalog).toQuerySql(pruned, List.copyOf(output), List.of());
        if (CompiledQuery.isVolatile(sql)) {
            return Optional.empty();
        }
        List<PartitionedResidual.Input> inputs = new ArrayList<>();
        for (Scan scan : scans) {
            String inputName = CompiledQuery.getFragmentName(inputs.size());
            List<Integer> readIndexes = Relations.streamNodes(pruned)
                    .flatMap(node -> node instanceof Scan read && read.name().equals(inputName)
                            ? read.columns().stream()
                            : Stream.empty())
                    .map(column -> getStoredIndex(scan, column))
                    .distinct()
                    .sorted()
                    .toList();
            inputs.add(new PartitionedResidual.Input(
                    fragmentNames.indexOf(scan.name()),
                    Objects.requireNonNull(keys.get(scan)),
                    readIndexes,
                    requiresRows(partial, scan)));
        }
        steps.add(new PartitionedResidual.Step(
                inputs,
                sql,
                columns,
                operator instanceof Operator.Sql
                        ? findJoin(pruned, scans, inputs).orElse(operator)
                        : operator));
        return Optional.of(new Scan(
                name,
                IntStream.range(0, output.size())
                        .mapToObj(index -> new ScanColumn(
                                output.get(index), columns.get(index).name()))
                        .toList()));
    }

    /** Matches a step that only joins and aggregates its inputs. {@code step} reads {@code scans} under their new names. */
    private Optional<Operator> findJoin(Relation step, List<Scan> scans, List<PartitionedResidual.Input> inputs) {
        RowPlan.Query query = RowPlanFinder.findQuery(
                step,
                catalog,
                IntStream.range(0, scans.size())
                        .boxed()
                        .collect(Collectors.toMap(
                                CompiledQuery::getFragmentName, index -> getFragmentKeys(scans.get(index)))));
        if (query == null
                || inputs.size() != 2
                || query.plan().streamNodes().noneMatch(RowPlan.Join.class::isInstance)) {
            return Optional.empty();
        }
        return Optional.of(new Operator.Join(
                query,
                IntStream.of(0, 1)
                        .filter(index -> isDeferrable(inputs.get(index), inputs.get(1 - index)))
                        .findFirst()
                        .orElse(-1)));
    }

    /** Keys such as shipment numbers grow with the date, so an input with few dates bounds an input with all of them. */
    private boolean isDeferrable(PartitionedResidual.Input input, PartitionedResidual.Input other) {
        Fragment fragment = fragments.get(input.fragmentIndex());
        AggregateDefinition definition = fragment.definition();
        return other.isRequired()
                && input.fragmentIndex() != other.fragmentIndex()
                && input.keyIndexes().size() == other.keyIndexes().size()
                && hasAllDates(fragment)
                && !hasAllDates(fragments.get(other.fragmentIndex()))
                && definition.source() instanceof Source.Table
                && definition.isAdditive()
                && input.keyIndexes().stream()
                        .anyMatch(
                                index -> KeyValues.canRestrict(definition.keys().get(index)));
    }

    private static boolean hasAllDates(Fragment fragment) {
        return fragment.dates().equals(IntRanges.ALL) && fragment.dateFilter().isEmpty();
    }

    /**
     * Returns whether the rows of other scans have no effect on a step while one scan has none. An aggregate without keys
     * returns a row regardless, but that can only be the step's own, which needs none of them either.
     */
    private static boolean requiresRows(Relation relation, Scan scan) {
        return switch (relation) {
            case Scan other -> other.equals(scan);
            case Filter _, Project _, Aggregate _, Sort _ ->
                requiresRows(Relations.getInputs(relation).getFirst(), scan);
            case Relation.Window window -> isExpansion(window) && requiresRows(window.input(), scan);
            case Relation.Apply apply -> requiresRows(apply.input(), scan);
            case Join join ->
                (join.kind() != JoinKind.FULL && requiresRows(join.left(), scan))
                        || (join.kind() == JoinKind.INNER && requiresRows(join.right(), scan));
            default -> false;
        };
    }

    private static boolean isExpansion(Relation.Window window) {
        return window.calls().stream().allMatch(Relation.WindowCall::isExpansion);
    }

    private static Relation renameScans(Relation relation, List<Scan> scans) {
        return relation instanceof Scan scan && scans.contains(scan)
                ? new Scan(CompiledQuery.getFragmentName(scans.indexOf(scan)), scan.columns())
                : Relations.mapInputs(relation, input -> renameScans(input, scans));
    }

    /**
     * Returns the key columns for each fragment scan, such that the relation is the union of its results on the
     * partitions, and a hash of the values gives the partition of each row.
     *
     * @param values empty if the rows may be in any partition
     * @param ignoresNull whether there is one value, and rows in which it is NULL may be in any partition
     */
    private Optional<Map<Scan, List<Integer>>> findKeys(
            Relation relation, List<Expression> values, boolean ignoresNull) {
        if (++visitCount > MAX_VISIT_COUNT) {
            return Optional.empty();
        }
        return switch (relation) {
            case Scan scan -> findScanKeys(scan, values, ignoresNull);
            // The filter treats NULL as false, so the values in other partitions cannot affect an IN.
            case Filter(Relation.Apply apply, Expression predicate)
            when Predicates.splitConjuncts(predicate).contains(apply.output()) ->
                findSubqueryKeys(
                        apply, Stream.ofNullable(apply.comparison()).toList(), simplifyValues(values, ignoresNull));
            case Relation.Apply apply -> findSubqueryKeys(apply, List.of(), simplifyValues(values, ignoresNull));
            case Filter filter -> findKeys(filter.input(), values, ignoresNull);
            case Project project ->
                findKeys(project.input(), Substitution.of(project.assignments()).applyAll(values), ignoresNull);
            case SetOperation union
            when union.kind() == SetKind.UNION && union.isAll() -> findOperandKeys(union, values, ignoresNull);
            case SetOperation operation -> findSetKeys(operation, simplifyValues(values, ignoresNull));
            case Relation.Window window when isExpansion(window) -> findKeys(window.input(), values, ignoresNull);
            case Relation.Window window -> findWindowKeys(window, simplifyValues(values, ignoresNull));
            case Aggregate aggregate
            when Relations.isPlainGroupBy(aggregate) -> findGroupKeys(aggregate, simplifyValues(values, ignoresNull));
            case Join join when !join.isLateral() -> findJoinKeys(join, simplifyValues(values, ignoresNull));
            default -> Optional.empty();
        };
    }

    private Optional<Map<Scan, List<Integer>>> findOperandKeys(
            SetOperation operation, List<Expression> values, boolean ignoresNull) {
        return Relations.getInputs(operation).stream()
                .map(input -> findKeys(
                        input,
                        Substitution.of(operation.output(), input.getOutput()).applyAll(values),
                        ignoresNull))
                .reduce(Optional.of(Map.of()), ResidualPartitioner::mergeKeys);
    }

    /** An operator that compares the rows of its inputs needs equal rows in one partition, whichever of its columns are the keys. */
    private Optional<Map<Scan, List<Integer>>> findSetKeys(SetOperation operation, List<Expression> values) {
        if (!values.isEmpty()) {
            return operation.output().containsAll(values)
                    ? findOperandKeys(operation, values, false)
                    : Optional.empty();
        }
        List<Expression> keys = operation.output().stream()
                .<Expression>map(column -> column)
                .filter(column ->
                        findOperandKeys(operation, List.of(column), false).isPresent())
                .toList();
        return keys.isEmpty() ? Optional.empty() : findOperandKeys(operation, keys, false);
    }

    /** Removes the conditions around a value whose NULLs do not matter, and a value that is always NULL. */
    private static List<Expression> simplifyValues(List<Expression> values, boolean ignoresNull) {
        return values.stream()
                .map(value -> ignoresNull ? CaseBranch.findOnlyNonNull(value).result() : value)
                .filter(value -> !(ignoresNull && Literals.isNull(value)))
                .map(Casts::removeWidening)
                .toList();
    }

    private Optional<Map<Scan, List<Integer>>> findScanKeys(Scan scan, List<Expression> original, boolean ignoresNull) {
        List<Expression> values = simplifyValues(original, ignoresNull);
        if (!fragmentNames.contains(scan.name())
                || !values.stream()
                        .allMatch(value -> scan.getOutput().contains(value) && KeyQueries.isKeyType(value.type()))) {
            return Optional.empty();
        }
        return Optional.of(Map.of(
                scan,
                values.stream()
                        .map(value -> getStoredIndex(
                                scan, scan.columns().get(scan.getOutput().indexOf(value))))
                        .toList()));
    }

    private int getStoredIndex(Scan scan, ScanColumn column) {
        return AggregateRows.getColumns(
                        fragments.get(fragmentNames.indexOf(scan.name())).definition())
                .stream()
                .map(Column::name)
                .toList()
                .indexOf(column.storedName());
    }

    private Optional<Map<Scan, List<Integer>>> findGroupKeys(Aggregate aggregate, List<Expression> values) {
        List<Column> keyColumns =
                aggregate.keys().stream().map(Assignment::output).toList();
        List<Expression> keys = values.isEmpty()
                ? Relations.getValues(aggregate.keys()).stream()
                        .filter(key -> canPartition(aggregate.input(), key))
                        .toList()
                : Substitution.of(aggregate.keys()).applyAll(values);
        return keys.isEmpty() || !values.stream().allMatch(keyColumns::contains)
                ? Optional.empty()
                : findKeys(aggregate.input(), keys, false);
    }

    /** Matches a window over a table's rows. One over groups is left to the steps of their aggregate, which are faster. */
    private Optional<Map<Scan, List<Integer>>> findWindowKeys(Relation.Window window, List<Expression> values) {
        if (Relations.streamNodes(window).anyMatch(Aggregate.class::isInstance)
                || Relations.streamNodes(window)
                        .noneMatch(node -> node instanceof Relation.Window input && isExpansion(input))) {
            return Optional.empty();
        }
        List<Expression> common = window.calls().getFirst().getPartitionKeys().stream()
                .filter(key -> window.calls().stream()
                                .allMatch(call -> call.getPartitionKeys().contains(key))
                        && canPartition(window.input(), key))
                .toList();
        return common.isEmpty() || !common.containsAll(values)
                ? Optional.empty()
                : findKeys(window.input(), values.isEmpty() ? common : values, false);
    }

    /** Like a left join, a subquery needs each input row in the partition of all the rows that match it. */
    private Optional<Map<Scan, List<Integer>>> findSubqueryKeys(
            Relation.Apply apply, List<Expression> comparisons, List<Expression> values) {
        SelectBlock block = SelectBlock.of(apply.subquery());
        Expression condition = ExpressionFactory.and(
                Predicates.concat(block.conjuncts(), block.getInlining().applyAll(comparisons)));
        return findJoinKeys(new Join(JoinKind.LEFT, apply.input(), block.base(), condition, false), values);
    }

    /** Returns whether every hub computes the same rows from the reference tables, in whichever order it stores them. */
    private static boolean isRepeatable(Relation relation) {
        return Relations.streamNodes(relation).allMatch(node -> switch (node) {
            case Sort _, Relation.Window _ -> false;
            case Aggregate aggregate -> aggregate.calls().stream().allMatch(Relations::isDeterministic);
            default -> true;
        });
    }

    private Optional<Map<Scan, List<Integer>>> findJoinKeys(Join join, List<Expression> values) {
        boolean isFull = join.kind() == JoinKind.FULL;
        if (streamFragmentScans(join.right()).findAny().isEmpty()) {
            return !isFull && isRepeatable(join.right()) ? findKeys(join.left(), values, false) : Optional.empty();
        }
        boolean isInner = join.kind() == JoinKind.INNER;
        if (streamFragmentScans(join.left()).findAny().isEmpty()) {
            return isInner && isRepeatable(join.left()) ? findKeys(join.right(), values, false) : Optional.empty();
        }
        // After a full join, the keys of either input are NULL in some rows of every partition.
        if (isFull && !values.isEmpty()) {
            return Optional.empty();
        }
        List<Predicates.Equality> equalities =
                Predicates.findEqualities(Predicates.splitConjuncts(join.condition())).stream()
                        .filter(equality -> KeyQueries.haveSameKeyType(equality.left(), equality.right())
                                && canPartition(join.left(), equality.left())
                                && canPartition(join.right(), equality.right()))
                        .toList();
        // A correlated column is an alias of a fragment's key.
        Substitution leftInlining = SelectBlock.of(join.left()).getInlining();
        List<Predicates.Equality> used = values.isEmpty()
                ? equalities
                : values.stream()
                        .flatMap(value -> equalities.stream()
                                .filter(equality ->
                                        leftInlining.apply(equality.left()).equals(leftInlining.apply(value))
                                                || (isInner && equality.right().equals(value)))
                                .limit(1))
                        .toList();
        return used.isEmpty() || used.size() < values.size()
                ? Optional.empty()
                : mergeKeys(
                        findKeys(
                                join.left(),
                                used.stream().map(Predicates.Equality::left).toList(),
                                false),
                        findKeys(
                                join.right(),
                                used.stream().map(Predicates.Equality::right).toList(),
                                false));
    }

    private boolean canPartition(Relation relation, Expression value) {
        return value instanceof Column
                && relation.getOutput().contains(value)
                && findKeys(relation, List.of(value), false).isPresent();
    }

    /** Returns keys that satisfy both, if no scan has different ones in each. */
    private static Optional<Map<Scan, List<Integer>>> mergeKeys(
            Optional<Map<Scan, List<Integer>>> first, Optional<Map<Scan, List<Integer>>> second) {
        if (first.isEmpty() || second.isEmpty()) {
            return Optional.empty();
        }
        Map<Scan, List<Integer>> merged = new HashMap<>(first.get());
        for (var entry : second.get().entrySet()) {
            List<Integer> keys = merged.getOrDefault(entry.getKey(), List.of());
            if (keys.isEmpty()) {
                merged.put(entry.getKey(), entry.getValue());
            } else if (!entry.getValue().isEmpty() && !keys.equals(entry.getValue())) {
                return Optional.empty();
            }
        }
        return Optional.of(merged);
    }

    private Stream<Scan> streamFragmentScans(Relation relation) {
        return Relations.streamNodes(relation)
                .flatMap(node -> node instanceof Scan scan && fragmentNames.contains(scan.name())
                        ? Stream.of(scan)
                        : Stream.empty());
    }
}
