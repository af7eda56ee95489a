package dev.carpool.coordinator;

import dev.carpool.coordinator.access.LoginService;
import dev.carpool.coordinator.access.RoleService;
import dev.carpool.coordinator.access.UserService;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.coordinator.audit.QueryHistory;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.membership.MembershipService;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.coordinator.schedule.HubCluster;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.coordinator.schedule.ResultReader;
import dev.carpool.coordinator.table.TableFileService;
import dev.carpool.core.ComponentStack;
import dev.carpool.core.Node;
import dev.carpool.core.catalog.LiveCatalog;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.protocol.HubConnections;
import dev.carpool.transport.http.HttpServer;
import dev.carpool.transport.http.Routes;
import java.io.File;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A running coordinator: the query log, the scheduler while it leads, and the client protocols. */
public final class CoordinatorNode implements Node {
    private static final long MIN_FREE_BYTES = 1 << 20;

    private final ComponentStack components = new ComponentStack();

    /** Created first, because addMetrics installs the registry in which the components record. */
    private final Routes routes = new Routes().addMetrics();

    private Supplier<Optional<String>> failureCheck = Optional::empty;

    private volatile Optional<String> backupFailure = Optional.empty();

    private final LiveTopology topology;

    private final ClientProtocols clientProtocols;

    /** The components that the client protocols serve. */
    public record Services(
            NodeConfig config,
            CoordinatorPeers peers,
            QueryLog log,
            MembershipService membership,
            UserService users,
            LoginService logins,
            QueryHistory history,
            AuditLog audit,
            QueryService queries,
            TableFileService tableFiles) {}

    /** The client-facing layer, which depends on this module. */
    public interface ClientProtocols {
        /** Adds the HTTP API to {@code routes} and starts the other listeners, which closing the result stops. */
        AutoCloseable start(Services services, Routes routes);
    }

    private CoordinatorNode(NodeConfig config, ClientProtocols clientProtocols) {
        this.clientProtocols = clientProtocols;
        topology = new LiveTopology(config);
    }

    /** Returns once the node listens. {@code GET /health} tells when it can answer. */
    public static CoordinatorNode start(NodeConfig configured, ClientProtocols clientProtocols) {
        NodeConfig config = configured.withCatalog(LiveCatalog.open(configured));
        return create(config, clientProtocols, node -> {
            HubCluster hubs = node.components.push(new HubCluster(config, node.topology));
            node.startServices(
                    config,
                    hubs::startScheduler,
                    hubs,
                    hubs.getCaller(),
                    HubProbe.create(hubs.getCaller(), node.topology));
        });
    }

    /** Starts a coordinator whose queries run on the given schedulers instead of on the topology's hubs. */
    public static CoordinatorNode start(
            NodeConfig configured,
            ClientProtocols clientProtocols,
            QueryScheduler.Factory schedulerFactory,
            ResultReader resultReader,
            HubProbe hubProbe) {
        NodeConfig config = configured.withCatalog(LiveCatalog.open(configured));
        return create(
                config,
                clientProtocols,
                node -> node.startServices(
                        config,
                        schedulerFactory,
                        resultReader,
                        node.components.push(new HubConnections(config, node.topology)),
                        hubProbe));
    }

    @Override
    public Optional<String> findStorageFailure() {
        return failureCheck.get();
    }

    @Override
    public Optional<String> findBackupFailure() {
        return backupFailure;
    }

    @Override
    public void close() {
        components.close();
    }

    private static CoordinatorNode create(
            NodeConfig config, ClientProtocols clientProtocols, Consumer<CoordinatorNode> starter) {
        CoordinatorNode node = new CoordinatorNode(config, clientProtocols);
        try {
            starter.accept(node);
            return node;
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
    }

    /** The query log writes into preallocated segments, so it can go on committing on a full disk. */
    private static Optional<String> findLackOfSpace(File directory) {
        return directory.getUsableSpace() < MIN_FREE_BYTES && directory.getTotalSpace() > 0
                ? Optional.of("No space left on device: path=" + directory)
                : Optional.empty();
    }

    private void startServices(
            NodeConfig config,
            QueryScheduler.Factory schedulerFactory,
            ResultReader resultReader,
            HubConnections hubs,
            HubProbe hubProbe) {
        CoordinatorPeers peers = components.push(new CoordinatorPeers(config, topology, NodeAddress::rpcPort));
        QueryHistory history = components.push(new QueryHistory(config, peers));
        AuditLog audit = components.push(new AuditLog(config, peers));
        ComponentStack closedAfterLog = components.push(new ComponentStack());
        QueryLog log = components.push(QueryLog.start(config, topology, history));
        TableFileService tableFiles = components.push(new TableFileService(config, log, peers, hubs.getHandlers()));
        closedAfterLog.push(() -> backupFailure = tableFiles.fetchLoggedFiles());
        CoordinatorHealth health = new CoordinatorHealth(log, history, audit, tableFiles);
        MembershipService membership = components.push(new MembershipService(
                config,
                topology,
                log,
                peers,
                hubs,
                tableFiles::hasMajorityOfCopies,
                health::findRefillReason,
                InstantSource.system()));
        components.push(new HubReachabilityCheck(log, membership, peers, hubProbe));
        UserService users = components.push(new UserService(config, topology, log, peers, hubs));
        RoleService roles = new RoleService(config, log, membership.getCatalogService(), users);
        LoginService logins = components.push(new LoginService(config.settings(), log, roles));
        QueryService service = components.push(new QueryService(
                config,
                log,
                membership.getCatalogService(),
                roles,
                () -> membership.isReconciled() && users.isReconciled(),
                peers,
                schedulerFactory,
                new RelayedResultReader(resultReader, peers),
                history.getSubmissions(),
                tableFiles,
                InstantSource.system()));

        failureCheck = () -> log.findFailure()
                .or(history::findWriteFailure)
                .or(audit::findWriteFailure)
                .or(membership.getCatalogService()::findWriteFailure)
                .or(() -> findLackOfSpace(config.dataDirectory().toFile()));
        routes.addHealth(health::findUnhealthyReason);
        components.push(clientProtocols.start(
                new Services(config, peers, log, membership, users, logins, history, audit, service, tableFiles),
                routes));
        components.push(HttpServer.start(config, users.getLiveUsers(), routes));
    }
}
