package dev.carpool.transport.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** The received frames of one message. */
final class InboundMessage {
    final ByteBuf head = Unpooled.buffer(128);
    private final Deque<ByteBuffer> pieces = new ArrayDeque<>(1);
    private long attachmentBytes;

    long getSize() {
        return head.writerIndex() + attachmentBytes;
    }

    void appendAttachmentBytes(ByteBuf input, int length) {
        if (length > 0) {
            byte[] piece = new byte[length];
            input.readBytes(piece);
            pieces.add(ByteBuffer.wrap(piece));
            attachmentBytes += length;
        }
    }

    /** Reads the next attachment length from the head, and frees the pieces as it copies them. */
    byte[] readAttachment() {
        byte[] attachment = new byte[Wire.readBoundedInt(head, attachmentBytes)];
        attachmentBytes -= attachment.length;
        for (int offset = 0; offset < attachment.length; ) {
            ByteBuffer piece = pieces.getFirst();
            int count = Math.min(attachment.length - offset, piece.remaining());
            piece.get(attachment, offset, count);
            offset += count;
            if (!piece.hasRemaining()) {
                pieces.removeFirst();
            }
        }
        return attachment;
    }
}
