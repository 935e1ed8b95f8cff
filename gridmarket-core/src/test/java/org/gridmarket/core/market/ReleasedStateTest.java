package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.Units;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.RecordingOutput;
import org.gridmarket.core.fixture.ReleaseFixture;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.DeviceDetail;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the markets of the {@link ReleaseFixture}. */
class ReleasedStateTest {
    private static final long LAST_DEADLINE_MILLIS =
            Instant.parse("2030-01-17T23:00:00Z").toEpochMilli();
    private static final long NEW_TERM = 100;

    private final RecordingOutput output = new RecordingOutput();
    private final List<MarketShard> shards = new ArrayList<>();
    private final List<RecordedEvent> events = new ArrayList<>();
    private List<Map<String, String>> expectedOrders;
    private List<Map<String, String>> expectedSettlement;
    private long monotonicMillis;

    @BeforeEach
    void restoreShards(@TempDir Path directory) throws IOException, InterruptedException {
        ReleaseFixture.extractTo(directory);
        readBackup(directory);
    }

    private void readBackup(Path directory) throws IOException {
        shards.clear();
        try (Stream<Path> files = Files.walk(directory.resolve("backup"))) {
            for (Path file :
                    files.filter(path -> path.endsWith("markets")).sorted().toList()) {
                List<ByteBuffer> chunks = Snapshots.splitChunks(Files.readAllBytes(file));
                // The first chunk is the replica's header, and the last is empty.
                shards.add(MarketShard.restore(chunks.subList(1, chunks.size() - 1), output));
            }
            expectedOrders = ReleaseFixture.readRows(directory.resolve("expected/orders.csv"));
            expectedSettlement = ReleaseFixture.readRows(directory.resolve("expected/settlement.csv"));
        }
        assertThat(shards).hasSize(3);
    }

    @Test
    void keepsOrdersAndFairnessHistory() {
        assertThat(expectedOrders).isNotEmpty().allSatisfy(row -> {
            String deviceId = row.get("device_id");
            var explanation = findQueries(deviceId).findExplanation(deviceId, row.get("order_id"));
            assertThat(explanation.order().filledWh()).isEqualTo(Long.parseLong(row.get("filled_wh")));
            // This home has no unserved energy. 0.1.0 showed a prior from the substation's mean, where the feeder's
            // mean is 0.
            int expectedPpm =
                    deviceId.equals("north-2-home-0-ev") ? 0 : Integer.parseInt(row.get("home_shortfall_ppm"));
            assertThat(explanation.homeShortfallPpm()).isCloseTo(expectedPpm, within(1000));
        });
    }

    @Test
    void keepsAccountsAndParameters() {
        long charges = shards.stream()
                .flatMap(shard -> shard.getQueries().listSettlement(0, Long.MAX_VALUE).stream())
                .mapToLong(row -> row.money().charged().longValueExact())
                .sum();

        assertThat(Units.toPounds(charges))
                .isEqualByComparingTo(expectedSettlement.stream()
                        .map(row -> new BigDecimal(row.get("charged_gbp")))
                        .reduce(BigDecimal.ZERO, BigDecimal::add));
        assertThat(shards.get(0).getQueries().getParameters().get(Parameter.MAX_ORDERS_PER_DEVICE))
                .isEqualTo(17);
    }

    @Test
    void storesTheStateInThePresentFormat() {
        for (MarketShard shard : shards) {
            List<ByteBuffer> chunks = Snapshots.takeSnapshot(shard);
            assertThat(Snapshots.takeSnapshot(MarketShard.restore(chunks, output)))
                    .isEqualTo(chunks);
        }
    }

    @Test
    void fillsQueuedOrdersAndCurtailsNothing() {
        long startMillis = shards.get(0).getQueries().getMarketMillis();
        for (long millis = startMillis;
                millis <= LAST_DEADLINE_MILLIS;
                millis += Duration.ofSeconds(20).toMillis()) {
            runTick(millis);
        }

        assertThat(events).extracting(RecordedEvent::type).doesNotContain(EventType.CURTAILED);
        assertThat(events)
                .filteredOn(event -> event.type() == EventType.FILLED)
                .extracting(RecordedEvent::feederId)
                .contains("north-1", "north-2", "south-1");
    }

    /** At this slot, {@code south-1} has 2 kW of base load, a 5 kW sell, a 5 kW buy and an effective limit of 1 kW. */
    @Test
    void curtailsAndRefundsAnOverloadThatRulesVersionTwoStored(@TempDir Path directory) throws Exception {
        ReleaseFixture.extractTo(directory, "release-rules-2.tar.xz");
        readBackup(directory);
        long slotMillis = Instant.parse("2030-01-18T03:00:00Z").toEpochMilli();
        String buyerId = "south-1-home-2-ev";
        DeviceDetail.Fill fill = findQueries(buyerId).findDevice(buyerId).orders().stream()
                .flatMap(order -> order.schedule().stream())
                .filter(candidate -> candidate.startMillis() == slotMillis)
                .findFirst()
                .orElseThrow();
        assertThat(fill.powerWatts()).isEqualTo(5000);

        long marketMillis = findQueries(buyerId).getMarketMillis();
        for (int tick = 0; tick < 20; tick++) {
            runTick(marketMillis);
        }

        assertThat(events)
                .filteredOn(event -> event.changes().stream().anyMatch(change -> change.startMillis() == slotMillis))
                .singleElement()
                .extracting(
                        RecordedEvent::deviceId,
                        RecordedEvent::type,
                        RecordedEvent::sumEnergyWh,
                        RecordedEvent::sumAmounts)
                .containsExactly(buyerId, EventType.CURTAILED, -500L, -fill.amount() / 5);
    }

