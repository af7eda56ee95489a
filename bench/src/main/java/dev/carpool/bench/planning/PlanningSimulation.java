package dev.carpool.bench.planning;

import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.core.SharingMode;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.planner.Planner;
import dev.carpool.planner.QueryDemand;
import dev.carpool.planner.WindowPlan;
import dev.carpool.sql.SqlCompiler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compiles and plans a trace window by window, and reports the planner's times and its estimated bytes. */
public final class PlanningSimulation {
    private static final long HOUR_MS = 3_600_000;

    private PlanningSimulation() {}

    /**
     * The outcome of one pass with a new compiler and planner.
     *
     * @param maxWindowMs the slowest window's compilation and planning; the evaluation of filters is a hub's work
     */
    public record Report(List<Long> hourlyBytes, long maxCompilationMs, long maxPlanningMs, long maxWindowMs) {}

    public static Report run(
            SimulatedChain chain, List<TraceQuery> trace, SharingMode mode, long windowMs, Duration budget) {
        SqlCompiler compiler = new SqlCompiler(chain.getCatalog());
        Planner planner = new Planner(chain.getCatalog(), mode);
        QueryContext context = new QueryContext(0, "UTC", List.of());
        Map<Long, Long> hourlyBytes = new TreeMap<>();
        long maxCompilationMs = 0;
        long maxPlanningMs = 0;
        long maxWindowMs = 0;
        for (List<TraceQuery> window : trace.stream()
                .collect(Collectors.groupingBy(query -> query.timeMs() / windowMs, TreeMap::new, Collectors.toList()))
                .values()) {
            long startNanos = System.nanoTime();
            List<CompiledQuery> compiled = window.parallelStream()
                    .map(query -> compiler.compile(query.sql(), context))
                    .toList();
            long compilationMs = getElapsedMs(startNanos);
            List<QueryDemand> demands = IntStream.range(0, compiled.size())
                    .mapToObj(index -> new QueryDemand(index, chain.resolveFragments(compiled.get(index))))
                    .toList();
            startNanos = System.nanoTime();
            WindowPlan plan = planner.plan(demands, chain.getView(), budget);
            long planningMs = getElapsedMs(startNanos);
            maxCompilationMs = Math.max(maxCompilationMs, compilationMs);
            maxPlanningMs = Math.max(maxPlanningMs, planningMs);
            maxWindowMs = Math.max(maxWindowMs, compilationMs + planningMs);
            hourlyBytes.merge(
                    window.getFirst().timeMs() / HOUR_MS,
                    plan.covers().stream()
                            .mapToLong(WindowPlan.Cover::estimatedBytes)
                            .sum(),
                    Long::sum);
        }
        return new Report(List.copyOf(hourlyBytes.values()), maxCompilationMs, maxPlanningMs, maxWindowMs);
    }

    private static long getElapsedMs(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
