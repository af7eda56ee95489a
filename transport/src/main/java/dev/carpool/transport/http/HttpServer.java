package dev.carpool.transport.http;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.TransportSettings;
import dev.carpool.transport.ConnectionLimit;
import dev.carpool.transport.EventLoops;
import dev.carpool.transport.TcpListener;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.TlsContexts;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Supplier;

/** A node's HTTP/1.1 server. It uses TLS unless it listens on a loopback address. */
public final class HttpServer implements AutoCloseable {
    /** The longest silence in the middle of a request, whose body is buffered meanwhile. */
    private static final int REQUEST_READ_TIMEOUT_SECONDS = 120;

    private static final int IDLE_TIMEOUT_SECONDS = 1800;

    private final TcpListener listener;

    private HttpServer(TcpListener listener) {
        this.listener = listener;
    }

    /** Returns once the server listens. An httpPort of 0 selects a free port. */
    public static HttpServer start(NodeConfig config, LiveUsers users, Routes routes) {
        return start(
                config,
                users,
                routes,
                ConnectionLimit.PROCESS,
                Runtime.getRuntime().maxMemory() / 4);
    }

    static HttpServer start(
            NodeConfig config, LiveUsers users, Routes routes, ConnectionLimit connectionLimit, long maxResponseBytes) {
        Supplier<SslContext> tls =
                isEncrypted(config.listenHost()) ? TlsContexts.createServerContext(config.tls()) : null;
        if (config.role() == Role.SITE) {
            routes.add("DELETE", "/v1/users/{name}", Access.OPERATOR, request -> removeUser(users, request));
        }
        int maxBodyBytes = config.settings().get(TransportSettings.HTTP_MAX_BODY_BYTES);
        HttpConnection.Shared shared = new HttpConnection.Shared(
                routes,
                users,
                config.siteId(),
                maxBodyBytes,
                new BodyBudget(maxBodyBytes, Runtime.getRuntime().maxMemory()),
                new ResponseBudget(maxResponseBytes, System::nanoTime));
        return new HttpServer(TcpListener.bind(
                config.role(), config.listenHost(), config.httpPort(), connectionLimit, channel -> {
                    if (tls != null) {
                        channel.pipeline().addLast(tls.get().newHandler(channel.alloc(), EventLoops.VIRTUAL_THREADS));
                    }
                    channel.pipeline()
                            .addLast(
                                    new IdleStateHandler(REQUEST_READ_TIMEOUT_SECONDS, 0, IDLE_TIMEOUT_SECONDS),
                                    new HttpServerCodec(),
                                    new HttpConnection(shared));
                }));
    }

    /** A site takes writes while it is offline, when the cluster's removal of a user cannot reach it. */
    private static HttpResponse removeUser(LiveUsers users, HttpRequest request) {
        String name = request.getPathParameter("name");
        if (name.equals(request.getUser().name())) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "User %s cannot remove itself".formatted(name));
        }
        boolean exists = users.getAuthenticator().findUser(name).isPresent();
        // A repeated request also repeats a write that has failed.
        users.lockOutUser(name);
        return exists
                ? HttpResponse.json(200, Map.of("removed", name))
                : HttpResponse.error(
                        404, new CarpoolException(ErrorCode.UNDEFINED_OBJECT, "This site has no user named " + name));
    }

    /** Returns whether a server that listens on listenHost uses HTTPS. */
    public static boolean isEncrypted(String listenHost) {
        InetAddress address = new InetSocketAddress(listenHost, 0).getAddress();
        return address == null || !address.isLoopbackAddress();
    }

    public int getPort() {
        return listener.getPort();
    }

    @Override
    public void close() {
        listener.close();
    }
}
