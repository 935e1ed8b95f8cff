package org.gridmarket.gateway.http;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.pathmap.MatchedResource;
import org.eclipse.jetty.http.pathmap.PathMappings;
import org.eclipse.jetty.http.pathmap.UriTemplatePathSpec;

/** The routes of a server. They must all be added before it starts. */
public final class Router {
    private final PathMappings<Map<String, Route>> routesByPathAndMethod = new PathMappings<>();
    private final Map<String, Function<HttpException, Object>> errorFormatsByPathPrefix = new HashMap<>();
    private final Set<String> healthCheckPaths = new HashSet<>();

    /** Answers the requests of one route. */
    @FunctionalInterface
    public interface Handler {
        /**
         * Must not block. It may throw, or fail the future with, an {@link HttpException}, a {@link
         * org.gridmarket.client.ClientException} or an {@link org.gridmarket.core.InvalidInputException}.
         */
        CompletableFuture<Response> handle(Request request);
    }

    /** A handler, and the requests that it accepts. */
    public record Route(
            HttpMethod method,
            UriTemplatePathSpec path,
            List<String> queryNames,
            boolean requiresToken,
            Handler handler) {
        boolean acceptsQueryName(String name) {
            return queryNames.contains(name) || queryNames.contains("*");
        }
    }

    /**
     * Adds a route.
     *
     * @param template an RFC 6570 template such as <code>/v1/homes/{homeId}/statement{?from,to}</code>; a request with a
     *     query parameter that it does not list gets status 400, unless it lists {@code *}
     */
    public void add(HttpMethod method, String template, Handler handler) {
        addRoute(method, template, /* requiresToken= */ false, handler);
    }

    void addRoute(HttpMethod method, String template, boolean requiresToken, Handler handler) {
        String[] parts = template.split("\\{\\?", 2);
        UriTemplatePathSpec path = new UriTemplatePathSpec(parts[0]);
        List<String> queryNames = parts.length == 1 ? List.of() : List.of(parts[1].split("[,}]", 0));
        Map<String, Route> routesByMethod = routesByPathAndMethod.computeIfAbsent(path, absent -> new TreeMap<>());
        if (routesByMethod.putIfAbsent(method.name(), new Route(method, path, queryNames, requiresToken, handler))
                != null) {
            throw new IllegalArgumentException("route '" + method + " " + template + "' already exists");
        }
    }

    /** Adds a GET route that needs no token, has no rate limit, and ignores the query that a probe may add. */
    public void addHealthCheck(String path, Supplier<Response> check) {
        healthCheckPaths.add(path);
        add(HttpMethod.GET, path + "{?*}", request -> CompletableFuture.completedFuture(check.get()));
    }

    /** Makes {@code format} produce the JSON body of failures under {@code pathPrefix}, for a protocol with its own. */
    public void addErrorFormat(String pathPrefix, Function<HttpException, Object> format) {
        errorFormatsByPathPrefix.put(pathPrefix, format);
    }

    public List<Route> listRoutes() {
        return routesByPathAndMethod.values().stream()
                .flatMap(routesByMethod -> routesByMethod.values().stream())
                .toList();
    }

    boolean isHealthCheck(String path) {
        return healthCheckPaths.contains(path);
    }

    /** Matches the path before it is decoded, so that an id can contain an encoded slash. */
    Route getRoute(String method, String encodedPath) {
        MatchedResource<Map<String, Route>> match = routesByPathAndMethod.getMatched(encodedPath);
        if (match == null) {
            throw HttpException.notFound("path '" + encodedPath + "' is unknown");
        }
        Route route = match.getResource().get(HttpMethod.HEAD.is(method) ? HttpMethod.GET.name() : method);
        if (route == null) {
            String allowedMethods = String.join(", ", match.getResource().keySet());
            String message = "method " + method + " is not allowed; expected one of " + allowedMethods;
            throw new HttpException(HttpStatus.METHOD_NOT_ALLOWED_405, "method_not_allowed", message)
                    .withHeader("Allow", allowedMethods);
        }
        return route;
    }

    Response formatFailure(String path, HttpException failure) {
        return errorFormatsByPathPrefix.entrySet().stream()
                .filter(format -> path.startsWith(format.getKey()))
                .map(format -> failure.toResponse(format.getValue().apply(failure)))
                .findFirst()
                .orElseGet(failure::toResponse);
    }
}
