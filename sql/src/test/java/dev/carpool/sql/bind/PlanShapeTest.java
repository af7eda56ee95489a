package dev.carpool.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the generated SQL for forms that take DuckDB quadratic or exponential time. */
final class PlanShapeTest {
    private static final String LEFT_JOIN = "LEFT JOIN orders b ON b.shop_id = a.shop_id AND ";

    @ParameterizedTest
    @ValueSource(
            strings = {
                LEFT_JOIN + "b.quantity = a.order_id + 1",
                LEFT_JOIN + "b.quantity = a.kind::int",
                LEFT_JOIN + "b.quantity > a.order_id + 1",
                "WHERE EXISTS (SELECT FROM orders b WHERE b.shop_id = a.shop_id AND b.quantity = a.order_id + 1)"
            })
    void hashJoinUsesComputedOperands(String clause) {
        assertThat(assertUsesOnlyHashJoins(clause))
                .as("SQL without guarded conjuncts")
                .doesNotContain("IS false THEN false");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b.quantity BETWEEN a.order_id - 1 AND a.order_id + 1",
                "b.quantity + a.quantity > 5",
                "(b.quantity > 1 OR a.quantity > 1)",
                "a.kind LIKE b.kind",
                "a.kind || b.kind = 'webweb'",
                "a.quantity > 1",
                "b.kind::int > 5"
            })
    void outerJoinUsesItsKeyBesideAnyCondition(String condition) {
        assertUsesOnlyHashJoins(LEFT_JOIN + condition);
        assertUsesOnlyHashJoins(LEFT_JOIN.replace("LEFT", "FULL") + condition);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LEFT JOIN orders b ON b.shop_id > a.shop_id AND b.kind <> a.kind AND b.quantity = a.order_id + 1",
                "WHERE NOT EXISTS (SELECT FROM orders b WHERE b.shop_id <> a.shop_id AND b.quantity = a.order_id + 1)"
            })
    void hashJoinUsesAComputedKeyAfterAnInequality(String clause) {
        assertUsesOnlyHashJoins(clause);
    }

    @Test
    void rowMembershipComparesOnlyRowsWithANullWithAllOthers() {
        assertThat(compileSql("SELECT (shop_id, quantity) NOT IN (SELECT quantity, shop_id FROM orders) FROM orders"))
                .containsPattern("INNER JOIN .* ON \\(\\(\\S+ = \\S+\\) AND \\(\\S+ = \\S+\\)\\)");
    }

    @Test
    void hidesALongDisjunctionFromTheOptimizer() {
        String pairs = IntStream.range(0, 100)
                .mapToObj(number -> "(%1$d, %1$d)".formatted(number))
                .collect(Collectors.joining(", "));
        assertThat(compileSql("SELECT count(*) FROM orders WHERE (shop_id, quantity) IN (" + pairs + ")"))
                .containsPattern("least\\(.* OR ");
    }

    @Test
    void mergesALongListOfExclusions() {
        String exclusions = IntStream.range(0, 100)
                .mapToObj(number -> "quantity <> " + number)
                .collect(Collectors.joining(" AND "));
        assertThat(compileSql("SELECT count(*) FROM orders WHERE " + exclusions))
                .doesNotContain(" AND ");
    }

    @Test
    void groupsAJoinInputByColumnsInsteadOfManyConditions() {
        Catalog catalog = SchemaParser.parse(
                "CREATE TABLE sales (site_id int, id int, quantity int, PRIMARY KEY (site_id, id))",
                Set.of(),
                Settings.EMPTY);
        String pairs = IntStream.range(0, 200)
                .mapToObj(number -> "(%1$d, %1$d)".formatted(number))
                .collect(Collectors.joining(", "));
        String sql = "SELECT count(*) FROM sales JOIN generate_series(1, 9) n ON (n, quantity) IN (" + pairs + ")";

        assertThat(new SqlCompiler(catalog)
                        .compile(sql, new QueryContext(0, "UTC", List.of()))
                        .fragments())
                .singleElement()
                .satisfies(fragment -> assertThat(fragment.definition().keys()).hasSize(1));
    }

    @Test
    void materializesNestedGroupingsOverASharedWithQuery() {
        String sql = compileSql(createNestedGroupings(40));
        assertThat(Pattern.compile("nested\\d+\"\\(").matcher(sql).results()).hasSize(3);
    }

    static String createNestedGroupings(int levelCount) {
        return "WITH w AS (SELECT shop_id a, rank() OVER (ORDER BY shop_id) b FROM orders)"
                + " SELECT (SELECT count(*) FROM w), * FROM "
                + "(SELECT a, max(b) b FROM ".repeat(levelCount) + "w" + " GROUP BY a) t".repeat(levelCount)
                + " ORDER BY a";
    }

    /** Returns the SQL. */
    private static String assertUsesOnlyHashJoins(String clause) {
        try (Database database = Database.openInMemory()) {
            database.run(PostgresFunctions::install);
            database.execute(TestingEngines.readResource("fixture.sql"));
            String sql = "EXPLAIN (FORMAT JSON) " + compileSql("SELECT count(*) FROM orders a " + clause);
            assertThat(database.query(sql, row -> row.getString(2)).getFirst())
                    .contains("HASH_JOIN")
                    .doesNotContain("NL_JOIN", "NESTED_LOOP_JOIN");
            return sql;
        }
    }

    private static String compileSql(String sql) {
        return new SqlCompiler(TestingEngines.loadCatalog("fixture.sql"))
                .compile(sql, new QueryContext(0, "UTC", List.of()))
                .residualSql();
    }
}
