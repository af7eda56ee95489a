package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.copy.CopyEncoder;
import dev.carpool.gateway.copy.CopyFormat;
import dev.carpool.gateway.session.Session;
import dev.carpool.gateway.types.Field;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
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
    public byte[] receiveData(CopyFormat format, int columnCount, int maxByteCount) {
        try {
            stream.write(createResponse('G', format, columnCount));
            stream.flush();
            ByteArrayOutputStream data = new ByteArrayOutputStream();
            for (FrontendMessage message = stream.readMessage();
                    message.getType() != 'c';
                    message = stream.readMessage()) {
                switch (message.getType()) {
                    case 'd' -> Channels.newChannel(data).write(message.readRemaining());
                    case 'H', 'S' -> {} // A client sends these after Execute, before it knows that a COPY has begun.
                    case 'f' ->
                        throw new CarpoolException(
                                ErrorCode.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
                    default ->
                        throw new CarpoolException(
                                ErrorCode.PROTOCOL_VIOLATION,
                                "unexpected message type during COPY from stdin: " + (int) message.getType());
                }
                if (data.size() > maxByteCount) {
                    throw new CarpoolException(
                            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                            "the data of COPY FROM exceeds %d bytes".formatted(maxByteCount));
                }
            }
            return data.toByteArray();
        } catch (IOException e) {
            throw new CarpoolException(ErrorCode.CONNECTION_FAILURE, "the connection failed during COPY from stdin", e);
        }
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
