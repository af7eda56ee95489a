package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.types.BinaryFormat;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A message from a client, read field by field. Reading past its end is a PROTOCOL_VIOLATION. */
final class FrontendMessage {
    private final char type;
    private final ByteBuffer body;
    private @Nullable CarpoolException error;

    FrontendMessage(char type, byte[] body) {
        this.type = type;
        this.body = ByteBuffer.wrap(body);
    }

    /** Returns a message that throws {@code error} at its first field, which fails its statement and keeps the connection. */
    static FrontendMessage ofDiscardedBody(char type, CarpoolException error) {
        FrontendMessage message = new FrontendMessage(type, new byte[0]);
        message.error = error;
        return message;
    }

    char getType() {
        return type;
    }

    boolean isDiscarded() {
        return error != null;
    }

    char readByte() {
        return (char) Byte.toUnsignedInt(readBytes(1).get());
    }

    int readUnsignedShort() {
        return Short.toUnsignedInt(readBytes(2).getShort());
    }

    int readInt() {
        return readBytes(4).getInt();
    }

    /** Reads a NUL-terminated string. */
    String readString() {
        int length = 0;
        while (length < body.remaining() && body.get(body.position() + length) != 0) {
            length++;
        }
        return BinaryFormat.decodeText(readBytes(length + 1).limit(length));
    }

    ByteBuffer readRemaining() {
        return readBytes(body.remaining());
    }

    ByteBuffer readBytes(int length) {
        if (error != null) {
            throw error;
        }
        if (length < 0 || length > body.remaining()) {
            throw new CarpoolException(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "invalid message format: length=%d, remaining=%d".formatted(length, body.remaining()));
        }
        ByteBuffer bytes = body.slice(body.position(), length);
        body.position(body.position() + length);
        return bytes;
    }
}
