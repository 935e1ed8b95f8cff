package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fixed-power fills on feeders of one shard offset each other, and the limits above them allow no turn. The root is on another shard. */
class JointReductionTest {
    private static final List<String> FEEDER_IDS = List.of("north-1", "north-2", "south-1", "south-2");

    @Test
    void allCancelledFillsAreReleasedBelowAnyLimits() {
        for (int seed = 1; seed <= Integer.getInteger("seedCount", 60); seed++) {
            Random random = new Random(seed);
            TestGrid grid = createGrid();
            grid.publishSupply(
                    "gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(5000, 4000), new Tranche(20_000, 400_000));
            List<String> deviceIds = new ArrayList<>();
            int netWatts = 0;
            for (int count = 1 + random.nextInt(6); count >= 0; count--) {
                int watts = count == 0
                        ? 100 * random.nextInt(-5, 6) + 50 - netWatts
                        : random.nextInt(2, 8) * (random.nextBoolean() ? 1000 : -1000);
                netWatts += watts;
                deviceIds.add(placeFixedPower(grid, FEEDER_IDS.get(random.nextInt(FEEDER_IDS.size())), watts));
            }
            for (String nodeId : grid.listMarketIds()) {
                long flowWatts = grid.getFlowWatts(nodeId, 1);
                grid.setLimits(
                        nodeId,
                        Math.max(0, flowWatts) + 700L * random.nextInt(3),
                        Math.max(0, -flowWatts) + 700L * random.nextInt(3));
            }
            grid.runPriceRounds();

            for (String deviceId : deviceIds) {
                grid.cancel(deviceId);
                grid.runTicks(random.nextInt(8));
            }
            grid.runTicks(120);

            assertThat(deviceIds).as("seed %d", seed).map(grid::sumEnergyWh).containsOnly(0L);
            grid.advanceThroughGates(3);
            assertThat(grid.listSupplyViolations()).as("seed %d", seed).isEmpty();
            grid.finishAudit();
        }
    }

    /** Each release alone would leave the cheap tranche of its feeder's slice. */
    @Test
    void offsetReleasesCostNothingNearATrancheEdge() {
        TestGrid grid = createGrid();
        List<String> deviceIds =
                List.of(placeFixedPower(grid, "north-1", -7000), placeFixedPower(grid, "south-1", 7000));
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(TestGrid.ENERGY_PRICE, 2000),
                new Tranche(90_000, 400_000));
        setLimitsBothWays(grid, "primary", 1000);

        deviceIds.forEach(grid::cancel);
        grid.runTicks(60);

        for (String deviceId : deviceIds) {
            assertThat(grid.listEvents(deviceId).stream()
                            .mapToLong(RecordedEvent::sumAmounts)
                            .sum())
                    .isZero();
        }
        grid.advanceThroughGates(3);
        assertThat(grid.listSupplyViolations()).isEmpty();
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void cancelledFillThatALiveOrderReliesOnStaysFirm(int sign) {
        TestGrid grid = createGrid();
        List<String> deviceIds = List.of(
                placeFixedPower(grid, "north-1", sign * 7000),
                placeFixedPower(grid, "north-1", sign * 5000),
                placeFixedPower(grid, "north-2", sign * -5000),
                placeFixedPower(grid, "north-2", sign * -7000));
        setLimitsBothWays(grid, "north", 1000);

        deviceIds.subList(0, 3).forEach(grid::cancel);
        grid.runTicks(60);

        assertThat(deviceIds).map(id -> sign * grid.sumEnergyWh(id)).containsExactly(3500L, 0L, 0L, -3500L);
        grid.finishAudit();
    }

    /** The two releases would keep the flow of "primary", but "north" needs the sell for its live buy. */
    @Test
    void limitBetweenTheFeedersKeepsBothFillsFirm() {
        TestGrid grid = createGrid();
        List<String> deviceIds =
                List.of(placeFixedPower(grid, "north-1", -5000), placeFixedPower(grid, "south-1", 5000));
        placeFixedPower(grid, "north-2", 3000);
        placeFixedPower(grid, "south-2", -3000);
        setLimitsBothWays(grid, "north", 2000);
        setLimitsBothWays(grid, "primary", 1000);

        deviceIds.forEach(grid::cancel);
        grid.runTicks(60);

        assertThat(deviceIds).map(grid::sumEnergyWh).containsExactly(-2500L, 2500L);
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"north-1", "south-1", "south"})
    void deratingTakesEffectBelowConfirmedLimitsOfZero(String deratedId) {
        TestGrid grid = createGrid();
        List<String> deviceIds =
                List.of(placeFixedPower(grid, "north-1", -5000), placeFixedPower(grid, "south-1", 5000));
        setLimitsBothWays(grid, "primary", 0);

        setLimitsBothWays(grid, deratedId, 3000);
        grid.runTicks(60);

        assertThat(grid.getChangeStatus(deratedId).isPending()).isFalse();
        assertThat(deviceIds).map(grid::sumEnergyWh).containsOnly(0L);
        grid.finishAudit();
    }

