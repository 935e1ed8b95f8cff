package org.gridmarket.server.http.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.gridmarket.gateway.http.Json;

/** Calls one node with one token, and checks each exchange against the description. Bodies use ' for ". */
record ApiCaller(String nodeUrl, String token, ApiDescription description, Map<String, String> headers) {
    static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();

    ApiCaller(String nodeUrl, String token, ApiDescription description) {
        this(nodeUrl, token, description, Map.of());
    }

    ApiCaller withToken(String otherToken) {
        return new ApiCaller(nodeUrl, otherToken, description, headers);
    }

    ApiCaller withHeader(String name, String value) {
        return new ApiCaller(nodeUrl, token, description, Map.of(name, value));
    }

    String getEntityTag(String target) {
        return HTTP_CLIENT
                .sendAsync(createRequest(target, "*/*").build(), HttpResponse.BodyHandlers.discarding())
                .join()
                .headers()
                .firstValue("ETag")
                .orElseThrow();
    }

    JsonNode get(String target) {
        return call(200, "GET", target, "");
    }

    JsonNode post(String target, String body) {
        return call(200, "POST", target, body);
    }

    JsonNode call(int expectedStatus, String method, String target, String body) {
        return Json.parse(exchange(expectedStatus, method, target, body, "application/json")
                .getBytes(StandardCharsets.UTF_8));
    }

    String getText(String target, String mediaType) {
        return exchange(200, "GET", target, "", mediaType);
    }

    int getStatus(String target) {
        return sendForStatus(createRequest(target, "*/*"));
    }

    int postForStatus(String target, String body) {
        return sendForStatus(
                createRequest(target, "*/*").POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
    }

    private static int sendForStatus(HttpRequest.Builder request) {
        return HTTP_CLIENT
                .sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                .join()
                .statusCode();
    }

    Stream<String> openEventStream(String target, Object lastEventId) {
        HttpRequest request = createRequest(target, "text/event-stream")
                .header("Last-Event-ID", lastEventId.toString())
                .build();
        HttpResponse<Stream<String>> response = HTTP_CLIENT
                .sendAsync(request, HttpResponse.BodyHandlers.ofLines())
                .join();
        assertThat(response.headers().firstValue("Content-Type")).hasValue("text/event-stream");
        return response.body().filter(line -> !line.isEmpty() && !line.startsWith(":"));
    }

    private String exchange(int expectedStatus, String method, String target, String body, String mediaType) {
        String json = body.replace('\'', '"');
        HttpRequest request = createRequest(target, mediaType)
                .method(method, HttpRequest.BodyPublishers.ofString(json))
                .build();
        HttpResponse<String> response = HTTP_CLIENT
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join();
        assertThat(response.statusCode())
                .as("%s %s: %s", method, target, response.body())
                .isEqualTo(expectedStatus);
        String contentType = response.headers().firstValue("Content-Type").orElseThrow();
        description.checkExchange(method, request.uri(), json, expectedStatus, contentType, response.body());
        return response.body();
    }

    private HttpRequest.Builder createRequest(String target, String mediaType) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(nodeUrl + target));
        headers.forEach(request::header);
        return request.headers("Authorization", "Bearer " + token, "Accept", mediaType)
                .timeout(Duration.ofSeconds(60));
    }
}
