package dev.carpool.hub.execute;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.protocol.AwaitRun;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ListRuns;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.ReassignSites;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.RunPartition;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCall;
import dev.carpool.transport.rpc.RpcHandlers;
import java.util.Map;
import java.util.function.LongSupplier;

/** Serves the requests that open and release windows, run their queries and exchange their partial results. */
final class WindowHandler {
    private final WindowRegistry windows;
    private final HubWindow.Services windowServices;
    private final QueryExecution.Services services;
    private final LongSupplier nanoClock;

    WindowHandler(
            WindowRegistry windows,
            HubWindow.Services windowServices,
            QueryExecution.Services services,
            LongSupplier nanoClock) {
        this.windows = windows;
        this.windowServices = windowServices;
        this.services = services;
        this.nanoClock = nanoClock;
    }

    void registerMethods(RpcHandlers handlers, LiveTopology topology) {
        RpcHandlers forCoordinators = handlers.restrictTo(topology::isCoordinator);
        forCoordinators.register(HubMethods.OPEN_WINDOW, (request, _) -> openWindow(request));
        forCoordinators.register(HubMethods.RUN_QUERY, this::runQuery);
        forCoordinators.register(HubMethods.REASSIGN_SITES, (request, _) -> reassignSites(request));
        forCoordinators.register(HubMethods.LIST_RUNS, (request, _) -> listRuns(request));
        forCoordinators.register(HubMethods.AWAIT_RUN, this::awaitRun);
        forCoordinators.register(HubMethods.RELEASE_WINDOW, (request, _) -> releaseWindow(request));
        RpcHandlers forHubs = handlers.restrictTo(topology::isHub);
        forHubs.register(
                HubMethods.FETCH_PARTIAL_RESULTS,
                (request, _) -> windows.getWindow(request.term(), request.windowId())
                        .sender
                        .fetchPartialResults(request, nanoClock.getAsLong()));
        forHubs.register(
                HubMethods.READ_PARTIAL_RESULT,
                (request, _) -> windows.getWindow(request.term(), request.windowId())
                        .sender
                        .readPartialResult(request, nanoClock.getAsLong()));
        forHubs.registerAsync(
                RunPartition.METHOD,
                (request, _) -> services.partitions()
                        .runPartition(windows.getWindow(request.term(), request.windowId()), request));
    }

    private Empty openWindow(OpenWindow request) {
        windows.checkTerm(request.term());
        windows.addWindow(new HubWindow(request, windowServices));
        return Empty.INSTANCE;
    }

    private Empty reassignSites(ReassignSites request) {
        windows.getWindowOfLeader(request.term(), request.windowId()).failover.reassignSites(request);
        return Empty.INSTANCE;
    }

    private RunQuery.Reply runQuery(RunQuery request, RpcCall call) {
        QueryExecution execution =
                new QueryExecution(services, windows.getWindowOfLeader(request.term(), request.windowId()), request);
        cancelWithCall(execution, request.term(), call);
        return execution.start().join();
    }

    private ListRuns.Reply listRuns(ListRuns request) {
        windows.checkTerm(request.term());
        return new ListRuns.Reply(windows.getWindows().stream()
                .filter(window -> window.request.term() < request.term())
                .flatMap(HubWindow::streamRuns)
                .toList());
    }

    private RunQuery.Reply awaitRun(AwaitRun request, RpcCall call) {
        windows.checkTerm(request.term());
        QueryExecution execution =
                windows.getWindow(request.runTerm(), request.windowId()).getExecution(request.resultId());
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
        Map<Integer, Long> transferredBytes = windows.getWindowOfLeader(request.term(), request.windowId())
                .release(request.sharedAggregateIndexes(), request.fragmentIndexes());
        if (request.isLast()) {
            windows.closeWindow(request.term(), request.windowId());
        }
        return new ReleaseWindow.Reply(transferredBytes);
    }
}