    @Test
    @ExpectedFailure("two shards cannot release atomically, and either release alone would exceed a limit")
    void cancelledFillsOnTwoShardsAreReleasedWithoutAMove() {
        TestGrid grid = createGrid();

        assertThat(cancelOffsetFillsOnTwoShards(grid)).map(grid::sumEnergyWh).containsOnly(0L);
    }

    @Test
    void moveToOneShardEndsTheWait() {
        TestGrid grid = createGrid();
        List<String> deviceIds = cancelOffsetFillsOnTwoShards(grid);
        assertThat(deviceIds).map(grid::sumEnergyWh).containsExactly(-2500L, 2500L);

        grid.moveMarket("north-2", grid.getShard("north"));
        grid.runPriceRounds();

        assertThat(deviceIds).map(grid::sumEnergyWh).containsOnly(0L);
        grid.finishAudit();
    }

    /** The live sell of "north-1" needs the cancelled buy, and the cancelled sell cannot make up for it. */
    @Test
    @ExpectedFailure("a parent sees that its children wait, but not the minimum powers of their releases")
    void cancelsThatCannotExecuteTogetherCauseNoMove() {
        TestGrid grid = createGrid();
        grid.moveMarket("north-2", grid.getShard("gsp"));
        List<String> deviceIds =
                List.of(placeFixedPower(grid, "north-1", -3000), placeFixedPower(grid, "north-2", 7000));
        placeFixedPower(grid, "north-1", -4000);
        setLimitsBothWays(grid, "north", 1000);
        deviceIds.forEach(grid::cancel);

        grid.runTicks(120);

        assertThat(deviceIds).map(grid::sumEnergyWh).containsExactly(-1500L, 3500L);
        assertThat(grid.getShard("north-2")).as("shard of north-2").isSameAs(grid.getShard("gsp"));
    }

    private static List<String> cancelOffsetFillsOnTwoShards(TestGrid grid) {
        grid.moveMarket("north-2", grid.getShard("gsp"));
        List<String> deviceIds =
                List.of(placeFixedPower(grid, "north-1", -5000), placeFixedPower(grid, "north-2", 5000));
        setLimitsBothWays(grid, "north", 1000);
        deviceIds.forEach(grid::cancel);
        grid.runTicks(60);
        return deviceIds;
    }

    private static TestGrid createGrid() {
        GridBuilder builder = new GridBuilder().addNode("gsp", null, 400_000).addNode("primary", "gsp", 400_000);
        for (String id : List.of("north", "south")) {
            builder.addNode(id, "primary", 200_000)
                    .addNode(id + "-1", id, 100_000)
                    .addNode(id + "-2", id, 100_000);
        }
        return builder.assignShard("gsp", 1).build();
    }

    private static String placeFixedPower(TestGrid grid, String feederId, int importWatts) {
        String deviceId = "device-" + grid.listDeviceIds().size();
        int watts = Math.abs(importWatts);
        grid.enrolDevice(new Device(deviceId, deviceId, feederId, DeviceKind.BATTERY, watts, watts, watts));
        grid.place(
                deviceId,
                TestOrder.of(importWatts > 0 ? Side.BUY : Side.SELL, watts / 2).withPower(watts));
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh(deviceId)).isEqualTo(importWatts / 2);
        return deviceId;
    }

    private static void setLimitsBothWays(TestGrid grid, String nodeId, long watts) {
        grid.setLimits(nodeId, watts, watts);
        grid.runPriceRounds();
    }
}
