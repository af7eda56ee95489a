package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that conditions on integer date keys select dates. DifferentialIT checks the answers. */
class DateKeySelectionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tickets WHERE sold_date_sk BETWEEN 3 AND 9                             | [3, 10]                   | false
            tickets WHERE NOT sold_date_sk > 4.5                                   | [-2147483647, 5]          | false
            tickets WHERE sold_date_sk IS NULL OR sold_date_sk < 5                 | [-2147483648, 5]          | false
            refunds WHERE paid / 100 = 202601                                      | [20260100, 20260200]      | false
            stock WHERE date_id IN (1, 2, 70000)                                   | [1, 3, 70000, 70001]      | false
            tickets, date_dim WHERE d_date_sk = sold_date_sk AND d_month = 1       | [-2147483648, 2147483647] | true
            refunds JOIN calendar ON id = paid WHERE d_month = 1                   | [-2147483648, 2147483647] | true
            refunds JOIN date_dim ON d_date_sk = paid WHERE d_month = 1            | [-2147483648, 2147483647] | true
            stock JOIN date_dim ON d_date_sk = date_id WHERE d_month = 1           | [-2147483648, 2147483647] | true
            stock WHERE date_id IN (SELECT d_date_sk FROM date_dim WHERE d_dow = 1) | [-2147483648, 2147483647] | true
            tickets WHERE sold_date_sk < (SELECT max(id) FROM calendar)            | [-2147483647, 2147483647] | true
            """)
    void selectsDatesInsteadOfFilteringRows(String rowsSql, String expectedBounds, boolean hasDateFilter)
            throws IOException {
        Catalog catalog = SchemaParser.parse(
                TestingGrammar.readResource("star-schema.sql"), Set.of("date_dim", "calendar", "item"), Settings.EMPTY);
        Fragment fragment = new SqlCompiler(catalog)
                .compile("SELECT sum(amount) FROM " + rowsSql, TestingDatabases.CONTEXT)
                .fragments()
                .getFirst();

        assertThat(fragment.definition().predicate()).isEmpty();
        assertThat(fragment.definition().keys()).isEmpty();
        assertThat(fragment.dates().bounds()).hasToString(expectedBounds);
        assertThat(!fragment.dateFilter().isEmpty()).isEqualTo(hasDateFilter);
    }
}
