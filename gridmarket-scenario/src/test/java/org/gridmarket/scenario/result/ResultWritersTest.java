package org.gridmarket.scenario.result;

import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.scenario.TestFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultWritersTest {
    private static final long SLOT_MILLIS = TestFiles.toMillis("2040-01-12T18:00:00Z");

    @TempDir
    Path directory;

    @Test
    void writesOneRowPerChange() {
        try (FillsWriter writer = new FillsWriter(directory)) {
            FillSink sink = writer.createSink();
            sink.addEvent(createEvent(SLOT_MILLIS - 1000, "d,1", 3, 1));
            sink.addEvent(createEvent(SLOT_MILLIS - 2000, "d2", 1, 0));
            assertThat(writer.finish()).isEqualTo(1);
        }

        assertThat(directory.toFile().list()).containsExactly("fills.csv");
        assertThat(directory.resolve("fills.csv")).hasContent("""
                time,device_id,event_sequence,order_id,feeder_id,kind,start,end,power_w,energy_wh,amount_gbp,\
                quote_version,quote_age_ms
                2040-01-12T17:59:59.000Z,"d,1",3,o1,f1,release,2040-01-12T18:00:00Z,2040-01-12T18:30:00Z,\
                -7000,-3500,-0.28000001,42,250
                """);
    }

    @Test
    void fillsDoNotDependOnArrivalOrderOrThreads() throws IOException {
        List<DeviceEvent> events = new ArrayList<>();
        List<String> expectedKeys = new ArrayList<>();
        for (int index = 0; index < 3000; index++) {
            String deviceId = "d" + index / 10 % 10;
            events.add(createEvent(index / 100, deviceId, index, 2));
            expectedKeys.addAll(Collections.nCopies(2, deviceId + "," + index));
        }
        Collections.shuffle(events, new Random(1));

        try (FillsWriter writer = new FillsWriter(directory, 8192)) {
            IntStream.range(0, 6)
                    .parallel()
                    .forEach(part ->
                            events.subList(500 * part, 500 * part + 500).forEach(writer.createSink()::addEvent));
            writer.finish();
        }

        assertThat(Files.readAllLines(directory.resolve("fills.csv")).stream()
                        .skip(1)
                        .map(line -> line.substring(line.indexOf(',') + 1, line.indexOf(",o1")))
                        .toList())
                .isEqualTo(expectedKeys);
    }

    @Test
    void sumsAndSortsSettlementRows() {
        SettlementWriter.write(
                directory,
                List.of(
                        new SettlementRow(SLOT_MILLIS, "s1", new Money(0, 0, 0, 5)),
                        new SettlementRow(SLOT_MILLIS, "f2", Money.ZERO),
                        new SettlementRow(SLOT_MILLIS, "f1", new Money(150_000_000, 1, 150_000_001, 0)),
                        new SettlementRow(SLOT_MILLIS, "f3", new Money(9, 0, 0, 9, 5, 3)),
                        new SettlementRow(
                                SLOT_MILLIS,
                                "s1",
                                new Money(
                                        ZERO, ZERO, ZERO, BigInteger.valueOf(-7), ZERO, ZERO, BigInteger.valueOf(7)))));

        assertThat(directory.resolve("settlement.csv")).hasContent("""
                slot_start,node_id,charged_gbp,paid_to_devices_gbp,paid_to_supply_gbp,congestion_rent_gbp,network_rent_gbp,release_margin_gbp,supply_spread_gbp,unfunded_premium_gbp
                2040-01-12T18:00:00Z,f1,1.50000000,0.00000001,1.50000001,0.00000000,0.00000000,0.00000000,0.00000000,0.00000000
                2040-01-12T18:00:00Z,f3,0.00000009,0.00000000,0.00000000,0.00000009,0.00000001,0.00000005,0.00000003,0.00000000
                2040-01-12T18:00:00Z,s1,0.00000000,0.00000000,0.00000000,-0.00000002,-0.00000002,0.00000000,0.00000000,0.00000007
                """);
    }

    private static DeviceEvent createEvent(long timeMillis, String deviceId, long sequence, int changeCount) {
        Map<String, Object> values = new HashMap<>(Map.of("getTimeMillis", timeMillis, "getDeviceId", deviceId));
        values.putAll(Map.of("getSequence", sequence, "getOrderId", "o1", "getFeederId", "f1"));
        values.putAll(Map.of("getQuoteVersion", 42L, "getQuoteAgeMillis", 250));
        values.putAll(Map.of("getChangeCount", changeCount, "getChangeKind", FillKind.RELEASE));
        values.putAll(Map.of("getChangeStartMillis", SLOT_MILLIS, "getChangeEndMillis", SLOT_MILLIS + 1_800_000));
        values.putAll(Map.of("getChangePowerWatts", -7000, "getChangeEnergyWh", -3500));
        values.put("getChangeAmount", -28_000_001L);
        return (DeviceEvent) Proxy.newProxyInstance(
                DeviceEvent.class.getClassLoader(),
                new Class<?>[] {DeviceEvent.class},
                (proxy, method, arguments) -> values.get(method.getName()));
    }
}
