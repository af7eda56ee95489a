package dev.carpool.bench.shard;

import dev.carpool.bench.replay.QueryOutcome;
import dev.carpool.bench.workload.TraceQuery;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A distribution of waits. The percentiles are nearest ranks, and null without queries. */
public record Waits(
        int queryCount,
        @Nullable Double medianSeconds,
        @Nullable Double p99Seconds) {
    static Waits of(List<QueryOutcome> outcomes) {
        List<Long> waitsMs = outcomes.stream().map(QueryOutcome::waitMs).toList();
        return new Waits(waitsMs.size(), findPercentileSeconds(waitsMs, 50), findPercentileSeconds(waitsMs, 99));
    }

    static <K extends Comparable<K>> Map<K, Waits> groupWaits(
            List<QueryOutcome> outcomes, Function<TraceQuery, K> getKey) {
        return outcomes.stream()
                .collect(Collectors.groupingBy(
                        outcome -> getKey.apply(outcome.query()),
                        TreeMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), Waits::of)));
    }

    static @Nullable Double findSnapshotAgeP99Seconds(List<QueryOutcome> outcomes) {
        return findPercentileSeconds(
                outcomes.stream()
                        .flatMap(outcome -> Stream.ofNullable(outcome.snapshotAgeMs()))
                        .toList(),
                99);
    }

    private static @Nullable Double findPercentileSeconds(List<Long> valuesMs, int percent) {
        return valuesMs.isEmpty()
                ? null
                : valuesMs.stream().sorted().toList().get(Math.ceilDiv(valuesMs.size() * percent, 100) - 1) / 1e3;
    }
}
