package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.loop.HubCalls;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.AwaitRun;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ListRuns;
import dev.carpool.protocol.RunQuery;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Lets a new leader wait for the queries that the hubs still run for an earlier one, instead of planning them again. */
final class ExecutionRecovery implements Attempt.Execution {
    private static final Duration LIST_TIMEOUT = Duration.ofMillis(750);

    /** After this long, the hubs close the earlier windows that no heartbeat lists. */
    private static final Duration TAKEOVER_PERIOD = Duration.ofSeconds(5);

    private final long term;
    private final EventLoop loop;
    private final HubCalls calls;
    private final Map<Long, HubRun> runsByQueryId = new HashMap<>();
    private final Map<Attempt, AwaitedRun> awaitedRuns = new LinkedHashMap<>();
    private int pendingListCount;

    record HubRun(String hub, ListRuns.Run run) {}

    private record AwaitedRun(long windowId, HubCalls.Call call) {}

    /** Receives the result of a run. */
    interface ResultListener {
        void onCompleted(Attempt attempt, RunQuery.Completed completed, String resultId, long sentAtNanos);
    }

    ExecutionRecovery(long term, EventLoop loop, HubCalls calls) {
        this.term = term;
        this.loop = loop;
        this.calls = calls;
    }

    void listRuns(Topology topology) {
        pendingListCount = topology.hubs().size();
        for (NodeAddress hub : topology.hubs()) {
            calls.send(
                    hub.name(),
                    HubMethods.LIST_RUNS,
                    new ListRuns(term),
                    LIST_TIMEOUT,
                    reply -> {
                        pendingListCount--;
                        reply.runs()
                                .forEach(run -> run.handover()
                                        .queryIds()
                                        .forEach(queryId -> runsByQueryId.put(queryId, new HubRun(hub.name(), run))));
                    },
                    _ -> pendingListCount--);
        }
        loop.schedule(TAKEOVER_PERIOD, runsByQueryId::clear);
    }

    boolean isReady() {
        return pendingListCount == 0;
    }

    /** Returns a query's run at most once. Under another membership version, the id or the sites may mean something else. */
    Optional<HubRun> takeRun(long queryId, Membership membership) {
        return Optional.ofNullable(runsByQueryId.remove(queryId))
                .filter(found -> found.run().handover().membershipVersion() == membership.version());
    }

    /** {@code onLost} runs if the run ends without a result. Its error may be due to a stage of which this leader knows nothing. */
    void awaitRun(Attempt attempt, HubRun found, ResultListener listener, Consumer<Attempt> onLost) {
        ListRuns.Run run = found.run();
        long sentAtNanos = loop.getNanos();
        Metrics.counter("carpool.scheduler.inherited_runs").increment();
        HubCalls.Call call = calls.send(
                found.hub(),
                HubMethods.AWAIT_RUN,
                new AwaitRun(term, run.term(), run.windowId(), run.resultId()),
                HubCalls.LONG_TIMEOUT,
                reply -> {
                    if (reply instanceof RunQuery.Completed completed) {
                        listener.onCompleted(attempt, completed, run.resultId(), sentAtNanos);
                    } else {
                        onLost.accept(attempt);
                    }
                },
                _ -> onLost.accept(attempt));
        awaitedRuns.put(attempt, new AwaitedRun(run.windowId(), call));
        attempt.execution = this;
    }

    List<Attempt> getAttempts() {
        return List.copyOf(awaitedRuns.keySet());
    }

    Stream<Long> streamWindowIds() {
        return awaitedRuns.values().stream().map(AwaitedRun::windowId).distinct();
    }

    @Override
    public void cancel(Attempt attempt) {
        Objects.requireNonNull(awaitedRuns.get(attempt)).call().cancel();
    }

    @Override
    public String describeRun(Attempt attempt) {
        return "started_by=an earlier leader";
    }

    @Override
    public void release(Attempt attempt) {
        awaitedRuns.remove(attempt);
    }
}
