package org.gridmarket.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * One named input of a request: a JSON value, a query or path parameter, or a header. A conversion that fails throws an
 * {@link HttpException} with status 400 that names the field and its value. JSON null counts as absent.
 */
public final class Field {
    private static final String ROOT_NAME = "body";
    private static final int MAX_ECHOED_LENGTH = 80;

    private final String name;
    private final JsonNode value;

    private Field(String name, JsonNode value) {
        this.name = name;
        this.value = value;
    }

    static Field ofBody(JsonNode value) {
        return new Field(ROOT_NAME, value);
    }

    static Field ofText(String name, @Nullable String text) {
        return new Field(name, text == null ? MissingNode.getInstance() : TextNode.valueOf(text));
    }

    public boolean isPresent() {
        return !value.isMissingNode() && !value.isNull();
    }

    /** Returns this field if it is present. */
    public Optional<Field> asOptional() {
        return isPresent() ? Optional.of(this) : Optional.empty();
    }

    /** Returns a member of this object, which may be absent. */
    public Field get(String memberName) {
        require(value.isObject(), "expected an object");
        return new Field(name.equals(ROOT_NAME) ? memberName : name + "." + memberName, value.path(memberName));
    }

    public List<String> listMemberNames() {
        require(value.isObject(), "expected an object");
        return value.propertyStream().map(Map.Entry::getKey).toList();
    }

    /** Rejects any member outside {@code knownNames}, so that a misspelt optional field is never ignored. */
    public Field asObject(String... knownNames) {
        List<String> expectedNames = List.of(knownNames);
        for (String memberName : listMemberNames()) {
            if (!expectedNames.contains(memberName)) {
                throw get(memberName).reject("unknown field; expected one of " + expectedNames);
            }
        }
        return this;
    }

    /** Returns this object without the members {@code memberNames}. */
    public Field omitMembers(String... memberNames) {
        require(value.isObject(), "expected an object");
        return new Field(name, ((ObjectNode) value).deepCopy().remove(List.of(memberNames)));
    }

    public <T> List<T> asList(Function<Field, T> conversion) {
        require(value.isArray(), "expected an array");
        return IntStream.range(0, value.size())
                .mapToObj(index -> conversion.apply(new Field(name + "[" + index + "]", value.get(index))))
                .toList();
    }

    public String asText() {
        require(value.isTextual(), "expected a string");
        return value.textValue();
    }

    public boolean hasText(String text) {
        return text.equalsIgnoreCase(value.textValue());
    }

    public boolean asBoolean() {
        require(value.isBoolean(), "expected true or false");
        return value.booleanValue();
    }

    public String asId() {
        String id = asText();
        return validate(() -> {
            InputBounds.checkId("id", id);
            return id;
        });
    }

    /** Accepts a JSON number, or a string that holds one. */
    public BigDecimal asDecimal() {
        if (value.isNumber()) {
            return value.decimalValue();
        }
        require(value.isTextual() && value.textValue().length() <= Json.MAX_NUMBER_LENGTH, "expected a number");
        try {
            return new BigDecimal(value.textValue());
        } catch (NumberFormatException exception) {
            throw reject("expected a number");
        }
    }

    public long asLong(long minimum, long maximum) {
        BigDecimal number = asDecimal();
        if (number.compareTo(BigDecimal.valueOf(minimum)) < 0
                || number.compareTo(BigDecimal.valueOf(maximum)) > 0
                || number.stripTrailingZeros().scale() > 0) {
            throw reject("expected an integer from " + minimum + " to " + maximum);
        }
        return number.longValueExact();
    }

    public long asLongOrElse(long minimum, long maximum, long defaultValue) {
        return isPresent() ? asLong(minimum, maximum) : defaultValue;
    }

    public long asTimeMillisOrElse(long defaultMillis) {
        return isPresent() ? asTimeMillis() : defaultMillis;
    }

    /** Converts an ISO 8601 time with an offset to epoch milliseconds. */
    public long asTimeMillis() {
        String expectation = "expected an ISO 8601 time with an offset, such as 2030-01-15T07:00:00Z";
        require(value.isTextual(), expectation);
        try {
            long millis = OffsetDateTime.parse(value.textValue()).toInstant().toEpochMilli();
            return validate(() -> {
                InputBounds.checkTime("time", millis);
                return millis;
            });
        } catch (DateTimeException | ArithmeticException exception) {
            throw reject(expectation);
        }
    }

    /** Matches a constant's name in any letter case. */
    public <E extends Enum<E>> E asEnum(Class<E> type) {
        for (E constant : type.getEnumConstants()) {
            if (constant.name().equalsIgnoreCase(value.textValue())) {
                return constant;
            }
        }
        throw reject(
                "expected one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT));
    }

    /** Runs {@code conversion}, and attributes its {@link InvalidInputException} to this field. */
    public <T> T validate(Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (InvalidInputException exception) {
            throw reject(String.valueOf(exception.getMessage()));
        }
    }

    /** Returns the exception that reports {@code problem} with this field. */
    public HttpException reject(String problem) {
        String shortName = abbreviate(name);
        if (value.isMissingNode()) {
            return HttpException.invalidInput(shortName + " is missing: " + problem)
                    .withDetail("field", shortName);
        }
        if (value.isContainerNode()) {
            return HttpException.invalidInput(shortName + " is invalid: " + problem)
                    .withDetail("field", shortName);
        }
        String text = abbreviate(value.asText());
        return HttpException.invalidInput(shortName + " '" + text + "' is invalid: " + problem)
                .withDetail("field", shortName)
                .withDetail("value", text);
    }

    private void require(boolean condition, String expectation) {
        if (!condition) {
            throw reject(expectation);
        }
    }

    private static String abbreviate(String text) {
        return text.length() <= MAX_ECHOED_LENGTH ? text : text.substring(0, MAX_ECHOED_LENGTH) + "...";
    }
}
