package org.gridmarket.server.http.openadr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The OpenADR Alliance's OpenAPI file, which is not part of the project. */
record Specification(JsonNode document) {
    static Specification readOrSkipTest() throws IOException {
        Path file = Path.of(System.getProperty("gridmarket.projectDirectory"), "../shared/specs/openadr3.yaml");
        assumeTrue(Files.exists(file), file + " is absent");
        JsonNode document = new YAMLMapper().readTree(file.toFile());
        // No VEN or resource satisfies version 3.1.0 as published: its objectType must be both VEN and BL_VEN_REQUEST.
        replaceObjectType(document, "BlVenRequest", "VEN");
        replaceObjectType(document, "BlResourceRequest", "RESOURCE");
        return new Specification(document);
    }

    List<String> listViolations(String method, String pathTemplate, int status, JsonNode body) {
        JsonNode response = document.get("paths").get(pathTemplate).at("/" + method + "/responses/" + status);
        if (response.has("$ref")) {
            response = document.at(response.get("$ref").asText().substring(1));
        }
        ObjectNode schema =
                response.requiredAt("/content/application~1json/schema").deepCopy();
        schema.set("components", document.get("components"));
        return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_4).getSchema(schema).validate(body).stream()
                .map(Object::toString)
                .toList();
    }

    private static void replaceObjectType(JsonNode document, String schemaName, String objectType) {
        ObjectNode property = (ObjectNode) document.at("/components/schemas/" + schemaName + "/properties/objectType");
        assertThat(document.at("/components/schemas/objectTypes/enum"))
                .doesNotContainAnyElementsOf(property.get("enum"));
        property.putArray("enum").add(objectType);
    }
}
