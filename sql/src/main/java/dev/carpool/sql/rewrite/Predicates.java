package dev.carpool.sql.rewrite;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Analysis of predicates in positions where NULL and false both reject a row. */
public final class Predicates {
    static final String IS_TRUE = "$is_true";

    private Predicates() {}

    /** An equality conjunct, read in one direction. */
    public record Equality(Expression left, Expression right, Expression conjunct) {}

    public static boolean usesOnly(Expression expression, Collection<Column> columns) {
        for (Expression child : expression.getChildren()) {
            if (!usesOnly(child, columns)) {
                return false;
            }
        }
        return !(expression instanceof Column column) || columns.contains(column);
    }

    public static boolean usesAny(Expression expression, Collection<Column> columns) {
        return expression instanceof Column column
                ? columns.contains(column)
                : Lists.anyMatch(expression.getChildren(), child -> usesAny(child, columns));
    }

    /** Returns whether expression reads no column outside the given subexpressions. */
    public static boolean isFunctionOf(Expression expression, Collection<? extends Expression> inputs) {
        return inputs.contains(expression)
                || (!(expression instanceof Column)
                        && Lists.allMatch(expression.getChildren(), child -> isFunctionOf(child, inputs)));
    }

    /** Returns whether expression cannot fail and reads nothing but the columns and lookups. */
    public static boolean isSafeOver(Expression expression, Collection<Column> columns) {
        return usesOnly(expression, columns) && !Expressions.canFail(expression);
    }

    /** Returns whether expression cannot fail and is a function of one column and the reference tables. */
    public static boolean dependsOnlyOn(Expression expression, Column column, Catalog catalog) {
        return isSafeOver(expression, List.of(column))
                && Expressions.streamLookups(expression)
                        .allMatch(lookup -> catalog.getTable(lookup.table()).isReference());
    }

    /** Returns a predicate that is false where the argument is NULL. */
    public static Expression isTrue(Expression predicate) {
        return predicate.isCall("is_not_null")
                        || predicate.isCall("is_null")
                        || predicate.equals(ExpressionFactory.TRUE)
                ? predicate
                : new Call(IS_TRUE, "({0} IS TRUE)", List.of(predicate), SqlType.BOOLEAN, false);
    }

    /** Returns whether a conjunct is the constant false or NULL. */
    public static boolean isContradiction(Collection<Expression> conjuncts) {
        return Lists.anyMatch(
                conjuncts, conjunct -> conjunct instanceof Literal && !conjunct.equals(ExpressionFactory.TRUE));
    }

    public static List<Expression> splitConjuncts(Expression predicate) {
        return splitConjuncts(List.of(predicate));
    }

    /** Returns distinct conjuncts, with those that all branches of an OR share factored out of it. */
    public static List<Expression> splitConjuncts(Collection<Expression> predicates) {
        Set<Expression> conjuncts = new LinkedHashSet<>();
        for (Expression predicate : predicates) {
            if (predicate.isCall("and") || predicate.isCall(IS_TRUE)) {
                conjuncts.addAll(splitConjuncts(predicate.getChildren()));
            } else if (predicate.isCall("or") && !Expressions.canFail(predicate)) {
                conjuncts.addAll(factorDisjunction(predicate.getChildren()));
            } else if (predicate.isCall("=")
                    && predicate.getChildren().getLast().equals(ExpressionFactory.TRUE)) {
                conjuncts.addAll(splitConjuncts(predicate.getChildren().getFirst()));
            } else if (predicate.isCall("=")
                    && predicate.getChildren().getLast().equals(ExpressionFactory.FALSE)) {
                conjuncts.add(ExpressionFactory.not(predicate.getChildren().getFirst()));
            } else if (predicate.isCall("is_not_distinct_from")
                    && Literals.findValue(predicate.getChildren().getLast()) != null) {
                conjuncts.addAll(splitConjuncts(ExpressionFactory.compare(
                        "=",
                        predicate.getChildren().getFirst(),
                        predicate.getChildren().getLast())));
            } else {
                conjuncts.add(predicate);
            }
        }
        conjuncts.remove(ExpressionFactory.TRUE);
        return List.copyOf(conjuncts);
    }

