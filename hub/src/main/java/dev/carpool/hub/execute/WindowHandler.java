package dev.carpool.hub.execute;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.protocol.AwaitRun;
import dev.carpool.protocol.FragmentGroupCodec;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ListRuns;
import dev.carpool.protocol.PushPartialResults;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.RequestPartialResults;
import dev.carpool.protocol.RunPartition;
import dev.carpool.protocol.RunQuery;
import dev.carpool.protocol.RunTasks;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCall;
import dev.carpool.transport.rpc.RpcHandlers;
import java.time.Duration;
import java.util.Map;

/** Serves the requests that run and release the tasks of windows, and that exchange their partial results. */
final class WindowHandler {
    /** An outcome of a burst waits this long for others of its window, with which it can share a reply. */
    private static final Duration BURST_LINGER = Duration.ofMillis(25);

    private final WindowRegistry windows;
    private final HubWindow.Services windowServices;
    private final QueryExecution.Services services;

    WindowHandler(WindowRegistry windows, HubWindow.Services windowServices, QueryExecution.Services services) {
        this.windows = windows;
        this.windowServices = windowServices;
        this.services = services;
    }

    void registerMethods(RpcHandlers handlers, LiveTopology topology) {
        RpcHandlers forCoordinators = handlers.restrictTo(topology::isCoordinator);
        forCoordinators.register(HubMethods.RUN_TASKS, (request, _) -> runTasks(request));
        forCoordinators.register(
                HubMethods.AWAIT_OUTCOMES,
                (request, _) -> awaitOutcomes(windows.getWindowOfLeader(request.term(), request.windowId())));
        forCoordinators.register(HubMethods.LIST_RUNS, (request, _) -> listRuns(request));
        forCoordinators.register(HubMethods.AWAIT_RUN, this::awaitRun);
        forCoordinators.register(HubMethods.RELEASE_WINDOW, (request, _) -> releaseWindow(request));
        RpcHandlers forHubs = handlers.restrictTo(topology::isHub);
        forHubs.register(HubMethods.PUSH_PARTIAL_RESULTS, (request, _) -> receivePartialResults(request));
        forHubs.register(
                HubMethods.REQUEST_PARTIAL_RESULTS, (request, call) -> pushPartialResults(request, call.getPeerName()));
        forHubs.register(
                HubMethods.READ_PARTIAL_RESULT,
                (request, _) -> windows.awaitWindow(request.term(), request.windowId())
                        .sender
                        .readPartialResult(request));
        forHubs.registerAsync(
                RunPartition.METHOD,
                (request, _) -> services.partitions()
                        .runPartition(windows.getWindow(request.term(), request.windowId()), request));
    }

    private RunTasks.Reply runTasks(RunTasks request) throws InterruptedException {
        HubWindow window = windows.openWindow(request, windowServices);
        window.meters.addShares(request.shares());
        window.startFragments(FragmentGroupCodec.decode(request.fragmentGroups()));
        window.failover.reassignSites(request.replacements());
        for (RunQuery query : request.queries()) {
            window.queries.startQuery(query.resultId(), new QueryExecution(services, window, query));
        }
        return request.queries().isEmpty() ? new RunTasks.Reply(Map.of()) : awaitOutcomes(window);
    }

    private static RunTasks.Reply awaitOutcomes(HubWindow window) throws InterruptedException {
        Map<String, RunQuery.Reply> outcomes =
                window.queries.takeOutcomes(window.request.isBurst() ? BURST_LINGER : Duration.ZERO);
        window.checkOpen();
        return new RunTasks.Reply(outcomes);
    }

    private Empty receivePartialResults(PushPartialResults request) {
        for (PushPartialResults.Delivery delivery : request.deliveries()) {
            windows.getSlot(delivery.term(), delivery.windowId())
                    .inbox()
                    .addPartialResult(delivery.partialResult(), delivery.reply());
        }
        return Empty.INSTANCE;
    }

    private Empty pushPartialResults(RequestPartialResults request, String hub) {
        HubWindow window = windows.awaitWindow(request.term(), request.windowId());
        // One missing fragment fails the whole request, so that it waits for at most one timeout.
        request.partialResults().forEach(partialResult -> window.fragments.getTask(partialResult.fragmentIndex()));
        request.partialResults().forEach(partialResult -> window.sender.pushPartialResult(partialResult, hub));
        return Empty.INSTANCE;
    }

    private ListRuns.Reply listRuns(ListRuns request) {
        windows.checkTerm(request.term());
        return new ListRuns.Reply(windows.getWindows().stream()
                .filter(window -> window.request.term() < request.term())
                .flatMap(window -> window.queries.getExecutions().stream())
                .flatMap(execution -> execution.describeRun().stream())
                .toList());
    }

    private RunQuery.Reply awaitRun(AwaitRun request, RpcCall call) {
        windows.checkTerm(request.term());
        QueryExecution execution =
                windows.getWindow(request.runTerm(), request.windowId()).queries.getExecution(request.resultId());
        cancelWithCall(execution, request.term(), call);
        return execution.handOver().join();
    }

    /** Cancels execution with its call, unless the leader has failed or been replaced: the next one can take it over. */
    private void cancelWithCall(QueryExecution execution, long term, RpcCall call) {
        call.onCancel(() -> {
            if (call.getConnection().isOpen() && windows.isCurrentTerm(term)) {
                execution.cancel();
            }
        });
    }

    private ReleaseWindow.Reply releaseWindow(ReleaseWindow request) {
        windows.checkTerm(request.term());
        Map<Integer, Long> transferredBytes =
                windows.awaitWindow(request.term(), request.windowId()).release(request);
        if (request.isLast()) {
            windows.closeWindow(request.term(), request.windowId());
        }
        return new ReleaseWindow.Reply(transferredBytes);
    }
}
