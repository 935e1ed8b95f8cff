package org.gridmarket.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Maps methods and path templates, such as {@code /v1/devices/{id}}, to handlers. Routes may be added at any time. */
public final class Router {
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private final Map<String, Function<HttpException, Object>> errorFormatsByPathPrefix = new ConcurrentHashMap<>();

    /** Answers the requests of one route. */
    @FunctionalInterface
    public interface Handler {
        /**
         * Runs on the server's only worker thread, so it must not block. It may throw, or fail the future with, an
         * {@link HttpException} or an {@link org.gridmarket.core.InvalidInputException}.
         */
        CompletableFuture<Response> handle(Request request);
    }

    /** Adds a route. Where several templates match a path, the first one added wins. */
    public void add(HttpMethod method, String template, Handler handler) {
        Route route = new Route(method, List.of(template.split("/", -1)), handler);
        if (listRoutes().contains(route.describe())) {
            throw new IllegalArgumentException("route '" + route.describe() + "' already exists");
        }
        routes.add(route);
    }

    /** Makes {@code format} produce the JSON body of failures under {@code pathPrefix}, for a protocol with its own. */
    public void addErrorFormat(String pathPrefix, Function<HttpException, Object> format) {
        errorFormatsByPathPrefix.put(pathPrefix, format);
    }

    Response formatFailure(HttpRequest head, HttpException failure) {
        return errorFormatsByPathPrefix.entrySet().stream()
                .filter(format -> head.uri().startsWith(format.getKey()))
                .map(format -> failure.toResponse(format.getValue().apply(failure)))
                .findFirst()
                .orElseGet(failure::toResponse);
    }

    /** Returns each route as its method and template, such as {@code GET /v1/devices/{id}}. */
    public List<String> listRoutes() {
        return routes.stream().map(Route::describe).toList();
    }

    CompletableFuture<Response> dispatch(HttpRequest head, byte[] body) {
        Target target = Target.parse(head.uri());
        // The codec omits the body of a response to HEAD.
        HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
        Set<String> allowedMethods = new TreeSet<>();
        for (Route route : routes) {
            Map<String, String> pathParameters = route.match(target.segments());
            if (pathParameters == null) {
                continue;
            }
            if (route.method().equals(method)) {
                return route.handler().handle(new Request(head.headers(), pathParameters, target.query(), body));
            }
            allowedMethods.add(route.method().name());
        }
        if (allowedMethods.isEmpty()) {
            throw HttpException.notFound("path '" + String.join("/", target.segments()) + "' is unknown");
        }
        String message = "method " + method + " is not allowed; expected one of " + allowedMethods;
        return CompletableFuture.completedFuture(formatFailure(
                        head, new HttpException(HttpResponseStatus.METHOD_NOT_ALLOWED, "method_not_allowed", message))
                .withHeader("Allow", String.join(", ", allowedMethods)));
    }

    private record Target(List<String> segments, Map<String, List<String>> query) {
        /** Splits the path before decoding it, so that an id can contain an encoded slash. */
        static Target parse(String uri) {
            try {
                QueryStringDecoder decoder =
                        QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
                List<String> segments = Arrays.stream(decoder.rawPath().split("/", -1))
                        .map(segment -> new QueryStringDecoder(segment).path())
                        .toList();
                return new Target(segments, decoder.parameters());
            } catch (IllegalArgumentException exception) {
                throw HttpException.invalidInput("request target is malformed: " + exception.getMessage());
            }
        }
    }

    private record Route(HttpMethod method, List<String> template, Handler handler) {
        /** Returns the path parameters, or null if {@code segments} do not match the template. */
        @Nullable
        Map<String, String> match(List<String> segments) {
            if (segments.size() != template.size()) {
                return null;
            }
            Map<String, String> parameters = new HashMap<>();
            for (int index = 0; index < segments.size(); index++) {
                String expected = template.get(index);
                if (expected.startsWith("{") && !segments.get(index).isEmpty()) {
                    parameters.put(expected.substring(1, expected.length() - 1), segments.get(index));
                } else if (!expected.equals(segments.get(index))) {
                    return null;
                }
            }
            return parameters;
        }

        String describe() {
            return method + " " + String.join("/", template);
        }
    }
}
