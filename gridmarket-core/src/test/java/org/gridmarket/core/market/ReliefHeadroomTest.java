package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sellers of relief fill first, so a sale must fit the opposite headroom without its purchase. */
class ReliefHeadroomTest {
    private static final int BID_PREMIUM = 40_000;

    /** The supply point allows 2 kW in the direction of {@code side}, and 3 kW in the other. */
    private static TestGrid createTree(Side side, int shardCount) {
        return new GridBuilder()
                .addNode("gsp", null, side == Side.BUY ? 2000 : 3000, side == Side.BUY ? 3000 : 2000)
                .addNode("substation", "gsp", 100_000)
                .addNode("left", "substation", 100_000)
                .addNode("right", "gsp", 100_000)
                .set(Parameter.MAX_RELIEF_RENT, BID_PREMIUM)
                .assignShards(shardCount)
                .build();
    }

    /** Places an order for {@code importWatts} throughout slot 1, on a new device. */
    private static void placeOrder(
            TestGrid grid, String deviceId, String feederId, int importWatts, int minWatts, int premiumPrice) {
        int watts = Math.abs(importWatts);
        grid.enrolDevice(
                new Device(deviceId, "home-" + deviceId, feederId, DeviceKind.BATTERY, watts, watts, minWatts));
        grid.place(
                deviceId,
                TestOrder.of(importWatts > 0 ? Side.BUY : Side.SELL, watts / 2)
                        .withPower(watts)
                        .withLimitPrice(ENERGY_PRICE + premiumPrice));
        grid.runPriceRounds();
    }

    @ParameterizedTest
    @CsvSource({"BUY, 1", "BUY, 4", "SELL, 1", "SELL, 4"})
    void offerAboveTheOppositeHeadroomDoesNotBlockADearerOne(Side side, int shardCount) {
        TestGrid grid = createTree(side, shardCount);
        int sign = side.getDirection().getSign();
        placeOrder(grid, "fixed", "right", sign * -7000, 7000, sign * 2000);
        placeOrder(grid, "buyer", "left", sign * 11_000, 0, sign * BID_PREMIUM);
        placeOrder(grid, "flexible", "left", sign * -4000, 0, sign * 4000);

        assertThat(grid.sumEnergyWh("buyer")).isEqualTo(sign * 3000L);
        grid.finishAudit();
    }

    /** The cut-off feeder keeps its share of the substation's export capacity. */
    @Test
    void offerThatItsSubstationCannotLockDoesNotBlockADearerOne() {
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 2000, 400_000)
                .addNode("substation", "gsp", 7000)
                .addNode("left", "substation", 100_000)
                .addNode("isolated", "substation", 100_000)
                .addNode("right", "gsp", 100_000)
                .set(Parameter.MAX_RELIEF_RENT, BID_PREMIUM)
                .assignShards(5)
                .build();
        placeOrder(grid, "holder", "right", 2000, 0, 0);
        grid.getNetwork().isolateMarket("isolated");
        placeOrder(grid, "cheap", "left", -7000, 7000, 2000);
        placeOrder(grid, "buyer", "right", 7000, 0, BID_PREMIUM);
        placeOrder(grid, "dear", "right", -7000, 7000, 4000);

        assertThat(grid.sumEnergyWh("dear")).isEqualTo(-3500);
    }

    /** The second round starts before the feeders have reported the flows of the first. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void offerWithinTheOppositeHeadroomSellsBeforeADearerOne(int shardCount) {
        TestGrid grid = createTree(Side.BUY, shardCount);
        grid.setLimits("gsp", 2000, 8000);
        placeOrder(grid, "holder", "left", 2000, 0, 0);
        placeOrder(grid, "cheap", "right", -3000, 0, 1000);
        placeOrder(grid, "fixed", "right", -5000, 5000, 2000);
        placeOrder(grid, "dear", "right", -5000, 0, 4000);
        placeOrder(grid, "buyer", "left", 8000, 0, BID_PREMIUM);

        assertThat(grid.sumEnergyWh("fixed")).isEqualTo(-2500);
        assertThat(grid.sumEnergyWh("dear")).isZero();
        grid.finishAudit();
    }

    /** Either side alone would exceed a limit, and two feeders cannot fill atomically. */
    @Test
    void tradesThatFitOnlyTogetherStayQueued() {
        TestGrid grid = createTree(Side.BUY, 4);
        placeOrder(grid, "buyer", "left", 7000, 7000, BID_PREMIUM);
        placeOrder(grid, "seller", "right", -7000, 0, 2000);

        assertThat(List.of("buyer", "seller"))
                .map(id -> grid.getLastEvent(id).queuedWh())
                .containsExactly(3500L, 3500L);
        grid.finishAudit();
    }

    @Test
    @ExpectedFailure("one side commits first also on one shard, and must fit the limits alone")
    void fixedPowersAboveBothLimitsTradeOnOneShard() {
        TestGrid grid = createTree(Side.BUY, 1);

        placeOrder(grid, "buyer", "left", 7000, 7000, BID_PREMIUM);
        placeOrder(grid, "seller", "right", -7000, 7000, 0);

        assertThat(grid.sumEnergyWh("buyer")).isEqualTo(3500);
    }
}
