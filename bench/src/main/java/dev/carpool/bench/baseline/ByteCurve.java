package dev.carpool.bench.baseline;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Cumulative bytes over trace time. The points are in time order, and the last is at the end of the trace. */
public record ByteCurve(List<Point> points) {
    private static final long STEP_MS = 15_000;

    /** Bytes at a time of the trace. */
    public record Point(long timeMs, double bytes) {}

    /** Accumulates increments. Those past durationMs, when the last queries finish, count at durationMs. */
    static ByteCurve fromIncrements(List<Point> increments, long durationMs) {
        double[] stepBytes = new double[Math.toIntExact(Math.ceilDiv(durationMs, STEP_MS) + 1)];
        for (Point increment : increments) {
            stepBytes[(int) Math.ceilDiv(Math.min(increment.timeMs(), durationMs), STEP_MS)] += increment.bytes();
        }
        Arrays.parallelPrefix(stepBytes, Double::sum);
        return new ByteCurve(IntStream.range(0, stepBytes.length)
                .mapToObj(step -> new Point(Math.min(step * STEP_MS, durationMs), stepBytes[step]))
                .toList());
    }

    public double getBytesAt(long timeMs) {
        return points.stream()
                .filter(point -> point.timeMs() <= timeMs)
                .mapToDouble(Point::bytes)
                .max()
                .orElse(0);
    }

    public double getTotalBytes() {
        return points.getLast().bytes();
    }

    public long getDurationMs() {
        return points.getLast().timeMs();
    }
}
