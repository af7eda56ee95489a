package dev.carpool.sql.rewrite;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.rewrite.Predicates.Equality;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Transfers predicates over equalities, and bounds over inequalities. A filter on a reference table transfers as lookups by its key, so {@code sites
 * t LEFT JOIN sales s USING (site_id) WHERE t.region = 'North'} reads the northern sites only.
 */
final class PredicateInference {
    private final Catalog catalog;

    PredicateInference(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns new conjuncts that hold for each row of target that satisfies condition with some row of source. */
    List<Expression> infer(Relation target, Relation source, List<Expression> condition) {
        Set<Column> targetColumns = Relations.getOutputSet(target);
        List<Expression> known = findKnownConjuncts(source);
        Set<Expression> inferred = new LinkedHashSet<>();
        for (Equality equality : Predicates.findEqualities(condition)) {
            if (equality.left() instanceof Column column
                    && column.type().equals(equality.right().type())
                    && Predicates.hasExactEquality(column.type())
                    && Predicates.isSafeOver(equality.right(), targetColumns)) {
                List<Expression> conjuncts = Predicates.findImplied(known, term -> isTransferable(term, column));
                inferred.addAll(
                        Substitution.of(Map.of(column, equality.right())).applyAll(conjuncts));
            }
        }
        for (Expression conjunct : condition) {
            inferred.addAll(inferBounds(conjunct, known, targetColumns));
        }
        return inferred.isEmpty() ? List.of() : Predicates.subtract(inferred, findKnownConjuncts(target));
    }

    /** From {@code target >= source} and the known {@code source >= literal}, infers {@code target >= literal}. */
    private static List<Expression> inferBounds(
            Expression conjunct, List<Expression> known, Set<Column> targetColumns) {
        int direction = getDirection(conjunct);
        List<Expression> bounds = new ArrayList<>();
        for (int index = 0; index < 2 && direction != 0; index++) {
            Expression target = conjunct.getChildren().get(index);
            Expression source = conjunct.getChildren().get(1 - index);
            int targetDirection = index == 0 ? direction : -direction;
            if (target instanceof Column column
                    && targetColumns.contains(column)
                    && source.type().equals(target.type())) {
                known.stream()
                        .filter(bound -> getDirection(bound) == targetDirection || bound.isCall("="))
                        .filter(bound -> bound.getChildren().getFirst().equals(source)
                                && bound.getChildren().getLast() instanceof Expression.Literal)
                        .forEach(bound -> bounds.add(ExpressionFactory.compare(
                                targetDirection > 0 ? ">=" : "<=",
                                target,
                                bound.getChildren().getLast())));
            }
        }
        return bounds;
    }

    /** Returns 1 for {@code >} and {@code >=}, -1 for {@code <} and {@code <=}, and 0 for any other expression. */
    private static int getDirection(Expression predicate) {
        return switch (predicate instanceof Expression.Call call ? call.name() : "") {
            case ">", ">=" -> 1;
            case "<", "<=" -> -1;
            default -> 0;
        };
    }

    private boolean isTransferable(Expression term, Column column) {
        return Predicates.dependsOnlyOn(term, column, catalog) && !term.equals(ExpressionFactory.isNotNull(column));
    }

    /** Returns conjuncts that are true on every row. They can refer to columns that are not in the output. */
    private List<Expression> findKnownConjuncts(Relation relation) {
        return switch (relation) {
            case Filter filter -> {
                List<Expression> conjuncts = Predicates.splitConjuncts(filter.predicate());
                yield Predicates.concat(
                        conjuncts,
                        filter.input() instanceof Scan scan
                                ? expressByKey(scan, conjuncts)
                                : findKnownConjuncts(filter.input()));
            }
            case Project project -> renameKnownConjuncts(project.input(), project.assignments());
            case Aggregate aggregate ->
                aggregate.groupingSets().contains(List.of())
                        ? List.of()
                        : renameKnownConjuncts(aggregate.input(), Relations.getCommonKeys(aggregate));
            case Join join ->
                switch (join.kind()) {
                    case INNER -> Predicates.concat(findKnownConjuncts(join.left()), findKnownConjuncts(join.right()));
                    case LEFT -> findKnownConjuncts(join.left());
                    case FULL -> List.of();
                };
            case Apply _, Window _, Sort _ ->
                findKnownConjuncts(Relations.getInputs(relation).getFirst());
            default -> List.of();
        };
    }

    private List<Expression> renameKnownConjuncts(Relation input, List<Assignment> assignments) {
        List<Expression> known = findKnownConjuncts(input);
        List<Expression> renamed = new ArrayList<>();
        for (Assignment assignment : assignments) {
            if (!known.isEmpty() && assignment.value() instanceof Column column) {
                renamed.addAll(Substitution.of(Map.of(column, assignment.output()))
                        .applyAll(Predicates.findImplied(known, term -> isTransferable(term, column))));
            }
        }
        return renamed;
    }

    /** Restates conjuncts over a reference table as conjuncts over its single-column key. */
    private List<Expression> expressByKey(Scan scan, List<Expression> conjuncts) {
        Optional<TableSchema> table = catalog.findTable(scan.name())
                .filter(schema -> schema.isReference() && schema.primaryKey().size() == 1);
        Optional<Column> key = table.flatMap(
                schema -> Relations.findScanColumn(scan, schema.primaryKey().getFirst()));
        if (key.isEmpty() || Lists.allMatch(conjuncts, conjunct -> Predicates.usesOnly(conjunct, List.of(key.get())))) {
            return List.of();
        }
        LookupTable lookups = new LookupTable(table.orElseThrow(), scan, List.of(key.get()));
        return Predicates.concat(
                List.of(lookups.getExistence()), lookups.getSubstitution(true).applyAll(conjuncts));
    }
}
