package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.gateway.http.Json;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Invoices three slots, which the expected files call A, B and C. A trades at 100 pounds per MWh and ends at 150, B trades at 200 and
 * ends at 50, and C has no supply. A curtailment, a transfer and a move lie between the trades and the invoice.
 */
@Timeout(180)
class InvoiceCommandTest {
    private static final Duration SLOT = Duration.ofMinutes(30);
    private static final int CLOCK_SPEED = 1200;

    /** 18 s of real time, in which all trades must happen. */
    private static final int LEAD_SLOT_COUNT = 12;

    private static final Map<String, String> TOKENS_BY_NAME = new HashMap<>();
    private static LocalCluster cluster;
    private static Instant start;

    @TempDir
    Path directory;

    @BeforeAll
    static void tradeAndCloseSlots(@TempDir Path clusterDirectory, @TempDir Path scenario) throws Exception {
        Path example = Path.of(System.getProperty("gridmarket.projectDirectory"), "examples", "small-network");
        Files.copy(example.resolve("network.csv"), scenario.resolve("network.csv"));
        Files.writeString(
                scenario.resolve("devices.csv"),
                Files.readString(example.resolve("devices.csv"))
                        + "acme-ev,h1,north-1,ev,7,0\ntwin-ev,h2,south-1,ev,7,0\nsold-ev,h3,north-1,ev,7,0\n"
                        + "removed-ev,h4,north-1,ev,7,0\nderated-ev,h5,north-1,ev,7,0\n");
        Files.write(
                scenario.resolve("supply.csv"),
                Files.readAllLines(example.resolve("supply.csv")).subList(0, LEAD_SLOT_COUNT));
        cluster = InProcessCluster.start(
                clusterDirectory,
                3,
                Scenario.open(scenario),
                new ClockDefinition(true, Instant.parse("2030-01-15T17:00:00Z").toEpochMilli(), CLOCK_SPEED));
        try (GridClient client = GridClient.create(cluster.getClusterFile())) {
            createTokens(client);
            transferDevice(client, "blue");
            long slotIndex = Futures.await(client.getQueries().getClock()).getMarketMillis() / SLOT.toMillis();
            start = Instant.EPOCH.plus(SLOT.multipliedBy(slotIndex + LEAD_SLOT_COUNT));
            trade(client);
            Futures.await(client.getOperations().apply(new Operation.RemoveDevices("north-1", List.of("removed-ev"))));
            int shardId = Futures.await(client.getQueries().getRoutingTable()).getShardId("north-1");
            runCommand(0, "cluster move north-1 --to-shard " + (shardId % 3 + 1));
            await().atMost(Duration.ofSeconds(60))
                    .until(() -> Futures.await(client.getQueries().listShards()).values().stream()
                            .allMatch(shard ->
                                    shard.marketMillis() >= getSlotStart(3).toEpochMilli()));
            runCommand(0, "device enrol late-ev --feeder north-1 --home h6 --kind ev --max-import-kw 7");
            runCommand(0, "device enrol removed-ev --feeder north-1 --home h4 --kind ev --max-import-kw 7");
            runCommand(0, "device change derated-ev --max-import-kw 1.5");
        }
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void putsEachChargeOnOneInvoice() throws IOException {
        assertThat(runInvoice(0, ""))
                .contains("warning: invoice '(unassigned)'", "warning: invoice 'twin-1+twin-2'")
                .doesNotContain("invoice 'acme'");

        assertThat(readRows("lines.csv")).isEqualTo("""
                acme,acme-ev,A,3.5,0.35000000,0,,,,
                (unassigned),ev-1,A,3.5,0.35000000,0,,,,
                twin-1+twin-2,twin-ev,A,3.5,0.35000000,0,,,,
                acme,acme-ev,B,3.5,0.70000000,0,,,,
                green,sold-ev,B,3.5,0.17500000,0,,,,
                twin-1+twin-2,twin-ev,B,1.75,0.35000000,1.75,,,,
                """);
        assertThat(readRows("invoices.csv")).isEqualTo("""
                (unassigned),3.5,0.35000000,0.00000000,0,0,0
                acme,7,1.05000000,0.00000000,0,0,0
                blue,0,0.00000000,0.00000000,0,0,0
                green,3.5,0.17500000,0.00000000,0,0,0
                twin-1+twin-2,5.25,0.70000000,0.00000000,0,0,0
                """);
        assertThat(getOutputDirectory().toFile().list()).containsExactlyInAnyOrder("invoices.csv", "lines.csv");
    }

    @Test
    void pricesImbalanceAtTheFinalPriceAndListsMissingReadings() throws IOException {
        String readings = writeReadings(
                "acme-ev,A,2.5", "sold-ev,B,4", "battery-1,A,-1", "ev-1,A,", "ev-2,C,1", "ev-2,A,0", "ev-2,D,9");

        assertThat(runInvoice(0, readings + " --token " + TOKENS_BY_NAME.get("accountant")))
                .contains(
                        "'acme' has 1 scheduled slots without a reading",
                        "1 imbalances in slots without a final price");

        assertThat(readRows("lines.csv").lines().filter(line -> !line.endsWith(",,,,")))
                .containsExactly(
                        "acme,acme-ev,A,3.5,0.35000000,0,2.5,-1,150.00,-0.15000000",
                        "(unassigned),battery-1,A,0,0.00000000,0,-1,-1,150.00,-0.15000000",
                        "green,sold-ev,B,3.5,0.17500000,0,4,0.5,50.00,0.02500000",
                        "(unassigned),ev-2,C,0,0.00000000,0,1,1,,");
        assertThat(readRows("missing_readings.csv")).isEqualTo("""
                (unassigned),ev-1,A,3.5
                twin-1+twin-2,twin-ev,A,3.5
                acme,acme-ev,B,3.5
                twin-1+twin-2,twin-ev,B,1.75
                """);
        assertThat(readRows("invoices.csv"))
                .contains("(unassigned),3.5,0.35000000,-0.15000000,0,1,1\n", "acme,7,1.05000000,-0.15000000,-1,1,0\n");
    }

    @Test
    void billsNoReadingOfASlotInWhichTheDeviceWasNotEnrolled() throws IOException {
        String readings = writeReadings("removed-ev,A,3", "late-ev,A,3", "derated-ev,A,3", "ev-9,2020-01-01T00:15Z,1");

        assertThat(runInvoice(0, readings)).contains("2 readings are not billed", "row 2, field device_id");

        assertThat(readRows("lines.csv"))
                .contains("derated-ev,A,0,0.00000000,0,3,3")
                .doesNotContain("removed-ev", "late-ev");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "ev-9,A,1 | row 3, field device_id, value 'ev-9'",
                "ev-1,A,3500 | row 3, field energy_kwh, value '3500': over 2 times",
                "ev-1,A,lots | row 3, field energy_kwh, value 'lots'",
                "ev-1,A+10,1 | :10:00Z': expected the start of a 30-minute period",
                "acme-ev,A,2 | row 2 already has a reading of device 'acme-ev'"
            })
    void refusesABadReadingAndKeepsTheEarlierInvoices(String row, String expectedMessage) throws IOException {
        runInvoice(0, "");
        String invoices = readRows("invoices.csv");

        assertThat(runInvoice(2, writeReadings("acme-ev,A,1", row))).contains("readings.csv", expectedMessage);

        assertThat(readRows("invoices.csv")).isEqualTo(invoices);
        assertThat(getOutputDirectory().toFile().list()).hasSize(2);
    }

