package dev.carpool.transport.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.User;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A complete, authorized request. */
public final class HttpRequest {
    private static final Pattern BASIC_HEADER = Pattern.compile("(?i)basic +(\\S+) *");

    private final @Nullable User user;
    private final @Nullable String tokenSha256;
    private final String authorization;
    private final String address;
    private final Map<String, String> pathParameters;
    private final Map<String, List<String>> queryParameters;
    private final byte[] body;

    HttpRequest(
            @Nullable User user,
            @Nullable String tokenSha256,
            String authorization,
            String address,
            Map<String, String> pathParameters,
            Map<String, List<String>> queryParameters,
            byte[] body) {
        this.user = user;
        this.tokenSha256 = tokenSha256;
        this.authorization = authorization;
        this.address = address;
        this.pathParameters = pathParameters;
        this.queryParameters = queryParameters;
        this.body = body;
    }

    public User getUser() {
        return Objects.requireNonNull(user, "A PUBLIC route has no user");
    }

    /** Returns the digest of the user's token that the request presented, or from which its session was started. */
    public String getTokenSha256() {
        return Objects.requireNonNull(tokenSha256, "A PUBLIC route has no token");
    }

    /** Returns the user name and the password of Basic authentication, which the server has not checked. */
    public Optional<List<String>> findBasicCredentials() {
        Matcher header = BASIC_HEADER.matcher(authorization);
        try {
            return Optional.of(header)
                    .filter(Matcher::matches)
                    .map(_ -> List.of(new String(Base64.getDecoder().decode(header.group(1)), StandardCharsets.UTF_8)
                            .split(":", 2)))
                    .filter(parts -> parts.size() == 2);
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** Returns the IP address of the client. */
    public String getAddress() {
        return address;
    }

    public String getPathParameter(String name) {
        return Objects.requireNonNull(pathParameters.get(name), () -> "The route has no path parameter " + name);
    }

    public Optional<String> getQueryParameter(String name) {
        return queryParameters.getOrDefault(name, List.of()).stream().findFirst();
    }

    /** Returns a query parameter, or throws INVALID_PARAMETER_VALUE if it is not an integer. */
    public long getLongParameter(String name, long defaultValue) {
        Optional<String> value = getQueryParameter(name);
        try {
            return value.map(Long::parseLong).orElse(defaultValue);
        } catch (NumberFormatException e) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "Parameter %s=%s is not an integer".formatted(name, value.orElseThrow()),
                    e);
        }
    }

    public byte[] getBody() {
        return body;
    }

    /** Parses the body, or throws INVALID_TEXT_REPRESENTATION. */
    public <T> T readJson(Class<T> type) {
        T value;
        try {
            value = Json.MAPPER
                    .readerFor(type)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                    .readValue(body);
        } catch (IOException e) {
            if (e.getCause() instanceof CarpoolException validationError) {
                throw validationError;
            }
            throw new CarpoolException(
                    ErrorCode.INVALID_TEXT_REPRESENTATION, "Invalid JSON body: " + describeError(e), e);
        }
        if (value == null) {
            throw new CarpoolException(
                    ErrorCode.INVALID_TEXT_REPRESENTATION, "Invalid JSON body: expected an object, not null");
        }
        return value;
    }

    private static String describeError(IOException error) {
        return switch (error) {
            case UnrecognizedPropertyException e ->
                "unknown field %s; expected one of %s".formatted(e.getPropertyName(), e.getKnownPropertyIds());
            case JsonMappingException e
            when !e.getPath().isEmpty() ->
                e.getPath().stream()
                        .map(step -> "/" + Objects.requireNonNullElse(step.getFieldName(), step.getIndex()))
                        .collect(Collectors.joining("", "at ", ": " + e.getOriginalMessage()));
            case JsonProcessingException e -> e.getOriginalMessage();
            default -> error.toString();
        };
    }
}
