package dev.carpool.bench.replay;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.HttpRequestExecutor;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * A persistent connection of Apache HttpCore, for one blocking request at a time. The JDK's HttpClient passes every request through
 * one selector thread and several executors, which costs a replay more CPU time than the coordinator needs to serve it.
 */
final class HttpConnection implements AutoCloseable {
    private static final HttpRequestExecutor EXECUTOR = new HttpRequestExecutor();

    private final DefaultBHttpClientConnection connection = new DefaultBHttpClientConnection(Http1Config.DEFAULT);
    private final String authority;
    private boolean isReusable = true;

    /** A response. */
    @SuppressWarnings("ArrayRecordComponent") // Responses are never compared.
    record Reply(int status, byte[] body) {}

    /** The server closed the connection before it sent the head of a response, as it does with an idle one. */
    static final class ClosedException extends IOException {
        private static final long serialVersionUID = 1;

        ClosedException(Throwable cause) {
            super("The server closed the connection", cause);
        }
    }

    private HttpConnection(Socket socket, String authority) throws IOException {
        this.authority = authority;
        connection.bind(socket);
    }

    /** After a failure, HttpCore closes only tcpSocket. Closing tlsSocket would wait for a silent server for another timeout. */
    private HttpConnection(SSLSocket tlsSocket, Socket tcpSocket, String authority) throws IOException {
        this.authority = authority;
        connection.bind(tlsSocket, tcpSocket);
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
            return new HttpConnection(secure, socket, node.getRawAuthority());
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** {@code timeout} limits each wait for the server. {@code body} is JSON, or empty. */
    Reply sendRequest(String method, String target, String token, byte[] body, Duration timeout) throws IOException {
        ClassicHttpRequest request = new BasicClassicHttpRequest(method, (HttpHost) null, target);
        request.addHeader(HttpHeaders.HOST, authority);
        request.addHeader(HttpHeaders.AUTHORIZATION, "Bearer " + token);
        request.addHeader(HttpHeaders.CONTENT_LENGTH, body.length);
        if (body.length > 0) {
            request.addHeader(HttpHeaders.CONTENT_TYPE, "application/json");
            request.setEntity(new ByteArrayEntity(body, null));
        }
        HttpCoreContext context = HttpCoreContext.create();
        ClassicHttpResponse response;
        try {
            connection.setSocketTimeout(Timeout.ofMilliseconds(toMillis(timeout)));
            response = EXECUTOR.execute(request, connection, context);
        } catch (NoHttpResponseException | SocketException | SSLException e) {
            throw new ClosedException(e);
        } catch (HttpException e) {
            throw new IOException("Malformed HTTP response from " + authority, e);
        }
        isReusable = DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, response, context);
        HttpEntity entity = response.getEntity();
        return new Reply(response.getCode(), entity == null ? new byte[0] : EntityUtils.toByteArray(entity));
    }

    boolean isReusable() {
        return isReusable;
    }

    private static int toMillis(Duration timeout) {
        return Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE);
    }

    @Override
    public void close() {
        connection.close(CloseMode.IMMEDIATE);
    }
}
