package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.config.MemoryPressure;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BookMemoryTest {
    private static final int SLOT_COUNT = 10;
    private static final int LOW_POWER_SLOT_COUNT = 40;
    private static final long LOW_POWER_LIMIT_WATTS = 20_000;

    @Test
    void estimateIncludesTheFillsOfQueuedOrders() {
        String[] deviceIds =
                IntStream.range(0, 500).mapToObj(index -> "device-" + index).toArray(String[]::new);
        TestGrid grid = GridBuilder.describeFeeder(1_000_000)
                .addDevices("feeder", deviceIds)
                .build();
        grid.setChecksEnabled(false);
        grid.apply(new Operation.SetMargin("feeder", 1_000_000));
        grid.runTicks(4);
        long emptyBytes = grid.getQueries("feeder").estimateMemoryBytes();
        for (String deviceId : deviceIds) {
            grid.place(deviceId, buy(SLOT_COUNT * 50).withPower(100).withSlots(1, SLOT_COUNT));
        }
        long queuedBytes = grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes;

        grid.apply(new Operation.SetMargin("feeder", 0));
        grid.advanceTo(TestGrid.toSlotMillis(1));
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("feeder", SLOT_COUNT)).isEqualTo(100L * deviceIds.length);
        assertThat(queuedBytes)
                .isCloseTo(grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes, withinPercentage(25));
    }

    /**
     * Frees headroom in steps far below the orders' power, and checks that the estimate stays near or below a threshold.
     *
     * @param memoryLimitPercent the threshold, relative to the estimate of the queued orders
     * @param pressure what the node reports from the threshold on
     */
    private static TestGrid fillAtLowPowerWithinEstimate(int memoryLimitPercent, MemoryPressure pressure) {
        long fillWatts = 100;
        String[] deviceIds =
                IntStream.range(0, 200).mapToObj(index -> "device-" + index).toArray(String[]::new);
        TestGrid grid = GridBuilder.describeFeeder(LOW_POWER_LIMIT_WATTS)
                .set(Parameter.HORIZON_HOURS, 24)
                .setSuppliedHours(24)
                .addDevices("feeder", deviceIds)
                .build();
        grid.setChecksEnabled(false);
        grid.apply(new Operation.SetMargin("feeder", LOW_POWER_LIMIT_WATTS));
        grid.runTicks(4);
        long emptyBytes = grid.getQueries("feeder").estimateMemoryBytes();
        for (String deviceId : deviceIds) {
            grid.place(
                    deviceId,
                    buy(LOW_POWER_SLOT_COUNT * fillWatts / 2)
                            .withPower(LOW_POWER_SLOT_COUNT * fillWatts)
                            .withSlots(1, LOW_POWER_SLOT_COUNT));
        }
        long queuedBytes = grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes;

        long usedBytes = queuedBytes;
        long limitBytes = queuedBytes * memoryLimitPercent / 100;
        // Each step frees fillWatts, which one order takes in all its slots.
        for (long marginWatts = LOW_POWER_LIMIT_WATTS - fillWatts; marginWatts >= 0; marginWatts -= fillWatts) {
            grid.getShards()
                    .get(0)
                    .getEngine()
                    .setMemoryPressure(usedBytes >= limitBytes ? pressure : MemoryPressure.NONE);
            grid.apply(new Operation.SetMargin("feeder", marginWatts));
            grid.runPriceRounds();
            usedBytes = grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes;
            assertThat(Math.max(queuedBytes, Math.min(usedBytes, limitBytes)))
                    .isCloseTo(usedBytes, withinPercentage(25));
            assertThat(usedBytes).isLessThan(limitBytes * 5 / 4);
        }
        return grid;
    }

    /** A node reports high pressure at 80% of its limit, and refuses all new orders a quarter above that. */
    @ParameterizedTest
    @CsvSource({"100", "110", "150"})
    void lowPowerFillsOfAcceptedOrdersNeverFillTheMemory(int memoryLimitPercent) {
        TestGrid grid = fillAtLowPowerWithinEstimate(memoryLimitPercent, MemoryPressure.HIGH);

        grid.getShards().get(0).getEngine().setMemoryPressure(MemoryPressure.HIGH);
        grid.advanceTo(TestGrid.toSlotMillis(1));

        assertThat(grid.getFlowWatts("feeder", 1)).isEqualTo(LOW_POWER_LIMIT_WATTS);
    }

    @ParameterizedTest
    @CsvSource({"100, NONE", "100, CRITICAL", "110, NONE", "110, CRITICAL"})
    void lowPowerFillsStayWithinTheEstimateWhileMemoryIsFull(int memoryLimitPercent, MemoryPressure laterPressure) {
        int slotCount = LOW_POWER_SLOT_COUNT;
        TestGrid grid = fillAtLowPowerWithinEstimate(memoryLimitPercent, MemoryPressure.CRITICAL);

        grid.getShards().get(0).getEngine().setMemoryPressure(laterPressure);
        int lastSlot = laterPressure == MemoryPressure.NONE ? 1 : slotCount;
        for (int slot = 1; slot <= slotCount; slot++) {
            if (slot <= lastSlot) {
                grid.advanceTo(TestGrid.toSlotMillis(slot));
            }
            assertThat(grid.getFlowWatts("feeder", slot)).as("slot %d", slot).isEqualTo(LOW_POWER_LIMIT_WATTS);
        }
    }

    @Test
    void estimateFallsAfterDevicesAreRemoved() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        long emptyBytes = grid.getQueries("feeder").estimateMemoryBytes();
        List<String> ids =
                IntStream.range(0, 2000).mapToObj(index -> "device-" + index).toList();
        grid.apply(new Operation.EnrolDevices(
                "feeder",
                ids.stream()
                        .map(id -> new Device(id, id, "feeder", DeviceKind.BATTERY, 5000, 5000, 0))
                        .toList()));
        long deviceBytes = grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes;

        grid.apply(new Operation.RemoveDevices("feeder", ids));
        grid.advanceTo(TestGrid.toSlotMillis(3));

        // An id, two sequences and a history position must stay.
        assertThat(grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes).isLessThan(deviceBytes / 3);
    }

    @Test
    void enrolledDevicesCountBeforeTheNextMeasurement() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        long oldBytes = grid.getQueries("feeder").getAdmittedBytes();

        grid.enrolDevice(TestGrid.createDevice("new", "feeder"));

        assertThat(grid.getQueries("feeder").getAdmittedBytes() - oldBytes).isEqualTo(MemoryModel.TRADING_DEVICE_BYTES);
    }

    @Test
    void admissionCountsSupplyBeyondTheHorizon() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        List<SlotSupply> slots = IntStream.range(30 * 48, 90 * 48)
                .mapToObj(slot -> new SlotSupply(TestGrid.toSlotMillis(slot), List.of(new Tranche(slot, slot))))
                .toList();
        Operation supply = new Operation.PublishSupply("feeder", slots);
        long admittedBytes = grid.getQueries("feeder").estimateAddedBytes(supply);
        long emptyBytes = grid.getQueries("feeder").estimateMemoryBytes();

        grid.apply(supply);

        assertThat(grid.getQueries("feeder").estimateMemoryBytes())
                .as("the admitted bytes and the two steps of one issue time")
                .isEqualTo(emptyBytes + admittedBytes + 2 * 88);
        assertThat(grid.getQueries("feeder").estimateAddedBytes(supply)).isZero();
        assertThat(admittedBytes).isGreaterThanOrEqualTo((long) (Integer.BYTES + Long.BYTES) * slots.size());
    }

    @Test
    void estimateIncludesEachMarketsCopyOfTheSupplyCurves() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 40_000)
                .assignShards(4)
                .build();
        List<Tranche> tranches = IntStream.range(0, 256)
                .mapToObj(index -> new Tranche(index, 1000))
                .toList();
        long emptyBytes = grid.getQueries("left").estimateMemoryBytes();

        grid.apply(new Operation.PublishSupply(
                "gsp",
                IntStream.rangeClosed(1, SLOT_COUNT)
                        .mapToObj(slot -> new SlotSupply(TestGrid.toSlotMillis(slot), tranches))
                        .toList()));
        grid.runPriceRounds();
        long estimatedBytes = grid.getQueries("left").estimateMemoryBytes();
        grid.getShard("left").restart();

        assertThat(estimatedBytes - emptyBytes).isGreaterThan(2L * Integer.BYTES * tranches.size() * SLOT_COUNT);
        assertThat(grid.getQueries("left").estimateMemoryBytes()).isCloseTo(estimatedBytes, withinPercentage(2));
    }

    @Test
    void limitsCountAsAdmittedBeforeTheNextEstimate() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        long emptyBytes = grid.getQueries("feeder").estimateMemoryBytes();
        long oldAdmittedBytes = grid.getQueries("feeder").getAdmittedBytes();

        for (int slot = 1; slot <= 100; slot++) {
            grid.apply(new Operation.SetLimit(
                    "feeder", TestGrid.toSlotMillis(slot), TestGrid.toSlotMillis(slot + 1), slot, slot));
        }

        assertThat(grid.getQueries("feeder").getAdmittedBytes() - oldAdmittedBytes)
                .isPositive()
                .isEqualTo(grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void estimateFallsWhenLimitsAreRemovedOrEnd(boolean isRemoved) {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        grid.setChecksEnabled(false);
        long emptyBytes = grid.getQueries("feeder").estimateMemoryBytes();
        for (int index = 0; index < 200; index++) {
            long startMillis = TestGrid.toSlotMillis(1) + index * 2000L;
            grid.apply(
                    new Operation.SetLimit("feeder", startMillis, startMillis + 1000, 1000, ScheduledLimit.UNCHANGED));
        }
        long limitBytes = grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes;

        if (isRemoved) {
            grid.apply(new Operation.SetLimit(
                    "feeder", 0, TestGrid.toSlotMillis(2), ScheduledLimit.NORMAL, ScheduledLimit.NORMAL));
        } else {
            grid.advanceTo(TestGrid.toSlotMillis(3));
        }

        assertThat(grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes).isLessThan(limitBytes / 10);
    }

    @Test
    void criticalMemoryRefusesAnAmendmentThatNeedsMoreFills() {
        TestGrid grid = GridBuilder.describeFeeder(100_000)
                .addDevices("feeder", "device")
                .build();
        grid.place("device", buy(1000).withPower(2000).withSlots(1, 8));
        grid.getShards().get(0).getEngine().setMemoryPressure(MemoryPressure.CRITICAL);

        assertThat(grid.amend("device", buy(1000).withPower(250).withSlots(1, 8))
                        .refusalReason())
                .isEqualTo(RefusalReason.MEMORY_FULL);
        assertThat(grid.amend("device", buy(1000).withPower(2000).withSlots(2, 9))
                        .refusalReason())
                .isNull();
    }

    @Test
    void estimateIncludesALongForecast() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        int periodCount = 700 * 48;
        Operation forecast = new Operation.SetBaseLoad(
                "feeder",
                List.of(
                        new BaseLoad(TestGrid.toSlotMillis(0), 1),
                        new BaseLoad(TestGrid.toSlotMillis(periodCount), 1)));
        long emptyBytes = grid.getQueries("feeder").estimateMemoryBytes();
        long admittedBytes = grid.getQueries("feeder").estimateAddedBytes(forecast);

        grid.apply(forecast);
        grid.runTicks(8);

        assertThat(grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes)
                .isBetween(3L * Long.BYTES * periodCount, admittedBytes);
        assertThat(grid.getQueries("feeder").estimateAddedBytes(forecast)).isZero();
    }

    @Test
    void estimateFallsAgainWhenALargeBookExpires() {
        String[] deviceIds =
                IntStream.range(0, 100).mapToObj(index -> "device-" + index).toArray(String[]::new);
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 100_000)
                .addNode("feeder", "gsp", 100_000)
                .addDevices("feeder", deviceIds)
                .addDevices("feeder", "survivor")
                .build();
        grid.setChecksEnabled(false);
        long emptyBytes = grid.getQueries("feeder").estimateMemoryBytes();
        for (String deviceId : deviceIds) {
            for (int index = 0; index < 40; index++) {
                grid.submit(
                        deviceId,
                        Action.PLACE,
                        "order-" + index,
                        buy(1000).withSlots(1, 1).withLimitPrice(1),
                        Command.NO_QUOTE);
            }
        }
        grid.place("survivor", buy(1000).withSlots(5, 5));
        long bookBytes = grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes;

        grid.advanceTo(TestGrid.toSlotMillis(3));
        grid.runTicks(20);

        assertThat(bookBytes).isGreaterThan(4000 * 80);
        assertThat(grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes).isLessThan(bookBytes / 10);
        assertThat(grid.cancel("survivor").sumEnergyWh()).isEqualTo(-1000);
    }
}
