package dev.carpool.engine.scan;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.LookupTables;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an aggregate needs so that it can compute a definition, without the definition's literals. Fragments for different
 * suppliers, regions and weeks have the same shape.
 *
 * @param dimensions expressions that vary within a site and a date, and determine the keys and the filters
 * @param measures without filters, except for distinct counts
 */
public record Shape(Set<Expression> dimensions, Set<Measure> measures) {
    public static Shape of(AggregateDefinition definition, @Nullable Column date) {
        boolean countsDistinct = definition.measures().stream().anyMatch(Shape::isDistinct);
        Set<Expression> dimensions = new HashSet<>();
        Set<Measure> measures = new HashSet<>();
        if (countsDistinct) {
            // Distinct counts do not add up over further keys.
            dimensions.addAll(selectVariable(definition.keys(), date));
            for (Expression conjunct : selectVariable(definition.predicate(), date)) {
                dimensions.addAll(
                        conjunct.isCall("=") ? streamDimensions(conjunct, date).toList() : List.of(conjunct));
            }
        } else {
            Stream.of(
                            definition.keys().stream(),
                            definition.predicate().stream(),
                            definition.measures().stream().flatMap(measure -> measure.filter().stream()))
                    .flatMap(Function.identity())
                    .flatMap(expression -> streamDimensions(expression, date))
                    .forEach(dimensions::add);
        }
        for (Measure measure : definition.measures()) {
            if (countsDistinct || measure.kind() != Measure.Kind.COUNT) {
                measures.add(new Measure(
                        measure.kind(),
                        measure.arguments(),
                        countsDistinct ? selectVariable(measure.filter(), date) : List.of()));
            }
        }
        return new Shape(dimensions, measures);
    }

    public static boolean isDistinct(Measure measure) {
        return measure.kind() == Measure.Kind.COUNT_DISTINCT;
    }

    /** Returns whether an expression has one value for each site and date. */
    public static boolean isConstant(Expression expression, @Nullable Column date) {
        return expression instanceof Column
                ? expression.equals(AggregateRows.SITE) || expression.equals(date)
                : expression.getChildren().stream().allMatch(child -> isConstant(child, date));
    }

    public static List<Expression> selectVariable(List<Expression> expressions, @Nullable Column date) {
        return expressions.stream()
                .filter(expression -> !isConstant(expression, date))
                .toList();
    }

    public static boolean readsColumn(Expression expression, @Nullable Column column) {
        return expression.equals(column)
                || expression.getChildren().stream().anyMatch(child -> readsColumn(child, column));
    }

    /** Returns whether a definition rejects rows by more than the test of an inner join, which few rows fail. */
    public static boolean isFiltered(AggregateDefinition definition, @Nullable Column date) {
        return selectVariable(definition.predicate(), date).stream()
                .anyMatch(conjunct -> !(conjunct.isCall("is_not_null")
                        && conjunct.getChildren().getFirst() instanceof Lookup));
    }

    /** Returns whether a context's reference tables have the looked-up columns. */
    public boolean canLookUp(ComputeContext context) {
        LookupTables tables = context.references();
        return streamExpressions()
                .flatMap(Expressions::streamLookups)
                .allMatch(lookup -> tables != null
                        && tables.hasColumn(lookup.table(), lookup.column())
                        && context.catalog().isCurrent(lookup.table(), lookup.column()));
    }

    /** Returns whether a dimension compares a timestamp with a literal. Such bounds follow the clock, so they do not recur. */
    public boolean hasTimestampBound() {
        return dimensions.stream()
                .anyMatch(dimension -> dimension.type().equals(SqlType.BOOLEAN)
                        && dimension.getChildren().stream()
                                .anyMatch(operand -> operand instanceof Literal
                                        && (operand.type().kind() == SqlType.Kind.TIMESTAMP
                                                || operand.type().kind() == SqlType.Kind.TIMESTAMPTZ)));
    }

    public boolean hasLookups() {
        return streamExpressions().flatMap(Expressions::streamLookups).findAny().isPresent();
    }

    public boolean countsDistinct() {
        for (Measure measure : measures) {
            if (isDistinct(measure)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a removed row can make an aggregate of this shape unknown. */
    public boolean hasExtremes() {
        return measures.stream().anyMatch(measure -> !measure.isAdditive() && !isDistinct(measure));
    }

    /** Returns whether an aggregate of this shape determines one of another. */
    public boolean covers(Shape other) {
        if (!measures.containsAll(other.measures)) {
            return false;
        }
        if (other.countsDistinct()) {
            return dimensions.equals(other.dimensions);
        }
        for (Expression dimension : other.dimensions) {
            if (!determines(dimension)) {
                return false;
            }
        }
        return true;
    }

    public boolean determines(Expression expression) {
        if (dimensions.contains(expression)) {
            return true;
        }
        for (Expression child : expression.getChildren()) {
            if (!determines(child)) {
                return false;
            }
        }
        return !(expression instanceof Column);
    }

    /** Returns a shape that covers both, without the dimensions that the others determine. */
    public Shape union(Shape other) {
        Shape union = new Shape(new HashSet<>(dimensions), new HashSet<>(measures));
        union.dimensions.addAll(other.dimensions);
        union.measures.addAll(other.measures);
        union.dimensions.removeAll(union.dimensions.stream()
                .filter(dimension -> !(dimension instanceof Column)
                        && dimension.getChildren().stream().allMatch(union::determines))
                .toList());
        return union;
    }

    /** Returns the shape that groups by the keys of the lookups instead, so that no reference change affects it. */
    public Shape withoutLookups() {
        return new Shape(Set.of(), measures)
                .union(new Shape(
                        dimensions.stream().flatMap(Shape::streamLookupKeys).collect(Collectors.toSet()), Set.of()));
    }

    public Stream<Expression> streamExpressions() {
        return Stream.concat(dimensions.stream(), measures.stream().flatMap(Measure::streamExpressions));
    }

    private static Stream<Expression> streamLookupKeys(Expression expression) {
        return Expressions.streamLookups(expression).findAny().isEmpty()
                ? Stream.of(expression).filter(key -> !isConstant(key, null))
                : expression.getChildren().stream().flatMap(Shape::streamLookupKeys);
    }

    /** A value that is compared with literals is the dimension, unless it is an amount or a timestamp, which have too many. */
    private static Stream<Expression> streamDimensions(Expression expression, @Nullable Column date) {
        if (isConstant(expression, date)) {
            return Stream.empty();
        }
        List<Expression> operands = expression.getChildren().stream()
                .filter(child -> !(child instanceof Literal))
                .toList();
        boolean isDivided = readsColumn(expression, AggregateRows.SITE)
                || readsColumn(expression, date)
                || switch (expression instanceof Call call ? call.name() : "") {
                    case "and", "or", "not" -> true;
                    case "=", "<>", "in" ->
                        operands.size() == 1 && operands.getFirst().type().scale() == 0;
                    case "<", "<=", ">", ">=" ->
                        operands.size() == 1
                                && operands.getFirst() instanceof Call
                                && operands.getFirst().type().scale() == 0;
                    default -> false;
                };
        return isDivided
                ? operands.stream().flatMap(operand -> streamDimensions(operand, date))
                : Stream.of(expression);
    }
}
