package dev.carpool.transport.rpc;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.EventLoops;
import io.netty.channel.Channel;
import io.netty.util.concurrent.ScheduledFuture;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An authenticated connection on which either end calls the other. Its mutable state is confined to the event loop. */
public final class RpcConnection implements RpcCaller, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RpcConnection.class);

    record RemoteError(ErrorCode code, String message) {}

    private record PendingCall<R>(Class<R> responseType, CompletableFuture<R> future, ScheduledFuture<?> timer) {
        PendingCall<R> withTimer(ScheduledFuture<?> newTimer) {
            return new PendingCall<>(responseType, future, newTimer);
        }

        void completeCall(int kind, InboundMessage message) {
            try {
                if (kind == Wire.RESPONSE) {
                    future.complete(MessageCodec.decode(message, responseType));
                } else {
                    RemoteError error = MessageCodec.decode(message, RemoteError.class);
                    future.completeExceptionally(new CarpoolException(error.code(), error.message()));
                }
            } catch (Throwable e) {
                future.completeExceptionally(CarpoolException.from(e));
            }
        }
    }

    private final Channel channel;
    private final String peerName;
    private final RpcHandlers handlers;
    private final SocketMeter socketMeter;
    private final BooleanSupplier isRevoked;
    private final BatchWriter writer;
    private final BatchReader reader;
    private final FailureDetector failureDetector;
    private final AtomicLong nextCallId = new AtomicLong();
    private final Map<Long, PendingCall<?>> pendingCalls = new HashMap<>();
    private final Map<Long, RpcCall> runningCalls = new HashMap<>();
    private String closeReason = "connection closed";
    private volatile boolean open = true;
    private int announcedFactor = 1;
    private volatile int peerFactor = 1;

    RpcConnection(
            Channel channel,
            String peerName,
            boolean isClient,
            RpcOptions options,
            RpcHandlers handlers,
            SocketMeter socketMeter,
            BooleanSupplier isRevoked) {
        this.isRevoked = isRevoked;
        this.channel = channel;
        this.peerName = peerName;
        this.handlers = handlers;
        this.socketMeter = socketMeter;
        boolean siteLink = options.isSiteLink(peerName);
        writer =
                new BatchWriter(channel, socketMeter, siteLink, options.pacers().apply(peerName));
        reader = new BatchReader(writer::sendPong, this::handleMessage);
        failureDetector = new FailureDetector(siteLink ? options.siteLink() : options.backbone(), isClient);
    }

    /** Returns the common name of the peer's certificate. */
    @Override
    public String getPeerName() {
        return peerName;
    }

    /** Returns the bytes written to the socket, TLS included. */
    public long getSentByteCount() {
        return socketMeter.getSentByteCount();
    }

    /** Returns the bytes read from the socket, TLS included. */
    public long getReceivedByteCount() {
        return socketMeter.getReceivedByteCount();
    }

    /** Returns the factor by which the timeouts of this connection are extended, because one of its ends is short of CPU time. */
    public int getTimeoutFactor() {
        return Math.max(peerFactor, CpuStarvation.getFactor());
    }

    public boolean isOpen() {
        return open;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, CallOptions options) {
        return submitRequest(Wire.REQUEST, method, method.responseType(), request, options);
    }

    @Override
    public <Q> CompletableFuture<Void> send(RpcMethod<Q, ?> method, Q request, CallOptions options) {
        return submitRequest(Wire.ONE_WAY, method, Void.class, request, options);
    }

    private <Q, R> CompletableFuture<R> submitRequest(
            int kind, RpcMethod<Q, ?> method, Class<R> responseType, Q request, CallOptions options) {
        long key = Wire.createKey(nextCallId.getAndIncrement(), kind);
        Priority priority = Objects.requireNonNullElse(options.priority(), method.priority());
        OutboundMessage message;
        try {
            message = MessageCodec.encode(key, method.id(), priority, options.meter(), request);
        } catch (CarpoolException e) {
            return CompletableFuture.failedFuture(e);
        }
        CompletableFuture<R> future = new CompletableFuture<>();
        channel.eventLoop().execute(() -> startCall(method.name(), responseType, options, message, future));
        var _ = future.exceptionally(_ -> {
            channel.eventLoop().execute(() -> cancelCall(key));
            return null;
        });
        return future;
    }

    /** Starts closing. Pending calls fail, and unsent messages are dropped. */
    @Override
    public void close() {
        var _ = channel.close();
    }

    @Override
    public String toString() {
        return "RpcConnection[" + peerName + "]";
    }

    void start() {
        channel.pipeline().addBefore(ConnectionInitializer.LAST_HANDLER, null, reader);
        long tickMs = failureDetector.getTickMs();
        ScheduledFuture<?> timer =
                channel.eventLoop().scheduleWithFixedDelay(this::checkLiveness, tickMs, tickMs, TimeUnit.MILLISECONDS);
        CompletableFuture<Void> connected = CompletableFuture.runAsync(
                () -> handlers.notifyListeners(listener -> listener.onConnected(this)), EventLoops.VIRTUAL_THREADS);
        var _ = channel.closeFuture().addListener(_ -> {
            timer.cancel(false);
            releaseCalls();
            var _ = connected.thenRunAsync(
                    () -> handlers.notifyListeners(listener -> listener.onDisconnected(this)),
                    EventLoops.VIRTUAL_THREADS);
        });
    }

    /** Closes without waiting to send close_notify, which an unresponsive peer would delay. */
    void abort(String reason) {
        if (open) {
            LOG.info("Closing the connection to {}: {}", peerName, reason);
            closeReason = reason;
            var _ = channel.pipeline().context(socketMeter).close();
        }
    }

    private <R> void startCall(
            String methodName,
            Class<R> responseType,
            CallOptions options,
            OutboundMessage message,
            CompletableFuture<R> future) {
        if (!open) {
            failLater(future, createConnectionFailure());
        } else if (pendingCalls.size() >= Wire.MAX_CALL_COUNT || !writer.hasCapacity(message)) {
            failLater(future, createOverloadError());
        } else {
            long callId = Wire.getCallId(message.key);
            Runnable onTimeout =
                    () -> failLater(future, new RpcTimeoutException(methodName, peerName, options.timeout()));
            pendingCalls.put(
                    callId,
                    new PendingCall<>(responseType, future, scheduleTimeout(callId, options.timeout(), 1, onTimeout)));
            if (Wire.getKind(message.key) == Wire.ONE_WAY) {
                message.dequeueListener = () -> {
                    if (removeCall(callId) != null) {
                        EventLoops.VIRTUAL_THREADS.execute(() -> future.complete(null));
                    }
                };
            }
            writer.enqueueMessage(message);
        }
    }

    /**
     * While one end is short of CPU time, a call gets the longest extension: its handler queues behind that node's other work, which
     * the factor does not measure. A silent peer fails the call sooner, through its pings.
     */
    private ScheduledFuture<?> scheduleTimeout(long callId, Duration period, int periodCount, Runnable onTimeout) {
        return channel.eventLoop()
                .schedule(
                        () -> {
                            if (getTimeoutFactor() == 1 || periodCount >= CpuStarvation.MAX_FACTOR) {
                                onTimeout.run();
                            } else {
                                pendingCalls.computeIfPresent(
                                        callId,
                                        (_, call) -> call.withTimer(
                                                scheduleTimeout(callId, period, periodCount + 1, onTimeout)));
                            }
                        },
                        TimeUnit.NANOSECONDS.convert(period),
                        TimeUnit.NANOSECONDS);
    }

    private @Nullable PendingCall<?> removeCall(long callId) {
        PendingCall<?> call = pendingCalls.remove(callId);
        if (call != null) {
            call.timer().cancel(false);
        }
        return call;
    }

    private void cancelCall(long key) {
        long callId = Wire.getCallId(key);
        if (removeCall(callId) != null && !writer.cancelMessage(key)) {
            writer.enqueueMessage(MessageCodec.encode(
                    Wire.createKey(callId, Wire.CANCEL), 0, Priority.CONTROL, null, Empty.INSTANCE));
        }
    }

    private void handleMessage(InboundMessage message, long key) {
        if (!open) {
            return;
        }
        if (isRevoked.getAsBoolean()) {
            abort("its certificate has been revoked");
            return;
        }
        long callId = Wire.getCallId(key);
        int kind = Wire.getKind(key);
        MessageCodec.Header header = MessageCodec.readHeader(message);
        switch (kind) {
            case Wire.REQUEST, Wire.ONE_WAY -> {
                boolean overloaded = runningCalls.size() >= Wire.MAX_CALL_COUNT;
                if (writer.getMessageCount() >= 2 * Wire.MAX_CALL_COUNT || (overloaded && kind == Wire.ONE_WAY)) {
                    abort("the peer exceeds the limit of %d unfinished calls".formatted(Wire.MAX_CALL_COUNT));
                } else if (overloaded) {
                    writer.enqueueMessage(encodeError(callId, createOverloadError()));
                } else {
                    RpcCall call = new RpcCall(this);
                    runningCalls.put(callId, call);
                    EventLoops.VIRTUAL_THREADS.execute(() -> {
                        OutboundMessage response = runHandler(key, header, message, call);
                        channel.eventLoop().execute(() -> sendResponse(callId, call, response));
                    });
                }
            }
            case Wire.STARVATION -> peerFactor = Math.clamp(callId, 1, CpuStarvation.MAX_FACTOR);
            case Wire.CANCEL -> {
                RpcCall call = runningCalls.get(callId);
                if (call != null) {
                    call.cancel();
                }
                writer.cancelMessage(Wire.createKey(callId, Wire.RESPONSE));
            }
            default -> {
                PendingCall<?> call = removeCall(callId);
                if (call != null) {
                    EventLoops.VIRTUAL_THREADS.execute(() -> call.completeCall(kind, message));
                }
            }
        }
    }

    /** Returns null for a one-way request. */
    private @Nullable OutboundMessage runHandler(
            long key, MessageCodec.Header header, InboundMessage request, RpcCall call) {
        long callId = Wire.getCallId(key);
        boolean oneWay = Wire.getKind(key) == Wire.ONE_WAY;
        try {
            Object response = handlers.invokeHandler(header.methodId(), request, call);
            return oneWay
                    ? null
                    : MessageCodec.encode(
                            Wire.createKey(callId, Wire.RESPONSE),
                            0,
                            header.priority(),
                            call.getResponseMeter(),
                            response);
        } catch (Throwable e) {
            CarpoolException error = CarpoolException.from(e);
            if ((oneWay || error.getCode() == ErrorCode.INTERNAL_ERROR) && !call.isCancelled()) {
                LOG.error("Handler of method id {} failed for {}", header.methodId(), peerName, e);
            }
            return oneWay ? null : encodeError(callId, error);
        }
    }

    private void sendResponse(long callId, RpcCall call, @Nullable OutboundMessage response) {
        runningCalls.remove(callId);
        if (response != null && !call.isCancelled()) {
            writer.enqueueMessage(writer.hasCapacity(response) ? response : encodeError(callId, createOverloadError()));
        }
    }

    private void checkLiveness() {
        int factor = CpuStarvation.getFactor();
        if (factor != announcedFactor) {
            announcedFactor = factor;
            writer.enqueueMessage(MessageCodec.encode(
                    Wire.createKey(factor, Wire.STARVATION), 0, Priority.CONTROL, null, Empty.INSTANCE));
        }
        boolean hasPendingCall = !pendingCalls.isEmpty();
        switch (failureDetector.advanceTick(
                socketMeter.pollReceived(), hasPendingCall, reader.hasPartialMessage(), getTimeoutFactor())) {
            case NONE -> {}
            case PING -> writer.sendPing();
            case PONG -> writer.sendPong();
            case CLOSE -> abort("read timeout after a ping");
        }
    }

    private void releaseCalls() {
        open = false;
        writer.close();
        for (PendingCall<?> call : pendingCalls.values()) {
            call.timer().cancel(false);
            failLater(call.future(), createConnectionFailure());
        }
        pendingCalls.clear();
        runningCalls.values().forEach(RpcCall::cancel);
    }

    private CarpoolException createConnectionFailure() {
        return new CarpoolException(
                ErrorCode.CONNECTION_FAILURE, "Lost the connection to %s: %s".formatted(peerName, closeReason));
    }

    private CarpoolException createOverloadError() {
        return new CarpoolException(
                ErrorCode.INSUFFICIENT_RESOURCES,
                "The connection to %s has reached %d calls or %d queued bytes"
                        .formatted(peerName, Wire.MAX_CALL_COUNT, Wire.MAX_QUEUED_BYTES));
    }

    private static OutboundMessage encodeError(long callId, CarpoolException error) {
        return MessageCodec.encode(
                Wire.createKey(callId, Wire.ERROR),
                0,
                Priority.CONTROL,
                null,
                new RemoteError(error.getCode(), error.getMessage()));
    }

    private static void failLater(CompletableFuture<?> future, CarpoolException error) {
        EventLoops.VIRTUAL_THREADS.execute(() -> future.completeExceptionally(error));
    }
}
