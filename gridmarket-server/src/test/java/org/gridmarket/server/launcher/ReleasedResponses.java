package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Compares the responses of an earlier release, by request target, with those after an upgrade. This release may add fields. It may
 * also fill or curtail an order at once, so each other difference must be the effect of the events since the upgrade.
 */
record ReleasedResponses(JsonNode responsesByTarget, boolean isRestored, Api api) {
    interface Api {
        JsonNode getJson(String target) throws Exception;
    }

    void checkResponses() {
        for (Map.Entry<String, JsonNode> response : responsesByTarget.properties()) {
            // A trade between the read of a response and that of the events makes them differ.
            awaitCondition()
                    .untilAsserted(() ->
                            checkResponse(response.getKey(), response.getValue().deepCopy()));
        }
    }

    private void checkResponse(String target, JsonNode expected) throws Exception {
        JsonNode actual = api.getJson(target);
        if (target.endsWith("/statement")) {
            updateStatement((ObjectNode) expected, actual);
        } else if (target.endsWith("/events")) {
            if (expected.has("cursor") && actual.get("epochId").asLong() == 0) {
                assertThat(api.getJson(target + "?after="
                                        + expected.get("cursor").asText())
                                .has("events"))
                        .as("whether the earlier release's cursor is accepted")
                        .isTrue();
            }
            updateEventPage(
                    (ObjectNode) expected,
                    actual,
                    listNewEvents(target.replace("/events", "")).size());
        } else if (expected.has("lastEventSequence")) {
            updateDevice((ObjectNode) expected, actual, listNewEvents(target));
        }
        assertContains(target, actual, expected);
    }

    private List<JsonNode> listNewEvents(String deviceTarget) throws Exception {
        JsonNode sequence = responsesByTarget.get(deviceTarget).get("lastEventSequence");
        JsonNode epochId = api.getJson(deviceTarget + "/events?limit=1").get("epochId");
        return api.getJson(deviceTarget + "/events?after=" + sequence + "@" + epochId)
                .get("events")
                .valueStream()
                .toList();
    }

    private void updateStatement(ObjectNode expected, JsonNode actual) throws Exception {
        List<JsonNode> events = new ArrayList<>();
        for (Map.Entry<String, JsonNode> response : responsesByTarget.properties()) {
            if (response.getValue().has("lastEventSequence")
                    && response.getValue().get("homeId").equals(expected.get("homeId"))) {
                events.addAll(listNewEvents(response.getKey()));
            }
        }
        for (String field : List.of("energyKwh", "amountGbp")) {
            BigDecimal total = expected.get(field).decimalValue().add(sumField(streamChanges(events), field));
            expected.put(field, total);
            assertThat(sumField(actual.get("lines").valueStream(), field))
                    .as("%s of the lines of %s", field, actual)
                    .isEqualByComparingTo(total);
        }
        if (streamChanges(events)
                .anyMatch(change -> !change.get("kind").asText().equals("fill"))) {
            // No event states the margin of its release or curtailment.
            expected.remove("releaseMarginGbp");
        }
        expected.withArrayProperty("lines")
                .removeIf(line -> events.stream().anyMatch(event -> changesLine(event, line)));
    }

    /** An order id recurs on several days, and the orders before 17 January had closed at the upgrade. */
    private static boolean changesLine(JsonNode event, JsonNode line) {
        return event.get("deviceId").equals(line.get("deviceId"))
                && event.get("orderId").equals(line.get("orderId"))
                && line.get("start").asText().compareTo("2030-01-17") >= 0;
    }

    private void updateEventPage(ObjectNode expected, JsonNode actual, int newEventCount) {
        expected.put("lastSequence", expected.get("lastSequence").asLong() + newEventCount);
        JsonNode events = actual.get("events");
        JsonNode sequence = events.isEmpty()
                ? actual.get("lastSequence")
                : events.get(events.size() - 1).get("sequence");
        if (isRestored) {
            assertThat(actual.get("epochId").asLong())
                    .as("epochId after a restore")
                    .isNotEqualTo(expected.path("epochId").asLong());
            expected.remove("epochId");
        }
        expected.put("cursor", sequence + "@" + actual.get("epochId"));
    }

    private static void updateDevice(ObjectNode expected, JsonNode actual, List<JsonNode> events) {
        expected.put("lastEventSequence", expected.get("lastEventSequence").asLong() + events.size());
        for (int index = 0; index < expected.get("orders").size(); index++) {
            ObjectNode order = (ObjectNode) expected.get("orders").get(index);
            List<JsonNode> orderEvents = events.stream()
                    .filter(event -> event.get("orderId").equals(order.get("orderId")))
                    .toList();
            if (!orderEvents.isEmpty()) {
                updateOrder(order, actual.get("orders").path(index), orderEvents);
            }
        }
    }

    /** A trade can merge intervals, so the schedule is compared by its total amount. */
    private static void updateOrder(ObjectNode expected, JsonNode actual, List<JsonNode> events) {
        BigDecimal importKwh = sumField(streamChanges(events), "energyKwh");
        boolean isBuy = expected.get("side").asText().equals("buy");
        expected.put("filledKwh", expected.get("filledKwh").decimalValue().add(isBuy ? importKwh : importKwh.negate()));
        expected.set("status", events.get(events.size() - 1).get("status"));
        Stream<JsonNode> trades = Stream.concat(expected.remove("schedule").valueStream(), streamChanges(events));
        assertThat(sumField(actual.path("schedule").valueStream(), "amountGbp"))
                .as("amountGbp of the schedule of %s", actual)
                .isEqualByComparingTo(sumField(trades, "amountGbp"));
    }

    private static Stream<JsonNode> streamChanges(List<JsonNode> events) {
        return events.stream().flatMap(event -> event.get("changes").valueStream());
    }

    private static BigDecimal sumField(Stream<JsonNode> objects, String field) {
        return objects.map(object -> object.get(field).decimalValue()).reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static void assertContains(String path, JsonNode actual, JsonNode expected) {
        if (expected.isObject()) {
            expected.properties()
                    .forEach(field ->
                            assertContains(path + "/" + field.getKey(), actual.path(field.getKey()), field.getValue()));
        } else if (path.endsWith("/lines")) {
            expected.forEach(line -> assertThat(actual).anySatisfy(candidate -> assertContains(path, candidate, line)));
        } else if (expected.isArray()) {
            if (!path.endsWith("/events")) {
                assertThat(actual).as(path).hasSameSizeAs(expected);
            }
            for (int index = 0; index < expected.size(); index++) {
                assertContains(path + "/" + index, actual.path(index), expected.get(index));
            }
        } else if (expected.isNumber() && actual.isNumber()) {
            assertThat(actual.decimalValue()).as(path).isEqualByComparingTo(expected.decimalValue());
        } else {
            assertThat(actual).as(path).isEqualTo(expected);
        }
    }
}
