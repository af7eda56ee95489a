package dev.carpool.coordinator.schedule;

import static dev.carpool.core.aggregate.AggregateRows.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Conditions;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.FragmentFilter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SiteFilterPartsTest {
    private static final Expression REGION = new Expression.Lookup("sites", "region", List.of(SITE), SqlType.TEXT);

    @Test
    void intersectsListsOfSitesAndSeparatesTheOtherConjuncts() {
        Expression hasRegion = Expressions.isNotNull(REGION);
        Expression isNorth = Conditions.createIn(REGION, List.of(new Literal("north", SqlType.TEXT)));

        SiteFilterParts parts = SiteFilterParts.splitFilter(
                List.of(createList("9", "2", "9", "3"), hasRegion, createList("4", "9", "2"), isNorth));

        assertThat(parts.listedSites()).isEqualTo(IntRanges.of(2, 9));
        assertThat(parts.filters())
                .extracting(FragmentFilter::conjuncts)
                .containsExactly(List.of(hasRegion), List.of(isNorth));
    }

    @Test
    void leavesOtherLiteralsToAHub() {
        List<Expression> conjuncts = List.of(createList("1", null), createList("4294967297"), createList("-1"));

        SiteFilterParts parts = SiteFilterParts.splitFilter(conjuncts);

        assertThat(parts.listedSites()).isEqualTo(IntRanges.ALL);
        assertThat(parts.filters()).hasSize(3);
    }

    @Test
    void keepsAFilterWholeIfAConjunctCanFail() {
        List<Expression> conjuncts = List.of(
                createList("1"),
                new Expression.Call("cast", "CAST({0} AS BOOLEAN)", List.of(REGION), SqlType.BOOLEAN, true));

        assertThat(SiteFilterParts.splitFilter(conjuncts))
                .isEqualTo(new SiteFilterParts(
                        IntRanges.ALL, List.of(new FragmentFilter(FragmentFilter.Domain.SITES, conjuncts))));
    }

    private static Expression createList(String... siteIds) {
        return Conditions.createIn(
                SITE,
                Stream.of(siteIds).map(id -> new Literal(id, SqlType.BIGINT)).toList());
    }
}
