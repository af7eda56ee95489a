package dev.carpool.bench.planning;

import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.core.SharingMode;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.planner.Planner;
import dev.carpool.planner.QueryDemand;
import dev.carpool.planner.share.Mechanism;
import dev.carpool.sql.SqlCompiler;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compiles and plans a trace window by window, and reports the planner's times and its estimated bytes. */
public final class PlanningSimulation {
    private static final long HOUR_MS = 3_600_000;

    private final SimulatedChain chain;
    private final Collection<List<TraceQuery>> windows;
    private final Duration budget;

    /**
     * The outcome of one pass with a new compiler and planner.
     *
     * @param transferCount the covers that cross site links
     * @param maxWindowMs the slowest window's compilation and planning; the evaluation of filters is a hub's work
     */
    public record Report(
            List<Long> hourlyBytes, long transferCount, long maxCompilationMs, long maxPlanningMs, long maxWindowMs) {
        public long getTotalBytes() {
            return hourlyBytes.stream().mapToLong(Long::longValue).sum();
        }
    }

    public PlanningSimulation(SimulatedChain chain, List<TraceQuery> trace, long windowMs, Duration budget) {
        this.chain = chain;
        this.budget = budget;
        windows = trace.stream()
                .collect(Collectors.groupingBy(query -> query.timeMs() / windowMs, TreeMap::new, Collectors.toList()))
                .values();
    }

    public Report run(SharingMode mode, Set<Mechanism> mechanisms) {
        Planner planner = new Planner(chain.getCatalog(), mode, mechanisms);
        SqlCompiler compiler = new SqlCompiler(chain.getCatalog());
        QueryContext context = new QueryContext(0, "UTC", List.of());
        Map<Long, Long> hourlyBytes = new TreeMap<>();
        long transferCount = 0;
        long maxCompilationMs = 0;
        long maxPlanningMs = 0;
        long maxWindowMs = 0;
        for (List<TraceQuery> window : windows) {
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
            for (WindowPlan.SharedAggregate sharedAggregate : plan.sharedAggregates()) {
                hourlyBytes.merge(window.getFirst().timeMs() / HOUR_MS, sharedAggregate.estimatedBytes(), Long::sum);
                transferCount += sharedAggregate.estimatedBytes() > 0 ? 1 : 0;
                // The transfer completes, and its size of 0 does not calibrate the model.
                planner.observeTransfer(sharedAggregate, 0);
            }
        }
        return new Report(
                List.copyOf(hourlyBytes.values()), transferCount, maxCompilationMs, maxPlanningMs, maxWindowMs);
    }

    private static long getElapsedMs(long startNanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
