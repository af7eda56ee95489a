package dev.carpool.transport.rpc;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** Decompresses batches and reassembles their frames into messages. */
final class BatchReader extends ByteToMessageDecoder {
    private static final ThreadLocal<ByteBuffer> COMPRESSED =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(Wire.BUFFER_BYTES));
    private static final ThreadLocal<ByteBuffer> FRAMES =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(Wire.BUFFER_BYTES));

    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private final Map<Long, InboundMessage> partialMessages = new HashMap<>();
    private final Runnable pingHandler;
    private final ObjLongConsumer<InboundMessage> messageHandler;
    private long partialBytes;
    private boolean failed;

    BatchReader(Runnable pingHandler, ObjLongConsumer<InboundMessage> messageHandler) {
        this.pingHandler = pingHandler;
        this.messageHandler = messageHandler;
    }

    boolean hasPartialMessage() {
        return !partialMessages.isEmpty();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (failed) {
            input.skipBytes(input.readableBytes());
            return;
        }
        // The zstd stream is unusable after any exception.
        failed = true;
        readBatch(input);
        failed = false;
    }

    private void readBatch(ByteBuf input) {
        int startIndex = input.readerIndex();
        long compressedLength = Wire.readVarint(input);
        if (compressedLength == Wire.PING) {
            pingHandler.run();
            return;
        }
        if (compressedLength == Wire.PONG) {
            return;
        }
        long rawLength = Wire.readVarint(input);
        if (compressedLength > Wire.BUFFER_BYTES || rawLength > Wire.BUFFER_BYTES) {
            throw new CorruptedFrameException(
                    "Batch is too long: compressedLength=%d, rawLength=%d".formatted(compressedLength, rawLength));
        }
        if (rawLength < 0 || input.readableBytes() < compressedLength + rawLength) {
            input.readerIndex(startIndex);
            return;
        }
        ByteBuffer compressed = COMPRESSED.get().clear().limit((int) compressedLength);
        input.readBytes(compressed);
        compressed.flip();
        ByteBuffer decompressed = FRAMES.get().clear();
        while (compressed.hasRemaining()) {
            decompressor.decompressDirectByteBufferStream(decompressed, compressed);
            if (!decompressed.hasRemaining()) {
                throw new CorruptedFrameException(
                        "Decompressed batch exceeds %d bytes".formatted(Wire.MAX_BATCH_BYTES));
            }
        }
        ByteBuf frames = Unpooled.wrappedBuffer(decompressed.flip());
        ByteBuf raw = input.readSlice((int) rawLength);
        while (frames.isReadable()) {
            readFrame(frames, raw);
        }
    }

    private void readFrame(ByteBuf frames, ByteBuf raw) {
        long key = Wire.readVarint(frames);
        int flags = Wire.readBoundedInt(frames, Wire.FLAG_ABORT);
        int headLength = Wire.readBoundedInt(frames, frames.readableBytes());
        int rawLength = Wire.readBoundedInt(frames, raw.readableBytes());
        InboundMessage message = partialMessages.computeIfAbsent(key, _ -> new InboundMessage());
        message.head.writeBytes(frames, headLength);
        message.appendAttachmentBytes(raw, rawLength);
        partialBytes += headLength + rawLength;
        if (partialBytes > 2 * Wire.MAX_QUEUED_BYTES || partialMessages.size() > 2 * Wire.MAX_CALL_COUNT) {
            throw new CorruptedFrameException("Too much incomplete input: messageCount=%d, bytes=%d"
                    .formatted(partialMessages.size(), partialBytes));
        }
        if (flags != Wire.FLAG_MORE) {
            partialMessages.remove(key);
            partialBytes -= message.getSize();
        }
        if (flags == Wire.FLAG_LAST) {
            messageHandler.accept(message, key);
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        partialMessages.clear();
        decompressor.close();
    }
}
