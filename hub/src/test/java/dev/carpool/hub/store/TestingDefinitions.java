package dev.carpool.hub.store;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Measure.Kind;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import java.util.List;
import java.util.stream.Stream;

/** A small schema whose values all fit a long, and covers with fragments for every way of maintaining aggregate rows. */
final class TestingDefinitions {
    static final Column DAY = new Column("day", SqlType.DATE);
    static final Column PRODUCT = new Column("product", SqlType.INTEGER);
    static final Column CHANNEL = new Column("channel", SqlType.INTEGER);
    static final Column RECEIPT = new Column("receipt", SqlType.INTEGER);
    static final Column AMOUNT = new Column("amount", SqlType.numeric(20, 2));
    static final List<Column> SALES_COLUMNS = List.of(DAY, PRODUCT, CHANNEL, RECEIPT, AMOUNT);
    static final Lookup CATEGORY = new Lookup("products", "category", List.of(PRODUCT), SqlType.INTEGER);
    static final Lookup NESTED_CATEGORY = new Lookup("products", "category", List.of(CATEGORY), SqlType.INTEGER);
    static final Catalog CATALOG = Catalog.of(List.of(
            new TableSchema(
                    "sales",
                    Stream.concat(SALES_COLUMNS.stream(), Stream.of(new Column("site_id", SqlType.INTEGER)))
                            .map(column -> new ColumnSchema(column.name(), column.type(), !column.equals(DAY)))
                            .toList(),
                    List.of(),
                    "site_id"),
            new TableSchema(
                    "products",
                    List.of(
                            new ColumnSchema("product", SqlType.INTEGER, false),
                            new ColumnSchema("category", SqlType.INTEGER, true)),
                    List.of("product"),
                    null)));

    static final Measure SUM = Measure.of(Kind.SUM, AMOUNT);
    static final Measure MAX = Measure.of(Kind.MAX, AMOUNT);
    static final Measure BASKETS = Measure.of(Kind.COUNT_DISTINCT, RECEIPT);
    static final Expression IS_FIRST_CHANNEL = isEqual(CHANNEL, 1);

    static final AggregateDefinition FINE = define(List.of(DAY, PRODUCT, CHANNEL), SUM);
    static final AggregateDefinition BY_CATEGORY = define(List.of(CATEGORY), SUM);
    static final AggregateDefinition DAILY_CATEGORY = define(List.of(DAY, CATEGORY), SUM);
    static final AggregateDefinition DAILY_MAX = define(List.of(DAY, CHANNEL), SUM, MAX);
    static final AggregateDefinition TOTAL = define(List.of(), SUM);
    static final AggregateDefinition TOTAL_MAX = define(List.of(), MAX);

    /** Each list is a cover, followed by fragments that it serves. */
    static final List<List<AggregateDefinition>> FAMILIES = List.of(
            List.of(
                    FINE,
                    BY_CATEGORY,
                    define(List.of(NESTED_CATEGORY), SUM),
                    DAILY_CATEGORY,
                    TOTAL,
                    filter(define(List.of(AggregateRows.SITE, CATEGORY), SUM), IS_FIRST_CHANNEL),
                    filter(define(List.of(CHANNEL), SUM), isEqual(CATEGORY, 2)),
                    define(
                            List.of(DAY),
                            Measure.of(Kind.SUM, CATEGORY),
                            new Measure(Kind.COUNT, List.of(), List.of(IS_FIRST_CHANNEL))),
                    define(List.of(CHANNEL), Measure.of(Kind.SUM, multiply(AMOUNT, CATEGORY))),
                    define(List.of(CHANNEL), Measure.of(Kind.MIN, PRODUCT), Measure.of(Kind.MAX, DAY)),
                    define(List.of(CATEGORY), Measure.of(Kind.COUNT_DISTINCT, PRODUCT))),
            List.of(DAILY_CATEGORY, BY_CATEGORY, TOTAL),
            List.of(BY_CATEGORY, TOTAL),
            List.of(TOTAL),
            List.of(filter(define(List.of(DAY)), IS_FIRST_CHANNEL), filter(define(List.of()), IS_FIRST_CHANNEL)),
            List.of(DAILY_MAX, define(List.of(CHANNEL), MAX), TOTAL),
            List.of(define(List.of(CATEGORY), MAX, BASKETS)),
            List.of(define(List.of(DAY, CHANNEL), BASKETS), filter(define(List.of(DAY), BASKETS), IS_FIRST_CHANNEL)));

    private TestingDefinitions() {}

    static AggregateDefinition define(List<Expression> keys, Measure... measures) {
        return new AggregateDefinition(new Source.Table("sales"), List.of(), keys, List.of(measures));
    }

    private static AggregateDefinition filter(AggregateDefinition definition, Expression conjunct) {
        return new AggregateDefinition(
                definition.source(), List.of(conjunct), definition.keys(), definition.measures());
    }

    private static Expression isEqual(Expression value, int constant) {
        return new Call(
                "=",
                "({0} = {1})",
                List.of(value, new Literal(Integer.toString(constant), SqlType.INTEGER)),
                SqlType.BOOLEAN,
                false);
    }

    private static Expression multiply(Expression left, Expression right) {
        return new Call("*", "({0} * {1})", List.of(left, right), SqlType.numeric(30, 2), false);
    }
}
