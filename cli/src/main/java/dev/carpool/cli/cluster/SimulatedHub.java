package dev.carpool.cli.cluster;

import dev.carpool.bench.planning.SimulatedChain;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Shard;
import dev.carpool.protocol.ClockReading;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.protocol.Confirmation;
import dev.carpool.protocol.CopyReport;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.GetInventory;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.LinkBytes;
import dev.carpool.protocol.LinkReport;
import dev.carpool.protocol.LinkTraffic;
import dev.carpool.protocol.ListRuns;
import dev.carpool.protocol.ProbeSite;
import dev.carpool.protocol.PublishTopology;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.protocol.ResultPage;
import dev.carpool.protocol.RunQuery;
import dev.carpool.protocol.RunTasks;
import dev.carpool.transport.protocol.PublishCatalog;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.PublishUsers;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Serves the coordinators' calls over real RPC like a hub that holds all columns of its shards. It has no sites and no
 * data, and answers each query at once with no rows.
 */
final class SimulatedHub implements AutoCloseable {
    private static final byte[] NO_ROWS = ResultPage.encodeRows(List.of());

    private final NodeConfig config;
    private final SimulatedChain chain;
    private final Supplier<IntRanges> getOfflineSites;
    private final LiveTopology topology;
    private final IntRanges ownSites;
    private final RpcServer server;

    SimulatedHub(NodeConfig config, NodeAddress address, SimulatedChain chain, Supplier<IntRanges> getOfflineSites) {
        this.config = config;
        this.chain = chain;
        this.getOfflineSites = getOfflineSites;
        topology = new LiveTopology(config);
        ownSites = Shard.getSites(config.topology().shards().stream()
                .filter(shard -> shard.replicas().contains(config.name())));
        RpcHandlers handlers = new RpcHandlers()
                .register(HubMethods.HEARTBEAT, (request, _) -> handleHeartbeat(request))
                .register(HubMethods.GET_INVENTORY, (_, _) -> getInventory())
                .register(CommitIndexStore.EXCHANGE, (request, _) -> exchangeMarks(request))
                .register(HubMethods.RESOLVE_FILTERS, (request, _) -> resolveFilters(request))
                .register(HubMethods.LIST_RUNS, (_, _) -> new ListRuns.Reply(List.of()))
                .register(HubMethods.STORE_COPY_ORDER, (_, _) -> Empty.INSTANCE)
                .register(HubMethods.PROBE_SITE, (_, _) -> new ProbeSite.Reply(0))
                .register(HubMethods.RELEASE_WINDOW, (_, _) -> new ReleaseWindow.Reply(Map.of()))
                .register(
                        HubMethods.RUN_TASKS,
                        (request, _) -> new RunTasks.Reply(request.queries().stream()
                                .collect(Collectors.toMap(RunQuery::resultId, this::runQuery))))
                .register(HubMethods.READ_PAGE, (key, _) -> ResultPage.create(key, 0, NO_ROWS));
        PublishCatalog.register(handlers, config.catalog());
        PublishTopology.register(handlers, topology, () -> ownSites, Map::of);
        PublishUsers.register(handlers, new LiveUsers(config), _ -> new PublishUsers.SiteProgress(ownSites, 0));
        server = RpcServer.start(config.listenHost(), address.rpcPort(), RpcOptions.of(config), handlers);
    }

    @Override
    public void close() {
        server.close();
    }

    private Heartbeat.Reply handleHeartbeat(Heartbeat request) {
        IntRanges connectedSites = ownSites.subtract(getOfflineSites.get());
        long epochMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        return new Heartbeat.Reply(
                connectedSites,
                0,
                0,
                Map.of(),
                0,
                epochMicros,
                epochMicros,
                connectedSites,
                new ClockReading(1, System.nanoTime()),
                Map.of(),
                request.announcedVersion(),
                List.of(),
                0,
                true,
                false,
                Map.of(),
                CopyReport.EMPTY,
                new Heartbeat.StoreReport(ownSites, List.of(), 1),
                List.of(),
                request.control().needsLinkReport()
                        ? new LinkReport(
                                mapSites(_ -> 1000L),
                                Map.of(),
                                new LinkTraffic(
                                        1, 0, mapSites(_ -> new LinkBytes(epochMicros >> 10, epochMicros >> 10))),
                                ExitCause.UNKNOWN,
                                0)
                        : null);
    }

    private GetInventory.Reply getInventory() {
        return new GetInventory.Reply(
                1,
                mapSites(chain::getStatistics),
                new GetInventory.Retained(true, List.of()),
                config.catalog().tables().stream()
                        .filter(table -> !table.isReference())
                        .map(table -> new HeldColumns(
                                table.name(),
                                table.columns().stream().map(ColumnSchema::name).collect(Collectors.toSet()),
                                ownSites,
                                IntRanges.ALL))
                        .toList());
    }

    private CommitIndexStore.Reply exchangeMarks(CommitIndexStore.Request request) {
        return new CommitIndexStore.Reply(
                request.marks(),
                new ChangeId(topology.getVersioned().version(), 0),
                null,
                null,
                Map.of(),
                Set.of(),
                IntRanges.EMPTY,
                CommitIndexStore.SiteReports.NONE,
                false,
                false);
    }

    private ResolveFilters.Reply resolveFilters(ResolveFilters request) {
        return new ResolveFilters.Reply(
                request.filters().stream()
                        .map(filter -> new ResolveFilters.Selection(chain.evaluateFilter(filter), null))
                        .toList(),
                request.columns().stream()
                        .map(column -> new ResolveFilters.LastChange(column, 1))
                        .toList(),
                new Confirmation(0, 0, IntRanges.EMPTY));
    }

    private RunQuery.Reply runQuery(RunQuery request) {
        return new RunQuery.Completed(
                List.of(config.name()),
                0,
                1,
                0,
                new Confirmation(0, 0, IntRanges.EMPTY),
                new RunQuery.Profile(List.of(), 0, 0, 0),
                ResultPage.create(new ResultPage.Key(request.resultId(), 0), 0, NO_ROWS));
    }

    private <T> Map<Integer, T> mapSites(IntFunction<T> getValue) {
        return ownSites.stream().boxed().collect(Collectors.toMap(siteId -> siteId, getValue::apply));
    }
}