    @ParameterizedTest
    @CsvSource({"1, 4263", "2, 3616", "4, 12641"})
    void supplierGetsTheCostOfTradesThatRulesVersionTwoHadNotBalanced(int shardCount, long importWh)
            throws IOException {
        restoreUnbalancedShards(shardCount);

        assertSupplierGetsTheCost(40, importWh);
    }

    @ParameterizedTest
    @CsvSource({"1, 4263", "2, 3616", "4, 12641"})
    void supplierGetsTheCostOfASlotThatClosesDuringAnUpgrade(int shardCount, long importWh) throws IOException {
        restoreUnbalancedShards(shardCount);

        assertSupplierGetsTheCost(0, importWh);
    }

    /** The new curve has the same cost for the import at the upgrade. */
    @ParameterizedTest
    @CsvSource({"1, 4263", "2, 3616", "4, 12641"})
    void supplierGetsTheCostOfASlotThatIsRepublishedAfterAnUpgrade(int shardCount, long importWh) throws IOException {
        restoreUnbalancedShards(shardCount);
        List<Tranche> tranches =
                List.of(new Tranche(4000, 20_000), new Tranche(20_000, 100_000), new Tranche(30_000, 899_000));

        shards.get(0)
                .apply(new Operation.PublishSupply("gsp", List.of(new SlotSupply(TestGrid.toSlotMillis(1), tranches))));

        assertSupplierGetsTheCost(40, importWh);
    }

    /**
     * Each chunk of the file is a shard that {@code 55f484b} wrote between a trade and its balancing round. Slot 1 has 10 kWh at 4,000,
     * and the next price is 20,000.
     */
    private void restoreUnbalancedShards(int shardCount) throws IOException {
        shards.clear();
        Path file = Path.of("src/test/resources/unbalanced-" + shardCount + "-shards-format-2.bin.gz");
        for (ByteBuffer shard : GoldenSnapshotTest.readChunks(file)) {
            shards.add(MarketShard.restore(Snapshots.splitChunks(Snapshots.copyBytes(shard)), output));
        }
    }

    /** Closes slot 1 after {@code openTickCount} ticks, and compares the supplier's payment with the cost of {@code importWh}. */
    private void assertSupplierGetsTheCost(int openTickCount, long importWh) {
        for (int tick = 0; tick < 80; tick++) {
            runTick(TestGrid.toSlotMillis(tick < openTickCount ? 0 : 2));
            shards.replaceAll(shard -> MarketShard.restore(Snapshots.takeSnapshot(shard), output));
        }

        long cost = importWh * 4000 + Math.max(0, importWh - 10_000) * (20_000 - 4000);
        assertThat(shards.stream()
                        .flatMap(shard -> shard.getQueries().listSettlement(0, Long.MAX_VALUE).stream())
                        .mapToLong(row -> row.money().paidToSupply().longValueExact())
                        .sum())
                .isCloseTo(cost, within(100_000L));
    }

    /**
     * {@code 55f484b} wrote this shard with three orders for slots 2 to 5 behind a substation limit of 0: 1 kWh of gold with a minimum
     * power of 1,380 W, bronze on its feeder, and silver on another.
     */
    @Test
    void goldThatRulesVersionTwoQueuedGetsItsMinimumPower() throws IOException {
        shards.clear();
        shards.add(MarketShard.restore(
                GoldenSnapshotTest.readChunks(Path.of("src/test/resources/queued-gold-format-2.bin.gz")), output));

        for (int tick = 0; tick < 60; tick++) {
            if (tick == 20) {
                shards.get(0).apply(new Operation.SetLimit("substation", 0, InputBounds.MAX_TIME_MILLIS, 5000, 5000));
            }
            runTick(TestGrid.START_MILLIS);
        }

        assertThat(findQueries("gold")
                        .findExplanation("gold", TestGrid.ORDER_ID)
                        .order()
                        .filledWh())
                .isEqualTo(1000);
    }

    private void runTick(long marketMillis) {
        monotonicMillis += MarketShard.TICK_MILLIS;
        for (MarketShard shard : shards) {
            shard.advanceClock(NEW_TERM, marketMillis, monotonicMillis);
            shard.tick();
        }
        for (Object value : output.drainOutputs()) {
            if (value instanceof RecordingOutput.Message message) {
                shards.forEach(shard -> shard.deliver(List.of(message.toMarketMessage())));
            } else if (value instanceof RecordedEvent event) {
                events.add(event);
            }
        }
    }

    private ShardQueries findQueries(String deviceId) {
        return shards.stream()
                .map(MarketShard::getQueries)
                .filter(queries -> queries.findDevice(deviceId) != null)
                .findFirst()
                .orElseThrow();
    }
}
