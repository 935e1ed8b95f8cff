package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Orders whose fills or releases arrive in several steps. */
class DelayedTradeTest {
    /** While its allowances are in flight, the order takes the cheapest of the slots that the feeder holds. */
    @ParameterizedTest
    @CsvSource({"1,0", "1,1", "1,2", "1,3", "1,4", "1,6", "4,0", "4,1", "4,2", "4,3", "4,4", "4,6", "4,8"})
    void firstOrderOfANewFeederPaysNoDearTranche(int shardCount, int tickCount) {
        TestGrid grid = GridBuilder.describeTree(400_000, 400_000, 100_000)
                .useDefaultPolicy()
                .assignShards(shardCount)
                .build();
        grid.publishSupply(
                "gsp", toSlotMillis(0), toSlotMillis(4), new Tranche(13_600, 150_000), new Tranche(30_000, 400_000));
        grid.publishSupply(
                "gsp", toSlotMillis(4), toSlotMillis(8), new Tranche(6000, 150_000), new Tranche(30_000, 400_000));
        grid.runPriceRounds();
        NetworkNode node = new NetworkNode("new", "substation", NodeKind.FEEDER, 50_000, 50_000);
        grid.addMarket(new Operation.AddMarket(node, List.of("gsp", "substation"), List.of()), 0);
        grid.apply(new Operation.AddChild("substation", "new"));
        grid.apply(new Operation.OpenMarket("new"));
        grid.runTicks(tickCount);
        grid.enrolDevice(TestGrid.createDevice("e", "new"));

        boolean holdsCheapSlots =
                grid.getMarket("new").slots().get(4).importFlow().allowanceWatts() > 0;

        grid.place("e", buy(10_000).withSlots(0, 7).withPower(7000));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("e")).isEqualTo(10_000);
        assertThat(grid.listEvents("e").stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum())
                .isLessThanOrEqualTo(10_000L * (holdsCheapSlots ? 6000 : 13_600));
    }

    @Test
    void amendmentThatMovesTheWindowFillsOnceItsReleaseHasExecuted() {
        TestGrid grid = GridBuilder.describeTree(400_000, 400_000, 20_000)
                .useDefaultPolicy()
                .build();
        String[] deviceIds =
                IntStream.range(0, 30).mapToObj(index -> "ev-" + index).toArray(String[]::new);
        for (String deviceId : deviceIds) {
            grid.enrolDevice(new Device(deviceId, deviceId, "left", DeviceKind.EV, 7000, 0));
        }
        grid.publishSupply(
                "gsp", toSlotMillis(0), toSlotMillis(8), new Tranche(10_000, 150_000), new Tranche(30_000, 400_000));
        grid.runPriceRounds();
        grid.place("ev-0", buy(3000).withSlots(4, 4).withPower(7000).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();
        grid.publishSupply(
                "gsp", toSlotMillis(0), toSlotMillis(8), new Tranche(10_100, 50_000), new Tranche(30_000, 400_000));
        grid.runTicks(1);

        grid.amend("ev-0", buy(3000).withSlots(6, 6).withPower(7000).withLevel(ServiceLevel.GOLD));
        grid.runTicks(20);

        assertThat(grid.getDevice("ev-0").orders().get(0).schedule())
                .isNotEmpty()
                .allMatch(fill -> fill.startMillis() == toSlotMillis(6));
    }

    @Test
    void consecutiveFillsOfOneOrderLeaveTheRatingToItsSibling() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        grid.enrolDevice(new Device("ev", "home", "feeder", DeviceKind.EV, 7000, 0, 3000));
        grid.place("ev", buy(300).withPower(3000));
        grid.amend("ev", buy(600).withPower(3000));
        grid.amend("ev", buy(900).withPower(3000));

        RecordedEvent decision =
                grid.submit("ev", Action.PLACE, "second", buy(1500).withPower(3000), Command.NO_QUOTE);

        assertThat(decision.filledWh()).isEqualTo(1500);
    }
}
