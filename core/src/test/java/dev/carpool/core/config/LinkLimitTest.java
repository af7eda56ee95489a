package dev.carpool.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.carpool.core.Json;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinkLimitTest {
    private static final LinkLimit LIMIT = LinkLimit.parse("20 08:00-20:00=1.5 23:00-05:00=none Europe/Berlin");

    @ParameterizedTest
    @CsvSource({
        "2026-01-15T06:59:59Z, 20",
        "2026-01-15T07:00:00Z, 1.5",
        "2026-07-15T06:00:00Z, 1.5",
        "2026-01-15T19:00:00Z, 20",
        "2026-01-15T22:00:00Z, Infinity",
        "2026-01-16T03:59:00Z, Infinity"
    })
    void periodsFollowTheirTimeZone(Instant instant, double expectedMbit) {
        assertThat(LIMIT.getMbit(instant)).isEqualTo(expectedMbit);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "0",
                "0.01",
                "-1",
                "NaN",
                "5 UTC",
                "5 8-20=1",
                "5 08:00-25:00=1",
                "5 08:00-08:00=1",
                "5 08:00-09:00=1 Mars"
            })
    void invalidTextIsRefused(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> LinkLimit.parse(text));
    }

    @Test
    void topologyStoresTheLimits() {
        Topology topology = new Topology(
                List.of(), List.of(), List.of(new SiteLink(1, "", 50, 0, LIMIT), new SiteLink(2, "", 50, 0)), 1000);

        Topology decoded = Json.fromText(Json.toText(topology), Topology.class);

        assertThat(decoded).isEqualTo(topology);
        assertThat(decoded.sites()).extracting(SiteLink::getUsableMbit).containsExactly(1.5, 50.0);
    }
}
