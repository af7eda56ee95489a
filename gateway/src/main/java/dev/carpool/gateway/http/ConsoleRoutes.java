package dev.carpool.gateway.http;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the web console's static files. They hold no data, so they need no token. */
public final class ConsoleRoutes {
    private static final String RESOURCE_DIRECTORY = "/dev/carpool/gateway/console/";
    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(html|css|js|svg)");
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
    /** Trusted Types without a policy make the browser refuse any string that would be parsed as markup. */
    private static final String CONTENT_SECURITY_POLICY = String.join(
            "; ",
            "default-src 'none'",
            "script-src 'self'",
            "style-src 'self'",
            "img-src 'self'",
            "connect-src 'self'",
            "base-uri 'none'",
            "form-action 'none'",
            "frame-ancestors 'none'",
            "require-trusted-types-for 'script'",
            "trusted-types 'none'");

    private ConsoleRoutes() {}

    public static void addTo(Routes routes) {
        routes.add("GET", "/", Access.PUBLIC, _ -> readFile("index.html"))
                .add("GET", "/console/{name}", Access.PUBLIC, request -> readFile(request.getPathParameter("name")));
    }

    private static HttpResponse readFile(String name) throws IOException {
        Matcher matcher = FILE_NAME.matcher(name);
        try (InputStream file =
                matcher.matches() ? ConsoleRoutes.class.getResourceAsStream(RESOURCE_DIRECTORY + name) : null) {
            if (file == null) {
                return HttpResponse.error(
                        404,
                        new CarpoolException(
                                ErrorCode.UNDEFINED_OBJECT, "The console has no file \"%s\"".formatted(name)));
            }
            return HttpResponse.of(200, CONTENT_TYPES.get(matcher.group(1)) + "; charset=utf-8", file.readAllBytes())
                    .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
                    .withHeader("Referrer-Policy", "no-referrer")
                    .withHeader("Cache-Control", "no-cache");
        }
    }
}
