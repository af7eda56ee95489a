package dev.carpool.sql.rewrite;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Recursive;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.SetKind;
import dev.carpool.sql.plan.Relation.SetOperation;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.plan.Relation.Values;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.plan.Relation.With;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generic traversal and construction of relations. */
public final class Relations {
    private static final Set<String> DETERMINISTIC_AGGREGATES =
            Set.of("count", "min", "max", "bool_and", "bool_or", "grouping");

    private Relations() {}

    public static List<Relation> getInputs(Relation relation) {
        return switch (relation) {
            case Scan _, Values _, TableFunction _ -> List.of();
            case Filter filter -> List.of(filter.input());
            case Project project -> List.of(project.input());
            case Join join -> List.of(join.left(), join.right());
            case Apply apply -> List.of(apply.input(), apply.subquery());
            case Aggregate aggregate -> List.of(aggregate.input());
            case Window window -> List.of(window.input());
            case SetOperation operation -> List.of(operation.left(), operation.right());
            case Sort sort -> List.of(sort.input());
            case Recursive recursive -> List.of(recursive.seed(), recursive.step());
            case With with -> List.of(with.definition(), with.body());
        };
    }

    public static Relation mapInputs(Relation relation, UnaryOperator<Relation> mapper) {
        return switch (relation) {
            case Scan _, Values _, TableFunction _ -> relation;
            case Filter filter -> new Filter(mapper.apply(filter.input()), filter.predicate());
            case Project project -> new Project(mapper.apply(project.input()), project.assignments());
            case Join join ->
                new Join(
                        join.kind(),
                        mapper.apply(join.left()),
                        mapper.apply(join.right()),
                        join.condition(),
                        join.isLateral());
            case Apply apply ->
                new Apply(
                        mapper.apply(apply.input()),
                        apply.kind(),
                        mapper.apply(apply.subquery()),
                        apply.comparison(),
                        apply.output());
            case Aggregate aggregate ->
                new Aggregate(
                        mapper.apply(aggregate.input()), aggregate.keys(), aggregate.groupingSets(), aggregate.calls());
            case Window window -> new Window(mapper.apply(window.input()), window.calls());
            case SetOperation operation ->
                new SetOperation(
                        operation.kind(),
                        operation.isAll(),
                        mapper.apply(operation.left()),
                        mapper.apply(operation.right()),
                        operation.output());
            case Sort sort -> new Sort(mapper.apply(sort.input()), sort.keys(), sort.limit(), sort.offset());
            case Recursive recursive ->
                new Recursive(
                        recursive.name(),
                        recursive.isAll(),
                        mapper.apply(recursive.seed()),
                        mapper.apply(recursive.step()),
                        recursive.output());
            case With with -> new With(with.name(), mapper.apply(with.definition()), mapper.apply(with.body()));
        };
    }

    /** Returns the expressions of this operator, without those of its inputs. */
    public static Stream<Expression> streamExpressions(Relation relation) {
        return switch (relation) {
            case Scan _, SetOperation _, Recursive _, With _ -> Stream.empty();
            case Filter filter -> Stream.of(filter.predicate());
            case Project project -> getValues(project.assignments()).stream();
            case Join join -> Stream.of(join.condition());
            case Apply apply -> Stream.ofNullable(apply.comparison());
            case Aggregate aggregate ->
                Stream.concat(
                        getValues(aggregate.keys()).stream(),
                        aggregate.calls().stream().flatMap(Relations::streamOperands));
            case Window window -> window.calls().stream().flatMap(call -> call.operands().stream());
            case Sort sort -> sort.keys().stream().map(SortKey::value);
            case Values values -> values.rows().stream().flatMap(List::stream);
            case TableFunction function -> function.lists().stream();
        };
    }

    public static Stream<Expression> streamOperands(AggregateCall call) {
        return Stream.of(
                        call.arguments().stream(),
                        Stream.ofNullable(call.filter()),
                        call.orderBy().stream().map(SortKey::value))
                .flatMap(Function.identity());
    }

