package dev.carpool.transport.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.Json;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable response. */
public final class HttpResponse {
    private final int status;
    private final Map<String, String> headers;
    private final byte[] body;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record ErrorDetail(
            String code, String message, @Nullable Integer position) {}

    record ErrorBody(ErrorDetail error) {}

    private HttpResponse(int status, Map<String, String> headers, byte[] body) {
        this.status = status;
        this.headers = headers;
        this.body = body;
    }

    public static HttpResponse of(int status, String contentType, byte[] body) {
        return new HttpResponse(status, Map.of("content-type", contentType, "x-content-type-options", "nosniff"), body);
    }

    public static HttpResponse json(int status, Object value) {
        try {
            return of(status, "application/json", Json.MAPPER.writeValueAsBytes(value));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static HttpResponse error(int status, CarpoolException error) {
        return error(status, error, null);
    }

    /** {@code position} is that of a syntax error in the request's SQL. */
    public static HttpResponse error(int status, CarpoolException error, @Nullable Integer position) {
        HttpResponse response = json(
                status, new ErrorBody(new ErrorDetail(error.getCode().getSqlState(), error.getMessage(), position)));
        return switch (status) {
            case 401 -> response.withHeader("WWW-Authenticate", "Bearer");
            case 429 -> response.withHeader("Retry-After", "1");
            default -> response;
        };
    }

    /** Derives the status from the SQLSTATE. */
    public static HttpResponse error(CarpoolException error) {
        int status = switch (error.getCode()) {
            case INSUFFICIENT_RESOURCES -> 429;
            case CANNOT_CONNECT_NOW -> 503;
            case INSUFFICIENT_PRIVILEGE -> 403;
            case QUERY_CANCELED -> 400;
            default ->
                switch (error.getCode().getSqlState().substring(0, 2)) {
                    case "0A", "21", "22", "23", "25", "42", "54" -> 400;
                    case "28" -> 401;
                    case "2B", "40" -> 409;
                    case "08" -> 503;
                    default -> 500;
                };
        };
        return error(status, error);
    }

    public HttpResponse withHeader(String name, String value) {
        Map<String, String> newHeaders = new TreeMap<>(headers);
        newHeaders.put(name.toLowerCase(Locale.ROOT), value);
        return new HttpResponse(status, newHeaders, body);
    }

    public int getStatus() {
        return status;
    }

    FullHttpResponse toNettyResponse() {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        headers.forEach((name, value) -> response.headers().set(name, value));
        response.headers().setInt("content-length", body.length);
        return response;
    }
}
