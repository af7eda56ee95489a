package dev.carpool.sql.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.testing.TestingPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ZoneDatabaseTest {
    /** Debian's PostgreSQL reads its zones here. */
    private static final Path SYSTEM_DIRECTORY = Path.of("/usr/share/zoneinfo");

    @ParameterizedTest
    @CsvSource({
        "1880-01-01 EST5EDT, 1880-01-01 00:00:00-05",
        "1930-01-01 europe/amsterdam, 1930-01-01 00:00:00+00:19:32",
        "2027-01-01 America/Vancouver, 2027-01-01 00:00:00-07",
        "2100-03-28 America/Nuuk, 2100-03-28 00:00:00-01",
        "2026-03-08 GMT+0, 2026-03-08 00:00:00+00"
    })
    void hasTheBundledRules(String text, String expected) {
        assertThat(formatInOwnZone(text)).isEqualTo(expected);
    }

    /** Compares the zones of which the machine has the bundled version. The others only have to load. */
    @Test
    void agreesWithPostgresAroundEveryTransition() throws IOException, SQLException {
        List<String> texts = new ArrayList<>();
        try (ZipInputStream archive = new ZipInputStream(ZoneDatabase.class.getResourceAsStream("tzdata.zip"))) {
            assertThat(archive.getNextEntry().getName()).isEqualTo("NOTICE");
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                String name = entry.getName();
                ZoneRules rules = TimeZones.parseSessionZone(name).getRules();
                Path systemFile = SYSTEM_DIRECTORY.resolve(name);
                if (Files.exists(systemFile) && Arrays.equals(Files.readAllBytes(systemFile), archive.readAllBytes())) {
                    streamLocalTimes(rules).forEach(local -> texts.add(local + " " + name));
                }
            }
        }
        assertThat(texts).hasSizeGreaterThan(10_000);

        try (PostgresEvaluator postgres = new PostgresEvaluator(TestingPostgres.start())) {
            List<Optional<String>> expected = postgres.evaluateAll(
                    "CASE WHEN set_config('TimeZone', split_part(input, ' ', 2), true) IS NOT NULL THEN input::timestamptz END",
                    "UTC",
                    texts);
            for (int index = 0; index < texts.size(); index++) {
                assertThat(expected.get(index)).as(texts.get(index)).contains(formatInOwnZone(texts.get(index)));
            }
        }
    }

    private static Stream<LocalDateTime> streamLocalTimes(ZoneRules rules) {
        Stream<LocalDateTime> boundaries = Stream.concat(
                        rules.getTransitions().stream(),
                        rules.getTransitionRules().stream()
                                .flatMap(rule ->
                                        Stream.of(2038, 2039, 2101, 2102, 9000).map(rule::createTransition)))
                .flatMap(transition -> Stream.of(transition.getDateTimeBefore(), transition.getDateTimeAfter()))
                .flatMap(local -> Stream.of(local.minus(Duration.ofSeconds(1)), local));
        // These do not depend on the rules, and so reveal a missing transition.
        Stream<LocalDateTime> samples = Stream.iterate(
                        LocalDateTime.of(1800, 1, 15, 0, 0), local -> local.plusMonths(125))
                .limit(40);
        return Stream.concat(boundaries, samples);
    }

    private static String formatInOwnZone(String text) {
        ZoneId zone = TimeZones.parseSessionZone(text.substring(text.indexOf(' ') + 1));
        return Values.formatOutput(Values.parseInput(text, Types.TIMESTAMPTZ, zone), Types.TIMESTAMPTZ, zone);
    }
}