    private static List<Expression> factorDisjunction(List<Expression> disjuncts) {
        List<List<Expression>> branches = Lists.map(disjuncts, Predicates::splitConjuncts);
        List<Expression> common = findCommonConjuncts(branches);
        List<Expression> result = new ArrayList<>(common);
        result.add(createDisjunction(Lists.map(
                branches, branch -> ExpressionFactory.and(Expressions.toCanonicalList(subtract(branch, common))))));
        return result;
    }

    /** Returns an OR in canonical order, with the equalities of one operand to literals merged into an IN list. */
    private static Expression createDisjunction(List<Expression> disjuncts) {
        Map<Expression, List<Expression>> literalsByOperand = new LinkedHashMap<>();
        List<Expression> terms = new ArrayList<>();
        for (Expression disjunct : disjuncts) {
            List<Expression> operands = disjunct.getChildren();
            if ((disjunct.isCall("=") || disjunct.isCall("in"))
                    && operands.stream().skip(1).allMatch(Literal.class::isInstance)) {
                literalsByOperand
                        .computeIfAbsent(operands.getFirst(), _ -> new ArrayList<>())
                        .addAll(operands.subList(1, operands.size()));
            } else {
                terms.add(disjunct);
            }
        }
        literalsByOperand.forEach((operand, literals) -> terms.add(ExpressionFactory.in(operand, literals)));
        return ExpressionFactory.or(Expressions.toCanonicalList(terms));
    }

    public static List<Expression> findCommonConjuncts(List<List<Expression>> conjunctions) {
        List<Expression> common = new ArrayList<>(conjunctions.getFirst());
        conjunctions.forEach(common::retainAll);
        return common;
    }

    public static List<Expression> subtract(Collection<Expression> conjuncts, Collection<Expression> removed) {
        return Lists.filter(conjuncts, conjunct -> !removed.contains(conjunct));
    }

    public static <T> List<T> concat(Collection<? extends T> first, Collection<? extends T> second) {
        List<T> all = new ArrayList<>(first.size() + second.size());
        all.addAll(first);
        all.addAll(second);
        return Collections.unmodifiableList(all);
    }

    /** Removes the conjuncts that satisfy the condition from a mutable list, and returns them. */
    public static List<Expression> extract(List<Expression> conjuncts, Predicate<Expression> condition) {
        List<Expression> extracted = Lists.filter(conjuncts, condition);
        conjuncts.removeAll(extracted);
        return extracted;
    }

    /**
     * Returns conjuncts that follow from the given ones and consist of allowed terms only. For example, {@code (a AND
     * x) OR (b AND y)} implies {@code a OR b}.
     */
    public static List<Expression> findImplied(Collection<Expression> conjuncts, Predicate<Expression> isAllowed) {
        return splitConjuncts(Lists.map(conjuncts, conjunct -> weaken(conjunct, isAllowed)));
    }

    private static Expression weaken(Expression predicate, Predicate<Expression> isAllowed) {
        if (!predicate.isCall("and") && !predicate.isCall("or")) {
            return isAllowed.test(predicate) ? predicate : ExpressionFactory.TRUE;
        }
        List<Expression> terms = Lists.map(predicate.getChildren(), term -> weaken(term, isAllowed));
        return predicate.isCall("and") ? ExpressionFactory.and(terms) : ExpressionFactory.or(terms);
    }

    /** Returns each equality in both directions, without casts that change no value. */
    public static List<Equality> findEqualities(Collection<Expression> conjuncts) {
        List<Equality> equalities = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct.isCall("=")) {
                Expression left = Casts.removeWidening(conjunct.getChildren().getFirst());
                Expression right = Casts.removeWidening(conjunct.getChildren().getLast());
                equalities.add(new Equality(left, right, conjunct));
                equalities.add(new Equality(right, left, conjunct));
            }
        }
        return equalities;
    }

    /** Returns whether equal values of the type are indistinguishable, unlike 0 and -0, or 1 day and 24 hours. */
    public static boolean hasExactEquality(SqlType type) {
        return !Comparisons.needsKey(type) && !Types.isFloat(type);
    }
}
