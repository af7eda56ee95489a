package dev.carpool.coordinator.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.query.RelationName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelationNamesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TABLE carpool.s.a                                                        | s.a
            SELECT x, y FROM a, s.b WHERE z IN (u, v) GROUP BY x, y ORDER BY x, y    | a s.b
            SELECT (SELECT x FROM ONLY a), y FROM (b JOIN c ON b.where = c.select), d | a b c d only
            SELECT 1 FROM (SELECT x, y FROM a WHERE x) AS t, b UNION SELECT u, v     | a b select
            """)
    void findsTheNamesOfFromClausesAndNoColumn(String sql, String expectedNames) {
        assertThat(RelationNames.findNames(sql))
                .map(RelationName::toString)
                .containsExactlyInAnyOrder(expectedNames.split(" "));
    }
}
