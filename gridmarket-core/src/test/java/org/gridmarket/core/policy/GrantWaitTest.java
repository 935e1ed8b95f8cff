package org.gridmarket.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.Set;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An order on an idle network waits for the cheap headroom that sibling feeders hold and have not sold. */
class GrantWaitTest {
    private static final int LOW_PRICE = 2000;
    private static final TestOrder ORDER = buy(22_000).withPower(22_000).withSlots(0, 17);

    private static TestGrid createGrid(int shardCount, int firstCheapSlot) {
        return createGrid(shardCount, firstCheapSlot, 20);
    }

    private static TestGrid createGrid(int shardCount, int firstCheapSlot, int feederCount) {
        GridBuilder builder = new GridBuilder()
                .useDefaultPolicy()
                .set(Parameter.HORIZON_HOURS, 10)
                .addNode("gsp", null, 5_000_000)
                .addNode("substation", "gsp", 100_000);
        for (int index = 0; index < feederCount; index++) {
            builder.addNode("feeder-" + index, "substation", 100_000);
        }
        TestGrid grid = builder.assignShards(shardCount).build();
        grid.enrolDevice(new Device("ev", "home", "feeder-0", DeviceKind.EV, 22_000, 0));
        grid.setPrice("gsp", firstCheapSlot, LOW_PRICE);
        grid.setPrice("gsp", firstCheapSlot + 1, LOW_PRICE);
        grid.runPriceRounds();
        return grid;
    }

    private static void assertFilledAtLowPrice(TestGrid grid, String deviceId) {
        assertThat(grid.sumEnergyWh(deviceId)).isEqualTo(22_000);
        assertThat(grid.listEvents(deviceId).stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum())
                .isEqualTo(22_000L * LOW_PRICE);
        assertThat(grid.listEvents(deviceId)).hasSizeLessThan(8);
        grid.finishAudit();
    }

    @ParameterizedTest
    @CsvSource({"GOLD, 1, 10", "SILVER, 1, 10", "BRONZE, 1, 10", "GOLD, 3, 10", "BRONZE, 3, 10", "BRONZE, 1, 1"})
    void orderGetsTheCheapSlotsAfterAGrant(ServiceLevel level, int shardCount, int firstCheapSlot) {
        TestGrid grid = createGrid(shardCount, firstCheapSlot);

        grid.place("ev", ORDER.withLevel(level));
        grid.runTicks(40);

        assertFilledAtLowPrice(grid, "ev");
    }

    /** The feeder's own allowance, of 2.5 or 1 kW, is too little for the order in its whole window. */
    @ParameterizedTest
    @CsvSource({"GOLD, 1, 40", "SILVER, 1, 40", "BRONZE, 1, 40", "GOLD, 3, 100", "BRONZE, 3, 40", "BRONZE, 3, 100"})
    void orderWithAVerySmallAllowanceGetsTheCheapSlots(ServiceLevel level, int shardCount, int feederCount) {
        TestGrid grid = createGrid(shardCount, 10, feederCount);

        grid.place("ev", ORDER.withLevel(level));
        grid.runTicks(40);

        assertFilledAtLowPrice(grid, "ev");
    }

    /** The feeder's own 5 kW give 25 kWh in the window. */
    @ParameterizedTest
    @EnumSource(ServiceLevel.class)
    void orderUsesItsOwnAllowanceWhileSilentSiblingsKeepTheirs(ServiceLevel level) {
        TestGrid grid = createGrid(22, 9);
        Set<String> reachableIds = Set.of("gsp", "substation", "feeder-0");
        grid.getNetwork()
                .setPolicy(message -> reachableIds.containsAll(List.of(message.senderId(), message.recipientId()))
                        ? List.of(0)
                        : List.of());
        grid.runPriceRounds();

        grid.place("ev", ORDER.withSlots(1, 10).withLevel(level));
        grid.advanceThroughGates(11);

        assertThat(grid.sumEnergyWh("ev")).isEqualTo(22_000);
    }

    /** The siblings fall silent just after the command, so the grants on which the order counts never come. */
    @Test
    void orderBooksItsOwnAllowanceWhenTheWaitForGrantsTimesOut() {
        TestGrid grid = createGrid(42, 10, 40);
        grid.place("ev", ORDER.withLevel(ServiceLevel.GOLD));
        long firstWh = grid.sumEnergyWh("ev");
        Set<String> reachableIds = Set.of("gsp", "substation", "feeder-0");
        grid.getNetwork()
                .setPolicy(message -> reachableIds.containsAll(List.of(message.senderId(), message.recipientId()))
                        ? List.of(0)
                        : List.of());
        grid.runTicks(20);

        assertThat(firstWh).isLessThan(5000);
        assertThat(grid.sumEnergyWh("ev")).isGreaterThan(15_000);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "1, 2", "1, 3", "1, 4", "3, 1", "3, 2", "3, 3", "3, 4", "3, 5", "3, 6"})
    void firstOrderOfANewFeederGetsTheCheapSlots(int shardCount, int tickCount) {
        TestGrid grid = createGrid(shardCount, 10);
        NetworkNode node = new NetworkNode("new", "substation", NodeKind.FEEDER, 100_000, 100_000);
        grid.addMarket(new Operation.AddMarket(node, List.of("gsp", "substation"), List.of()), 0);
        grid.enrolDevice(new Device("first", "new-home", "new", DeviceKind.EV, 22_000, 0));
        grid.apply(new Operation.AddChild("substation", "new"));
        grid.apply(new Operation.OpenMarket("new"));
        grid.runTicks(tickCount);

        grid.place("first", ORDER);
        grid.runTicks(80);

        assertFilledAtLowPrice(grid, "first");
    }
}
