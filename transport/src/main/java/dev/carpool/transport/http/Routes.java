package dev.carpool.transport.http;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.config.User;
import dev.carpool.transport.security.Credentials;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The route table of an {@link HttpServer}. The first matching route applies. */
public final class Routes {
    private static final int MAX_SEGMENT_COUNT = 4;

    /** Runs on a virtual thread and may block. A thrown exception becomes an error response. */
    @FunctionalInterface
    public interface Handler {
        HttpResponse handle(HttpRequest request) throws Exception;
    }

    /** Learns of each routed request, before its response is sent. The user is null unless its token was valid. */
    @FunctionalInterface
    public interface Observer {
        void onResponse(@Nullable User user, String address, String target, Access access, int status);
    }

    /** Returns the digest of the user's token for which a bearer token stands, or nothing if that is not known yet. It must not block. */
    @FunctionalInterface
    public interface TokenResolver {
        Optional<String> resolveToken(String bearerToken);
    }

    record Route(String method, List<String> segments, Access access, Handler handler) {}

    record Match(Route route, Map<String, String> pathParameters) {}

    /** Initialized by the first {@link #addMetrics}. */
    private static final class Prometheus {
        static final PrometheusMeterRegistry REGISTRY = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

        static {
            Metrics.addRegistry(REGISTRY);
        }

        private Prometheus() {}
    }

    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private final List<Runnable> scrapeListeners = new CopyOnWriteArrayList<>();

    private volatile TokenResolver tokenResolver = token -> Optional.of(Credentials.digestToken(token));
    private volatile Function<String, Optional<User>> roleResolver = _ -> Optional.empty();
    private volatile Predicate<String> authorityCheck = _ -> false;
    private volatile Observer observer = (_, _, _, _, _) -> {};

    /** Returns routes that answer every request with 503 and the reason, since 404 would deny that a query exists. */
    public static Routes createUnavailable(String reason) {
        Routes routes = new Routes();
        for (int segmentCount = 1; segmentCount <= MAX_SEGMENT_COUNT; segmentCount++) {
            for (String method : List.of("GET", "POST", "DELETE")) {
                routes.add(
                        method,
                        "/{segment}".repeat(segmentCount),
                        Access.PUBLIC,
                        _ -> HttpResponse.error(new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason)));
            }
        }
        return routes;
    }

    /** Adds a route. A segment of pattern in braces, such as {@code {query_id}}, is a path parameter. */
    public Routes add(String method, String pattern, Access access, Handler handler) {
        routes.add(new Route(method, List.of(pattern.split("/", -1)), access, handler));
        return this;
    }

    /** Makes the routes that addRoutes adds run precondition before their handler. It throws to refuse a request. */
    public void addWithPrecondition(Runnable precondition, Runnable addRoutes) {
        int firstIndex = routes.size();
        addRoutes.run();
        routes.subList(firstIndex, routes.size())
                .replaceAll(route -> new Route(route.method(), route.segments(), route.access(), request -> {
                    precondition.run();
                    return route.handler().handle(request);
                }));
    }

    /** Sets the test of the bearer token for the routes with {@link Access#AUTHORITY}. */
    public void setAuthorityCheck(Predicate<String> newCheck) {
        authorityCheck = newCheck;
    }

    boolean isAuthorityToken(String bearerToken) {
        return authorityCheck.test(bearerToken);
    }

    public void setObserver(Observer newObserver) {
        observer = newObserver;
    }

    public void setTokenResolver(TokenResolver newResolver) {
        tokenResolver = newResolver;
    }

    /** Sets the function that finds the user of a session which a role has started. It must not block. */
    public void setRoleResolver(Function<String, Optional<User>> newResolver) {
        roleResolver = newResolver;
    }

    Function<String, Optional<User>> getRoleResolver() {
        return roleResolver;
    }

    TokenResolver getTokenResolver() {
        return tokenResolver;
    }

    Observer getObserver() {
        return observer;
    }

    /** Adds {@code GET /health}, which needs no token: 503 with the reason if there is one, otherwise 200. */
    public Routes addHealth(Supplier<Optional<String>> notReadyReason) {
        return add(
                "GET",
                "/health",
                Access.PUBLIC,
                _ -> notReadyReason
                        .get()
                        .map(reason -> HttpResponse.error(new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason)))
                        .orElseGet(() -> HttpResponse.json(200, Map.of("status", "ready"))));
    }

    /** Adds {@code GET /metrics}: Micrometer's global registry in Prometheus text format. Counting starts now. */
    public Routes addMetrics() {
        PrometheusMeterRegistry registry = Prometheus.REGISTRY;
        return add("GET", "/metrics", Access.AUTHENTICATED, _ -> {
            scrapeListeners.forEach(Runnable::run);
            return HttpResponse.of(
                    200,
                    "text/plain; version=0.0.4; charset=utf-8",
                    registry.scrape().getBytes(StandardCharsets.UTF_8));
        });
    }

    /** Runs listener before each {@code GET /metrics}. */
    public void addScrapeListener(Runnable listener) {
        scrapeListeners.add(listener);
    }

    /** Returns the routes of any method that match rawPath. */
    List<Match> findMatches(String rawPath) {
        List<String> segments = Lists.map(
                List.of(rawPath.split("/", -1)),
                segment -> QueryStringDecoder.decodeComponent(segment.replace("+", "%2B")));
        List<Match> matches = new ArrayList<>();
        for (Route route : routes) {
            matchRoute(route, segments).ifPresent(matches::add);
        }
        return matches;
    }

    private static Optional<Match> matchRoute(Route route, List<String> segments) {
        if (route.segments().size() != segments.size()) {
            return Optional.empty();
        }
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < segments.size(); index++) {
            String expected = route.segments().get(index);
            String actual = segments.get(index);
            if (expected.startsWith("{") && !actual.isEmpty()) {
                parameters.put(expected.substring(1, expected.length() - 1), actual);
            } else if (!expected.equals(actual)) {
                return Optional.empty();
            }
        }
        return Optional.of(new Match(route, parameters));
    }
}
