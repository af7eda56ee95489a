package dev.carpool.gateway.activity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.log.QueryLabel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlSummaryTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT "A b", x::int FROM t WHERE d IN ('a', $1, 2.5);    |          | select "A b", x::int from t where d in(?)
            /* a /* b */ */ SELECT '/* no */' /* inner */ + 1; -- c   | a b c    | select ? + ?
            /* a */ SELECT f(1), 'cut within a lite...                | a        | select f(?),
            /* cut within a comm...                                   |          | ``
            """)
    void separatesCommentsFromTheStatement(String sql, String expectedComment, String expectedSql) {
        assertThat(SqlSummary.of(sql)).isEqualTo(new SqlSummary(expectedComment, expectedSql));
    }

    @Test
    void longCommentOfALabelStaysOneComment() {
        QueryLabel label = new QueryLabel("", "/* dashboard:42 /* " + "x".repeat(2000) + " */ */", "");
        SqlSummary summary = SqlSummary.of(label.leadingComments() + "SELECT 1");
        assertThat(summary.comment()).contains("dashboard:42").hasSizeLessThan(1024);
        assertThat(summary.normalizedSql()).isEqualTo("select ?");
    }
}
