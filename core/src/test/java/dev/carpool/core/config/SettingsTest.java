package dev.carpool.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
    @Test
    void documentationListsEveryKeyWithItsDefaultAndValues() throws IOException {
        List<List<String>> documentedRows = Files.readAllLines(Path.of("../docs/configuration.md")).stream()
                .filter(line -> line.startsWith("| `"))
                .map(line -> List.of(line.replace("`", "").split(" *\\| *")).subList(1, 4))
                .toList();

        assertThat(documentedRows)
                .containsExactlyInAnyOrderElementsOf(ClusterSettings.getAll().stream()
                        .map(setting -> List.of(
                                setting.getKeyPattern(),
                                setting.getDefaultDescription(),
                                setting.getTypeDescription().replace("an integer from ", "")))
                        .toList());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sharing              | all                 | none, window or full
            hub.threads          | 0                   | an integer from 1 to 1024
            snapshot.interval_ms | 10s                 | an integer from 0 to 10^12
            result.max_mib       | 9223372036854775807 | an integer from 0 to 10^9
            import.encoding.3    | no such             | an encoding such as windows-1252
            """)
    void refusesAnInvalidValue(String key, String text, String expectedValues) {
        assertThatThrownBy(new Settings(Map.of(key, text))::checkValues)
                .hasMessage("Setting %s=%s is invalid; expected %s", key, text, expectedValues)
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CONFIG_FILE_ERROR));
    }

    @Test
    void acceptsAQualifierOnlyWhereItIsDeclared() {
        Settings settings = new Settings(Map.of(
                "sharing.1",
                "none",
                "site_column",
                "a",
                "site_column.t",
                "a",
                "import.date_order",
                "dmy",
                "import.date_order.2",
                "mdy"));

        assertThat(settings.getUnknownKeys()).containsExactly("sharing.1", "site_column");
        assertThat(settings.findQualified(SourceSettings.IMPORT_DATE_ORDER, 1)).contains("DMY");
        assertThat(settings.findQualified(SourceSettings.IMPORT_DATE_ORDER, 2)).contains("MDY");
    }

    @Test
    void derivesADefaultFromAnotherSetting() {
        assertThat(new Settings(Map.of("sharing", "window")).get(SchedulerSettings.WINDOW_MIN_GAP))
                .isEqualTo(Duration.ofMillis(250));
    }
}
