package dev.carpool.site.preaggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SortedKeyCheckTest {
    private static final TableSchema TABLE = SchemaParser.parse(
                    "CREATE TABLE t (site_id integer NOT NULL, k bigint NOT NULL, n integer, s text);",
                    Set.of(),
                    Settings.EMPTY)
            .getTable("t");

    /** The database has less memory than the first case's rows, and cannot spill. Row 16384 starts a batch. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            3000000 | i // 5    | nullif(k % 3, 1)    | 'a'                     | true
            20000   | i // 5    | if(i = 16384, 1, 0) | 'a'                     | false
            20000   | i // 5    | if(i = 7, NULL, 0)  | 'a'                     | false
            20000   | i // 5    | 0                   | if(i = 19999, 'b', 'a') | false
            20000   | i % 16384 | i                   | 'a'                     | false
            0       | i         | 0                   | 'a'                     | true
            """)
    void comparesAdjacentRowsInConstantMemory(int rowCount, String key, String number, String text, boolean expected) {
        String rowsSql =
                "(SELECT %s AS k, %s AS n, %s AS s FROM range(%d) r(i))".formatted(key, number, text, rowCount);
        try (Database database = Database.open(new Database.Options(null, 2, 24, null))) {
            boolean isSorted = database.call(connection ->
                    SortedKeyCheck.isDependencySorted(connection, rowsSql, TABLE, List.of("k"), List.of("n", "s")));

            assertThat(isSorted).isEqualTo(expected);
        }
    }
}
