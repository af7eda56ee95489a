package dev.carpool.planner.protocol;

import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;

/** The calls that a hub serves for coordinators and for other hubs. */
public final class HubMethods {
    public static final RpcMethod<Heartbeat, Heartbeat.Reply> HEARTBEAT =
            new RpcMethod<>(32, "heartbeat", Heartbeat.class, Heartbeat.Reply.class, Priority.CONTROL);
    public static final RpcMethod<GetInventory, GetInventory.Reply> GET_INVENTORY =
            new RpcMethod<>(33, "get_inventory", GetInventory.class, GetInventory.Reply.class, Priority.DELTA);
    public static final RpcMethod<ResolveFilters, ResolveFilters.Reply> RESOLVE_FILTERS =
            new RpcMethod<>(34, "resolve_filters", ResolveFilters.class, ResolveFilters.Reply.class, Priority.DELTA);
    public static final RpcMethod<OpenWindow, Empty> OPEN_WINDOW =
            new RpcMethod<>(35, "open_window", OpenWindow.class, Empty.class, Priority.DELTA);
    public static final RpcMethod<RunQuery, RunQuery.Reply> RUN_QUERY =
            new RpcMethod<>(36, "run_query", RunQuery.class, RunQuery.Reply.class, Priority.DELTA);
    public static final RpcMethod<ReleaseWindow, ReleaseWindow.Reply> RELEASE_WINDOW =
            new RpcMethod<>(37, "release_window", ReleaseWindow.class, ReleaseWindow.Reply.class, Priority.DELTA);
    public static final RpcMethod<FetchFragment, FetchFragment.Reply> FETCH_FRAGMENT =
            new RpcMethod<>(38, "fetch_fragment", FetchFragment.class, FetchFragment.Reply.class, Priority.BULK);
    public static final RpcMethod<ResultPage, Empty> STORE_PAGE =
            new RpcMethod<>(39, "store_page", ResultPage.class, Empty.class, Priority.BULK);
    public static final RpcMethod<ResultPage.Key, ResultPage> READ_PAGE =
            new RpcMethod<>(40, "read_page", ResultPage.Key.class, ResultPage.class, Priority.BULK);

    public static final RpcMethod<ProbeSite, Empty> PROBE_SITE =
            new RpcMethod<>(41, "probe_site", ProbeSite.class, Empty.class, Priority.CONTROL);

    private HubMethods() {}
}
