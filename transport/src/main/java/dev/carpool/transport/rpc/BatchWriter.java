package dev.carpool.transport.rpc;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends queued messages in priority order, one batch at a time. A batch is built only after the kernel has accepted
 * the previous one, so an urgent message waits behind few bytes. Confined to the event loop.
 */
final class BatchWriter implements AutoCloseable {
    private static final int MAX_FRAME_HEADER_BYTES = 16;
    private static final int MAX_BATCHES_PER_TASK = 32;
    private static final int SITE_LINK_COALESCING_MS = 2;

    /** On the backbone, a bulk message of this size, such as a small result, does not wait behind other users' large ones. */
    private static final int MAX_OVERTAKING_BYTES = 8 << 10;

    /** A paced writer looks this often for a more urgent message, or a new limit. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

    private static final class Buffers {
        final ByteBuf frames = Unpooled.directBuffer(Wire.BUFFER_BYTES);
        final ByteBuf raw = Unpooled.directBuffer(Wire.BUFFER_BYTES);
        final ByteBuffer compressed = ByteBuffer.allocateDirect(Wire.BUFFER_BYTES);
    }

    private record Frame(
            int compressibleBytes, int rawBytes, @Nullable LongConsumer meter) {}

    private final Channel channel;
    private final SocketMeter socketMeter;
    private final boolean siteLink;
    private final SendPacer pacer;
    private final ZstdCompressCtx compressor = new ZstdCompressCtx()
            .setLevel(3)
            .setWindowLog(Wire.WINDOW_LOG)
            .setHashLog(14)
            .setChainLog(13);
    private final Map<Priority, Deque<OutboundMessage>> queues = new EnumMap<>(Priority.class);
    private final Map<Long, OutboundMessage> messagesByKey = new HashMap<>();
    private long queuedBytes;
    private boolean pingDue;
    private boolean pongDue;
    private boolean flushing;
    private boolean closed;

    BatchWriter(Channel channel, SocketMeter socketMeter, boolean siteLink, SendPacer pacer) {
        this.pacer = pacer;
        this.channel = channel;
        this.socketMeter = socketMeter;
        this.siteLink = siteLink;
    }

    boolean hasCapacity(OutboundMessage message) {
        return queuedBytes + message.size <= Wire.MAX_QUEUED_BYTES && messagesByKey.size() < Wire.MAX_CALL_COUNT;
    }

    int getMessageCount() {
        return messagesByKey.size();
    }

    void enqueueMessage(OutboundMessage message) {
        boolean overtakesBulk = !siteLink && message.priority == Priority.BULK && message.size <= MAX_OVERTAKING_BYTES;
        queues.computeIfAbsent(overtakesBulk ? Priority.DELTA : message.priority, _ -> new ArrayDeque<>())
                .add(message);
        messagesByKey.put(message.key, message);
        queuedBytes += message.size;
        scheduleFlush();
    }

    /** Stops sending a message. Returns false if it is not queued, for example because it is completely sent. */
    boolean cancelMessage(long key) {
        OutboundMessage message = messagesByKey.get(key);
        if (message != null) {
            message.cancelled = true;
        }
        return message != null;
    }

    void sendPing() {
        pingDue = true;
        scheduleFlush();
    }

    void sendPong() {
        pongDue = true;
        scheduleFlush();
    }

    private void scheduleFlush() {
        if (flushing) {
            return;
        }
        flushing = true;
        if (siteLink) {
            var _ = channel.eventLoop().schedule(this::flushBatches, SITE_LINK_COALESCING_MS, TimeUnit.MILLISECONDS);
        } else {
            channel.eventLoop().execute(this::flushBatches);
        }
    }

