package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.QueryContext;
import dev.carpool.storage.schema.SchemaParser;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sites that a WITH query with several references reads. */
final class SharedWithQueryTest {
    private static final Catalog CATALOG = SchemaParser.parse(
            "CREATE TABLE sales (site_id int, id int, weight double precision, PRIMARY KEY (site_id, id))",
            Set.of(),
            Settings.EMPTY);

    @Test
    void keepsTheSiteFiltersOfACount() {
        assertHasSiteFilters("count(*)");
    }

    @Test
    void keepsTheSiteFiltersOfAFloatSum() {
        assertHasSiteFilters("sum(weight)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.site_id = 1 AND b.site_id = a.site_id",
                "a.site_id = 1 AND a.total > 0 AND b.site_id IN (1, 2)"
            })
    void keepsImpliedSiteFilters(String conditionSql) {
        assertHasSiteFilters("sum(weight)", conditionSql);
    }

    private static void assertHasSiteFilters(String aggregateSql) {
        assertHasSiteFilters(aggregateSql, "a.site_id = 1 AND b.site_id = 2");
    }

    private static void assertHasSiteFilters(String aggregateSql, String conditionSql) {
        String sql = """
                WITH totals AS (SELECT site_id, %s AS total FROM sales GROUP BY 1)
                SELECT a.total - b.total FROM totals a, totals b WHERE %s""".formatted(aggregateSql, conditionSql);

        assertThat(new SqlCompiler(CATALOG)
                        .compile(sql, new QueryContext(0, "UTC", List.of()))
                        .fragments())
                .isNotEmpty()
                .allMatch(fragment -> !fragment.siteFilter().isEmpty());
    }
}
