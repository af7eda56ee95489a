package dev.carpool.transport.http;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import dev.carpool.transport.EventLoops;
import dev.carpool.transport.TcpListener;
import dev.carpool.transport.security.LiveUsers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection in order. A request is routed and authorized from its headers, so the body of
 * a refused request is discarded instead of buffered. It is authorized again when it is complete, since the users may
 * have changed meanwhile.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final String BEARER_PREFIX = "Bearer ";
    private static final int MAX_PIPELINED_REQUESTS = 128;
    /** A smaller response is never refused. A socket's own buffers take it, unless the client pipelines requests. */
    private static final int MAX_UNCOUNTED_RESPONSE_BYTES = 16 << 10;

    private static final User AUTHORITY_USER =
            new User("certificate authority", User.UserRole.OPERATOR, 0, "", "", null, Map.of(), Privileges.ALL);

    /** The state that all connections of a server share. */
    record Shared(
            Routes routes,
            LiveUsers users,
            int siteId,
            int maxBodyBytes,
            BodyBudget bodyBudget,
            ResponseBudget responseBudget) {}

    /**
     * The result of an authentication.
     *
     * @param isPending whether the node cannot tell yet if the token is valid
     */
    private record Client(@Nullable User user, @Nullable String tokenSha256, boolean isPending) {}

    /** One request, from its headers until its response is written. */
    private static final class Exchange {
        Function<byte[], HttpResponse> action = _ -> HttpResponse.json(500, Map.of());
        ByteBuf body = Unpooled.EMPTY_BUFFER;
        IntConsumer statusListener = _ -> {};

        /** The user to whom the body is charged; null if the body is discarded. */
        @Nullable
        User bodyOwner;

        String userName = "";
        boolean isRead;
        volatile boolean isWriting;
        boolean isAuthorized;
        boolean refused;
        boolean keepAlive;
    }

    private final Shared shared;
    private final Deque<Exchange> completeExchanges = new ArrayDeque<>();
    private @Nullable Exchange receivingExchange;

    HttpConnection(Shared shared) {
        this.shared = shared;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        Exchange exchange = receivingExchange;
        if (message instanceof io.netty.handler.codec.http.HttpRequest head) {
            exchange = new Exchange();
            receivingExchange = exchange;
            exchange.keepAlive = HttpUtil.isKeepAlive(head);
            if (head.decoderResult().isSuccess()) {
                routeRequest(
                        head, exchange, ((InetSocketAddress) context.channel().remoteAddress()).getHostString());
                if (exchange.isAuthorized) {
                    admitClient(context, exchange);
                }
                updateIdleState(context);
                if (HttpUtil.is100ContinueExpected(head)) {
                    if (exchange.refused) {
                        exchange.keepAlive = false;
                        finishRequest(context, exchange);
                        return;
                    }
                    var _ = context.writeAndFlush(
                            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
                }
            }
        }
        if (exchange == null) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            refuseRequest(
                    exchange,
                    400,
                    ErrorCode.PROTOCOL_VIOLATION,
                    "Malformed HTTP request: " + message.decoderResult().cause().getMessage());
            exchange.keepAlive = false;
            finishRequest(context, exchange);
        } else if (message instanceof HttpContent content) {
            appendBody(exchange, content.content());
            if (content instanceof LastHttpContent) {
                finishRequest(context, exchange);
            }
        }
    }

    private void routeRequest(io.netty.handler.codec.http.HttpRequest head, Exchange exchange, String address) {
        QueryStringDecoder uri = new QueryStringDecoder(head.uri());
        List<Routes.Match> matches;
        Map<String, List<String>> queryParameters;
        try {
            matches = shared.routes().findMatches(uri.rawPath());
            queryParameters = uri.parameters();
        } catch (IllegalArgumentException e) {
            refuseRequest(exchange, 400, ErrorCode.INVALID_PARAMETER_VALUE, "Malformed URI: " + e.getMessage());
            return;
        }
        String method = head.method().name();
        String target = method + " " + uri.rawPath();
        Routes.Match match = matches.stream()
                .filter(candidate -> candidate.route().method().equals(method))
                .findFirst()
                .orElse(null);
        if (match == null) {
            refuseRequest(
                    exchange, matches.isEmpty() ? 404 : 405, ErrorCode.UNDEFINED_OBJECT, "No route for " + target);
            return;
        }
        Access access = match.route().access();
        String authorization = head.headers().get("authorization", "");
        Client client = authenticateClient(authorization, access);
        User user = client.user();
        exchange.statusListener =
                status -> shared.routes().getObserver().onResponse(user, address, target, access, status);
        Optional<HttpResponse> refusal = findRefusal(client, access, target);
        if (refusal.isPresent()) {
            refuseRequest(exchange, refusal.get());
        } else if (HttpUtil.getContentLength(head, 0L) > shared.maxBodyBytes()) {
            refuseLargeBody(exchange);
        } else {
            boolean isRead = method.equals("GET");
            exchange.isRead = isRead;
            exchange.userName = user == null ? "" : user.name();
            exchange.isAuthorized = user != null;
            exchange.bodyOwner = isRead || access == Access.PUBLIC ? null : user;
            if (exchange.bodyOwner != null) {
                // The buffer grows to exactly a declared length, so that the handler gets its array without a copy.
                exchange.body = Unpooled.buffer(0, HttpUtil.getContentLength(head, shared.maxBodyBytes()));
            }
            exchange.action = body -> {
                while (true) {
                    Client current = authenticateClient(authorization, access);
                    HttpResponse response = findRefusal(current, access, target)
                            .orElseGet(() -> runHandler(
                                    target,
                                    match.route().handler(),
                                    new HttpRequest(
                                            current.user(),
                                            current.tokenSha256(),
                                            authorization,
                                            address,
                                            match.pathParameters(),
                                            queryParameters,
                                            body)));
                    // A long poll must not return what its user may no longer read.
                    if (!isRead || current.equals(authenticateClient(authorization, access))) {
                        return response;
                    }
                }
            };
        }
    }

    private Optional<HttpResponse> findRefusal(Client client, Access access, String target) {
        if (access == Access.PUBLIC) {
            return Optional.empty();
        }
        if (client.isPending()) {
            return Optional.of(HttpResponse.error(new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW, "This node cannot verify a session until it has caught up")));
        }
        User user = client.user();
        if (user == null) {
            return Optional.of(createUnauthorizedResponse());
        }
        return access.isGranted(user, shared.siteId())
                ? Optional.empty()
                : Optional.of(HttpResponse.error(
                        403,
                        new CarpoolException(
                                ErrorCode.INSUFFICIENT_PRIVILEGE,
                                "User %s with role %s may not use %s on this node"
                                        .formatted(user.name(), user.role(), target))));
    }

    private static HttpResponse createUnauthorizedResponse() {
        return HttpResponse.error(
                401,
                new CarpoolException(
                        ErrorCode.INVALID_AUTHORIZATION_SPECIFICATION,
                        "The Authorization header has no valid bearer token"));
    }

    private Client authenticateClient(String authorization, Access access) {
        if (!authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return new Client(null, null, false);
        }
        String token = authorization.substring(BEARER_PREFIX.length()).strip();
        if (access == Access.AUTHORITY) {
            return new Client(shared.routes().isAuthorityToken(token) ? AUTHORITY_USER : null, null, false);
        }
        Optional<String> digest = shared.routes().getTokenResolver().resolveToken(token);
        return new Client(
                digest.flatMap(shared.users().getAuthenticator()::findTokenUser)
                        .or(() -> digest.flatMap(shared.routes().getRoleResolver()))
                        .orElse(null),
                digest.orElse(null),
                digest.isEmpty());
    }

    private void appendBody(Exchange exchange, ByteBuf content) {
        int length = content.readableBytes();
        User owner = exchange.bodyOwner;
        if (owner == null || length == 0) {
            return;
        }
        // The authority and login roles have no token, and are not among the users.
        if (!owner.tokenSha256().isEmpty()
                && shared.users().getAuthenticator().findUser(owner.name()).isEmpty()) {
            refuseRequest(exchange, createUnauthorizedResponse());
            return;
        }
        if ((long) exchange.body.readableBytes() + length > shared.maxBodyBytes()) {
            refuseLargeBody(exchange);
            return;
        }
        if (shared.bodyBudget().tryReserve(owner, length)) {
            exchange.body.writeBytes(content);
        } else {
            refuseRequest(
                    exchange,
                    429,
                    ErrorCode.INSUFFICIENT_RESOURCES,
                    "Concurrent request bodies exceed the server's buffer limit");
        }
    }

    private void refuseLargeBody(Exchange exchange) {
        refuseRequest(
                exchange,
                413,
                ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                "Request body exceeds http.max_body_bytes=" + shared.maxBodyBytes());
    }

    private void refuseRequest(Exchange exchange, int status, ErrorCode code, String message) {
        refuseRequest(exchange, HttpResponse.error(status, new CarpoolException(code, message)));
    }

    private void refuseRequest(Exchange exchange, HttpResponse refusal) {
        releaseBody(exchange);
        exchange.refused = true;
        exchange.action = _ -> refusal;
    }

    private void releaseBody(Exchange exchange) {
        if (exchange.bodyOwner != null) {
            shared.bodyBudget().release(exchange.bodyOwner, exchange.body.readableBytes());
            exchange.bodyOwner = null;
        }
        exchange.body = Unpooled.EMPTY_BUFFER;
    }

    private void finishRequest(ChannelHandlerContext context, Exchange exchange) {
        receivingExchange = null;
        completeExchanges.add(exchange);
        if (completeExchanges.size() == 1) {
            respond(context, exchange);
        } else if (completeExchanges.size() > MAX_PIPELINED_REQUESTS) {
            var _ = context.close();
        }
    }

    private void respond(ChannelHandlerContext context, Exchange exchange) {
        EventLoops.VIRTUAL_THREADS.execute(() -> {
            ChannelFuture written;
            try {
                byte[] body = ByteBufUtil.getBytes(exchange.body, 0, exchange.body.readableBytes(), false);
                written = writeResponse(context, exchange, exchange.action.apply(body));
            } catch (Throwable e) {
                LOG.error("Cannot create an HTTP response", e);
                written = context.newFailedFuture(e);
            }
            var _ = written.addListener(result -> {
                releaseBody(completeExchanges.removeFirst());
                if (!result.isSuccess() || !exchange.keepAlive) {
                    completeExchanges.forEach(this::releaseBody);
                    completeExchanges.clear();
                    var _ = context.close();
                } else if (!completeExchanges.isEmpty()) {
                    respond(context, completeExchanges.getFirst());
                }
                updateIdleState(context);
            });
        });
    }

    private ChannelFuture writeResponse(ChannelHandlerContext context, Exchange exchange, HttpResponse response) {
        FullHttpResponse message = response.toNettyResponse();
        ResponseBudget.Reservation reservation = null;
        int byteCount = message.content().readableBytes();
        if (byteCount > MAX_UNCOUNTED_RESPONSE_BYTES) {
            reservation = shared.responseBudget()
                    .reserveBytes(
                            exchange.userName,
                            byteCount,
                            exchange.isRead,
                            () -> TcpListener.closeWithoutTlsAlert(context.channel()))
                    .orElse(null);
            if (reservation == null) {
                return writeResponse(
                        context,
                        exchange,
                        HttpResponse.error(new CarpoolException(
                                ErrorCode.INSUFFICIENT_RESOURCES,
                                "Unread responses fill the server's buffer limit; repeat the request later")));
            }
        }
        exchange.statusListener.accept(response.getStatus());
        message.headers().set("connection", exchange.keepAlive ? "keep-alive" : "close");
        exchange.isWriting = true;
        return reservation == null
                ? context.writeAndFlush(message)
                : ResponseWriter.writeResponse(context, message, reservation);
    }

    private void updateIdleState(ChannelHandlerContext context) {
        boolean isIdle = Stream.concat(Stream.ofNullable(receivingExchange), completeExchanges.stream())
                .noneMatch(exchange -> exchange.isAuthorized);
        if (isIdle) {
            TcpListener.getCountedConnection(context.channel()).setEvictable(true);
        }
    }

    private void admitClient(ChannelHandlerContext context, Exchange exchange) {
        try {
            TcpListener.getCountedConnection(context.channel()).admitClient(ErrorCode.INSUFFICIENT_RESOURCES);
        } catch (CarpoolException e) {
            exchange.isAuthorized = false;
            exchange.keepAlive = false;
            refuseRequest(exchange, HttpResponse.error(e));
        }
    }

    private static HttpResponse runHandler(String target, Routes.Handler handler, HttpRequest request) {
        try {
            return handler.handle(request);
        } catch (Throwable e) {
            HttpResponse response = HttpResponse.error(CarpoolException.from(e));
            if (response.getStatus() == 500) {
                LOG.error("{} failed", target, e);
            }
            return response;
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (receivingExchange != null) {
            releaseBody(receivingExchange);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle
                && (idle.state() == IdleState.READER_IDLE
                        ? receivingExchange != null && completeExchanges.isEmpty()
                        : completeExchanges.isEmpty() || completeExchanges.getFirst().isWriting)) {
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("HTTP connection from {} failed", context.channel().remoteAddress(), cause);
        var _ = context.close();
    }
}
