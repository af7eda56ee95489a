package dev.carpool.transport.rpc;

import dev.carpool.core.CpuStarvation;
import dev.carpool.transport.security.TlsContexts;
import dev.carpool.transport.security.TrustMonitor;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Configures one socket, runs the TLS handshake, verifies the peer's name and starts an {@link RpcConnection}. */
final class ConnectionInitializer extends ChannelInboundHandlerAdapter {
    static final String LAST_HANDLER = "initializer";

    private static final Logger LOG = LoggerFactory.getLogger(ConnectionInitializer.class);
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final byte[] BBR = "bbr".getBytes(StandardCharsets.US_ASCII);
    private static final RawUnixChannelOption CONGESTION_CONTROL =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, BBR.length);
    private static final long SITE_LINK_UNSENT_BYTES = 16_384;
    private static final long BACKBONE_UNSENT_BYTES = 131_072;

    private final RpcOptions options;
    private final RpcHandlers handlers;
    private final @Nullable String expectedPeerName;
    private final SocketMeter socketMeter;
    private final CompletableFuture<RpcConnection> established = new CompletableFuture<>();

    /** A server passes a null expectedPeerName, and accepts any name that the authority has signed. */
    ConnectionInitializer(RpcOptions options, RpcHandlers handlers, @Nullable String expectedPeerName) {
        this.options = options;
        this.handlers = handlers;
        this.expectedPeerName = expectedPeerName;
        socketMeter = new SocketMeter(options.byteListener());
    }

    /** Completes on the event loop, before any listener runs. */
    CompletableFuture<RpcConnection> getEstablished() {
        return established;
    }

    void initializeChannel(Channel channel, SslHandler tls) {
        try {
            channel.config()
                    .setOption(
                            CONGESTION_CONTROL,
                            ByteBuffer.allocateDirect(BBR.length).put(BBR).flip());
        } catch (ChannelException e) {
            LOG.debug("The kernel refuses BBR; the default congestion control applies", e);
        }
        tls.setHandshakeTimeoutMillis(tls.getHandshakeTimeoutMillis() * CpuStarvation.getFactor());
        tls.setCloseNotifyFlushTimeoutMillis(200);
        channel.pipeline().addLast(socketMeter, tls).addLast(LAST_HANDLER, this);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
            throws SSLPeerUnverifiedException, InvalidNameException {
        if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
            return;
        }
        if (!handshake.isSuccess()) {
            exceptionCaught(context, handshake.cause());
            return;
        }
        SSLSession session = context.pipeline().get(SslHandler.class).engine().getSession();
        String peerName = TlsContexts.getPeerName(session);
        List<X509Certificate> chain = Stream.of(session.getPeerCertificates())
                .map(X509Certificate.class::cast)
                .toList();
        BooleanSupplier isRevoked = () -> options.isRevoked().test(peerName, chain.getFirst());
        if (isRevoked.getAsBoolean()) {
            throw new SSLPeerUnverifiedException("The certificate is that of an earlier machine named " + peerName);
        }
        if (expectedPeerName != null && !expectedPeerName.equals(peerName)) {
            throw new SSLPeerUnverifiedException(
                    "Expected a certificate for %s, but got %s".formatted(expectedPeerName, peerName));
        }
        Channel channel = context.channel();
        channel.config()
                .setOption(
                        EpollChannelOption.TCP_NOTSENT_LOWAT,
                        options.isSiteLink(peerName) ? SITE_LINK_UNSENT_BYTES : BACKBONE_UNSENT_BYTES);
        RpcConnection connection = new RpcConnection(
                channel, peerName, expectedPeerName != null, options, handlers, socketMeter, isRevoked);
        established.complete(connection);
        connection.start();
        TrustMonitor.Registration registration = TrustMonitor.register(
                options.tls().caFile(),
                chain,
                () -> channel.eventLoop().execute(() -> connection.abort("its authority is no longer trusted")));
        var _ = channel.closeFuture().addListener(_ -> registration.close());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
            LOG.warn(
                    "Unexpected error on the connection to {}",
                    context.channel().remoteAddress(),
                    cause);
        }
        if (established.state() == CompletableFuture.State.SUCCESS) {
            established.resultNow().abort(cause.toString());
            return;
        }
        if (established.completeExceptionally(cause) && expectedPeerName == null) {
            LOG.info("TLS handshake with {} failed: {}", context.channel().remoteAddress(), cause.toString());
        }
        var _ = context.close();
    }
}
