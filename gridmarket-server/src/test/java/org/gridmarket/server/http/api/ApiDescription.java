package org.gridmarket.server.http.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.Maps;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gridmarket.gateway.http.Json;

/** Checks exchanges against an OpenAPI description. A field that the description omits is an error. */
final class ApiDescription {
    final JsonNode document;
    final Map<String, JsonNode> operationsByRoute = new TreeMap<>();

    private final SchemaRegistry registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

    ApiDescription(String yaml) throws IOException {
        document = new YAMLMapper().readTree(yaml);
        forbidUnknownFields(document);
        document.get("paths")
                .forEachEntry((template, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.isObject()) {
                        operationsByRoute.put(method.toUpperCase(Locale.ROOT) + " " + template, operation);
                    }
                }));
    }

    Map<String, Set<String>> listQueryNamesByRoute() {
        return Maps.transformValues(
                operationsByRoute,
                operation -> operation
                        .path("parameters")
                        .valueStream()
                        .filter(parameter -> parameter.path("in").asText().equals("query"))
                        .map(parameter -> parameter.get("name").asText())
                        .collect(Collectors.toSet()));
    }

    void checkExchange(
            String method, URI uri, String requestBody, int status, String contentType, String responseBody) {
        String route = operationsByRoute.keySet().stream()
                .filter(candidate ->
                        (method + " " + uri.getRawPath()).matches(candidate.replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow();
        JsonNode operation = operationsByRoute.get(route);
        JsonNode response = status == 200 ? operation.at("/responses/200") : document.at("/components/responses/Error");
        JsonNode content = response.get("content").get(contentType.replaceAll(";.*", ""));
        assertThat(content).as("%s: %s", route, contentType).isNotNull();
        if (contentType.equals("application/json")) {
            checkBody(content.get("schema"), responseBody);
        }
        if (status == 200) {
            checkRequest(operation, uri, requestBody);
        }
    }

    private void checkRequest(JsonNode operation, URI uri, String body) {
        if (uri.getRawQuery() != null) {
            assertThat(operation.path("parameters").findValuesAsText("name"))
                    .contains(uri.getRawQuery().replaceAll("=[^&]*", "").split("&", -1));
        }
        if (!body.isEmpty()) {
            checkBody(operation.at("/requestBody/content/application~1json/schema"), body);
        }
    }

    private void checkBody(JsonNode schema, String body) {
        ObjectNode root = schema.deepCopy();
        root.set("components", document.get("components"));
        assertThat(registry.getSchema(root).validate(Json.parse(body.getBytes(StandardCharsets.UTF_8))))
                .as(body)
                .isEmpty();
    }

    /** Closes every schema reference except those in {@code allOf}, which other schemas extend. */
    private static void forbidUnknownFields(JsonNode node) {
        if (node instanceof ObjectNode object) {
            object.forEach(ApiDescription::forbidUnknownFields);
            if (object.has("$ref")) {
                object.put("unevaluatedProperties", false);
            }
        }
    }
}
