package dev.carpool.coordinator.schedule;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.Planner;
import dev.carpool.planner.QueryDemand;
import dev.carpool.planner.WindowPlan;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the planner on its own serial executor, so that planning a burst delays no heartbeat and no outcome. */
final class PlannerQueue {
    private final EventLoop loop;
    private final Executor executor;
    private final Planner planner;
    private final Duration budget;
    private @Nullable List<Slice> knownRetained;
    private int outstandingPlanCount;

    PlannerQueue(EventLoop loop, Executor executor, Planner planner, Duration budget) {
        this.loop = loop;
        this.executor = executor;
        this.planner = planner;
        this.budget = budget;
    }

    boolean isBusy() {
        return outstandingPlanCount > 0;
    }

    /** Plans a window, and runs one of the callbacks on the event loop. */
    void plan(
            List<QueryDemand> demands,
            ClusterView view,
            List<Slice> retained,
            Consumer<WindowPlan> onPlan,
            Consumer<Throwable> onError) {
        if (!retained.equals(knownRetained)) {
            knownRetained = retained;
            executor.execute(() -> planner.replaceRetained(retained));
        }
        outstandingPlanCount++;
        var _ = CompletableFuture.supplyAsync(() -> planner.plan(demands, view, budget), executor)
                .whenComplete((plan, error) -> loop.execute(() -> {
                    outstandingPlanCount--;
                    if (error == null) {
                        onPlan.accept(plan);
                    } else {
                        onError.accept(error);
                    }
                }));
    }

    /** Makes the next plan start from the hubs' inventory, after a plan that was never dispatched. */
    void discardPlan() {
        knownRetained = null;
    }

    void observeTransfer(WindowPlan.Cover cover, long actualBytes) {
        executor.execute(() -> planner.observeTransfer(cover, actualBytes));
    }

    void rejectDeterminedKeys(AggregateDefinition definition) {
        executor.execute(() -> planner.rejectDeterminedKeys(definition));
    }
}
