package dev.carpool.sql;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.rewrite.Relations;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the columns that show a property of an answer's snapshot: those computed from a function such as
 * {@code snapshot_time()}, and from no table data. A total that is filtered by that function does not show it.
 */
final class SnapshotColumns {

    private static final Set<String> VALUE_PRESERVING_AGGREGATES = Set.of("min", "max");

    private final Set<Column> columns = new HashSet<>();

    private final Set<String> functionNames;

    private SnapshotColumns(Set<String> functionNames) {
        this.functionNames = functionNames;
    }

    static boolean selectsSnapshot(Relation root) {
        return isAnySelected(root, Set.of("snapshot_version", "snapshot_time"));
    }

    static boolean selectsExcludedSites(Relation root) {
        return isAnySelected(root, Set.of("excluded_sites"));
    }

    private static boolean isAnySelected(Relation root, Set<String> functionNames) {
        SnapshotColumns finder = new SnapshotColumns(functionNames);
        finder.visitRelation(root);
        return root.getOutput().stream().anyMatch(finder.columns::contains);
    }

    private void visitRelation(Relation relation) {
        Relations.getInputs(relation).forEach(this::visitRelation);
        switch (relation) {
            case Relation.Project project ->
                project.assignments().forEach(item -> visitValue(item.output(), item.value()));
            case Relation.Aggregate aggregate -> {
                aggregate.keys().forEach(key -> visitValue(key.output(), key.value()));
                aggregate.calls().stream()
                        .filter(call -> VALUE_PRESERVING_AGGREGATES.contains(call.name()))
                        .forEach(call ->
                                visitValue(call.output(), call.arguments().getFirst()));
            }
            case Relation.Apply apply
            when apply.kind() == Relation.ApplyKind.SCALAR ->
                visitValue(apply.output(), apply.subquery().getOutput().getFirst());
            case Relation.SetOperation operation -> {
                for (int index = 0; index < operation.output().size(); index++) {
                    if (columns.contains(operation.right().getOutput().get(index))) {
                        visitValue(
                                operation.output().get(index),
                                operation.left().getOutput().get(index));
                    }
                }
            }
            default -> {}
        }
    }

    private void visitValue(Column output, Expression value) {
        List<Column> inputs = Expressions.streamColumns(value).toList();
        boolean callsFunction = value.streamNodes()
                .anyMatch(node -> node instanceof Expression.Call call && functionNames.contains(call.name()));
        if (columns.containsAll(inputs) && (callsFunction || !inputs.isEmpty())) {
            columns.add(output);
        }
    }
}
