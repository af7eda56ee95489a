package dev.carpool.bench.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.replay.HubTotals;
import dev.carpool.bench.replay.LedgerTotals;
import dev.carpool.bench.replay.ReplayReport.ByteSample;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeriodTableTest {
    private static final long MINUTE_MS = 60_000;

    @Test
    void periodsAddUpToTheTotalAndTheLastOneIncludesLateQueries() {
        ByteCurve curve = ByteCurve.fromIncrements(
                List.of(
                        new ByteCurve.Point(0, 1e6),
                        new ByteCurve.Point(15 * MINUTE_MS, 2e6),
                        new ByteCurve.Point(20 * MINUTE_MS, 4e6),
                        new ByteCurve.Point(91 * MINUTE_MS, 8e6)),
                90 * MINUTE_MS);
        List<ByteSample> samples = List.of(
                createSample(15, new HubTotals(100, 50, 1_000_000, 1_500_000, 0)),
                createSample(60, new HubTotals(300, 52, 1_000_000, 5_000_000, 10_000)),
                createSample(91, new HubTotals(400, 52, 1_000_000, 12_000_000, 30_000)));

        assertThat(PeriodTable.formatPeriods(List.of(new BaselineResult(
                                Baseline.FULL, curve, false, null, BaselineResult.AnswerCounts.NO_QUERIES, samples)))
                        .lines()
                        .skip(2))
                .containsExactly(
                        "| 0 to 15 | 3.00 | 1.00 | 1.50 | 0.00 | 50.0% |",
                        "| 15 to 60 | 4.00 | 0.00 | 3.50 | 0.01 | 1.0% |",
                        "| 60 to 90 | 8.00 | 0.00 | 7.00 | 0.02 | 0.0% |");
    }

    private static ByteSample createSample(int minute, HubTotals hubs) {
        return new ByteSample(minute * MINUTE_MS, new LedgerTotals(0, 0, 0), hubs);
    }
}
