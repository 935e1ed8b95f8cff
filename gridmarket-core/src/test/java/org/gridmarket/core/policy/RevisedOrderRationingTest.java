package org.gridmarket.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;

/** An amendment or a cancel leaves no order more than it could have booked. */
class RevisedOrderRationingTest {
    private static final TestOrder ORDER = buy(6000).withPower(7000).withSlots(4, 11);

    private static TestGrid createScarceFeeder() {
        TestGrid grid = new GridBuilder()
                .useDefaultPolicy()
                .addNode("feeder", null, 10_000)
                .build();
        for (int index = 0; index < 12; index++) {
            grid.enrolDevice(new Device("ev-" + index, "home-" + index, "feeder", DeviceKind.EV, 7000, 0));
        }
        grid.advanceThroughGates(2);
        return grid;
    }

    @Test
    void lowerEnergyLowersTheAdvanceShare() {
        long expectedWh = createScarceFeeder().place("ev-0", ORDER).filledWh();
        TestGrid grid = createScarceFeeder();
        grid.place("ev-0", ORDER.withEnergy(12_000));

        assertThat(grid.amend("ev-0", ORDER).filledWh()).isEqualTo(expectedWh).isLessThan(6000);
        assertThat(grid.amend("ev-0", ORDER).changes()).isEmpty();
        grid.finishAudit();
    }

    @Test
    void lowerLevelKeepsOnlyItsOwnAdvanceShare() {
        long expectedWh = createScarceFeeder().place("ev-0", ORDER).filledWh();
        TestGrid grid = createScarceFeeder();
        grid.place("ev-0", ORDER.withLevel(ServiceLevel.GOLD));

        assertThat(grid.amend("ev-0", ORDER).filledWh()).isEqualTo(expectedWh).isLessThan(6000);
        grid.finishAudit();
    }

    /** Unserved gold of other homes makes this home's share at gold lower than at silver. */
    @Test
    void higherLevelReleasesNothing() {
        TestGrid grid = createScarceFeeder();
        for (int index = 1; index < 12; index++) {
            grid.place("ev-" + index, buy(3500).withPower(7000).withSlots(2, 2).withLevel(ServiceLevel.GOLD));
        }
        grid.advanceThroughGates(4);
        TestOrder order = ORDER.withSlots(6, 13);
        long expectedWh = grid.place("ev-0", order).filledWh();

        assertThat(grid.amend("ev-0", order.withLevel(ServiceLevel.GOLD)).filledWh())
                .isEqualTo(expectedWh)
                .isPositive();
    }

    @Test
    void cancelledSaleLeavesTheHoldbackOfAnAncestor() {
        assertHoldbackRemainsAfterACancel("b");
    }

    @Test
    @ExpectedFailure("a feeder does not know the holdback of the fills on its siblings")
    void cancelledSaleLeavesTheHoldbackOfBuyersOnAnotherFeeder() {
        assertHoldbackRemainsAfterACancel("c");
    }

    private static void assertHoldbackRemainsAfterACancel(String buyerId) {
        TestGrid grid = GridBuilder.describeTree(400_000, 10_000, 100_000)
                .set(Parameter.HOLDBACK_PERMILLE, 150)
                .build();
        grid.place("a", sell(2250).withSlots(10, 10).withLevel(ServiceLevel.BRONZE));
        grid.place(buyerId, buy(5000).withSlots(10, 10).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();

        grid.cancel("a");
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("substation", 10)).isLessThanOrEqualTo(5500);
    }

    @Test
    void cancelledSaleLeavesTheHoldbackToLaterOrders() {
        TestGrid grid = GridBuilder.describeFeeder(10_000)
                .set(Parameter.HOLDBACK_PERMILLE, 150)
                .build();
        grid.place("a", sell(2250).withSlots(10, 10).withLevel(ServiceLevel.BRONZE));
        grid.place("b", buy(5000).withSlots(10, 10).withLevel(ServiceLevel.BRONZE));

        assertThat(grid.cancel("a").pendingReleaseWh()).isEqualTo(2250);
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("feeder", 10)).isEqualTo(5500);

        grid.advanceThroughGates(11);
        assertThat(grid.sumEnergyWh("a")).isZero();
        grid.finishAudit();
    }
}
