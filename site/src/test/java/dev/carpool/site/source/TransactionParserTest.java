package dev.carpool.site.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.Transaction;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionParserTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            float8   | -0.0                      | -0.0
            float8[] | [-0.0, null]              | {-0.0,NULL}
            text     | 0.0000001                 | 0.0000001
            text[]   | ["a b", "null", true]     | {"a b","null",true}
            json     | {"a": [0.0000001, -0.0]}  | {"a":[0.0000001,-0.0]}
            bigint   | 1e3                       | 1000
            """)
    void keepsTheSpellingOfNumbers(String type, String json, String expected) {
        assertThat(parseRows("v " + type, Long.MAX_VALUE, "{\"v\": " + json + "}")
                        .changes()
                        .getFirst()
                        .values())
                .containsExactly(expected, "7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1000000000 hours", "-2562047788 hours -54.775808 seconds"})
    void refusesAnIntervalThatNoQueryCouldReturn(String text) {
        assertThatThrownBy(() -> parseRows("v interval", Long.MAX_VALUE, "{\"v\": \"" + text + "\"}"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.DATETIME_FIELD_OVERFLOW);
    }

    @Test
    void digestsTheChangesAsEarlierReleasesDid() {
        Transaction transaction =
                parseRows("v numeric(6,2), w text", Long.MAX_VALUE, "{\"v\": 2.50}", "{\"w\": \"é\"}");
        assertThat(transaction.changesDigest())
                .isEqualTo(Json.computeDigest(
                        List.of(List.of("t", "UPSERT", Map.of("v", "2.5")), List.of("t", "UPSERT", Map.of("w", "é")))));
    }

    @Test
    void countsOmittedColumnsTowardsTheLimit() {
        String[] rows = Collections.nCopies(100, "{}").toArray(String[]::new);
        assertThat(parseRows("v text", 1 << 20, rows).changes()).hasSize(100);
        assertThatThrownBy(() -> parseRows("v text DEFAULT '%s'".formatted("x".repeat(20_000)), 1 << 20, rows))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED));
    }

    @Test
    void readsAnOutdatedSpellingOnlyInAStoredDefault() {
        String json = Json.toText(parseCatalog("v date DEFAULT '2026-03-08'").getTable("t"));
        Catalog stored = Catalog.of(List.of(Json.fromText(json.replace("03-08", "03/08"), TableSchema.class)));

        assertThat(parseRows(stored, Long.MAX_VALUE, "{}").changes().getFirst().values())
                .contains("2026-03-08");
        assertThatThrownBy(() -> parseRows(stored, Long.MAX_VALUE, "{\"v\": \"2026-03/08\"}"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_DATETIME_FORMAT);
    }

    private static Catalog parseCatalog(String columns) {
        return SchemaParser.parse("CREATE TABLE t (" + columns + ");", Set.of(), Settings.EMPTY);
    }

    private static Transaction parseRows(String columns, long maxBytes, String... rows) {
        return parseRows(parseCatalog(columns), maxBytes, rows);
    }

    private static Transaction parseRows(Catalog catalog, long maxBytes, String... rows) {
        String body = Arrays.stream(rows)
                .map(row -> "{\"table\": \"t\", \"operation\": \"upsert\", \"row\": " + row + "}")
                .collect(Collectors.joining(",", "{\"changes\": [", "], \"idempotency_key\": \"k\"}"));
        return new TransactionParser(catalog, 7, maxBytes)
                .parse(Json.fromText(body, TransactionRequest.class), body.getBytes(StandardCharsets.UTF_8));
    }
}
