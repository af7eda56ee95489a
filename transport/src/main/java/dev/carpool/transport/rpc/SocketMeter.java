package dev.carpool.transport.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.ChannelProgressivePromise;
import io.netty.channel.ChannelPromise;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Counts bytes between TLS and the socket, and apportions each write among the messages in it. */
final class SocketMeter extends ChannelDuplexHandler {
    /** A message's weight in one write. A null meter leaves its bytes untagged. */
    record Share(double weight, @Nullable LongConsumer meter) {}

    private final ByteListener listener;
    private List<Share> currentShares = List.of();
    private boolean hasReceived;
    private final AtomicLong sentByteCount = new AtomicLong();
    private final AtomicLong receivedByteCount = new AtomicLong();

    SocketMeter(ByteListener listener) {
        this.listener = listener;
    }

    /** Writes plaintext through TLS, which encrypts it within this call, and attributes the ciphertext to shares. */
    ChannelFuture writeAttributed(Channel channel, ByteBuf plaintext, List<Share> shares) {
        currentShares = shares;
        try {
            return channel.writeAndFlush(plaintext);
        } finally {
            currentShares = List.of();
        }
    }

    long getSentByteCount() {
        return sentByteCount.get();
    }

    long getReceivedByteCount() {
        return receivedByteCount.get();
    }

    /** Returns whether any byte has arrived since the previous call. */
    boolean pollReceived() {
        boolean result = hasReceived;
        hasReceived = false;
        return result;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        hasReceived = true;
        int byteCount = ((ByteBuf) message).readableBytes();
        receivedByteCount.addAndGet(byteCount);
        listener.onReceived(byteCount);
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        List<Share> shares = currentShares;
        // Progress, unlike completion, also counts the part of a write that precedes a disconnect.
        ChannelProgressivePromise progress = context.newProgressivePromise();
        var _ = progress.addListener(new ChannelProgressiveFutureListener() {
            private long reportedBytes;

            @Override
            public void operationProgressed(ChannelProgressiveFuture future, long writtenBytes, long totalBytes) {
                reportSent(shares, writtenBytes - reportedBytes);
                reportedBytes = writtenBytes;
            }

            @Override
            public void operationComplete(ChannelProgressiveFuture future) {
                if (future.isSuccess()) {
                    promise.trySuccess();
                } else {
                    promise.tryFailure(future.cause());
                }
            }
        });
        var _ = context.write(message, progress);
    }

    private void reportSent(List<Share> shares, long bytes) {
        if (bytes == 0) {
            return;
        }
        sentByteCount.addAndGet(bytes);
        double totalWeight = 0;
        for (Share share : shares) {
            totalWeight += share.weight();
        }
        // Rounding cumulative values makes the parts add up to exactly bytes.
        double cumulativeWeight = 0;
        long assignedBytes = 0;
        long taggedBytes = 0;
        for (Share share : shares) {
            cumulativeWeight += share.weight();
            long part = Math.round(bytes * (cumulativeWeight / totalWeight)) - assignedBytes;
            assignedBytes += part;
            LongConsumer meter = share.meter();
            if (meter != null && part > 0) {
                meter.accept(part);
                taggedBytes += part;
            }
        }
        listener.onSent(taggedBytes, bytes - taggedBytes);
    }
}
