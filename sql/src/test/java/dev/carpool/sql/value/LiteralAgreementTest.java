package dev.carpool.sql.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.value.ValueParser;
import java.io.IOException;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Checks that PostgreSQL accepts each generated text that Carpool accepts, with the same value. */
final class LiteralAgreementTest {
    static final List<String> TYPE_NAMES = List.of(
            "date time timestamp timestamptz interval int2 int4 int8 numeric float4 float8 bool uuid bytea json jsonb int4[] text[]"
                    .split(" ", -1));

    private static final long SEED = Long.getLong("carpool.seed", 1);
    private static final int SAMPLE_COUNT = Integer.getInteger("carpool.sampleCount", 20_000);
    private static final String SESSION_ZONE = "America/New_York";

    private static PostgresEvaluator postgres;

    @BeforeAll
    static void startPostgres() {
        postgres = new PostgresEvaluator(TestingPostgres.start());
    }

    @AfterAll
    static void stopPostgres() {
        postgres.close();
    }

    @ParameterizedTest
    @FieldSource("TYPE_NAMES")
    void queryInputHasTheValueOfPostgres(String typeName) throws IOException, SQLException {
        SqlType type = Types.findByName(typeName).orElseThrow();
        ZoneId zone = TimeZones.parseSessionZone(SESSION_ZONE);
        Map<String, String> outputs =
                parseSamples(typeName, text -> Values.formatOutput(Values.parseInput(text, type, zone), type, zone));
        List<String> texts = List.copyOf(outputs.keySet());

        assertSameValues(
                texts,
                outputs.values().stream().map(Optional::of).toList(),
                postgres.evaluateAll("input::" + typeName, SESSION_ZONE, texts));
    }

    @ParameterizedTest
    @FieldSource("TYPE_NAMES")
    void storedInputHasTheValueOfPostgres(String typeName) throws IOException, SQLException {
        SqlType type = Types.findByName(typeName).orElseThrow();
        Map<String, String> canonicalTexts = parseSamples(typeName, text -> ValueParser.parse(text, type));
        List<String> texts = List.copyOf(canonicalTexts.keySet());
        // As in an INSERT of the number 12.0, a stored integer may have a fraction of zeros.
        String inputTypeName = typeName.replaceFirst("int\\d", "numeric");

        assertSameValues(
                texts,
                postgres.evaluateAll("input::" + typeName, "UTC", List.copyOf(canonicalTexts.values())),
                postgres.evaluateAll("input::%s::%s".formatted(inputTypeName, typeName), "UTC", texts));
    }

    /** Compares the sum of a zone's offsets at every fifth hour of a year. */
    @Test
    void sessionZoneHasTheOffsetsOfPostgres() throws IOException, SQLException {
        Map<String, String> offsetSums = parseSamples("setting", SAMPLE_COUNT / 10, text -> {
            ZoneId zone = TimeZones.parseSessionZone(text);
            return Integer.toString(IntStream.rangeClosed(0, 1750)
                    .mapToObj(step -> LocalDateTime.of(2024, 1, 1, 0, 0).plusHours(5L * step))
                    .mapToInt(utc -> DateTimes.getOffset(utc, zone).getTotalSeconds())
                    .sum());
        });
        List<String> texts = List.copyOf(offsetSums.keySet());

        assertSameValues(
                texts,
                offsetSums.values().stream().map(Optional::of).toList(),
                postgres.evaluateAll("""
                CASE WHEN set_config('TimeZone', input, true) IS NOT NULL THEN (
                    SELECT sum(extract(timezone FROM timestamptz '2024-01-01Z' + step * interval '5 hours'))
                    FROM generate_series(0, 1750) step) END""", "UTC", texts));
    }

    private static Map<String, String> parseSamples(String ruleName, UnaryOperator<String> parser) throws IOException {
        return parseSamples(ruleName, SAMPLE_COUNT, parser);
    }

    /** Returns the result of parser for each sample that it accepts. */
    private static Map<String, String> parseSamples(String ruleName, int sampleCount, UnaryOperator<String> parser)
            throws IOException {
        Map<String, String> results = new LinkedHashMap<>();
        for (String text : new LiteralGenerator(SEED).generateTexts(ruleName, sampleCount)) {
            try {
                results.put(text, parser.apply(text));
            } catch (CarpoolException e) {
                assertThat(e.getCode().getSqlState()).as(text).matches("22...|0A000|54000");
            }
        }
        assertThat(results).hasSizeGreaterThan(20);
        return results;
    }

    private static void assertSameValues(
            List<String> texts, List<Optional<String>> actual, List<Optional<String>> expected) {
        assertThat(IntStream.range(0, texts.size())
                        .filter(index -> expected.get(index).isEmpty()
                                || !expected.get(index).equals(actual.get(index)))
                        .mapToObj(index -> "'%s': actual=%s, expected=%s"
                                .formatted(texts.get(index), actual.get(index), expected.get(index)))
                        .limit(20))
                .isEmpty();
    }
}