    @Test
    void refusesAPeriodThatItCannotInvoiceWhole() throws IOException {
        String command = "invoice --output-directory " + getOutputDirectory() + " --from " + start + " --to ";

        assertThat(runCommand(2, command + start.plus(Duration.ofDays(60)))).contains("the period is not final");
        assertThat(runCommand(2, command + start.plusSeconds(60))).contains("not the start of a 30-minute slot");
        assertThat(runCommand(2, command + start)).contains("must be after --from");
        assertThat(runCommand(2, command + "soon")).contains("--to 'soon' is invalid");
        assertThat(getOutputDirectory()).doesNotExist();
        assertThat(runInvoice(2, writeReadings("ev-1,D,1"))).contains("no row has a reading");
    }

    @Test
    void aggregatorGetsOnlyTheLinesOfItsOwnership() throws Exception {
        runInvoice(0, " --token " + TOKENS_BY_NAME.get("blue"));
        assertThat(readRows("lines.csv")).isEmpty();
        runInvoice(0, " --token " + TOKENS_BY_NAME.get("acme"));
        assertThat(readRows("lines.csv").lines())
                .containsExactly("acme,acme-ev,A,3.5,0.35000000,0,,,,", "acme,acme-ev,B,3.5,0.70000000,0,,,,");
        assertThat(runInvoice(2, writeReadings("acme-ev,A,1") + " --token " + TOKENS_BY_NAME.get("acme")))
                .contains("permission 'billing'");

        JsonNode own =
                Json.parse(fetchInvoices("acme", "", "application/json").body().getBytes(StandardCharsets.UTF_8));
        assertThat(own.get("lines").findValuesAsText("deviceId")).containsOnly("acme-ev");
        assertThat(own.get("invoices"))
                .hasToString("[{\"aggregatorId\":\"acme\",\"energyKwh\":7.000,\"amountGbp\":1.05000000}]");
        assertThat(fetchInvoices("accountant", "&aggregatorId=blue", "text/csv")
                        .body()
                        .lines()
                        .skip(1))
                .map(line -> line.replaceFirst(",[^,]*Z,\\d+,", ","))
                .containsExactly("blue,sold-ev,o,fill,3.500,0.70000000", "blue,sold-ev,o,release,-3.500,-0.70000000");
        assertThat(fetchInvoices("forecaster", "", "text/csv").statusCode()).isEqualTo(403);
    }

