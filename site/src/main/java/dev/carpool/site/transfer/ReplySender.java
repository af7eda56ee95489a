package dev.carpool.site.transfer;

import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.protocol.SiteReply;
import dev.carpool.transport.protocol.WireWriter;
import dev.carpool.transport.rpc.CallOptions;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** Batches the replies of one priority into packets, and divides each packet's socket bytes among its replies. */
final class ReplySender {
    private static final Executor LINGER =
            CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

    /** Each packet costs a TLS record and a system call at both ends, and behind a long queue a further delay hardly matters. */
    private static final Executor BACKLOG_LINGER =
            CompletableFuture.delayedExecutor(150, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

    private static final int MAX_PACKET_BYTES = 64 * 1024;
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    /** An acknowledgement costs about 30 bytes. */
    private static final int ACKNOWLEDGED_BYTES = 2048;

    private static final Duration ACKNOWLEDGEMENT_DELAY = Duration.ofMillis(500);
    private static final Duration RESUME_DELAY = Duration.ofSeconds(1);

    private final RpcConnection connection;
    private final Priority priority;
    private final boolean isAcknowledged;
    private final BooleanSupplier hasBacklog;
    private final AtomicLong unsentBytes = new AtomicLong();
    private WireWriter packet = new WireWriter();
    private List<Share> shares = new ArrayList<>();
    private long previousRequestId;
    private long bytesSinceAcknowledgement;
    private long acknowledgementRequestedAtNanos;
    /** Completes when the hub has acknowledged the last packet that asked for it, and after the resume delay. */
    private CompletableFuture<?> acknowledgement = CompletableFuture.completedFuture(null);

    /** A reply, which ends at endOffset in its packet. */
    private record Share(int endOffset, LongConsumer byteCounter) {}

    /** Only a sender with isAcknowledged can detect a paused hub. While hasBacklog is true, packets collect more replies. */
    ReplySender(RpcConnection connection, Priority priority, boolean isAcknowledged, BooleanSupplier hasBacklog) {
        this.hasBacklog = hasBacklog;
        this.isAcknowledged = isAcknowledged;
        this.connection = connection;
        this.priority = priority;
    }

    /** Returns the encoded bytes that have not reached the socket. */
    long getUnsentBytes() {
        return unsentBytes.get();
    }

    /**
     * Blocks while an acknowledgement is overdue. The kernel of a paused hub still accepts packets, so without this
     * every outstanding reply would cross the link twice: to that hub, and to the standby that takes over.
     */
    void awaitResponsiveHub() {
        CompletableFuture<?> awaited;
        synchronized (this) {
            if (System.nanoTime() - acknowledgementRequestedAtNanos < ACKNOWLEDGEMENT_DELAY.toNanos()) {
                return;
            }
            awaited = acknowledgement;
        }
        awaited.exceptionally(_ -> null).join();
    }

    synchronized void add(SiteReply reply, LongConsumer byteCounter) {
        int startOffset = packet.getSize();
        reply.write(packet, previousRequestId);
        previousRequestId = reply.requestId();
        shares.add(new Share(packet.getSize(), byteCounter));
        unsentBytes.addAndGet(packet.getSize() - startOffset);
        if (packet.getSize() >= MAX_PACKET_BYTES) {
            flush();
        } else if (startOffset == 0) {
            (hasBacklog.getAsBoolean() ? BACKLOG_LINGER : LINGER).execute(this::flush);
        }
    }

    synchronized void flush() {
        if (shares.isEmpty()) {
            return;
        }
        byte[] bytes = packet.toByteArray();
        List<Share> sentShares = shares;
        packet = new WireWriter();
        shares = new ArrayList<>();
        previousRequestId = 0;
        CallOptions options = CallOptions.of(TIMEOUT)
                .withPriority(priority)
                .withMeter(socketBytes -> divideBytes(socketBytes, sentShares));
        var _ = sendPacket(bytes, options).whenComplete((_, error) -> {
            unsentBytes.addAndGet(-bytes.length);
            if (error != null) {
                connection.close();
            }
        });
    }

    private CompletableFuture<?> sendPacket(byte[] bytes, CallOptions options) {
        bytesSinceAcknowledgement += bytes.length;
        if (!isAcknowledged || bytesSinceAcknowledgement < ACKNOWLEDGED_BYTES || !acknowledgement.isDone()) {
            return connection.send(LinkProtocol.REPLIES, bytes, options);
        }
        bytesSinceAcknowledgement = 0;
        long requestedAtNanos = System.nanoTime();
        acknowledgementRequestedAtNanos = requestedAtNanos;
        CompletableFuture<?> reply = connection.call(LinkProtocol.REPLIES, bytes, options);
        acknowledgement = reply.thenCompose(_ -> createResumeDelay(System.nanoTime() - requestedAtNanos));
        return reply;
    }

    /** After a long silence the hub has probably been replaced, and it needs a moment to cancel its requests. */
    private static CompletableFuture<Boolean> createResumeDelay(long silenceNanos) {
        return silenceNanos < 2 * RESUME_DELAY.toNanos()
                ? CompletableFuture.completedFuture(true)
                : new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, RESUME_DELAY.toNanos(), TimeUnit.NANOSECONDS);
    }

    private static void divideBytes(long socketBytes, List<Share> shares) {
        long assignedBytes = 0;
        for (Share share : shares) {
            long cumulativeBytes =
                    socketBytes * share.endOffset() / shares.getLast().endOffset();
            share.byteCounter().accept(cumulativeBytes - assignedBytes);
            assignedBytes = cumulativeBytes;
        }
    }
}
