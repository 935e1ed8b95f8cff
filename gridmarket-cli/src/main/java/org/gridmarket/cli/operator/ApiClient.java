package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.Futures;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.gateway.http.Json;
import org.jspecify.annotations.Nullable;

/** A blocking client of the HTTP API. It stays with the first node that responds, until that refuses a connection. */
final class ApiClient {
    private static final String JSON = "application/json";
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(45);

    /** A node that has not responded by then may be stopped, so the next one is probed too. */
    private static final long PROBE_INTERVAL_MILLIS = 300;

    private final HttpClient httpClient;
    private final List<String> nodeUrls;
    private final String token;
    private @Nullable String selectedUrl;

    ApiClient(ClusterFile cluster, String token) {
        this.httpClient = cluster.createHttpClientBuilder()
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
        this.nodeUrls = new ArrayList<>(Lists.transform(cluster.nodes(), ClusterFile.Node::httpUrl));
        // Nodes are often listed by site, and all nodes of a site fail together.
        Collections.shuffle(nodeUrls.subList(Math.min(1, nodeUrls.size()), nodeUrls.size()));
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
            throw status == 429 || status >= 500 ? new ApiException(message) : new InvalidInputException(message);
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
            selectedUrl = findRespondingNode();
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

    /** The kernel accepts connections for a stopped node too, so only a response shows that a node runs. */
    private String findRespondingNode() throws InterruptedException {
        record Probe(String url, @Nullable Throwable failure) {}
        BlockingQueue<Probe> completed = new LinkedBlockingQueue<>();
        List<CompletableFuture<?>> started = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        while (failures.size() < nodeUrls.size()) {
            if (started.size() < nodeUrls.size()) {
                String url = nodeUrls.get(started.size());
                HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/healthz"))
                        .timeout(RESPONSE_TIMEOUT)
                        .build();
                started.add(httpClient
                        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                        .whenComplete((response, failure) -> completed.add(new Probe(url, failure))));
            }
            Probe probe = completed.poll(PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            if (probe != null) {
                if (probe.failure() == null) {
                    return probe.url();
                }
                failures.add(probe.url() + " (" + Futures.unwrap(probe.failure()) + ")");
            }
        }
        throw new ApiException("no node responds: " + String.join(", ", failures));
    }

    private static String encodeComponent(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
