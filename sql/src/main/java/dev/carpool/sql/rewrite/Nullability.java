package dev.carpool.sql.rewrite;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Recursive;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.SetOperation;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.plan.Relation.Values;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.With;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which expressions can be NULL on the rows of one relation.
 *
 * @param conjuncts predicates that are true on every row
 */
public record Nullability(Catalog catalog, Set<Column> nonNullColumns, List<Expression> conjuncts) {
    public static Nullability of(Relation relation, Catalog catalog) {
        if (relation instanceof Filter filter) {
            return of(filter.input(), catalog).assume(Predicates.splitConjuncts(filter.predicate()));
        }
        return new Nullability(catalog, findNonNullColumns(relation, catalog).collect(Collectors.toSet()), List.of());
    }

    /** Returns the analysis of the rows that also pass additionalConjuncts. */
    public Nullability assume(List<Expression> additionalConjuncts) {
        return new Nullability(catalog, nonNullColumns, Predicates.concat(conjuncts, additionalConjuncts));
    }

    public boolean isNeverNull(Expression value) {
        return toNotNullConjuncts(value).isEmpty();
    }

    /** Simplifies {@code NOT (c IS TRUE)}, which selects the later branches of a CASE, if c is never NULL. */
    public Expression removeTruthTest(Expression conjunct) {
        if (conjunct.isCall("not") && conjunct.getChildren().getFirst().isCall(Predicates.IS_TRUE)) {
            Expression condition =
                    conjunct.getChildren().getFirst().getChildren().getFirst();
            return isNeverNull(condition) ? ExpressionFactory.not(condition) : conjunct;
        }
        return conjunct;
    }

    /** Returns conjuncts equivalent to {@code value IS NOT NULL}, reduced to the leaves that can be NULL. */
    public List<Expression> toNotNullConjuncts(Expression value) {
        List<Expression> result = switch (value) {
            case Literal _ -> List.of(ExpressionFactory.isNotNull(value));
            case Column column -> nonNullColumns.contains(column) ? List.of() : reduceLeaf(column);
            case Lookup lookup -> {
                TableSchema table = catalog.getTable(lookup.table());
                yield reduceLeaf(
                        table.getColumn(lookup.column()).isNullable()
                                ? lookup
                                : LookupTable.createKeyLookup(table, lookup.key()));
            }
            case Call call -> reduceCall(call);
        };
        return Predicates.subtract(Predicates.splitConjuncts(result), conjuncts);
    }

    private List<Expression> reduceLeaf(Expression leaf) {
        boolean isRejected = Lists.anyMatch(
                conjuncts,
                conjunct -> Predicates.isContradiction(List.of(NullPropagation.assumeNull(conjunct, leaf::equals))));
        return isRejected ? List.of() : List.of(ExpressionFactory.isNotNull(leaf));
    }

    private List<Expression> reduceCall(Call call) {
        List<Expression> arguments = call.arguments();
        if (NullPropagation.isStrict(call)) {
            return arguments.stream()
                    .flatMap(argument -> toNotNullConjuncts(argument).stream())
                    .toList();
        }
        Expression unreduced = ExpressionFactory.isNotNull(call);
        return List.of(
                switch (call.name()) {
                    case "is_null", "is_not_null", "is_not_distinct_from" -> ExpressionFactory.TRUE;
                    case "and", "or" ->
                        Lists.allMatch(arguments, this::isNeverNull) ? ExpressionFactory.TRUE : unreduced;
                    case "coalesce" ->
                        ExpressionFactory.or(
                                Lists.map(arguments, argument -> ExpressionFactory.and(toNotNullConjuncts(argument))));
                    case "case" -> CaseBranch.isSplittable(call) ? reduceCase(call) : unreduced;
                    default -> unreduced;
                });
    }

    private Expression reduceCase(Call call) {
        List<CaseBranch> branches = CaseBranch.split(call);
        List<Expression> disjuncts = new ArrayList<>();
        boolean isNeverNull = true;
        for (CaseBranch branch : branches) {
            List<Expression> checks = assume(branch.conjuncts()).toNotNullConjuncts(branch.result());
            isNeverNull &= checks.isEmpty();
            disjuncts.add(ExpressionFactory.and(Predicates.concat(branch.conjuncts(), checks)));
        }
        return isNeverNull ? ExpressionFactory.TRUE : ExpressionFactory.or(disjuncts);
    }

    private static Stream<Column> findNonNullColumns(Relation relation, Catalog catalog) {
        return switch (relation) {
            case Scan scan ->
                catalog.findTable(scan.name()).stream()
                        .flatMap(table -> scan.columns().stream()
                                .filter(column ->
                                        !table.getColumn(column.storedName()).isNullable())
                                .map(ScanColumn::output));
            case Filter _ -> relation.getOutput().stream().filter(of(relation, catalog)::isNeverNull);
            case Project project -> of(project.input(), catalog).findNonNullOutputs(project.assignments());
            case Join join ->
                switch (join.kind()) {
                    case INNER ->
                        Stream.concat(
                                findNonNullColumns(join.left(), catalog), findNonNullColumns(join.right(), catalog));
                    case LEFT -> findNonNullColumns(join.left(), catalog);
                    case FULL -> Stream.empty();
                };
            case Apply apply ->
                Stream.concat(
                        findNonNullColumns(apply.input(), catalog),
                        Stream.of(apply.output()).filter(_ -> apply.kind() == ApplyKind.EXISTS));
            case Aggregate aggregate -> {
                Nullability input = of(aggregate.input(), catalog);
                boolean hasRows = aggregate.groupingSets().stream().noneMatch(List::isEmpty);
                yield Stream.concat(
                        input.findNonNullOutputs(Relations.getCommonKeys(aggregate)),
                        aggregate.calls().stream()
                                .filter(call ->
                                        call.name().equals("count") || (hasRows && input.isNonNullOverRows(call)))
                                .map(AggregateCall::output));
            }
            case Window window -> findNonNullColumns(window.input(), catalog);
            case Sort sort -> findNonNullColumns(sort.input(), catalog);
            case SetOperation _, Values _, TableFunction _, Recursive _, With _ -> Stream.empty();
        };
    }

    private Stream<Column> findNonNullOutputs(List<Assignment> assignments) {
        return assignments.stream()
                .filter(assignment -> isNeverNull(assignment.value()))
                .map(Assignment::output);
    }

    private boolean isNonNullOverRows(AggregateCall call) {
        return Set.of("sum", "min", "max").contains(call.name())
                && call.filter() == null
                && isNeverNull(call.arguments().getFirst());
    }
}
