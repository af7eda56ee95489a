package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Membership;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.planner.ClusterView;
import dev.carpool.planner.Planner;
import dev.carpool.planner.WarmUp;
import dev.carpool.protocol.ClockReading;
import dev.carpool.protocol.CopyReport;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.GetInventory;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.LinkReport;
import dev.carpool.protocol.LinkTraffic;
import dev.carpool.protocol.ListRuns;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.protocol.RunQuery;
import dev.carpool.protocol.RunTasks;
import dev.carpool.transport.rpc.RpcMethod;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Runs generated queries through a private scheduler, whose only hub is this class and returns no rows. A follower otherwise
 * loads and links the scheduler, the planner and their serializers during its first failover, while no query is answered.
 * journal/promise-check.md has the measurement.
 */
final class SchedulerWarmUp implements HubCaller {
    private static final int QUERY_COUNT = 100;
    private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(5);

    private final ClusterView view;

    private SchedulerWarmUp(ClusterView view) {
        this.view = view;
    }

    /** Returns the number of completed queries. */
    static int runQueries(Catalog catalog, SchedulerOptions options) {
        WarmUp workload = new WarmUp(catalog);
        List<CompiledQuery> queries = workload.createQueries(QUERY_COUNT);
        ClusterView view = workload.createView();
        try (WindowScheduler scheduler = new WindowScheduler(
                1,
                Membership.createInitial(1, view.topology()),
                options,
                new Planner(catalog, options.sharing()),
                WindowScheduler.Environment.startThreads(
                        new SchedulerWarmUp(view), new CopyOrderLog.InMemory(), new CompositeMeterRegistry()))) {
            List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
            for (CompiledQuery query : queries) {
                outcomes.add(scheduler
                        .execute(new ScheduledQuery(
                                outcomes.size() + 1L,
                                "",
                                query,
                                ExplainMode.NONE,
                                0,
                                0,
                                SiteExclusion.NONE,
                                QUERY_TIMEOUT,
                                QUERY_TIMEOUT))
                        .handle((_, error) -> error == null));
            }
            return (int) outcomes.stream().filter(CompletableFuture::join).count();
        }
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return CompletableFuture.supplyAsync(
                () -> method.callLocally(request, decoded -> createReply(hub, decoded)), Thread::startVirtualThread);
    }

    private Object createReply(String hub, Object request) {
        return switch (request) {
            case Heartbeat heartbeat ->
                new Heartbeat.Reply(
                        view.topology().getSiteIds(),
                        0,
                        0,
                        Map.of(),
                        0,
                        TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()),
                        0,
                        IntRanges.EMPTY,
                        new ClockReading(1, 0),
                        Map.of(),
                        heartbeat.announcedVersion(),
                        List.of(),
                        0,
                        false,
                        false,
                        Map.of(),
                        CopyReport.EMPTY,
                        new Heartbeat.StoreReport(IntRanges.ALL, List.of(), 1),
                        List.of(),
                        new LinkReport(Map.of(), Map.of(), new LinkTraffic(1, 0, Map.of()), ExitCause.UNKNOWN, 0));
            case GetInventory _ ->
                new GetInventory.Reply(1, view.statistics(), new GetInventory.Retained(true, List.of()), List.of());
            case ListRuns _ -> new ListRuns.Reply(List.of());
            case ResolveFilters resolve ->
                new ResolveFilters.Reply(
                        Collections.nCopies(
                                resolve.filters().size(), new ResolveFilters.Selection(IntRanges.ALL, null)),
                        List.of(),
                        null);
            case RunTasks tasks ->
                new RunTasks.Reply(tasks.queries().stream()
                        .collect(Collectors.toMap(
                                RunQuery::resultId,
                                _ -> new RunQuery.Completed(
                                        List.of(hub), 0, 1, 0, null, new RunQuery.Profile(List.of(), 0, 0, 0), null))));
            case ReleaseWindow _ -> new ReleaseWindow.Reply(Map.of());
            default -> throw new IllegalArgumentException("Unexpected request: " + request);
        };
    }
}