    private void flushBatches() {
        try {
            for (int batchCount = 1; !closed && (pingDue || pongDue || !messagesByKey.isEmpty()); batchCount++) {
                long delayNanos = pacer.getDelayNanos(getMostUrgentPriority());
                if (delayNanos > 0) {
                    var _ = channel.eventLoop()
                            .schedule(this::flushBatches, Math.min(delayNanos, MAX_PAUSE_NANOS), TimeUnit.NANOSECONDS);
                    return;
                }
                ChannelFuture written = writeBatch();
                if (!written.isSuccess() || batchCount == MAX_BATCHES_PER_TASK) {
                    var _ = written.addListener(result -> {
                        if (result.isSuccess()) {
                            channel.eventLoop().execute(this::flushBatches);
                        } else {
                            channel.pipeline().fireExceptionCaught(result.cause());
                        }
                    });
                    return;
                }
            }
            flushing = false;
        } catch (RuntimeException | OutOfMemoryError e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    private Priority getMostUrgentPriority() {
        if (!pingDue && !pongDue) {
            for (Map.Entry<Priority, Deque<OutboundMessage>> queue : queues.entrySet()) {
                if (!queue.getValue().isEmpty()) {
                    return queue.getKey();
                }
            }
        }
        return Priority.CONTROL;
    }

    private ChannelFuture writeBatch() {
        Buffers buffers = BUFFERS.get();
        List<Frame> frames = collectFrames(buffers.frames.clear(), buffers.raw.clear());
        ByteBuf output = channel.alloc().ioBuffer(Wire.BUFFER_BYTES);
        if (pingDue || pongDue) {
            // A ping proves liveness as a pong does.
            output.writeByte(pingDue ? Wire.PING : Wire.PONG);
            pingDue = false;
            pongDue = false;
        }
        List<SocketMeter.Share> shares = new ArrayList<>();
        if (!frames.isEmpty()) {
            ByteBuffer compressed = buffers.compressed.clear();
            if (!compressor.compressDirectByteBufferStream(
                    compressed, buffers.frames.nioBuffer(), EndDirective.FLUSH)) {
                throw new IllegalStateException("Compressed batch exceeds %d bytes".formatted(Wire.BUFFER_BYTES));
            }
            double ratio = (double) compressed.flip().remaining() / buffers.frames.readableBytes();
            Wire.writeVarint(output, compressed.remaining());
            Wire.writeVarint(output, buffers.raw.readableBytes());
            output.writeBytes(compressed).writeBytes(buffers.raw);
            for (Frame frame : frames) {
                shares.add(new SocketMeter.Share(frame.compressibleBytes() * ratio + frame.rawBytes(), frame.meter()));
            }
        }
        pacer.recordBatch(output.readableBytes());
        return socketMeter.writeAttributed(channel, output, shares);
    }

    private List<Frame> collectFrames(ByteBuf output, ByteBuf raw) {
        int maxBytes = pacer.getMaxBatchBytes();
        List<Frame> frames = new ArrayList<>();
        for (Deque<OutboundMessage> queue : queues.values()) {
            while (!queue.isEmpty()) {
                int capacity = maxBytes - MAX_FRAME_HEADER_BYTES - output.readableBytes() - raw.readableBytes();
                if (capacity <= 0) {
                    return frames;
                }
                OutboundMessage message = queue.removeFirst();
                if (!message.cancelled || message.isStarted()) {
                    int outputStart = output.writerIndex();
                    int rawStart = raw.writerIndex();
                    boolean hasMore = writeFrame(message, capacity, output, raw);
                    frames.add(
                            new Frame(output.writerIndex() - outputStart, raw.writerIndex() - rawStart, message.meter));
                    if (hasMore) {
                        if (message.hasUsedQuantum()) {
                            queue.addLast(message);
                        } else {
                            queue.addFirst(message);
                        }
                        continue;
                    }
                }
                messagesByKey.remove(message.key);
                queuedBytes -= message.size;
                message.dequeueListener.run();
            }
        }
        return frames;
    }

    /** Returns whether the message needs more frames. */
    private static boolean writeFrame(OutboundMessage message, int capacity, ByteBuf output, ByteBuf raw) {
        int headLength = 0;
        int rawLength = 0;
        int flags = Wire.FLAG_ABORT;
        if (!message.cancelled) {
            headLength = Math.min(capacity, message.head.readableBytes());
            rawLength = (int) Math.min(capacity - headLength, message.getRemainingAttachmentBytes());
            boolean isLast =
                    headLength == message.head.readableBytes() && rawLength == message.getRemainingAttachmentBytes();
            flags = isLast ? Wire.FLAG_LAST : Wire.FLAG_MORE;
        }
        Wire.writeVarint(output, message.key);
        Wire.writeVarint(output, flags);
        Wire.writeVarint(output, headLength);
        Wire.writeVarint(output, rawLength);
        output.writeBytes(message.head, headLength);
        message.transferAttachments(raw, rawLength);
        return flags == Wire.FLAG_MORE;
    }

    @Override
    public void close() {
        closed = true;
        queues.clear();
        messagesByKey.clear();
        compressor.close();
    }
}
