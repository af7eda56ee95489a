package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.expression.Conditions;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteRestrictionTest {
    private static final Catalog CATALOG = Catalog.of(List.of(new TableSchema(
            "sales",
            Stream.of("site_id", "customer_id", "amount")
                    .map(name -> new ColumnSchema(name, SqlType.INTEGER, false))
                    .toList(),
            List.of(),
            "site_id")));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT customer_id, sum(amount) FROM sales GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
                "SELECT sum(amount) FROM sales WHERE customer_id IN (SELECT customer_id FROM sales WHERE amount > 100)"
            })
    void keyQueriesReadOnlyTheUsersSites(String sql) {
        Namespace namespace = new Namespace(new Privileges(IntRanges.of(41), null), 0, Map.of(), Map.of());
        CompiledQuery query =
                new SqlCompiler(CATALOG).compile(sql, new QueryContext(0, "UTC", List.of()).withNamespace(namespace));

        Expression expected = Conditions.createIn(
                AggregateRows.SITE,
                Stream.of("0", "41")
                        .map(text -> new Expression.Literal(text, SqlType.INTEGER))
                        .toList());
        assertThat(query.reductions().stream().flatMap(reduction -> reduction.keyQuery().fragments().stream()))
                .isNotEmpty()
                .allSatisfy(fragment -> assertThat(fragment.siteFilter()).contains(expected));
    }
}
