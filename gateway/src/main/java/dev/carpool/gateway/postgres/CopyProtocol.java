package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.gateway.copy.CopyEncoder;
import dev.carpool.gateway.copy.CopyFormat;
import dev.carpool.gateway.copy.ParquetEncoder;
import dev.carpool.gateway.session.PagedRows;
import dev.carpool.gateway.session.Session;
import dev.carpool.gateway.types.Field;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The messages of COPY TO STDOUT and COPY FROM STDIN. */
record CopyProtocol(MessageStream stream) implements Session.CopyInput {
    /** An export by pages holds about 10 MiB while its client does not read, so only this many run at a time. */
    private static final Semaphore PAGE_EXPORTS =
            new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 2, 1024), true);

    private static final int PARQUET_WAIT_SECONDS = 20;
    private static final int HEADER_LENGTH = 1 + Integer.BYTES;

    /** The CopyData messages of a page. */
    @SuppressWarnings("ArrayRecordComponent") // Pages are never compared.
    private record LinePage(int rowCount, byte[] frames) {}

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
    private static LinePage frameLines(CopyEncoder encoder, List<List<@Nullable String>> rows) {
        List<byte[]> lines = Lists.map(rows, encoder::encodeLine);
        ByteBuffer frames = ByteBuffer.allocate(
                lines.stream().mapToInt(line -> HEADER_LENGTH + line.length).sum());
        lines.forEach(line ->
                frames.put((byte) 'd').putInt(Integer.BYTES + line.length).put(line));
        return new LinePage(lines.size(), frames.array());
    }

    private long sendParquet(CopyFormat format, List<Field> fields, Iterator<List<@Nullable String>> rows)
            throws IOException {
        ParquetEncoder encoder = new ParquetEncoder(
                Lists.map(fields, Field::name),
                rows instanceof PagedRows paged
                        ? paged.getTypes()
                        : Lists.map(fields, field -> field.type().toSqlType()));
        awaitPageExport();
        try {
            stream.write(createResponse('H', format, fields.size()));
            return encoder.writeFile(
                    rows instanceof PagedRows paged
                            ? paged.encodePages(encoder::encodePage)
                            : List.of(encoder.encodePage(collectRows(rows))).iterator(),
                    bytes -> sendData(Optional.of(bytes)));
        } finally {
            PAGE_EXPORTS.release();
        }
    }

    private static List<List<@Nullable String>> collectRows(Iterator<List<@Nullable String>> rows) {
        List<List<@Nullable String>> collected = new ArrayList<>();
        rows.forEachRemaining(collected::add);
        return collected;
    }

    private static void awaitPageExport() {
        try {
            if (!PAGE_EXPORTS.tryAcquire(PARQUET_WAIT_SECONDS, TimeUnit.SECONDS)) {
                throw new CarpoolException(
                        ErrorCode.INSUFFICIENT_RESOURCES,
                        "Too many exports are running at this coordinator; repeat the COPY later");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The coordinator is stopping", e);
        }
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