    public static AggregateCall mapOperands(AggregateCall call, UnaryOperator<Expression> mapper) {
        Expression filter = call.filter();
        return new AggregateCall(
                call.output(),
                call.name(),
                Lists.map(call.arguments(), mapper),
                call.isDistinct(),
                filter == null ? null : mapper.apply(filter),
                mapSortKeys(call.orderBy(), mapper));
    }

    public static List<SortKey> mapSortKeys(List<SortKey> keys, UnaryOperator<Expression> mapper) {
        return Lists.map(keys, key -> new SortKey(mapper.apply(key.value()), key.isDescending(), key.isNullsFirst()));
    }

    /** Returns the operator and all operators below it. */
    public static Stream<Relation> streamNodes(Relation relation) {
        List<Relation> nodes = new ArrayList<>();
        collectNodes(relation, nodes);
        return nodes.stream();
    }

    private static void collectNodes(Relation relation, List<Relation> nodes) {
        nodes.add(relation);
        getInputs(relation).forEach(input -> collectNodes(input, nodes));
    }

    /** Returns the columns of enclosing inputs that the relation refers to. */
    public static Set<Column> getCorrelatedColumns(Relation relation) {
        Set<Column> columns = getColumns(streamExpressions(relation).toList());
        List<Relation> inputs = getInputs(relation);
        if (relation instanceof Aggregate aggregate) {
            // The arguments of grouping() are the aggregate's own keys.
            aggregate.calls().stream()
                    .filter(call -> call.name().equals("grouping"))
                    .forEach(call -> columns.removeAll(getColumns(call.arguments())));
        }
        inputs.forEach(input -> input.getOutput().forEach(columns::remove));
        for (int index = 0; index < inputs.size(); index++) {
            Set<Column> inputColumns = getCorrelatedColumns(inputs.get(index));
            if (index > 0 && (relation instanceof Apply || (relation instanceof Join join && join.isLateral()))) {
                inputs.getFirst().getOutput().forEach(inputColumns::remove);
            }
            columns.addAll(inputColumns);
        }
        return columns;
    }

    public static Set<Column> getColumns(Collection<? extends Expression> expressions) {
        Set<Column> columns = new LinkedHashSet<>();
        collectColumns(expressions, columns);
        return columns;
    }

    private static void collectColumns(Collection<? extends Expression> expressions, Set<Column> columns) {
        for (Expression expression : expressions) {
            if (expression instanceof Column column) {
                columns.add(column);
            } else {
                collectColumns(expression.getChildren(), columns);
            }
        }
    }

    public static Set<Column> getOutputSet(Relation relation) {
        return new LinkedHashSet<>(relation.getOutput());
    }

    public static boolean readsSiteTable(Relation relation, Catalog catalog) {
        return relation instanceof Scan scan
                ? catalog.findTable(scan.name())
                        .filter(table -> !table.isReference())
                        .isPresent()
                : Lists.anyMatch(getInputs(relation), input -> readsSiteTable(input, catalog));
    }

    /** Returns the output that exposes a stored column. */
    public static Optional<Column> findScanColumn(Scan scan, @Nullable String storedName) {
        for (ScanColumn column : scan.columns()) {
            if (column.storedName().equals(storedName)) {
                return Optional.of(column.output());
            }
        }
        return Optional.empty();
    }

    /** Returns relation with replacement instead of each operator that equals node. */
    public static Relation replaceNode(Relation relation, Relation node, Relation replacement) {
        return relation.equals(node)
                ? replacement
                : mapInputs(relation, input -> replaceNode(input, node, replacement));
    }

    public static List<Expression> getValues(List<Assignment> assignments) {
        return Lists.map(assignments, Assignment::value);
    }

    /** Assigns to each output the value at the same index. */
    public static List<Assignment> toAssignments(List<Column> outputs, List<? extends Expression> values) {
        return IntStream.range(0, outputs.size())
                .mapToObj(index -> new Assignment(outputs.get(index), values.get(index)))
                .toList();
    }

