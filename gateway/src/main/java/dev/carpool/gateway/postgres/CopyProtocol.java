package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.gateway.copy.CopyEncoder;
import dev.carpool.gateway.copy.CopyFormat;
import dev.carpool.gateway.copy.LineBuffer;
import dev.carpool.gateway.copy.ParquetEncoder;
import dev.carpool.gateway.session.PagedRows;
import dev.carpool.gateway.session.Session;
import dev.carpool.gateway.types.Field;
import dev.carpool.protocol.PageValues;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The messages of COPY TO STDOUT and COPY FROM STDIN. */
record CopyProtocol(MessageStream stream) implements Session.CopyInput {
    /** A text or CSV export by pages holds about 5 MiB while its client does not read. Further ones go row by row. */
    private static final Semaphore PAGE_EXPORTS =
            new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() >> 27, 1, 512));

    private static final ParquetSlots PARQUET_SLOTS = new ParquetSlots(
            Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 2, 1024), Duration.ofSeconds(20), System::nanoTime);

    /** The type of a CopyData message, and room for its length. */
    private static final byte[] EMPTY_HEADER = {'d', 0, 0, 0, 0};

    /** The CopyData messages of a page. */
    private record LinePage(int rowCount, ByteBuffer frames) {}

    /** Returns the number of rows. */
    long sendRows(CopyFormat format, List<Field> fields, Iterator<List<@Nullable String>> rows) throws IOException {
        long rowCount = format.kind() == CopyFormat.Kind.PARQUET
                ? sendParquet(format, fields, rows)
                : sendTuples(format, fields, rows);
        stream.write(new BackendMessage('c'));
        return rowCount;
    }

    private long sendTuples(CopyFormat format, List<Field> fields, Iterator<List<@Nullable String>> rows)
            throws IOException {
        CopyEncoder encoder = new CopyEncoder(format, fields);
        stream.write(createResponse('H', format, fields.size()));
        sendData(encoder.encodeHeader());
        long rowCount = 0;
        if (format.kind() != CopyFormat.Kind.BINARY
                && rows instanceof PagedRows paged
                && paged.getPageCount() > 1
                && PAGE_EXPORTS.tryAcquire()) {
            try {
                for (Iterator<LinePage> pages = paged.encodePages(page -> frameLines(encoder, page));
                        pages.hasNext(); ) {
                    LinePage page = pages.next();
                    stream.writeFrames(page.frames());
                    rowCount += page.rowCount();
                }
                return rowCount;
            } finally {
                PAGE_EXPORTS.release();
            }
        }
        for (; rows.hasNext(); rowCount++) {
            sendData(Optional.of(encoder.encodeRow(rows.next())));
        }
        sendData(encoder.encodeTrailer());
        return rowCount;
    }

    /** Drivers expect one row in each message. */
    private static LinePage frameLines(CopyEncoder encoder, PageValues values) {
        LineBuffer frames = new LineBuffer(values.getBytes().length + EMPTY_HEADER.length * values.getRowCount());
        for (int row = 0; row < values.getRowCount(); row++) {
            int lengthOffset = frames.getLength() + 1;
            frames.writeBytes(EMPTY_HEADER, 0, EMPTY_HEADER.length);
            encoder.writeLine(frames, values, row);
            frames.setInt(lengthOffset, frames.getLength() - lengthOffset);
        }
        return new LinePage(values.getRowCount(), frames.toByteBuffer());
    }

    private long sendParquet(CopyFormat format, List<Field> fields, Iterator<List<@Nullable String>> rows)
            throws IOException {
        ParquetEncoder encoder = new ParquetEncoder(
                Lists.map(fields, Field::name),
                rows instanceof PagedRows paged
                        ? paged.getTypes()
                        : Lists.map(fields, field -> field.type().toSqlType()));
        try (ParquetSlots.Slot slot =
                PARQUET_SLOTS.acquireSlot(bytes -> sendData(Optional.of(bytes)), stream::disconnect)) {
            stream.write(createResponse('H', format, fields.size()));
            return encoder.writeFile(
                    rows instanceof PagedRows paged
                            ? paged.encodePages(encoder::encodePage)
                            : List.of(encoder.encodePage(PageValues.fromRows(collectRows(rows))))
                                    .iterator(),
                    slot);
        }
    }

    private static List<List<@Nullable String>> collectRows(Iterator<List<@Nullable String>> rows) {
        List<List<@Nullable String>> collected = new ArrayList<>();
        rows.forEachRemaining(collected::add);
        return collected;
    }

    @Override
    public Supplier<@Nullable ByteBuffer> receiveData(CopyFormat format, int columnCount) {
        try {
            stream.write(createResponse('G', format, columnCount));
            stream.flush();
        } catch (IOException e) {
            throw createConnectionError(e);
        }
        return this::readData;
    }

    private @Nullable ByteBuffer readData() {
        try {
            FrontendMessage message = stream.readMessage();
            return switch (message.getType()) {
                case 'd' -> message.readRemaining();
                case 'c' -> null;
                // A client sends these after Execute, before it knows that a COPY has begun.
                case 'H', 'S' -> ByteBuffer.allocate(0);
                case 'f' ->
                    throw new CarpoolException(
                            ErrorCode.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
                default ->
                    throw new CarpoolException(
                            ErrorCode.PROTOCOL_VIOLATION,
                            "unexpected message type during COPY from stdin: " + (int) message.getType());
            };
        } catch (IOException e) {
            throw createConnectionError(e);
        }
    }

    private static CarpoolException createConnectionError(IOException cause) {
        return new CarpoolException(
                ErrorCode.CONNECTION_FAILURE, "the connection failed during COPY from stdin", cause);
    }

    private void sendData(Optional<byte[]> bytes) throws IOException {
        if (bytes.isPresent()) {
            stream.write(new BackendMessage('d').addBytes(bytes.get()));
        }
    }

    private static BackendMessage createResponse(char type, CopyFormat format, int columnCount) {
        char formatCode =
                format.kind() == CopyFormat.Kind.BINARY || format.kind() == CopyFormat.Kind.PARQUET ? '\1' : '\0';
        BackendMessage response = new BackendMessage(type).addByte(formatCode).addShort(columnCount);
        IntStream.range(0, columnCount).forEach(_ -> response.addShort(formatCode));
        return response;
    }
}
