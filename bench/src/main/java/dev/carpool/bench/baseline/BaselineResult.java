package dev.carpool.bench.baseline;

import dev.carpool.bench.replay.HubTotals;
import dev.carpool.bench.replay.ReplayReport.ByteSample;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes on site links, in both directions, of one baseline on one trace.
 *
 * @param standardError of the total, if it is extrapolated from a random sample; otherwise null
 * @param samples those of a replay on the trace's clock, in time order; otherwise empty
 */
public record BaselineResult(
        Baseline baseline,
        ByteCurve curve,
        boolean isExtrapolated,
        @Nullable Double standardError,
        AnswerCounts answers,
        List<ByteSample> samples) {
    BaselineResult(Baseline baseline, ByteCurve curve, @Nullable Double standardError, AnswerCounts answers) {
        this(baseline, curve, standardError != null, standardError, answers, List.of());
    }

    /** What became of the queries that were run. A compared answer was checked against the oracle's. */
    public record AnswerCounts(
            int queryCount, int unansweredCount, int staleCount, int comparedCount, int violationCount) {
        static final AnswerCounts NO_QUERIES = new AnswerCounts(0, 0, 0, 0, 0);
    }

    /** Returns the hubs' totals in the last sample up to a time. The end of the trace includes the later samples. */
    HubTotals getHubTotalsAt(long timeMs) {
        return samples.reversed().stream()
                .filter(sample -> Math.min(sample.traceTimeMs(), curve.getDurationMs()) <= timeMs)
                .map(ByteSample::hubs)
                .findFirst()
                .orElse(HubTotals.ZERO);
    }

    /** A query without an answer leaves the byte count too low, so it invalidates a result as a wrong answer does. */
    public boolean isValid() {
        return answers.unansweredCount() == 0 && answers.violationCount() == 0;
    }
}
