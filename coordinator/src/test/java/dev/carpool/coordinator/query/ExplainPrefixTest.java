package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExplainPrefixTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT 1 | NONE | SELECT 1",
                "/* c */ explain SELECT 1 | PLAN | SELECT 1",
                "EXPLAIN (SELECT 1) | PLAN | (SELECT 1)",
                "EXPLAIN ANALYZE VERBOSE SELECT 1 | ANALYZE | SELECT 1",
                "EXPLAIN (ANALYZE, COSTS off) SELECT 1 | ANALYZE | SELECT 1",
                "EXPLAIN (ANALYZE false) SELECT 1 | PLAN | SELECT 1"
            })
    void explainPrefixIsSeparated(String sql, ExplainMode mode, String query) {
        assertThat(ExplainPrefix.parse(sql)).isEqualTo(new ExplainPrefix(mode, query));
    }
}
