package dev.carpool.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;

/** Writes a response one chunk at a time, since Netty copies what it is given to direct memory, which all connections share. */
final class ResponseWriter {
    private static final int CHUNK_BYTES = 64 << 10;

    private final ChannelHandlerContext context;
    private final ByteBuf body;
    private final ResponseBudget.Reservation reservation;
    private final ChannelPromise written;

    private ResponseWriter(ChannelHandlerContext context, ByteBuf body, ResponseBudget.Reservation reservation) {
        this.context = context;
        this.body = body;
        this.reservation = reservation;
        this.written = context.newPromise();
    }

    /** Releases the reservation when the write ends. */
    static ChannelFuture writeResponse(
            ChannelHandlerContext context, FullHttpResponse response, ResponseBudget.Reservation reservation) {
        ResponseWriter writer = new ResponseWriter(context, response.content(), reservation);
        var _ = context.write(
                new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers()));
        writer.writeChunk();
        return writer.written.addListener(_ -> {
            reservation.release();
            response.release();
        });
    }

    private void writeChunk() {
        ByteBuf chunk = body.readRetainedSlice(Math.min(CHUNK_BYTES, body.readableBytes()));
        var _ = context.writeAndFlush(
                        body.isReadable() ? new DefaultHttpContent(chunk) : new DefaultLastHttpContent(chunk))
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        var _ = written.setFailure(result.cause());
                    } else if (body.isReadable()) {
                        reservation.recordProgress();
                        // A write from within a flush would keep the event loop from other connections.
                        context.executor().execute(this::writeChunk);
                    } else {
                        var _ = written.setSuccess();
                    }
                });
    }
}
