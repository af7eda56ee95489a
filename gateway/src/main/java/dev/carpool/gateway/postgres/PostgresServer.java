package dev.carpool.gateway.postgres;

import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.coordinator.access.LoginService;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QuerySettings;
import dev.carpool.gateway.activity.ActivityService;
import dev.carpool.gateway.activity.SessionRegistry;
import dev.carpool.gateway.catalog.CatalogDatabase;
import dev.carpool.gateway.session.Session;
import dev.carpool.gateway.session.StatementAudit;
import dev.carpool.transport.ConnectionLimit;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.TlsContexts;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts PostgreSQL clients, each on its own virtual thread, and takes them through TLS and authentication. */
public final class PostgresServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresServer.class);
    private static final int CANCEL_REQUEST = 80877102;
    private static final int SSL_REQUEST = 80877103;
    private static final int GSS_REQUEST = 80877104;
    private static final int PROTOCOL_VERSION = 3 << 16;
    private static final int HANDSHAKE_TIMEOUT_MS = 30_000;

    private final Map<Socket, ConnectionLimit.Connection> connections = new ConcurrentHashMap<>();
    private final AtomicInteger sessionCount = new AtomicInteger();
    private final QueryService service;
    private final CatalogDatabase catalog;
    private final ActivityService activity;
    private final SessionRegistry sessions;
    private final LiveUsers users;
    private final OpenLogins logins = new OpenLogins();
    private final LoginService loginService;
    private final AuditLog audit;
    private final Supplier<SslContext> tls;
    private final long maxConnectionCount;
    private final QueryLog log;
    private final Path dataDirectory;
    private final ServerSocket listener;

    private PostgresServer(CoordinatorNode.Services services, CatalogDatabase catalog, ActivityService activity)
            throws IOException {
        NodeConfig config = services.config();
        service = services.queries();
        this.catalog = catalog;
        this.activity = activity;
        sessions = activity.getSessions();
        users = services.users().getLiveUsers();
        users.addListener(logins::endInvalidLogins);
        loginService = services.logins();
        audit = services.audit();
        log = services.log();
        dataDirectory = config.dataDirectory();
        tls = TlsContexts.createServerContext(config.tls());
        maxConnectionCount = config.settings().get(QuerySettings.POSTGRES_MAX_CONNECTIONS);
        listener = new ServerSocket();
        listener.bind(new InetSocketAddress(config.listenHost(), config.postgresPort()), 4096);
    }

    /** Closing the server also closes the catalog. */
    public static PostgresServer start(
            CoordinatorNode.Services services, CatalogDatabase catalog, ActivityService activity) {
        NodeConfig config = services.config();
        try {
            PostgresServer server = new PostgresServer(services, catalog, activity);
            Thread.ofVirtual().name("postgres-listener").start(server::acceptConnections);
            return server;
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.IO_ERROR,
                    "Cannot listen on %s:%d: %s".formatted(config.listenHost(), config.postgresPort(), e.getMessage()),
                    e);
        }
    }

    @Override
    public void close() throws IOException {
        try (catalog) {
            listener.close();
            for (Socket socket : connections.keySet()) {
                socket.close();
            }
        }
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                connections.computeIfAbsent(
                        socket,
                        _ -> ConnectionLimit.PROCESS.addConnection(
                                listener.getLocalPort(), () -> evictConnection(socket)));
                Thread.ofVirtual().name("postgres-connection").start(() -> serveConnection(socket));
                ConnectionLimit.PROCESS.evictExcessConnection().join();
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    LOG.warn("Cannot accept a PostgreSQL connection: {}", e.toString());
                    // The usual cause is the limit on open files, which an immediate retry would hit again.
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
                }
            }
        }
    }

    /** The connection's thread may be waiting for an LDAP server, so the connection is released without it. */
    private void evictConnection(Socket socket) {
        Thread.startVirtualThread(() -> {
            try {
                socket.close();
            } catch (IOException e) {
                LOG.debug("Cannot close an evicted PostgreSQL connection: {}", e.toString());
            }
            releaseConnection(socket);
        });
    }

    private void releaseConnection(Socket socket) {
        Optional.ofNullable(connections.remove(socket)).ifPresent(ConnectionLimit.Connection::release);
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            socket.setTcpNoDelay(true);
            socket.setKeepAlive(true);
            socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
            MessageStream stream = new MessageStream(socket);
            try {
                negotiateStartup(socket, stream);
            } catch (CarpoolException e) {
                stream.write(BackendMessage.createError(e, true, ""));
                stream.flush();
            }
        } catch (IOException e) {
            LOG.debug("A PostgreSQL connection ended: {}", e.toString());
        } finally {
            releaseConnection(socket);
            logins.removeLogin(socket);
        }
    }

    private void negotiateStartup(Socket socket, MessageStream stream) throws IOException {
        FrontendMessage message = stream.readStartupMessage();
        int code = message.readInt();
        if (code == GSS_REQUEST) {
            stream.sendByte('N');
            message = stream.readStartupMessage();
            code = message.readInt();
        }
        if (code == SSL_REQUEST) {
            stream.sendByte('S');
            stream.startTls(((JdkSslContext) tls.get()).context().getSocketFactory());
            message = stream.readStartupMessage();
            code = message.readInt();
        }
        if (code == CANCEL_REQUEST) {
            sessions.cancelStatement(new SessionRegistry.Key(message.readInt(), message.readInt()));
            return;
        }
        if (code >> 16 != PROTOCOL_VERSION >> 16) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "unsupported frontend protocol %d.%d: the server supports 3.0"
                            .formatted(code >>> 16, code & 0xFFFF));
        }
        StartupParameters parameters = StartupParameters.parse(message);
        if (code != PROTOCOL_VERSION || !parameters.extensions().isEmpty()) {
            BackendMessage negotiation = new BackendMessage('v')
                    .addInt(PROTOCOL_VERSION)
                    .addInt(parameters.extensions().size());
            parameters.extensions().forEach(negotiation::addString);
            stream.write(negotiation);
        }
        serveSession(socket, stream, parameters);
    }

    private void serveSession(Socket socket, MessageStream stream, StartupParameters parameters) throws IOException {
        if (!stream.isEncrypted() && !listener.getInetAddress().isLoopbackAddress()) {
            throw new CarpoolException(
                    ErrorCode.INVALID_AUTHORIZATION_SPECIFICATION,
                    "this server requires TLS; connect with sslmode=require");
        }
        AuditLog.Actor actor = new AuditLog.Actor(
                parameters.userName(), socket.getInetAddress().getHostAddress());
        log.checkLease();
        Login login;
        try {
            login = Login.authenticate(stream, users, loginService, parameters.userName());
        } catch (CarpoolException e) {
            audit.recordRefusal(actor, "authentication_failed", e.getMessage());
            throw e;
        }
        try {
            if (sessionCount.incrementAndGet() > maxConnectionCount) {
                throw new CarpoolException(
                        ErrorCode.TOO_MANY_CONNECTIONS,
                        "too many clients: postgres.max_connections=" + maxConnectionCount);
            }
            Optional.ofNullable(connections.get(socket))
                    .ifPresent(connection -> connection.admitClient(ErrorCode.TOO_MANY_CONNECTIONS));
            serveLogin(socket, stream, parameters, actor, login);
        } finally {
            sessionCount.decrementAndGet();
        }
    }

    private void serveLogin(
            Socket socket, MessageStream stream, StartupParameters parameters, AuditLog.Actor actor, Login login)
            throws IOException {
        audit.recordEvent(actor, "login", parameters.settings().getOrDefault("application_name", ""));
        logins.addLogin(socket, stream, login);
        stream.write(new BackendMessage('R').addInt(0));
        SessionRegistry.Key key = sessions.createKey();
        Session session = new Session(
                service,
                catalog,
                new Session.Client(
                        login.user(),
                        key.processId(),
                        parameters.settings(),
                        stream::isClosedByPeer,
                        new CopyProtocol(stream),
                        new StatementAudit(audit, actor),
                        roleName -> activity.getActivity(login.user(), roleName, actor.address())));
        sessions.addSession(
                key,
                new SessionRegistry.Entry(
                        session,
                        login.user().name(),
                        new InetSocketAddress(socket.getInetAddress(), socket.getPort()),
                        System.currentTimeMillis(),
                        () -> logins.terminateLogin(socket)));
        MessageSpool spool = new MessageSpool(dataDirectory, session::addSpooledBytes);
        try {
            stream.write(new BackendMessage('K').addInt(key.processId()).addInt(key.secret()));
            stream.finishHandshake();
            new QueryProtocol(stream, session, spool, () -> logins.checkLogin(socket)).serveMessages();
        } catch (IOException e) {
            logins.checkLogin(socket);
            throw e;
        } finally {
            sessions.removeSession(key);
            try (session) {
                spool.discardBody();
            }
        }
    }
}
