package org.gridmarket.gateway.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Locale;

/** The JSON conventions of the server: exact decimals, ISO 8601 instants, lower-case enums and no null fields. */
public final class Json {
    public static final int MAX_NESTING_DEPTH = 16;
    static final int MAX_NUMBER_LENGTH = 64;

    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .maxNumberLength(MAX_NUMBER_LENGTH)
                            .build())
                    .build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
            .addModule(new SimpleModule()
                    .addSerializer(Instant.class, ToStringSerializer.instance)
                    .addSerializer(Enum.class, new LowerCaseSerializer(/* isKey= */ false))
                    .addKeySerializer(Enum.class, new LowerCaseSerializer(/* isKey= */ true)))
            .build();

    /** Jackson's own feature for lower-case enums uses the default locale. */
    private static final class LowerCaseSerializer extends JsonSerializer<Object> {
        private final boolean isKey;

        LowerCaseSerializer(boolean isKey) {
            this.isKey = isKey;
        }

        @Override
        public void serialize(Object value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            String name = ((Enum<?>) value).name().toLowerCase(Locale.ROOT);
            if (isKey) {
                generator.writeFieldName(name);
            } else {
                generator.writeString(name);
            }
        }
    }

    private Json() {}

    /** Encodes a record, map, list or scalar on one line. */
    public static String encode(Object value) {
        try {
            return MAPPER.writeValueAsString(value);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Parses one JSON value, or throws an {@link HttpException} with status 400. */
    public static JsonNode parse(byte[] content) {
        try {
            return MAPPER.readTree(content);
        } catch (JsonProcessingException exception) {
            JsonLocation location = exception.getLocation();
            String position =
                    location == null ? "" : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
            throw HttpException.invalidInput(
                    "body is not valid JSON" + position + ": " + exception.getOriginalMessage());
        } catch (IOException exception) {
            throw HttpException.invalidInput("body is not valid JSON: " + exception.getMessage());
        }
    }
}
