package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one planner on its own serial executor, so that planning a burst delays no heartbeat and no outcome. A small warm window is
 * planned on the event loop, since two thread switches on a busy machine take longer than its plan.
 */
final class PlannerQueue {
    private static final long MAX_DEFINITION_BYTES = Runtime.getRuntime().maxMemory() / 24;
    private static final int MAX_INLINE_ATTEMPT_COUNT = 128;

    /** After a plan that took longer, the next one runs on the executor. */
    private static final Duration MAX_INLINE_DURATION = Duration.ofMillis(20);

    private final EventLoop loop;
    private final Executor executor;
    private final Planner planner;
    private final Window.Kind kind;
    private ReductionAdvisor advisor;
    private final SchedulerOptions options;
    private @Nullable List<Slice> knownRetained;
    private @Nullable ClusterView knownView;
    private int outstandingPlanCount;

    /** The executor's unfinished tasks. While there is none, the event loop may use the planner. */
    private final AtomicInteger taskCount = new AtomicInteger();

    private volatile long lastPlanNanos;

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

    /** Plans a window, and runs one of the callbacks on the event loop, possibly before it returns. */
    void plan(
            Map<Attempt, QueryDemand> demands,
            ClusterView view,
            List<Slice> retained,
            Consumer<Result> onResult,
            Consumer<Throwable> onError) {
        if (!retained.equals(knownRetained)) {
            knownRetained = retained;
            executeTask(() -> planner.replaceRetained(retained));
        }
        boolean isInline = canPlanInline(demands.size(), view);
        knownView = view;
        outstandingPlanCount++;
        CompletableFuture<Result> planned = CompletableFuture.supplyAsync(
                () -> measurePlanner(demands, view), isInline ? Runnable::run : this::executeTask);
        Runnable reportOutcome = () -> {
            outstandingPlanCount--;
            if (planned.isCompletedExceptionally()) {
                onError.accept(planned.exceptionNow());
            } else {
                onResult.accept(planned.resultNow());
            }
        };
        if (isInline) {
            reportOutcome.run();
        } else {
            var _ = planned.whenComplete((_, _) -> loop.execute(reportOutcome));
        }
    }

    void observeTransfer(WindowPlan.SharedAggregate sharedAggregate, long actualBytes) {
        executeTask(() -> planner.observeTransfer(sharedAggregate, actualBytes));
    }

    void recordOutcome(ReductionAdvisor.Choice choice, boolean isRestricted) {
        executeTask(() -> advisor.recordOutcome(choice, isRestricted));
    }

    void forgetSharedAggregate(WindowPlan.SharedAggregate sharedAggregate) {
        executeTask(() -> planner.forgetSharedAggregate(sharedAggregate));
    }

    void rejectDeterminedKeys(AggregateDefinition definition) {
        executeTask(() -> planner.rejectDeterminedKeys(definition));
    }

    /** New statistics or held columns make the planner rebuild its indexes, which takes time in proportion to the cluster. */
    @SuppressWarnings("ReferenceEquality") // Both instances change only with their content.
    private boolean canPlanInline(int attemptCount, ClusterView view) {
        return kind == Window.Kind.WARM
                && attemptCount <= MAX_INLINE_ATTEMPT_COUNT
                && !isBusy()
                && taskCount.get() == 0
                && lastPlanNanos <= MAX_INLINE_DURATION.toNanos()
                && knownView != null
                && view.statistics() == knownView.statistics()
                && view.heldColumns() == knownView.heldColumns();
    }

    private void executeTask(Runnable task) {
        taskCount.incrementAndGet();
        executor.execute(() -> {
            try {
                task.run();
            } finally {
                taskCount.decrementAndGet();
            }
        });
    }

    private Result measurePlanner(Map<Attempt, QueryDemand> demands, ClusterView view) {
        long startNanos = loop.getNanos();
        try {
            return runPlanner(demands, view);
        } finally {
            lastPlanNanos = loop.getNanos() - startNanos;
        }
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
        Duration budget = options.planningBudget();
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
