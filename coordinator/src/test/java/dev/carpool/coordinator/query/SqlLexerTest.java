package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlLexerTest {
    @Test
    void quotesAndCommentsHideSeparators() {
        String sql = "SELECT 'a;''b', E'\\';', $x$;$x$, \"C;\" /* ; /* ; */ */ -- ;\n, $12, 1.5e3;";

        assertThat(SqlLexer.tokenize(sql))
                .extracting(SqlToken::text)
                .containsExactly("select", "a;'b", ",", "';", ",", ";", ",", "C;", ",", "$12", ",", "1.5e3", ";");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'a", "\"a", "/* /* */", "$$a"})
    void unterminatedTokenIsSyntaxError(String sql) {
        assertThatThrownBy(() -> SqlLexer.tokenize(sql))
                .isInstanceOfSatisfying(
                        CarpoolException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SYNTAX_ERROR));
    }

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
