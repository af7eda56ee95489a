package dev.carpool.bench.baseline;

import org.jspecify.annotations.Nullable;

/**
 * The bytes on site links, in both directions, of one baseline on one trace.
 *
 * @param standardError of the total, if it is extrapolated from a sample; otherwise null
 */
public record BaselineResult(
        Baseline baseline, ByteCurve curve, @Nullable Double standardError, AnswerCounts answers) {
    /** What became of the queries that were run. A compared answer was checked against the oracle's. */
    public record AnswerCounts(
            int queryCount, int unansweredCount, int staleCount, int comparedCount, int violationCount) {
        static final AnswerCounts NO_QUERIES = new AnswerCounts(0, 0, 0, 0, 0);
    }

    /** A query without an answer leaves the byte count too low, so it invalidates a result as a wrong answer does. */
    public boolean isValid() {
        return answers.unansweredCount() == 0 && answers.violationCount() == 0;
    }
}
