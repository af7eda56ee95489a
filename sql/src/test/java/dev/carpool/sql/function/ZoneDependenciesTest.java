package dev.carpool.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.SqlCompiler;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Results of different time zone rules are never combined. */
final class ZoneDependenciesTest {
    private static final SqlCompiler COMPILER = new SqlCompiler(SchemaParser.parse(
            "CREATE TABLE sales (site_id int NOT NULL, sold_at timestamptz, note text)", Set.of(), Settings.EMPTY));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            date_trunc('day', sold_at)               | Europe/Amsterdam       | true
            sold_at AT TIME ZONE 'Asia/Tokyo'        | UTC                    | true
            date_trunc('day', sold_at, 'Asia/Tokyo') | UTC                    | true
            date_trunc('day', sold_at)               | Etc/GMT-9              | false
            date_trunc('day', sold_at)               | EST5EDT,M3.2.0,M11.1.0 | false
            sold_at AT TIME ZONE 'JST'               | UTC                    | false
            sold_at AT TIME ZONE '+05:30'            | UTC                    | false
            sold_at AT TIME ZONE interval '1 hour'   | UTC                    | false
            note ~ '[[:<:]]1'                        | Europe/Amsterdam       | false
            """)
    void onlyAggregatesOfIanaZonesBecomeOutdated(String key, String timeZone, boolean dependsOnRules) {
        String json =
                Json.toText(compileQuery("SELECT count(*) FROM sales WHERE (%s)::text > '2'".formatted(key), timeZone)
                        .fragments()
                        .getFirst()
                        .definition());

        assertThat(json).contains(JavaCall.SQL_FUNCTION_NAME);
        assertThat(hasOtherZoneRules(json)).isFalse();
        assertThat(hasOtherZoneRules(replaceDigests(json))).isEqualTo(dependsOnRules);
        // This is the definition in release 77df4f52.
        assertThat(hasOtherZoneRules(json.replaceAll("Iana/|[~@]\\p{XDigit}{12}", "")))
                .isEqualTo(dependsOnRules);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            date_trunc('day', sold_at)                                 | Europe/Berlin    | true
            sold_at::date                                              | America/New_York | true
            sold_at AT TIME ZONE 'Asia/Tokyo'                          | UTC              | true
            date_trunc('day', sold_at, 'Asia/Tokyo') + interval '1 d'  | Europe/London    | true
            date_trunc('day', sold_at)                                 | Europe/Amsterdam | false
            sold_at AT TIME ZONE 'Europe/Amsterdam'                    | Europe/Berlin    | false
            """)
    void earlierReleasesDefinitionIsUpgradedOnlyIfTheJdkHasTheSameOffsets(
            String key, String timeZone, boolean isUpgraded) {
        AggregateDefinition current = compileQuery(
                        "SELECT count(*) FROM sales WHERE (%s)::text > '2'".formatted(key), timeZone)
                .fragments()
                .getFirst()
                .definition();
        AggregateDefinition earlier = Json.fromText(
                Json.toText(current).replaceAll("Iana/|[~@]\\p{XDigit}{12}", ""), AggregateDefinition.class);

        assertThat(earlier).isNotEqualTo(current);
        assertThat(StoredAggregates.upgradeZones(earlier))
                .isEqualTo(Optional.of(current).filter(_ -> isUpgraded));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            instant::date                            | Asia/Tokyo
            instant AT TIME ZONE 'Asia/Tokyo'        | UTC
            instant AT TIME ZONE name                | UTC
            concat('2026-03-08 ', name)::timestamptz     | UTC
            ARRAY[concat('2026-03-08 ', name)]::timestamptz[] | UTC
            """)
    void nodeRefusesACallWithOtherRules(String expression, String timeZone) {
        String sql = compileQuery(
                        "SELECT %s FROM (VALUES (now(), 'Japan'), (now(), 'Cuba')) t (instant, name)"
                                .formatted(expression),
                        timeZone)
                .residualSql();
        try (Database database = Database.openInMemory()) {
            database.run(PostgresFunctions::install);

            assertThat(database.query(sql, row -> row.getString(1))).hasSize(2);
            assertThatThrownBy(() -> database.query(replaceDigests(sql), row -> row.getString(1)))
                    .isInstanceOfSatisfying(
                            CarpoolException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE));
        }
    }

    private static CompiledQuery compileQuery(String sql, String timeZone) {
        return COMPILER.compile(sql, new QueryContext(0, timeZone, List.of()));
    }

    private static String replaceDigests(String text) {
        return text.replaceAll("(?<=[~@])\\p{XDigit}{12}", "0".repeat(12));
    }

    private static boolean hasOtherZoneRules(String definitionJson) {
        return StoredAggregates.hasOtherZoneRules(Json.fromText(definitionJson, AggregateDefinition.class));
    }
}
