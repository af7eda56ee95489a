package dev.carpool.bench.replay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A persistent HTTP/1.1 connection for one blocking request at a time. The JDK's HttpClient passes every request through
 * one selector thread and several executors, which costs a replay more CPU time than the coordinator needs to serve it.
 */
final class HttpConnection implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MAX_LINE_LENGTH = 65_536;
    private static final int HEXADECIMAL = 16;

    private final Socket socket;
    private final InputStream input;
    private final String authority;
    private boolean isReusable = true;

    /** A response. */
    @SuppressWarnings("ArrayRecordComponent") // Responses are never compared.
    record Reply(int status, byte[] body) {}

    /** The server closed the connection before it sent any part of a response, as it does with an idle one. */
    static final class ClosedException extends IOException {
        private static final long serialVersionUID = 1;

        ClosedException(@Nullable Throwable cause) {
            super("The server closed the connection", cause);
        }
    }

    private HttpConnection(Socket socket, String authority) throws IOException {
        this.socket = socket;
        this.authority = authority;
        input = new BufferedInputStream(socket.getInputStream());
    }

    /** A null {@code sslContext} trusts the JDK's authorities. */
    static HttpConnection open(URI node, @Nullable SSLContext sslContext, Duration timeout) throws IOException {
        boolean isSecure = node.getScheme().equals("https");
        int port = node.getPort() >= 0 ? node.getPort() : isSecure ? 443 : 80;
        Socket socket = new Socket();
        try {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(toMillis(timeout));
            socket.connect(new InetSocketAddress(node.getHost(), port), toMillis(timeout));
            if (!isSecure) {
                return new HttpConnection(socket, node.getRawAuthority());
            }
            SSLSocketFactory factory = sslContext == null
                    ? (SSLSocketFactory) SSLSocketFactory.getDefault()
                    : sslContext.getSocketFactory();
            SSLSocket secure = (SSLSocket) factory.createSocket(socket, node.getHost(), port, true);
            SSLParameters parameters = secure.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            secure.setSSLParameters(parameters);
            secure.startHandshake();
            return new HttpConnection(secure, node.getRawAuthority());
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** {@code timeout} limits each wait for the server. {@code body} is JSON, or empty. */
    Reply sendRequest(String method, String target, String token, byte[] body, Duration timeout) throws IOException {
        ByteArrayOutputStream request = new ByteArrayOutputStream(256 + body.length);
        request.writeBytes((method + " " + target + " HTTP/1.1\r\nHost: " + authority + "\r\nAuthorization: Bearer "
                        + token
                        + (body.length == 0 ? "" : "\r\nContent-Type: application/json") + "\r\nContent-Length: "
                        + body.length + "\r\n\r\n")
                .getBytes(ISO_8859_1));
        request.writeBytes(body);
        try {
            socket.setSoTimeout(toMillis(timeout));
            request.writeTo(socket.getOutputStream());
            input.mark(1);
            if (input.read() < 0) {
                throw new ClosedException(null);
            }
            input.reset();
        } catch (SocketException | SSLException e) {
            throw new ClosedException(e);
        }
        try {
            return readReply();
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            throw new IOException("Malformed HTTP response from " + authority, e);
        }
    }

    boolean isReusable() {
        return isReusable;
    }

    private Reply readReply() throws IOException {
        int status = Integer.parseInt(readLine().substring("HTTP/1.1 ".length(), "HTTP/1.1 200".length()));
        Map<String, String> headers = readHeaders();
        String length = headers.get("content-length");
        boolean isChunked = "chunked".equals(headers.get("transfer-encoding"));
        isReusable = (isChunked || length != null) && !"close".equals(headers.get("connection"));
        if (isChunked) {
            return new Reply(status, readChunks());
        }
        return new Reply(status, length == null ? input.readAllBytes() : readBytes(Integer.parseUnsignedInt(length)));
    }

    /** Returns the names and values in lower case. */
    private Map<String, String> readHeaders() throws IOException {
        Map<String, String> headers = new HashMap<>();
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            String text = line.toLowerCase(Locale.ROOT);
            int colonIndex = text.indexOf(':');
            headers.put(
                    text.substring(0, colonIndex),
                    text.substring(colonIndex + 1).strip());
        }
        return headers;
    }

    private byte[] readChunks() throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (int size; (size = Integer.parseUnsignedInt(readLine().replaceFirst(";.*", ""), HEXADECIMAL)) > 0; ) {
            body.writeBytes(readBytes(size));
            var _ = readLine();
        }
        var _ = readHeaders();
        return body.toByteArray();
    }

    private byte[] readBytes(int count) throws IOException {
        byte[] bytes = input.readNBytes(count);
        if (bytes.length < count) {
            throw new EOFException("The response ends after %d of %d bytes".formatted(bytes.length, count));
        }
        return bytes;
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0 || line.length() == MAX_LINE_LENGTH) {
                throw new EOFException("A line of the response from %s has no end".formatted(authority));
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }

    private static int toMillis(Duration timeout) {
        return Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE);
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            LOG.debug("Cannot close the connection to {}", authority, e);
        }
    }
}
