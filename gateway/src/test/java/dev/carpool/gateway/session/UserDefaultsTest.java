package dev.carpool.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UserDefaultsTest {
    @ParameterizedTest
    @CsvSource({"base64, hex", "ESCAPE, escape"})
    void acceptsAnyStoredByteaOutput(String storedValue, String expectedValue) {
        Map<String, String> settings = Map.of("bytea_output", storedValue);
        User user = new User("ana", User.UserRole.ANALYST, 0, "", "", null, settings, Privileges.ALL);

        Session.checkSettings(settings);

        assertThat(Session.getDefaultSettings(user)).containsEntry("bytea_output", expectedValue);
    }

    @ParameterizedTest
    @CsvSource({"+0530, 5.5", "GMT+0100, -1", "jst, 9"})
    void storedTimeZoneKeepsItsOffset(String storedValue, String expectedHours) {
        Map<String, String> settings = Map.of("timezone", storedValue);
        User user = new User("ana", User.UserRole.ANALYST, 0, "", "", null, settings, Privileges.ALL);

        Session.checkSettings(settings);

        assertThat(Session.getDefaultSettings(user)).containsEntry("TimeZone", expectedHours);
        assertThatThrownBy(() -> Session.checkChangedSettings(settings, Map.of()))
                .hasMessageContaining("time zone");
    }

    @Test
    void refusesAnInvalidByteaOutputInASession() {
        assertThatThrownBy(() -> SessionSettings.normalizeValue("bytea_output", "base64"))
                .hasMessageContaining("invalid or unsupported value");
    }
}
