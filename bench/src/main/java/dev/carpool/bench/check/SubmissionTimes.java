package dev.carpool.bench.check;

import dev.carpool.bench.history.HistoryEvent.Submission;
import dev.carpool.bench.oracle.ClockFunctions;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Bounds each query's {@code now()}, which is between its scheduled time and its acknowledgement. */
final class SubmissionTimes {
    private final long clockToleranceMs;
    private final Map<String, Long> acknowledgedAtMsByKey = new HashMap<>();

    SubmissionTimes(long clockToleranceMs) {
        this.clockToleranceMs = clockToleranceMs;
    }

    void addAcknowledgement(String key, long receivedAtMs) {
        acknowledgedAtMsByKey.putIfAbsent(key, receivedAtMs);
    }

    /**
     * Returns the query with each possible value of its clock functions. Timestamps in the data are whole seconds, so
     * all instants between two seconds select the same rows. An instant exactly on a second is improbable, and is last.
     */
    List<String> getPossibleTexts(Submission submission) {
        long scheduledAtMs = submission.scheduledAtMs();
        long firstMs = scheduledAtMs - clockToleranceMs;
        long lastMs = Math.max(scheduledAtMs, acknowledgedAtMsByKey.getOrDefault(submission.key(), scheduledAtMs))
                + clockToleranceMs;
        long lastSecond = Math.floorDiv(lastMs, 1000);
        // The latest second comes first, since a closed loop sends a query long after its scheduled time.
        return LongStream.concat(
                        LongStream.iterate(
                                lastSecond * 1000 + 500, timeMs -> timeMs + 500 > firstMs, timeMs -> timeMs - 1000),
                        LongStream.iterate(lastSecond * 1000, timeMs -> timeMs >= firstMs, timeMs -> timeMs - 1000))
                .mapToObj(
                        timeMs -> ClockFunctions.replaceCalls(submission.query().sql(), Instant.ofEpochMilli(timeMs)))
                .distinct()
                .toList();
    }
}
