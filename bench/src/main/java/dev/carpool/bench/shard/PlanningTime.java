package dev.carpool.bench.shard;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.List;

/**
 * The planning of a burst that has many windows. A window is being planned for {@code planning_ms} from its close.
 *
 * @param wallSeconds the time during which at least one window was being planned
 */
public record PlanningTime(double wallSeconds, double longestWindowSeconds) {
    /** Measures the entries of {@code GET /v1/windows} that closed at or after {@code startMs}. */
    public static PlanningTime measureWindows(JsonNode windows, long startMs) {
        List<JsonNode> selected = windows.valueStream()
                .filter(window -> getClosedAtMs(window) >= startMs)
                .sorted(Comparator.comparingLong(PlanningTime::getClosedAtMs))
                .toList();
        double wallMs = 0;
        double longestMs = 0;
        double coveredUntilMs = 0;
        for (JsonNode window : selected) {
            double planningMs = window.path("planning_ms").asDouble();
            double offsetMs = (double) (getClosedAtMs(window) - startMs);
            wallMs += Math.clamp(offsetMs + planningMs - coveredUntilMs, 0, planningMs);
            coveredUntilMs = Math.max(coveredUntilMs, offsetMs + planningMs);
            longestMs = Math.max(longestMs, planningMs);
        }
        return new PlanningTime(wallMs / 1000, longestMs / 1000);
    }

    private static long getClosedAtMs(JsonNode window) {
        return window.path("closed_at_ms").asLong();
    }
}
