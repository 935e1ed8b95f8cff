package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.gridmarket.cli.cluster.NodeProbe;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.gateway.http.Json;
import org.jspecify.annotations.Nullable;

/** A blocking client of the HTTP API. It stays with the first node that responds, until that refuses a connection. */
final class ApiClient {
    private static final String JSON = "application/json";
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(45);

    private final HttpClient httpClient;
    private final ClusterFile cluster;
    private final String token;
    private @Nullable String selectedUrl;

    ApiClient(ClusterFile cluster, String token) {
        this.httpClient = cluster.createHttpClientBuilder()
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
        this.cluster = cluster;
        this.token = token;
    }

    /** Returns the path under {@code /v1} that consists of {@code segments}, each percent-encoded. */
    static String formatPath(String... segments) {
        return Arrays.stream(segments).map(ApiClient::encodeComponent).collect(Collectors.joining("/", "/v1/", ""));
    }

    static String formatQuery(Map<String, Object> parameters) {
        return parameters.entrySet().stream()
                .map(entry ->
                        entry.getKey() + "=" + encodeComponent(entry.getValue().toString()))
                .collect(Collectors.joining("&", "?", ""));
    }

    /** Returns a map of alternating names and values, without the names whose value is null. */
    static Map<String, Object> collectFields(@Nullable Object... namesAndValues) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (int index = 0; index < namesAndValues.length; index += 2) {
            Object value = namesAndValues[index + 1];
            if (value != null) {
                fields.put(String.valueOf(namesAndValues[index]), value);
            }
        }
        return fields;
    }

    JsonNode get(String target) {
        return call("GET", target, null);
    }

    JsonNode call(String method, String target, @Nullable Object body) {
        return call(method, target, body, Map.of());
    }

    JsonNode call(String method, String target, @Nullable Object body, Map<String, String> headers) {
        Map<String, String> allHeaders = new HashMap<>(headers);
        allHeaders.put("Accept", JSON);
        try (InputStream response = send(method, target, body, allHeaders).body()) {
            return Json.parse(response.readAllBytes());
        } catch (IOException exception) {
            throw new ApiException(method + " " + target + " failed, and may or may not have executed: " + exception);
        }
    }

    /** Returns the body of a successful response. Bad input, denied access or an unknown id is an {@link InvalidInputException}. */
    InputStream open(String method, String target, @Nullable Object body, String mediaType) throws IOException {
        return send(method, target, body, Map.of("Accept", mediaType)).body();
    }

    private HttpResponse<InputStream> send(
            String method, String target, @Nullable Object body, Map<String, String> headers) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(Json.encode(body)))
                .headers("Authorization", "Bearer " + token, "Content-Type", JSON)
                .timeout(RESPONSE_TIMEOUT);
        headers.forEach(request::header);
        HttpResponse<InputStream> response = sendToAnyNode(request, target);
        int status = response.statusCode();
        if (status == 200) {
            return response;
        }
        try (InputStream error = response.body()) {
            String message = Json.parse(error.readAllBytes()).path("message").asText();
            throw status == 429 || status >= 500
                    ? new ApiException(message)
                    : new InvalidInputException(message, new RefusalException(status));
        }
    }

    /** The cause of an {@link InvalidInputException} that the server reported. */
    static final class RefusalException extends Exception {
        private static final long serialVersionUID = 1;

        final int statusCode;

        RefusalException(int statusCode) {
            super("status " + statusCode);
            this.statusCode = statusCode;
        }
    }

    private HttpResponse<InputStream> sendToAnyNode(HttpRequest.Builder request, String target) throws IOException {
        try {
            if (selectedUrl != null) {
                try {
                    return sendToNode(request, selectedUrl + target);
                } catch (ConnectException | HttpConnectTimeoutException exception) {
                    // The request was not sent, so trying another node cannot repeat it.
                }
            }
            selectedUrl = findRespondingUrl();
            return sendToNode(request, selectedUrl + target);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted", exception);
        }
    }

    private HttpResponse<InputStream> sendToNode(HttpRequest.Builder request, String url)
            throws IOException, InterruptedException {
        return httpClient.send(request.uri(URI.create(url)).build(), HttpResponse.BodyHandlers.ofInputStream());
    }

    private String findRespondingUrl() throws InterruptedException {
        try {
            return NodeProbe.findRespondingUrl(cluster, httpClient);
        } catch (IOException exception) {
            throw new ApiException(String.valueOf(exception.getMessage()));
        }
    }

    private static String encodeComponent(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
