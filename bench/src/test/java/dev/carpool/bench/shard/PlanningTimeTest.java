package dev.carpool.bench.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PlanningTimeTest {
    @Test
    void countsOverlapsOnceAndSkipsGapsAndEarlierWindows() throws IOException {
        JsonNode windows = Json.MAPPER.readTree("""
                [{"closed_at_ms": 900, "planning_ms": 5000},
                 {"closed_at_ms": 1200, "planning_ms": 400},
                 {"closed_at_ms": 1000, "planning_ms": 500},
                 {"closed_at_ms": 1100, "planning_ms": 50},
                 {"closed_at_ms": 3000, "planning_ms": 150}]""");

        assertThat(PlanningTime.measureWindows(windows, 1000)).isEqualTo(new PlanningTime(0.75, 0.5));
    }
}
