package dev.carpool.core.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.aggregate.Measure.Kind;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pairs of shared aggregates and targets. The hub's StoreSimulationTest checks the values that accepted pairs compute. */
class SharedAggregateMatcherTest {
    private static final Column PRODUCT = new Column("product", SqlType.INTEGER);
    private static final Column CHANNEL = new Column("channel", SqlType.INTEGER);
    private static final Column RECEIPT = new Column("receipt", SqlType.INTEGER);
    private static final Measure SUM = Measure.of(Kind.SUM, new Column("amount", SqlType.numeric(10, 2)));
    private static final Measure BASKETS = Measure.of(Kind.COUNT_DISTINCT, RECEIPT);
    private static final Expression IS_ONLINE = call("=", CHANNEL, new Literal("1", SqlType.INTEGER));
    private static final Expression IS_MILK = call("=", PRODUCT, new Literal("7", SqlType.INTEGER));
    private static final Catalog CATALOG = Catalog.of(List.of(
            new TableSchema("products", List.of(), List.of("product"), null),
            new TableSchema("stock", List.of(), List.of("product"), "site_id")));

    @Test
    void keysMustDetermineTheTargetsKeysAndPredicate() {
        AggregateDefinition sharedAggregate = define(List.of(), List.of(PRODUCT), SUM);
        assertThat(matches(sharedAggregate, define(List.of(IS_MILK), List.of(AggregateRows.SITE), SUM)))
                .isTrue();
        assertThat(matches(sharedAggregate, define(List.of(), List.of(CHANNEL), SUM)))
                .isFalse();
        assertThat(matches(sharedAggregate, define(List.of(IS_ONLINE), List.of(), SUM)))
                .isFalse();
    }

    @Test
    void hubsLookUpReferenceTablesOnly() {
        AggregateDefinition sharedAggregate = define(List.of(), List.of(PRODUCT), SUM);
        assertThat(matches(sharedAggregate, define(List.of(), List.of(lookUp("products")), SUM)))
                .isTrue();
        assertThat(matches(sharedAggregate, define(List.of(), List.of(lookUp("stock")), SUM)))
                .isFalse();
    }

    @Test
    void targetsPredicateMustImplyTheSharedAggregates() {
        AggregateDefinition sharedAggregate = define(List.of(call("or", IS_MILK, IS_ONLINE)), List.of(CHANNEL), SUM);
        assertThat(matches(sharedAggregate, define(List.of(IS_ONLINE), List.of(), SUM)))
                .isTrue();
        assertThat(matches(sharedAggregate, define(List.of(), List.of(), SUM))).isFalse();
        assertThat(matches(sharedAggregate, define(List.of(IS_MILK), List.of(), SUM)))
                .isFalse();
    }

    @Test
    void filteredMeasureServesOnlyItsFilter() {
        Measure onlineSum = new Measure(Kind.SUM, SUM.arguments(), List.of(IS_ONLINE));
        assertThat(matches(define(List.of(), List.of(CHANNEL), SUM), define(List.of(), List.of(), onlineSum)))
                .isTrue();
        assertThat(matches(define(List.of(), List.of(CHANNEL), onlineSum), define(List.of(), List.of(), SUM)))
                .isFalse();
        assertThat(matches(define(List.of(), List.of(), SUM), define(List.of(), List.of(), onlineSum)))
                .isFalse();
    }

    @Test
    void distinctCountsAddOnlyAcrossKeysThatTheirArgumentDetermines() {
        AggregateDefinition sharedAggregate = define(List.of(), List.of(CHANNEL), BASKETS);
        AggregateDefinition total = define(List.of(), List.of(), BASKETS);
        assertThat(matches(sharedAggregate, total)).isFalse();
        assertThat(matches(sharedAggregate, define(List.of(IS_ONLINE), List.of(), BASKETS)))
                .isTrue();
        assertThat(matches(
                        new AggregateDefinition(
                                sharedAggregate.source(),
                                List.of(),
                                sharedAggregate.keys(),
                                sharedAggregate.measures(),
                                sharedAggregate.keys()),
                        total))
                .isTrue();
        assertThat(matches(define(List.of(), List.of(CHANNEL, RECEIPT)), total)).isTrue();
    }

    private static boolean matches(AggregateDefinition sharedAggregate, AggregateDefinition target) {
        return Rollup.fromAggregateRows(sharedAggregate, target, CATALOG).isPresent();
    }

    private static AggregateDefinition define(List<Expression> predicate, List<Expression> keys, Measure... measures) {
        return new AggregateDefinition(new Source.Table("sales"), predicate, keys, List.of(measures));
    }

    private static Expression lookUp(String table) {
        return new Lookup(table, "value", List.of(PRODUCT), SqlType.INTEGER);
    }

    private static Expression call(String operator, Expression left, Expression right) {
        return new Call(operator, "({0} " + operator + " {1})", List.of(left, right), SqlType.BOOLEAN, false);
    }
}
