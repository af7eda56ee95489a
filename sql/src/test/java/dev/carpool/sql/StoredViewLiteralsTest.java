package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.View;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected values are those of release 77df4f52. */
final class StoredViewLiteralsTest {
    private final SqlCompiler compiler = new SqlCompiler(Catalog.of(List.of()));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            date '2026-03/08'                        | UTC      | 2026-03-08
            '{2026-03/08}'::date[]                   | UTC      | {2026-03-08}
            time '10:30 +99'                         | UTC      | 10:30:00
            timestamp '2026-Mar-08T10:30 GMT-0800'   | UTC      | 2026-03-08 10:30:00
            interval 'p1d'                           | UTC      | 1 day
            interval '1day 2hours30min ago'          | UTC      | -1 days -02:30:00
            interval '1day2' hour                    | UTC      | 1 day 02:00:00
            uuid 'a-0eebc999c0b4ef8bb6d6bb9bd380a11' | UTC      | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
            timestamptz '2026/03-08 10:30 PM -08'    | UTC      | 2026-03-09 06:30:00+00
            timestamptz '2026-03-08 10:30'           | +0530    | 2026-03-08 05:00:00+00
            timestamptz '2026-03-08 10:30'           | GMT+0100 | 2026-03-08 11:30:00+00
            timestamptz '2026-03-08 10:30'           | PST      | 2026-03-08 18:30:00+00
            """)
    void keepsAValueThatANewQueryCannotHave(String literal, String timeZone, String expected) {
        String sql = "SELECT (%s)::text AS value".formatted(literal);
        View view = new View("v", "ana", sql, List.of(new ResultColumn("value", SqlType.TEXT)), Map.of(), timeZone, 0);
        Namespace namespace = new Namespace(Privileges.ALL, 1, Map.of("v", view), Map.of());

        assertThat(compiler.compile("SELECT * FROM v", new QueryContext(0, "UTC", List.of(), namespace))
                        .residualSql())
                .contains("'" + expected + "'");
        assertThatThrownBy(() -> compiler.compile(sql, new QueryContext(0, timeZone, List.of())))
                .isInstanceOf(CarpoolException.class);
    }
}
