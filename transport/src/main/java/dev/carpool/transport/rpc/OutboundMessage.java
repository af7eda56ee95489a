package dev.carpool.transport.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An encoded message and the position up to which it is sent. Only the event loop advances it. */
final class OutboundMessage {
    /** Messages up to this size are sent one after another, so that each is usable as early as possible. */
    private static final long QUANTUM_BYTES = 128 * 1024;

    final long key;
    final Priority priority;
    final @Nullable LongConsumer meter;
    final long size;
    final ByteBuf head;
    private final Deque<ByteBuf> attachments = new ArrayDeque<>();
    private long remainingAttachmentBytes;
    boolean cancelled;
    /** Runs when the message leaves the queue. */
    Runnable dequeueListener = () -> {};

    OutboundMessage(long key, Priority priority, @Nullable LongConsumer meter, ByteBuf head, List<byte[]> attachments) {
        this.key = key;
        this.priority = priority;
        this.meter = meter;
        this.head = head;
        for (byte[] attachment : attachments) {
            this.attachments.add(Unpooled.wrappedBuffer(attachment));
            remainingAttachmentBytes += attachment.length;
        }
        size = head.readableBytes() + remainingAttachmentBytes;
    }

    long getRemainingAttachmentBytes() {
        return remainingAttachmentBytes;
    }

    /** Returns whether the message must yield to others of its priority after its current frame. */
    boolean hasUsedQuantum() {
        return size - head.readableBytes() - remainingAttachmentBytes >= QUANTUM_BYTES;
    }

    boolean isStarted() {
        return head.readerIndex() > 0;
    }

    void transferAttachments(ByteBuf output, int length) {
        remainingAttachmentBytes -= length;
        for (int remaining = length; remaining > 0; ) {
            ByteBuf attachment = attachments.getFirst();
            int count = Math.min(remaining, attachment.readableBytes());
            output.writeBytes(attachment, count);
            remaining -= count;
            if (!attachment.isReadable()) {
                attachments.removeFirst();
            }
        }
    }
}