    /** Returns assignments that pass the columns through. */
    public static List<Assignment> toIdentity(Collection<Column> columns) {
        return Lists.map(columns, column -> new Assignment(column, column));
    }

    public static Relation createFilter(Relation input, List<Expression> conjuncts) {
        if (Predicates.isContradiction(conjuncts)) {
            return createEmpty(input.getOutput());
        }
        return conjuncts.isEmpty() ? input : new Filter(input, ExpressionFactory.and(conjuncts));
    }

    /** Returns a Project, merged with one directly below it, or input itself if nothing changes. */
    public static Relation createProject(Relation input, List<Assignment> assignments) {
        if (input instanceof Project inner) {
            return createProject(
                    inner.input(), Substitution.of(inner.assignments()).applyToValues(assignments));
        }
        boolean isIdentity =
                Lists.allMatch(assignments, assignment -> assignment.value().equals(assignment.output()))
                        && getValues(assignments).equals(input.getOutput());
        return isIdentity ? input : new Project(input, assignments);
    }

    /** Returns input with additional columns. */
    public static Relation addColumns(Relation input, List<Assignment> assignments) {
        return createProject(input, Predicates.concat(toIdentity(input.getOutput()), assignments));
    }

    public static Relation createEmpty(List<Column> output) {
        return new Values(List.of(), output);
    }

    public static boolean isEmpty(Relation relation) {
        return relation instanceof Values values && values.rows().isEmpty();
    }

    /** Returns the UNION ALL of inputs that have the output's types by position. */
    public static Relation createUnionAll(List<Relation> inputs, List<Column> output, ColumnAllocator allocator) {
        return createSetOperation(SetKind.UNION, true, inputs, output, allocator::createColumn);
    }

    /** Returns a set operation between the two halves of inputs, each of which is a balanced tree of UNION ALL. */
    public static Relation createSetOperation(
            SetKind kind,
            boolean isAll,
            List<Relation> inputs,
            List<Column> output,
            Function<SqlType, Column> columnFactory) {
        if (inputs.size() == 1) {
            return createProject(
                    inputs.getFirst(), toAssignments(output, inputs.getFirst().getOutput()));
        }
        List<Relation> halves = Stream.of(
                        inputs.subList(0, inputs.size() / 2), inputs.subList(inputs.size() / 2, inputs.size()))
                .map(half -> half.size() == 1
                        ? half.getFirst()
                        : createSetOperation(
                                SetKind.UNION,
                                true,
                                half,
                                Lists.map(output, column -> columnFactory.apply(column.type())),
                                columnFactory))
                .toList();
        return new SetOperation(kind, isAll, halves.getFirst(), halves.getLast(), output);
    }

    /** Returns an aggregate with one grouping set of all keys. */
    public static Aggregate createAggregate(Relation input, List<Assignment> keys, List<AggregateCall> calls) {
        return new Aggregate(
                input, keys, List.of(IntStream.range(0, keys.size()).boxed().toList()), calls);
    }

    /** Returns the keys that belong to every grouping set. */
    public static List<Assignment> getCommonKeys(Aggregate aggregate) {
        return IntStream.range(0, aggregate.keys().size())
                .filter(index -> Lists.allMatch(aggregate.groupingSets(), set -> set.contains(index)))
                .mapToObj(aggregate.keys()::get)
                .toList();
    }

    public static boolean isPlainGroupBy(Aggregate aggregate) {
        return aggregate.groupingSets().size() == 1
                && getCommonKeys(aggregate).size() == aggregate.keys().size();
    }

    public static boolean isLimited(Sort sort) {
        return sort.limit() >= 0 || sort.offset() > 0;
    }

