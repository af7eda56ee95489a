package dev.carpool.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.bind.TestingEngines.Outcome;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short statements that ask a function for much memory or time. The timeout only reports a hang. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class FunctionLimitsTest {
    private static TestingEngines engines;

    @BeforeAll
    static void startEngines() throws SQLException {
        engines = new TestingEngines("fixture.sql");
    }

    @AfterAll
    static void stopEngines() throws SQLException {
        engines.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "max(length(replace(lpad(n::text, 5000, 'x'), 'x', repeat('y', 5000))))",
                "max(cardinality(string_to_array(repeat('x', 16000000 + n), NULL)))",
                "max(cardinality(('{' || repeat('1,', 8000000 + n) || repeat('1,', 4000000) || '1}')::int[])) FILTER (WHERE n = 1)",
                "max(length(('[' || repeat('1e900,', 2000000 + n) || '1]')::jsonb::text))",
                "max(length(('{' || repeat('1e900,', 2000000 + n) || '1}')::numeric[]::text))",
                "max(length(('{' || repeat('\"[1e90000]\",', 20000 + n) || '1}')::jsonb[]::text))",
                "max(cardinality(regexp_match(repeat('x', 500000 + n), repeat('(', 50) || '.*' || repeat(')', 50))))"
            })
    void oversizedResultsAreRefused(String aggregate) {
        int rowCount = aggregate.contains("lpad") ? 2048 : 1;
        Outcome outcome = runQuery("SELECT " + aggregate + " FROM generate_series(1, " + rowCount + ") AS t(n)");
        assertThat(outcome.lines()).as(outcome.errorMessage()).containsExactly("54000");
    }

    /** A slow processor reaches the vector's time limit before its length limit. */
    @Test
    void oversizedVectorIsRefused() {
        Outcome outcome = runQuery(
                "SELECT max(length(repeat(lpad(n::text, 1000, 'x'), 2000))) FROM generate_series(1, 2048) AS t(n)");
        assertThat(outcome.lines()).singleElement().isIn("54000", "54001");
    }

    @Test
    void resultsOfSeveralBatchesKeepTheirRows() {
        assertAgreement(
                "SELECT n, md5(lpad(nullif(n / 3, 7)::text, 30000, 'x')) FROM generate_series(1, 200) AS t(n) ORDER BY n");
    }

    @Test
    void jsonStringsThatResembleExponentsAreAccepted() {
        assertAgreement("SELECT jsonb_array_length(('[' || repeat('\"1e99999\",', 20000) || '1]')::jsonb)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "to_jsonb(array_agg(hash))",
                "array_to_json(array_agg(hash::uuid))",
                "json_build_object('image', decode(string_agg(hash, ''), 'hex'))",
                "to_json(array_agg(jsonb_build_object('a\"', hash)))",
                "jsonb_array_elements(jsonb_build_array(jsonb_agg(hash)))"
            })
    void hexadecimalTextIsNotCountedAsExponents(String expression) {
        assertAgreement("SELECT length(x::text) FROM (SELECT " + expression
                + " AS x FROM (SELECT lpad(n::text, 32, 'e199999a') AS hash FROM generate_series(1, 5000) n) h) t");
    }

    @Test
    void likeWithManyWildcardsIsAnswered() {
        assertAgreement("SELECT count(*) FROM samples WHERE md5(tx) || md5(tx) LIKE '" + "%_".repeat(20) + "x0'");
    }

    @Test
    void slowConstantCallIsRefused() {
        assertThat(runQuery("SELECT strpos(repeat('a', 7000000), repeat('a', 500000) || 'b')")
                        .lines())
                .containsExactly("54001");
    }

    private static void assertAgreement(String sql) {
        assertThat(runQuery(sql)).isEqualTo(engines.runInPostgres(sql, "UTC"));
    }

    private static Outcome runQuery(String sql) {
        return engines.runInDuckDb(sql, new QueryContext(0, "UTC", List.of()));
    }
}
