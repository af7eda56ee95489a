package dev.carpool.bench.baseline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.carpool.bench.baseline.StratifiedSample.Unit;
import dev.carpool.bench.workload.QueryClass;
import dev.carpool.bench.workload.TraceQuery;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StratifiedSampleTest {
    private static TraceQuery createQuery(long timeMs, String template, String sql) {
        return new TraceQuery(timeMs, template, QueryClass.ROLL_UP, sql);
    }

    /** One query in a hundred has a thousand times the bytes. A query's text is its byte count. */
    private static List<TraceQuery> createSkewedTrace() {
        SplittableRandom random = new SplittableRandom(1);
        return IntStream.range(0, 10_000)
                .mapToObj(index -> index % 100 == 0
                        ? createQuery(index, "large", Double.toString(1e6 * random.nextDouble()))
                        : createQuery(index, "small", Double.toString(1e3 * random.nextDouble())))
                .toList();
    }

    private static StratifiedSample.Estimate estimateBytes(List<TraceQuery> trace, int sampleSize, Baseline baseline) {
        StratifiedSample sample = StratifiedSample.ofQueries(trace, 1);
        for (Supplier<List<Unit>> phase : sample.getPhases(sampleSize)) {
            phase.get()
                    .forEach(unit -> sample.addObservation(
                            unit, Double.parseDouble(unit.queries().getFirst().sql())));
        }
        return sample.estimateBytes(baseline, 0);
    }

    private static double sumBytes(StratifiedSample.Estimate estimate) {
        return ByteCurve.fromIncrements(estimate.increments(), 1000).getTotalBytes();
    }

    @Test
    void smallSampleEstimatesSkewedTotal() {
        List<TraceQuery> trace = createSkewedTrace();
        double expectedBytes = trace.stream()
                .mapToDouble(query -> Double.parseDouble(query.sql()))
                .sum();

        StratifiedSample.Estimate estimate = estimateBytes(trace, 200, Baseline.NONE);
        // An unstratified sample of this size has a standard error of about 80%.
        assertThat(estimate.standardError()).isBetween(0.01 * expectedBytes, 0.1 * expectedBytes);
        assertThat(sumBytes(estimate)).isCloseTo(expectedBytes, within(3 * estimate.standardError()));

        StratifiedSample.Estimate census = estimateBytes(trace, trace.size(), Baseline.NONE);
        assertThat(census.standardError()).isZero();
        assertThat(sumBytes(census)).isCloseTo(expectedBytes, within(1.0));
    }

    @Test
    void cacheHitDoesNotExtendTheLifeOfAResult() {
        List<TraceQuery> trace = List.of(
                createQuery(0, "a", "10"),
                createQuery(60_000, "a", "10"),
                createQuery(60_001, "a", "10"),
                createQuery(60_002, "b", "1"));

        assertThat(Reuse.classifyQueries(trace)).containsExactly(Reuse.FIRST, Reuse.CACHED, Reuse.EXPIRED, Reuse.FIRST);
        assertThat(sumBytes(estimateBytes(trace, 1, Baseline.NONE))).isEqualTo(31);
        assertThat(sumBytes(estimateBytes(trace, 1, Baseline.CACHE))).isEqualTo(21);
    }

    @Test
    void windowEndsAtAPauseOrAtItsMaximumLength() {
        List<TraceQuery> trace = IntStream.of(0, 251, 500, 750, 1000, 1250, 1300)
                .mapToObj(timeMs -> createQuery(timeMs, "a", "1"))
                .toList();

        assertThat(TraceWindows.splitTrace(trace)).extracting(List::size).containsExactly(1, 5, 1);
    }
}
