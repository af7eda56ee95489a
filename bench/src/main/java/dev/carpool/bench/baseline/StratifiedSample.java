package dev.carpool.bench.baseline;

import dev.carpool.bench.workload.TraceQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Estimates the bytes of a trace from a sample of its units, which are queries or groups of queries. Units are drawn
 * uniformly without replacement within each stratum. A pilot takes one unit of each stratum, and the main sample
 * favours the groups in which earlier phases found the most bytes.
 */
final class StratifiedSample {
    /** Queries that are sampled together. The strata of one group have similar bytes, and share a variance estimate. */
    record Unit(List<TraceQuery> queries, String group, Reuse reuse) {}

    /** The estimated bytes of some units. */
    record Estimate(List<ByteCurve.Point> increments, double standardError) {}

    private record StratumKey(String group, Reuse reuse) {}

    private static final class Stratum {
        /** In random order, so that each prefix is a uniform sample. */
        final List<Unit> units = new ArrayList<>();

        final List<Double> observedBytes = new ArrayList<>();
        int drawnCount;
    }

    private final Map<StratumKey, Stratum> strata = new LinkedHashMap<>();
    private final Map<String, List<Double>> observedBytesByGroup = new HashMap<>();

    StratifiedSample(List<Unit> units, long seed) {
        units.forEach(unit -> getStratum(unit).units.add(unit));
        SplittableRandom random = new SplittableRandom(seed);
        strata.values().forEach(stratum -> Collections.shuffle(stratum.units, random));
    }

    /** Returns a sample whose units are the queries of the trace, grouped by template and class. */
    static StratifiedSample ofQueries(List<TraceQuery> trace, long seed) {
        List<Reuse> reuses = Reuse.classifyQueries(trace);
        return new StratifiedSample(
                IntStream.range(0, trace.size())
                        .mapToObj(index -> new Unit(
                                List.of(trace.get(index)), trace.get(index).getShape(), reuses.get(index)))
                        .toList(),
                seed);
    }

    /**
     * Returns the pilot and the two halves of the main sample. Each half is allocated by the observations added before
     * it, so the second corrects for a pilot unit that is far from its group's mean. Without any, it is proportional.
     */
    List<Supplier<List<Unit>>> getPhases(int queryCount) {
        int unitCount = toUnitCount(queryCount);
        return List.of(
                this::drawPilot, () -> drawMainSample(Math.ceilDiv(unitCount, 2)), () -> drawMainSample(unitCount / 2));
    }

    private List<Unit> drawPilot() {
        return strata.values().stream()
                .map(stratum -> stratum.units.get(stratum.drawnCount++))
                .toList();
    }

    /**
     * Draws unitCount more units, or all that are left. A stratum's share is its size times the square root of its
     * group's mean bytes, which minimizes the variance if both a unit's deviation and its run time grow with its bytes.
     */
    private List<Unit> drawMainSample(int unitCount) {
        Map<Stratum, Double> weights = new HashMap<>();
        strata.forEach((key, stratum) ->
                weights.put(stratum, stratum.units.size() * Math.sqrt(1 + getGroupMean(key.group()))));
        List<Unit> drawn = new ArrayList<>();
        while (drawn.size() < unitCount) {
            Optional<Stratum> next = strata.values().stream()
                    .filter(stratum -> stratum.drawnCount < stratum.units.size())
                    .max(Comparator.comparingDouble(
                            stratum -> weights.getOrDefault(stratum, 0.0) / (stratum.drawnCount + 0.5)));
            if (next.isEmpty()) {
                break;
            }
            drawn.add(next.get().units.get(next.get().drawnCount++));
        }
        return drawn;
    }

    void addObservation(Unit unit, double bytes) {
        getStratum(unit).observedBytes.add(bytes);
        observedBytesByGroup
                .computeIfAbsent(unit.group(), _ -> new ArrayList<>())
                .add(bytes);
    }

    /** Returns how many units hold about queryCount queries. */
    private int toUnitCount(int queryCount) {
        return (int) Math.ceil(queryCount
                / strata.values().stream()
                        .flatMap(stratum -> stratum.units.stream())
                        .mapToInt(unit -> unit.queries().size())
                        .average()
                        .orElse(1));
    }

    double getGroupMean(String group) {
        return computeMean(observedBytesByGroup.getOrDefault(group, List.of()));
    }

    /** Gives each unit that the baseline transfers the mean of its stratum, plus overheadBytes. */
    Estimate estimateBytes(Baseline baseline, double overheadBytes) {
        List<ByteCurve.Point> increments = new ArrayList<>();
        double variance = 0;
        for (var entry : strata.entrySet()) {
            Stratum stratum = entry.getValue();
            if (entry.getKey().reuse().isTransferred(baseline)) {
                double bytes = computeMean(stratum.observedBytes) + overheadBytes;
                for (Unit unit : stratum.units) {
                    unit.queries()
                            .forEach(query -> increments.add(new ByteCurve.Point(
                                    query.timeMs(), bytes / unit.queries().size())));
                }
                double size = stratum.units.size();
                int observedCount = Math.max(1, stratum.observedBytes.size());
                variance += size
                        * (size - observedCount)
                        / observedCount
                        * computeGroupVariance(entry.getKey().group());
            }
        }
        return new Estimate(increments, Math.sqrt(variance));
    }

    private double computeGroupVariance(String group) {
        List<Double> values = observedBytesByGroup.getOrDefault(group, List.of());
        double mean = computeMean(values);
        return values.stream()
                        .mapToDouble(value -> (value - mean) * (value - mean))
                        .sum()
                / Math.max(1, values.size() - 1);
    }

    private Stratum getStratum(Unit unit) {
        return strata.computeIfAbsent(new StratumKey(unit.group(), unit.reuse()), _ -> new Stratum());
    }

    private static double computeMean(List<Double> values) {
        return values.stream().mapToDouble(Double::doubleValue).average().orElse(0);
    }
}
