package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups by a primary key without the site column, whose value 1 occurs at two sites. */
class SharedKeyTest {
    private static TestingDatabases databases;

    @BeforeAll
    static void startDatabases() throws IOException, SQLException {
        databases = new TestingDatabases(
                "CREATE TABLE orders (id int PRIMARY KEY, site_id int NOT NULL, total int, is_paid bool);",
                Set.of(),
                Map.of(),
                2);
        databases.executeOnPostgres("ALTER TABLE orders DROP CONSTRAINT orders_pkey");
        databases.insert("orders", List.of(List.of(1, 1, 10, true), List.of(1, 2, 20, true), List.of(2, 2, 30, false)));
    }

    @AfterAll
    static void stopDatabases() throws SQLException {
        databases.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, total FROM orders GROUP BY id",
                "SELECT id, total, count(*) FROM orders GROUP BY id ORDER BY total LIMIT 1",
                "SELECT id, count(*) FROM orders GROUP BY id HAVING total = 10",
                "SELECT count(*) FROM (SELECT id, total FROM orders GROUP BY id) o",
                "SELECT id, total FROM orders GROUP BY id, ROLLUP (site_id)",
                "SELECT a.total FROM orders a JOIN orders b USING (id) GROUP BY id, b.site_id"
            })
    void failsIfTheKeyDoesNotDetermineAColumn(String sql) {
        assertThatThrownBy(() -> databases.execute(databases.compile(sql)))
                .hasMessageContainingAll("orders", "site column")
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CARDINALITY_VIOLATION));
        assertThat(databases.compile(sql).reductions()).isEmpty();
    }

    /** PostgreSQL's table has no key, so it runs the statement with the grouping columns in brackets. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, is_paid, count(*) FROM orders GROUP BY id [, is_paid] ORDER BY 1",
                "SELECT id, total FROM orders WHERE site_id = 2 GROUP BY id [, total] ORDER BY 1",
                "SELECT id, total FROM orders GROUP BY id, site_id [, total] ORDER BY 2",
                "SELECT id, is_paid, count(*) FROM orders GROUP BY id, ROLLUP (nullif(total, 10)) [, is_paid] ORDER BY 1, 3",
                "SELECT id, is_paid FROM orders GROUP BY GROUPING SETS (id, id) [, is_paid] ORDER BY 1"
            })
    void answersIfTheKeyDeterminesTheSelectedValues(String sql) {
        assertThat(databases.execute(databases.compile(sql.replaceAll("\\[.*]", ""))))
                .isEqualTo(databases.execute(databases.assertSameRows(sql.replaceAll("[\\[\\]]", ""))));
    }
}
