package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.config.Rules;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.policy.FairSharePolicy;
import org.gridmarket.core.pricing.QuoteHistory;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.time.TickPace;
import org.junit.jupiter.api.Test;

class CrossingTest {
    private static final long START_MILLIS =
            Instant.parse("2027-01-12T18:00:00Z").toEpochMilli();
    private static final int ENERGY_PRICE = -3890;

    @Test
    void sellKeepsItsLimitPriceWhileOnlyTheImportRowIsOpen() {
        List<String> filledDeviceIds = new ArrayList<>();
        ShardClock clock = new ShardClock();
        clock.advance(1, START_MILLIS, 0);
        clock.issueQuoteVersion();
        AllowanceState allowanceState = new AllowanceState(
                new NetworkNode("feeder", null, NodeKind.FEEDER, 1, 1), 0, new Horizon(new Rules(), clock));
        allowanceState.getCapacity().recompute(row -> {}, row -> {});
        ScratchBuffers scratch = new ScratchBuffers(clock, event -> {
            if (event.getChangeCount() > 0) {
                filledDeviceIds.add(event.getDeviceId());
            }
            return 0;
        });
        Feeder feeder = new Feeder(
                List.of("feeder"),
                allowanceState,
                new QuoteHistory(allowanceState),
                scratch,
                new TickPace(),
                FairSharePolicy::new);
        placeOrder(feeder, "buyer", Side.BUY, OrderTerms.NO_LIMIT_PRICE);
        placeOrder(feeder, "limited-seller", Side.SELL, -28);

        allowanceState.setEnergyPrices(0, ENERGY_PRICE, ENERGY_PRICE, AllowanceState.PriceListener.NONE);
        for (Direction direction : List.of(Direction.IMPORT, Direction.EXPORT)) {
            allowanceState.setSupply(Horizon.toRow(0, direction), 0);
            feeder.invalidate(Horizon.toRow(0, direction));
            feeder.allocate();
            assertThat(filledDeviceIds).isEmpty();
        }

        placeOrder(feeder, "seller", Side.SELL, ENERGY_PRICE);
        feeder.allocate();
        assertThat(filledDeviceIds).containsExactly("seller", "buyer");
    }

    /** The tranche edge is at a net import of 0. The crossing sells 501 Wh and buys 500 Wh, which lowers that from 1 Wh to 0. */
    @Test
    void priceFollowsTheRoundingOfACrossing() {
        TestGrid grid = new GridBuilder()
                .addNode("feeder", null, 30_000, 10_000)
                .addDevices("feeder", "a", "b", "c")
                .addSetup(new Operation.SetMargin("feeder", 10_000))
                .addSetup(new Operation.SetBaseLoad("feeder", List.of(new BaseLoad(TestGrid.toSlotMillis(1), 10_000))))
                .build();
        grid.publishSupply(
                "feeder",
                TestGrid.toSlotMillis(1),
                TestGrid.toSlotMillis(2),
                new Tranche(1000, 10_000),
                new Tranche(30_000, 100_000));
        grid.runPriceRounds();
        grid.place("a", TestOrder.buy(501));
        grid.place("b", TestOrder.sell(500).withPower(1001));
        grid.setLimits("feeder", 20_001, 0);
        grid.runPriceRounds();
        grid.amend("a", TestOrder.buy(2000).withPower(2003));
        grid.amend("b", TestOrder.sell(1001));
        grid.runPriceRounds();
        assertThat(List.of(grid.sumEnergyWh("a"), -grid.sumEnergyWh("b"))).containsOnly(1001L);
        grid.setLimits("feeder", 20_001, 10_000);

        assertThat(grid.place("c", TestOrder.sell(1).withLimitPrice(20_000)).filledWh())
                .isZero();
    }

    private static void placeOrder(Feeder feeder, String deviceId, Side side, int limitPrice) {
        feeder.getEnrolment()
                .enrol(List.of(new Device(deviceId, deviceId, "feeder", DeviceKind.BATTERY, 7000, 7000)), false);
        OrderTerms terms =
                new OrderTerms(side, 1000, START_MILLIS, START_MILLIS + 1_800_000, 7000, ServiceLevel.GOLD, limitPrice);
        feeder.decide(
                feeder.getDevices().getDeviceCount() - 1,
                new Command(deviceId, 1, Action.PLACE, "order", terms, Command.NO_QUOTE));
    }
}
