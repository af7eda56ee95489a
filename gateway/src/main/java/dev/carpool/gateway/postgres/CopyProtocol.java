package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.copy.CopyEncoder;
import dev.carpool.gateway.copy.CopyFormat;
import dev.carpool.gateway.session.Session;
import dev.carpool.gateway.types.Field;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The messages of COPY TO STDOUT and COPY FROM STDIN. */
record CopyProtocol(MessageStream stream) implements Session.CopyInput {
    /** Returns the number of rows. */
    long sendRows(CopyFormat format, List<Field> fields, Iterator<List<@Nullable String>> rows) throws IOException {
        CopyEncoder encoder = new CopyEncoder(format, fields);
        stream.write(createResponse('H', format, fields.size()));
        sendData(encoder.encodeHeader());
        long rowCount = 0;
        for (; rows.hasNext(); rowCount++) {
            sendData(Optional.of(encoder.encodeRow(rows.next())));
        }
        sendData(encoder.encodeTrailer());
        stream.write(new BackendMessage('c'));
        return rowCount;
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
        char formatCode = format.kind() == CopyFormat.Kind.BINARY ? '\1' : '\0';
        BackendMessage response = new BackendMessage(type).addByte(formatCode).addShort(columnCount);
        IntStream.range(0, columnCount).forEach(_ -> response.addShort(formatCode));
        return response;
    }
}