    /** Returns whether all evaluations give the same rows, whatever the order in which they read their inputs. */
    public static boolean isRepeatable(Relation relation) {
        return streamNodes(relation).allMatch(node -> switch (node) {
            case Sort sort -> !isLimited(sort);
            case Window _ -> false;
            case Aggregate aggregate -> Lists.allMatch(aggregate.calls(), Relations::isDeterministic);
            default -> true;
        });
    }

    /** Returns whether the result of the call is independent of the order of its rows. */
    public static boolean isDeterministic(AggregateCall call) {
        return DETERMINISTIC_AGGREGATES.contains(call.name())
                || (call.name().equals("sum") && call.output().type().isExactNumber());
    }

    /** Returns the names of the tables that the relation scans, apart from those that it defines itself. */
    public static Set<String> getScannedNames(Relation relation) {
        Set<String> names = streamNodes(relation)
                .flatMap(node -> node instanceof Scan scan ? Stream.of(scan.name()) : Stream.empty())
                .collect(Collectors.toCollection(HashSet::new));
        streamNodes(relation).forEach(node -> {
            if (node instanceof Recursive recursive) {
                names.remove(recursive.name());
            } else if (node instanceof With with) {
                names.remove(with.name());
            }
        });
        return names;
    }

    /** DuckDB evaluates the operands of a call on the rows that its FILTER rejects too, where they must not fail. */
    public static AggregateCall guardOperands(AggregateCall call) {
        Expression filter = call.filter();
        return filter == null
                ? call
                : mapOperands(
                        call,
                        operand -> !operand.equals(filter) && Expressions.canFail(operand)
                                ? CaseBranch.createGuard(filter, operand)
                                : operand);
    }

    /** Returns the operator with its own expressions replaced. The lists of a table function keep their top call. */
    public static Relation mapExpressions(Relation relation, UnaryOperator<Expression> mapper) {
        Function<List<Assignment>, List<Assignment>> mapValues = assignments -> Lists.map(
                assignments, assignment -> new Assignment(assignment.output(), mapper.apply(assignment.value())));
        return switch (relation) {
            case Scan _, SetOperation _, Recursive _, With _ -> relation;
            case Filter(Relation input, Expression predicate) -> new Filter(input, mapper.apply(predicate));
            case Project(Relation input, List<Assignment> assignments) ->
                new Project(input, mapValues.apply(assignments));
            case Join join ->
                new Join(join.kind(), join.left(), join.right(), mapper.apply(join.condition()), join.isLateral());
            case Apply apply ->
                new Apply(
                        apply.input(),
                        apply.kind(),
                        apply.subquery(),
                        apply.comparison() == null ? null : mapper.apply(apply.comparison()),
                        apply.output());
            case Aggregate aggregate ->
                new Aggregate(
                        aggregate.input(),
                        mapValues.apply(aggregate.keys()),
                        aggregate.groupingSets(),
                        Lists.map(aggregate.calls(), call -> mapOperands(call, mapper)));
            case Window window ->
                new Window(
                        window.input(),
                        Lists.map(
                                window.calls(),
                                call -> new WindowCall(
                                        call.output(), call.template(), Lists.map(call.operands(), mapper))));
            case Sort sort -> new Sort(sort.input(), mapSortKeys(sort.keys(), mapper), sort.limit(), sort.offset());
            case Values values -> new Values(Lists.map(values.rows(), row -> Lists.map(row, mapper)), values.output());
            case TableFunction function ->
                new TableFunction(
                        Lists.map(function.lists(), list -> list.mapChildren(mapper)),
                        function.streamTemplate(),
                        function.output());
        };
    }

    /** Returns whether the top operators alone rule out a second row. */
    public static boolean hasAtMostOneRow(Relation relation) {
        return switch (relation) {
            case Project _, Filter _, Apply _, Window _ ->
                hasAtMostOneRow(getInputs(relation).getFirst());
            case Aggregate aggregate -> aggregate.groupingSets().equals(List.of(List.of()));
            case Sort sort -> sort.limit() == 1;
            case Values values -> values.rows().size() < 2;
            default -> false;
        };
    }
}