    private static void createTokens(GridClient client) {
        Supplier<TokenScope.Builder> aggregator = () -> TokenScope.newBuilder().setRole(TokenScope.Role.AGGREGATOR);
        for (TokenScope.Builder scope : List.of(
                aggregator.get().setName("acme").addDeviceIdPrefixes("acme-"),
                aggregator.get().setName("twin-2").addDeviceIdPrefixes("twin-"),
                aggregator.get().setName("twin-1").addDeviceIdPrefixes("twin-ev"),
                aggregator.get().setName("blue").setAggregatorId("blue"),
                TokenScope.newBuilder().setName("accountant").setRole(TokenScope.Role.READ_ONLY),
                TokenScope.newBuilder()
                        .setName("forecaster")
                        .setRole(TokenScope.Role.OPERATOR)
                        .addPermissions(TokenScope.Permission.FORECASTS))) {
            TOKENS_BY_NAME.put(
                    scope.getName(),
                    Futures.await(client.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope.build()))
                            .getSecret());
        }
    }

    private static void trade(GridClient client) {
        publishSupply(client, List.of(new Tranche(10_000, 400_000)), 20_000);
        buyEnergy(client, "acme-ev", "o", 0, 2);
        buyEnergy(client, "twin-ev", "o", 0, 2);
        buyEnergy(client, "ev-1", "o", 0, 1);
        buyEnergy(client, "sold-ev", "o", 1, 2);
        runCommand(0, "limit south-1 --import-kw 3.5 --start " + getSlotStart(1) + " --end " + getSlotStart(2));
        awaitFilledEnergy(client, "twin-ev", 5250);
        // The flow of slot A exceeds the first tranche.
        publishSupply(client, List.of(new Tranche(1000, 1000), new Tranche(15_000, 400_000)), 5000);
        transferDevice(client, "green");
        buyEnergy(client, "sold-ev", "next", 1, 2);
    }

    private static void publishSupply(GridClient client, List<Tranche> firstTranches, int secondPrice) {
        Futures.await(client.getOperations()
                .apply(new Operation.PublishSupply(
                        "gsp",
                        List.of(
                                new SlotSupply(getSlotStart(0).toEpochMilli(), firstTranches),
                                new SlotSupply(
                                        getSlotStart(1).toEpochMilli(), List.of(new Tranche(secondPrice, 400_000)))))));
        for (String feederId : List.of("north-1", "south-1")) {
            await().until(() -> Futures.await(client.getQueries().getQuote(feederId)).slots().stream()
                    .anyMatch(slot ->
                            slot.startMillis() == getSlotStart(1).toEpochMilli() && slot.energyPrice() == secondPrice));
        }
    }

    private static void buyEnergy(GridClient client, String deviceId, String orderId, int firstSlot, int endSlot) {
        int energyWh = 3500 * (endSlot - firstSlot);
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                energyWh,
                getSlotStart(firstSlot).toEpochMilli(),
                getSlotStart(endSlot).toEpochMilli(),
                7000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        client.submitNext(CommandRequest.place(deviceId, orderId, terms)).join();
        awaitFilledEnergy(client, deviceId, energyWh);
    }

    private static void awaitFilledEnergy(GridClient client, String deviceId, long energyWh) {
        await().until(() -> Futures.await(client.getQueries().getDevice(deviceId)).orders().stream()
                .anyMatch(order -> order.filledWh() == energyWh));
    }

    private static void transferDevice(GridClient client, String aggregatorId) {
        Futures.await(client.getOperations()
                .apply(new Operation.ChangeDevice("north-1", "sold-ev", null, null, null, aggregatorId)));
        await().until(() ->
                Futures.await(client.getQueries().getDevice("sold-ev")).pendingAggregatorId() == null);
    }

    private static Instant getSlotStart(int slotIndex) {
        return start.plus(SLOT.multipliedBy(slotIndex));
    }

    private static HttpResponse<String> fetchInvoices(String tokenName, String query, String mediaType)
            throws IOException, InterruptedException {
        URI uri = URI.create(cluster.getClusterFile().nodes().get(0).httpUrl() + "/v1/invoices?from=" + start + "&to="
                + getSlotStart(3) + query);
        HttpRequest request = HttpRequest.newBuilder(uri)
                .headers("Authorization", "Bearer " + TOKENS_BY_NAME.get(tokenName), "Accept", mediaType)
                .build();
        return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    }

    private static String runCommand(int expectedExitCode, String arguments) {
        return TestCommandLine.runCommand(
                expectedExitCode, (Object[]) (arguments + " --cluster " + cluster.getClusterFilePath()).split(" ", -1));
    }

    private String runInvoice(int expectedExitCode, String options) {
        return runCommand(
                expectedExitCode,
                "invoice --from " + start + " --to " + getSlotStart(3) + " --output-directory " + getOutputDirectory()
                        + options);
    }

    private Path getOutputDirectory() {
        return directory.resolve("invoices");
    }

    /** Returns the option that names the file. */
    private String writeReadings(String... rows) throws IOException {
        String text = "device_id,start,energy_kwh\n" + String.join("\n", rows);
        // A slot starts on the hour or the half hour.
        text = text.replace(",A+10,", "," + start.truncatedTo(ChronoUnit.HOURS).plus(Duration.ofMinutes(70)) + ",");
        for (int slotIndex = 0; slotIndex < 4; slotIndex++) {
            text = text.replace("," + (char) ('A' + slotIndex) + ",", "," + getSlotStart(slotIndex) + ",");
        }
        return " --readings " + Files.writeString(directory.resolve("readings.csv"), text);
    }

    private String readRows(String fileName) throws IOException {
        String text = Files.readString(getOutputDirectory().resolve(fileName));
        for (int slotIndex = 0; slotIndex < 3; slotIndex++) {
            text = text.replace(getSlotStart(slotIndex).toString(), String.valueOf((char) ('A' + slotIndex)));
        }
        return text.substring(text.indexOf('\n') + 1);
    }
}
