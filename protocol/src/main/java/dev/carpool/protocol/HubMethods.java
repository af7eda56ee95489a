package dev.carpool.protocol;

import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;

/** The calls that a hub serves for coordinators and for other hubs. */
public final class HubMethods {
    public static final RpcMethod<Heartbeat, Heartbeat.Reply> HEARTBEAT =
            new RpcMethod<>(MethodId.HEARTBEAT, Heartbeat.class, Heartbeat.Reply.class, Priority.CONTROL);
    public static final RpcMethod<GetInventory, GetInventory.Reply> GET_INVENTORY =
            new RpcMethod<>(MethodId.GET_INVENTORY, GetInventory.class, GetInventory.Reply.class, Priority.DELTA);
    public static final RpcMethod<ResolveFilters, ResolveFilters.Reply> RESOLVE_FILTERS =
            new RpcMethod<>(MethodId.RESOLVE_FILTERS, ResolveFilters.class, ResolveFilters.Reply.class, Priority.DELTA);
    public static final RpcMethod<RunTasks, RunTasks.Reply> RUN_TASKS =
            new RpcMethod<>(MethodId.RUN_TASKS, RunTasks.class, RunTasks.Reply.class, Priority.DELTA);
    public static final RpcMethod<AwaitOutcomes, RunTasks.Reply> AWAIT_OUTCOMES =
            new RpcMethod<>(MethodId.AWAIT_OUTCOMES, AwaitOutcomes.class, RunTasks.Reply.class, Priority.DELTA);
    public static final RpcMethod<ReleaseWindow, ReleaseWindow.Reply> RELEASE_WINDOW =
            new RpcMethod<>(MethodId.RELEASE_WINDOW, ReleaseWindow.class, ReleaseWindow.Reply.class, Priority.DELTA);

    public static final RpcMethod<ListRuns, ListRuns.Reply> LIST_RUNS =
            new RpcMethod<>(MethodId.LIST_RUNS, ListRuns.class, ListRuns.Reply.class, Priority.DELTA);
    public static final RpcMethod<AwaitRun, RunQuery.Reply> AWAIT_RUN =
            new RpcMethod<>(MethodId.AWAIT_RUN, AwaitRun.class, RunQuery.Reply.class, Priority.DELTA);
    public static final RpcMethod<PushPartialResults, Empty> PUSH_PARTIAL_RESULTS =
            new RpcMethod<>(MethodId.PUSH_PARTIAL_RESULTS, PushPartialResults.class, Empty.class, Priority.DELTA);
    public static final RpcMethod<RequestPartialResults, Empty> REQUEST_PARTIAL_RESULTS =
            new RpcMethod<>(MethodId.REQUEST_PARTIAL_RESULTS, RequestPartialResults.class, Empty.class, Priority.DELTA);
    public static final RpcMethod<ReadPartialResult, PartialResultReply> READ_PARTIAL_RESULT = new RpcMethod<>(
            MethodId.READ_PARTIAL_RESULT, ReadPartialResult.class, PartialResultReply.class, Priority.BULK);

    public static final RpcMethod<ResultPage, Empty> STORE_PAGE =
            new RpcMethod<>(MethodId.STORE_PAGE, ResultPage.class, Empty.class, Priority.BULK);
    public static final RpcMethod<ResultPage.Key, ResultPage> READ_PAGE =
            new RpcMethod<>(MethodId.READ_PAGE, ResultPage.Key.class, ResultPage.class, Priority.BULK);

    public static final RpcMethod<PageKeys, MissingPages> FIND_MISSING_PAGES =
            new RpcMethod<>(MethodId.FIND_MISSING_PAGES, PageKeys.class, MissingPages.class, Priority.DELTA);
    public static final RpcMethod<ProbeSite, ProbeSite.Reply> PROBE_SITE =
            new RpcMethod<>(MethodId.PROBE_SITE, ProbeSite.class, ProbeSite.Reply.class, Priority.CONTROL);

    /** The hub replaces its order durably if this one covers it, and then admits the copies that have a barrier. */
    public static final RpcMethod<CopyOrder, Empty> STORE_COPY_ORDER =
            new RpcMethod<>(MethodId.STORE_COPY_ORDER, CopyOrder.class, Empty.class, Priority.DELTA);

    private HubMethods() {}
}
