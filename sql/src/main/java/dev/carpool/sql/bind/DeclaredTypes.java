package dev.carpool.sql.bind;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.value.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The binder derives a precision and scale for every numeric expression. PostgreSQL keeps only those of a column or a cast, also through a conditional or a subquery. */
final class DeclaredTypes {
    private final Relation root;
    private final BindingSession session;
    private final Map<Expression, List<? extends Expression>> sourcesByColumn = new HashMap<>();

    DeclaredTypes(Relation root, BindingSession session) {
        this.root = root;
        this.session = session;
        Relations.streamNodes(root).forEach(this::addSources);
    }

    List<ResultColumn> getColumns(List<ResultColumn> columns) {
        List<Column> output = root.getOutput();
        return IntStream.range(0, columns.size())
                .mapToObj(index -> {
                    ResultColumn column = columns.get(index);
                    return column.type().isString() || (column.type().isExactNumber() && isDeclared(output.get(index)))
                            ? column
                            : new ResultColumn(column.name(), Types.removeModifiers(column.type()));
                })
                .toList();
    }

    private void addSources(Relation relation) {
        switch (relation) {
            case Relation.Project project -> addAssignments(project.assignments());
            case Relation.Aggregate aggregate -> addAssignments(aggregate.keys());
            case Relation.SetOperation operation -> {
                for (int index = 0; index < operation.output().size(); index++) {
                    sourcesByColumn.put(
                            operation.output().get(index),
                            List.of(
                                    operation.left().getOutput().get(index),
                                    operation.right().getOutput().get(index)));
                }
            }
            default -> {}
        }
    }

    private void addAssignments(List<Relation.Assignment> assignments) {
        assignments.stream()
                .filter(assignment -> !assignment.output().equals(assignment.value()))
                .forEach(assignment -> sourcesByColumn.put(assignment.output(), List.of(assignment.value())));
    }

    private boolean isDeclared(Expression value) {
        List<? extends Expression> sources = session.findScaleSources(value).orElse(sourcesByColumn.get(value));
        return session.findScaleDeclaration(value)
                .orElseGet(() -> sources != null
                        && sources.stream()
                                .allMatch(source -> source.type().equals(value.type()) && isDeclared(source)));
    }
}
