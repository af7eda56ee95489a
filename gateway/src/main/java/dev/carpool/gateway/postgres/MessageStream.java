package dev.carpool.gateway.postgres;

import dev.carpool.coordinator.query.QueryRequest;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The framing of the PostgreSQL protocol over a blocking socket. A write blocks while the client does not read. */
final class MessageStream {
    private static final int MAX_HANDSHAKE_MESSAGE_LENGTH = 10_000;
    private static final int MAX_MESSAGE_LENGTH = 8 << 20;
    private static final int LOOKAHEAD_LENGTH = 4096;

    /** A session whose user has no memory left can still send the statements that release some. */
    private static final int MAX_UNCOUNTED_LENGTH = 16 << 10;

    /** A message is held as its body and as text, and once more while that is decoded. */
    static final long COPY_COUNT = 3;

    private final Socket plainSocket;
    /** Fair, so that the last message precedes the session's next one. */
    private final ReentrantLock outputLock = new ReentrantLock(true);

    private Socket socket;
    private DataInputStream input;
    private OutputStream output;
    private @Nullable CarpoolException framingError;
    private LongConsumer memory = _ -> {};
    private @Nullable MessageSpool spool;
    private long countedBytes;
    private int maxMessageLength = MAX_HANDSHAKE_MESSAGE_LENGTH;

    private interface OutputAction {
        void run() throws IOException;
    }

    MessageStream(Socket socket) throws IOException {
        this.socket = socket;
        plainSocket = socket;
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        output = new BufferedOutputStream(socket.getOutputStream());
    }

    /** Switches to TLS. Any plaintext that is already buffered is dropped, so it is never taken as encrypted. */
    void startTls(SSLSocketFactory factory) throws IOException {
        socket = factory.createSocket(socket, null, true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        output = new BufferedOutputStream(socket.getOutputStream());
    }

    boolean isEncrypted() {
        return socket instanceof SSLSocket;
    }

    /** Lifts the limits on time and size that apply before authentication. */
    void finishHandshake() throws IOException {
        socket.setSoTimeout(0);
        maxMessageLength = MAX_MESSAGE_LENGTH;
    }

    /**
     * Counts each later message until the next one is read. {@code addBytes} throws if it does not fit, and a negative number
     * releases bytes. A message that does not fit is discarded, but {@code largeQuerySpool} gets the body of a large INSERT.
     */
    void setMemory(LongConsumer addBytes, MessageSpool largeQuerySpool) {
        memory = addBytes;
        spool = largeQuerySpool;
    }

    /** Reads one of the first messages of a connection, which have no type byte. */
    FrontendMessage readStartupMessage() throws IOException {
        return new FrontendMessage('\0', readBody(readLength()));
    }

    /** After an invalid length every call throws, since the next bytes are a body that must not be read as messages. */
    FrontendMessage readMessage() throws IOException {
        if (framingError != null) {
            throw framingError;
        }
        memory.accept(-countedBytes);
        countedBytes = 0;
        if (spool != null) {
            spool.discardBody();
        }
        char type = (char) input.readUnsignedByte();
        int length = readLength();
        if (length > MAX_UNCOUNTED_LENGTH) {
            try {
                memory.accept(COPY_COUNT * length);
            } catch (CarpoolException e) {
                if (spool != null && type == 'Q' && length > QueryRequest.MAX_SQL_LENGTH + 1) {
                    spool.receiveBody(input, length);
                } else {
                    input.skipNBytes(length);
                }
                return FrontendMessage.ofDiscardedBody(type, e);
            }
            countedBytes = COPY_COUNT * length;
        }
        return new FrontendMessage(type, readBody(length));
    }

    /** Returns whether the client has closed the connection, without consuming input. */
    boolean isClosedByPeer() {
        try {
            socket.setSoTimeout(1);
            input.mark(LOOKAHEAD_LENGTH);
            try {
                // Messages such as Sync may precede the end of the stream.
                if (input.readNBytes(LOOKAHEAD_LENGTH).length < LOOKAHEAD_LENGTH) {
                    return true;
                }
                // Behind a long pipeline only a failing write shows the end. A client accepts ParameterStatus at any
                // time.
                write(new BackendMessage('S').addString("server_encoding").addString("UTF8"));
                flush();
                return false;
            } finally {
                input.reset();
                socket.setSoTimeout(0);
            }
        } catch (IOException e) {
            return !(e instanceof SocketTimeoutException);
        }
    }

    void write(BackendMessage message) throws IOException {
        runOutputAction(() -> message.writeTo(output));
    }

    /** Writes messages that are already framed. */
    void writeFrames(ByteBuffer frames) throws IOException {
        runOutputAction(
                () -> output.write(frames.array(), frames.arrayOffset() + frames.position(), frames.remaining()));
    }

    /** Sends the one-byte reply to a request for encryption. */
    void sendByte(char reply) throws IOException {
        output.write(reply);
        flush();
    }

    /** Makes a blocked write fail. Any thread may call it. Closing the TLS socket would wait for that write. */
    void disconnect() {
        try {
            plainSocket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void flush() throws IOException {
        runOutputAction(output::flush);
    }

    /** Sends a message between two others, and closes the connection. Any thread may call it, and it blocks like a write. */
    void sendLastMessage(BackendMessage message) throws IOException {
        runOutputAction(() -> {
            try (plainSocket) {
                message.writeTo(output);
                output.flush();
            }
        });
    }

    private void runOutputAction(OutputAction action) throws IOException {
        outputLock.lock();
        try {
            action.run();
        } finally {
            outputLock.unlock();
        }
    }

    private int readLength() throws IOException {
        int length = input.readInt();
        if (length < Integer.BYTES || length > maxMessageLength) {
            framingError = new CarpoolException(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "invalid message length %d; the limit is %d".formatted(length, maxMessageLength));
            throw framingError;
        }
        return length - Integer.BYTES;
    }

    private byte[] readBody(int length) throws IOException {
        byte[] body = input.readNBytes(length);
        if (body.length < length) {
            throw new EOFException();
        }
        return body;
    }
}
