package dev.carpool.sql.rewrite;

import dev.carpool.core.Lists;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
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
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.plan.Relation.Values;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.plan.Relation.With;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Removes the columns, aggregate calls, window calls and subqueries that nothing reads. */
public final class ColumnPruner {
    private ColumnPruner() {}

    /** Returns an equivalent relation whose output includes the required columns, and perhaps others. */
    public static Relation prune(Relation relation, Set<Column> required) {
        return switch (relation) {
            case Scan scan ->
                new Scan(scan.name(), Lists.filter(scan.columns(), column -> required.contains(column.output())));
            case Values _, TableFunction _ -> relation;
            case Project project -> {
                List<Assignment> assignments = project.assignments().stream()
                        .filter(assignment -> required.contains(assignment.output()))
                        .distinct()
                        .toList();
                yield Relations.createProject(
                        prune(project.input(), Relations.getColumns(Relations.getValues(assignments))), assignments);
            }
            case Aggregate aggregate ->
                pruneInputs(
                        new Aggregate(
                                aggregate.input(),
                                aggregate.keys(),
                                aggregate.groupingSets(),
                                Lists.filter(aggregate.calls(), call -> required.contains(call.output()))),
                        Set.of());
            case Window window -> {
                List<WindowCall> calls =
                        Lists.filter(window.calls(), call -> call.isExpansion() || required.contains(call.output()));
                yield calls.isEmpty()
                        ? prune(window.input(), required)
                        : pruneInputs(new Window(window.input(), calls), required);
            }
            case Apply apply when !required.contains(apply.output()) -> prune(apply.input(), required);
            case Apply apply -> {
                Set<Column> compared =
                        Relations.getColumns(Relations.streamExpressions(apply).toList());
                Relation subquery = apply.kind() == ApplyKind.SCALAR
                        ? pruneTo(apply.subquery(), apply.subquery().getOutput())
                        : pruneExactly(apply.subquery(), compared);
                Set<Column> inputRequired = union(union(required, compared), Relations.getCorrelatedColumns(subquery));
                yield new Apply(
                        prune(apply.input(), inputRequired),
                        apply.kind(),
                        subquery,
                        apply.comparison(),
                        apply.output());
            }
            case Join join
            when join.isLateral() -> pruneInputs(join, union(required, Relations.getCorrelatedColumns(join.right())));
            case SetOperation operation
            when operation.kind() == SetKind.UNION && operation.isAll() -> {
                List<Integer> indexes = IntStream.range(0, operation.output().size())
                        .filter(index -> required.contains(operation.output().get(index)))
                        .boxed()
                        .toList();
                yield new SetOperation(
                        SetKind.UNION,
                        true,
                        pruneTo(operation.left(), select(operation.left().getOutput(), indexes)),
                        pruneTo(operation.right(), select(operation.right().getOutput(), indexes)),
                        select(operation.output(), indexes));
            }
            case With with -> {
                Relation body = pruneExactly(with.body(), required);
                Set<String> storedNames = Relations.streamNodes(body)
                        .flatMap(
                                node -> node instanceof Scan scan && scan.name().equals(with.name())
                                        ? scan.columns().stream().map(ScanColumn::storedName)
                                        : Stream.empty())
                        .collect(Collectors.toSet());
                List<Column> columns =
                        Lists.filter(with.definition().getOutput(), column -> storedNames.contains(column.name()));
                yield new With(with.name(), pruneTo(with.definition(), columns), body);
            }
            case SetOperation _, Recursive _ ->
                Relations.mapInputs(relation, input -> pruneTo(input, input.getOutput()));
            case Filter _, Join _, Sort _ -> pruneInputs(relation, required);
        };
    }

    /** Returns an equivalent relation with exactly the given output. */
    public static Relation pruneTo(Relation relation, List<Column> output) {
        return Relations.createProject(prune(relation, Set.copyOf(output)), Relations.toIdentity(output));
    }

    /** Also drops the columns that only a filter reads, which would otherwise become keys of a fragment. */
    private static Relation pruneExactly(Relation relation, Set<Column> required) {
        return pruneTo(
                relation,
                relation.getOutput().stream()
                        .filter(required::contains)
                        .distinct()
                        .toList());
    }

    private static Relation pruneInputs(Relation relation, Set<Column> required) {
        Set<Column> inputRequired = union(
                required,
                Relations.getColumns(Relations.streamExpressions(relation).toList()));
        return Relations.mapInputs(
                relation,
                input -> relation instanceof Filter || relation instanceof Join
                        ? prune(input, inputRequired)
                        : pruneExactly(input, inputRequired));
    }

    private static List<Column> select(List<Column> columns, List<Integer> indexes) {
        return Lists.map(indexes, columns::get);
    }

    private static Set<Column> union(Set<Column> first, Set<Column> second) {
        return new HashSet<>(Predicates.concat(first, second));
    }
}
