package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.Planner;
import dev.carpool.planner.QueryDemand;
import dev.carpool.planner.ReductionAdvisor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the planner on its own serial executor, so that planning a burst delays no heartbeat and no outcome. */
final class PlannerQueue {
    private final EventLoop loop;
    private final Executor executor;
    private final Planner planner;
    private final ReductionAdvisor advisor;
    private final SchedulerOptions options;
    private @Nullable List<Slice> knownRetained;
    private int outstandingPlanCount;

    PlannerQueue(EventLoop loop, Executor executor, Planner planner, SchedulerOptions options) {
        this.loop = loop;
        this.executor = executor;
        this.planner = planner;
        this.options = options;
        advisor = new ReductionAdvisor(planner, options.minReductionBytes());
    }

    boolean isBusy() {
        return outstandingPlanCount > 0;
    }

    /** Plans a window unless some attempts get a verdict, and runs one of the callbacks on the event loop. */
    void plan(
            Map<Attempt, QueryDemand> demands,
            ClusterView view,
            List<Slice> retained,
            Consumer<WindowPlan> onPlan,
            Consumer<Map<Attempt, TransferLimit.Verdict>> onVerdicts,
            Consumer<Throwable> onError) {
        if (!retained.equals(knownRetained)) {
            knownRetained = retained;
            executor.execute(() -> planner.replaceRetained(retained));
        }
        outstandingPlanCount++;
        var _ = CompletableFuture.supplyAsync(() -> runPlanner(demands, view, onPlan, onVerdicts), executor)
                .whenComplete((callback, error) -> loop.execute(() -> {
                    outstandingPlanCount--;
                    if (error == null) {
                        callback.run();
                    } else {
                        onError.accept(error);
                    }
                }));
    }

    void observeTransfer(WindowPlan.Cover cover, long actualBytes) {
        executor.execute(() -> planner.observeTransfer(cover, actualBytes));
    }

    void recordOutcome(ReductionAdvisor.Choice choice, boolean isRestricted) {
        executor.execute(() -> advisor.recordOutcome(choice, isRestricted));
    }

    void forgetCover(WindowPlan.Cover cover) {
        executor.execute(() -> planner.forgetCover(cover));
    }

    void rejectDeterminedKeys(AggregateDefinition definition) {
        executor.execute(() -> planner.rejectDeterminedKeys(definition));
    }

    /** Returns the callback that the outcome calls for. The attempts of a window are all EXPLAIN, or none is. */
    private Runnable runPlanner(
            Map<Attempt, QueryDemand> demands,
            ClusterView view,
            Consumer<WindowPlan> onPlan,
            Consumer<Map<Attempt, TransferLimit.Verdict>> onVerdicts) {
        List<QueryDemand> queries = List.copyOf(demands.values());
        boolean isPlanOnly = demands.keySet().iterator().next().key.explainMode() == ExplainMode.PLAN;
        Map<Attempt, TransferLimit.Verdict> verdicts = new LinkedHashMap<>();
        demands.forEach((attempt, demand) -> findReduction(attempt, view)
                .or(() -> isPlanOnly
                        ? Optional.empty()
                        : options.transferLimit()
                                .findVerdict(attempt.key.compiled(), demand.fragments(), planner, view))
                .ifPresent(verdict -> verdicts.put(attempt, verdict)));
        if (!verdicts.isEmpty()) {
            return () -> onVerdicts.accept(verdicts);
        }
        WindowPlan plan = isPlanOnly
                ? planner.explain(queries, view, options.planningBudget())
                : planner.plan(queries, view, options.planningBudget());
        return () -> onPlan.accept(plan);
    }

    private Optional<TransferLimit.Verdict> findReduction(Attempt attempt, ClusterView view) {
        return advisor.findChoice(attempt.key.compiled(), attempt.slices, view).map(TransferLimit.KeysFirst::new);
    }
}
