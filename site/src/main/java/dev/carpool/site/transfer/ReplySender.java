package dev.carpool.site.transfer;

import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.protocol.LinkProtocol.Bytes;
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
import java.util.function.LongConsumer;

/** Batches the replies of one priority into packets, and divides each packet's socket bytes among its replies. */
final class ReplySender {
    private static final Executor LINGER =
            CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Thread::startVirtualThread);
    private static final int MAX_PACKET_BYTES = 64 * 1024;
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private final RpcConnection connection;
    private final Priority priority;
    private final AtomicLong unsentBytes = new AtomicLong();
    private WireWriter packet = new WireWriter();
    private List<Share> shares = new ArrayList<>();
    private long previousRequestId;

    /** A reply, which ends at endOffset in its packet. */
    private record Share(int endOffset, LongConsumer byteCounter) {}

    ReplySender(RpcConnection connection, Priority priority) {
        this.connection = connection;
        this.priority = priority;
    }

    /** Returns the encoded bytes that have not reached the socket. */
    long getUnsentBytes() {
        return unsentBytes.get();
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
            LINGER.execute(this::flush);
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
        var _ = connection.send(LinkProtocol.REPLIES, new Bytes(bytes), options).whenComplete((_, error) -> {
            unsentBytes.addAndGet(-bytes.length);
            if (error != null) {
                connection.close();
            }
        });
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
