package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.SharingMode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.Planner;
import dev.carpool.planner.QueryDemand;
import dev.carpool.planner.ReductionAdvisor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one planner on its own serial executor, so that planning a burst delays no heartbeat and no outcome. */
final class PlannerQueue {
    private static final long MAX_DEFINITION_BYTES = Runtime.getRuntime().maxMemory() / 24;

    private final EventLoop loop;
    private final Executor executor;
    private final Planner planner;
    private final Window.Kind kind;
    private ReductionAdvisor advisor;
    private final SchedulerOptions options;
    private @Nullable List<Slice> knownRetained;
    private int outstandingPlanCount;

    PlannerQueue(EventLoop loop, Executor executor, Planner planner, Window.Kind kind, SchedulerOptions options) {
        this.kind = kind;
        this.loop = loop;
        this.executor = executor;
        this.planner = planner;
        this.options = options;
        advisor = new ReductionAdvisor(planner, options.minReductionBytes());
    }

    /** Returns a queue on the same executor, whose planner gives each fragment its own transfer. */
    PlannerQueue createUnsharedQueue() {
        return new PlannerQueue(loop, executor, new Planner(planner.getCatalog(), SharingMode.NONE), kind, options);
    }

    boolean isBusy() {
        return outstandingPlanCount > 0;
    }

    /** The attempts that are not planned, and the plan of the others; empty if there is none. */
    record Result(Map<Attempt, PlanDecision> decisions, Optional<WindowPlan> plan) {}

    /** Plans a window, and runs one of the callbacks on the event loop. */
    void plan(
            Map<Attempt, QueryDemand> demands,
            ClusterView view,
            List<Slice> retained,
            Consumer<Result> onResult,
            Consumer<Throwable> onError) {
        if (!retained.equals(knownRetained)) {
            knownRetained = retained;
            executor.execute(() -> planner.replaceRetained(retained));
        }
        outstandingPlanCount++;
        var _ = CompletableFuture.supplyAsync(() -> runPlanner(demands, view), executor)
                .whenComplete((result, error) -> loop.execute(() -> {
                    outstandingPlanCount--;
                    if (error == null) {
                        onResult.accept(result);
                    } else {
                        onError.accept(error);
                    }
                }));
    }

    void observeTransfer(WindowPlan.SharedAggregate sharedAggregate, long actualBytes) {
        executor.execute(() -> planner.observeTransfer(sharedAggregate, actualBytes));
    }

    void recordOutcome(ReductionAdvisor.Choice choice, boolean isRestricted) {
        executor.execute(() -> advisor.recordOutcome(choice, isRestricted));
    }

    void forgetSharedAggregate(WindowPlan.SharedAggregate sharedAggregate) {
        executor.execute(() -> planner.forgetSharedAggregate(sharedAggregate));
    }

    void rejectDeterminedKeys(AggregateDefinition definition) {
        executor.execute(() -> planner.rejectDeterminedKeys(definition));
    }

    /** The attempts of a window are all EXPLAIN, or none is. */
    private Result runPlanner(Map<Attempt, QueryDemand> demands, ClusterView view) {
        boolean isPlanOnly = demands.keySet().iterator().next().key.explainMode() == ExplainMode.PLAN;
        if (planner.admitDefinitions(
                demands.keySet().stream()
                        .flatMap(attempt -> attempt.slices.stream())
                        .map(Slice::definition)
                        .toList(),
                MAX_DEFINITION_BYTES)) {
            advisor = new ReductionAdvisor(planner, options.minReductionBytes());
        }
        Map<Attempt, PlanDecision> decisions = new LinkedHashMap<>();
        List<QueryDemand> queries = new ArrayList<>();
        demands.forEach((attempt, demand) -> findDecision(attempt, demand, view, isPlanOnly)
                .ifPresentOrElse(decision -> decisions.put(attempt, decision), () -> queries.add(demand)));
        if (queries.isEmpty()) {
            return new Result(decisions, Optional.empty());
        }
        // A search that a lack of CPU time ends early multiplies the scans, and so the CPU time of the whole cluster.
        Duration budget = options.planningBudget().multipliedBy(CpuStarvation.getFactor());
        return new Result(
                decisions,
                Optional.of(isPlanOnly ? planner.explain(queries, view, budget) : planner.plan(queries, view, budget)));
    }

    private Optional<PlanDecision> findDecision(
            Attempt attempt, QueryDemand demand, ClusterView view, boolean isPlanOnly) {
        if (kind == Window.Kind.WARM
                && demand.fragments().stream().anyMatch(fragment -> planner.getMissingBytes(fragment, view) > 0)) {
            return Optional.of(new PlanDecision.NeedsTransfer());
        }
        return advisor.findChoice(attempt.key.compiled(), attempt.slices, view)
                .<PlanDecision>map(PlanDecision.KeysFirst::new)
                .or(() -> isPlanOnly || attempt.key.isSizeChecked()
                        ? Optional.empty()
                        : options.transferLimit()
                                .findDecision(
                                        attempt.key.compiled(),
                                        attempt.key.maxResultMib(),
                                        demand.fragments(),
                                        planner,
                                        view));
    }
}
