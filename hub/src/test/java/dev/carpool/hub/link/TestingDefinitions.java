package dev.carpool.hub.link;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import java.util.List;

/** Expressions and definitions over the schema of {@link TestingLinkCluster}. */
final class TestingDefinitions {
    static final Source SALES = new Source.Table("sales");
    static final Column RECEIPT = new Column("receipt_id", SqlType.BIGINT);
    static final Column DATE = new Column("sale_date", SqlType.DATE);
    static final Column PRODUCT = new Column("product_id", SqlType.INTEGER);
    static final Column AMOUNT = new Column("amount", SqlType.numeric(10, 2));
    static final Expression CATEGORY = new Lookup("products", "category", List.of(PRODUCT), SqlType.TEXT);
    static final Expression SUPPLIER = new Lookup("products", "supplier_id", List.of(PRODUCT), SqlType.INTEGER);
    static final Expression COUNTRY = new Lookup("suppliers", "country", List.of(SUPPLIER), SqlType.TEXT);
    static final Expression ON_HAND =
            new Lookup("stock", "on_hand", List.of(AggregateRows.SITE, PRODUCT), SqlType.INTEGER);
    static final Measure REVENUE = Measure.of(Measure.Kind.SUM, AMOUNT);
    static final Measure MAX_AMOUNT = Measure.of(Measure.Kind.MAX, AMOUNT);
    static final Measure RECEIPT_COUNT = Measure.of(Measure.Kind.COUNT_DISTINCT, RECEIPT);

    private TestingDefinitions() {}

    static AggregateDefinition groupSales(List<Expression> keys, Measure... measures) {
        return new AggregateDefinition(SALES, List.of(), keys, List.of(measures));
    }

    static Expression isGreater(Expression value, int bound) {
        Expression literal = new Literal(Integer.toString(bound), value.type());
        return new Call(">", "({0} > {1})", List.of(value, literal), SqlType.BOOLEAN, false);
    }
}
