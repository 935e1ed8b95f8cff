package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.simulation.RandomWorkload.ROOT_ID;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Invariant;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.DeviceDetail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The checker waives only the progress that it can show to be impossible. Each market has a shard of its own. */
class ProgressCheckerTest {
    private static final long BUY_END_MILLIS = toSlotMillis(1) + 6 * TestGrid.MINUTE_MILLIS;
    private static final TestOrder SELL = sell(100).withLimitPrice(3000);

    private final TestGrid grid = createGrid();

    @Test
    void pendingDeratingIsNeverWaived() {
        grid.place("north-1", buy(2500));
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("north-1");
        grid.setLimits("north", 3000, 3000);

        assertThatThrownBy(new ProgressChecker(grid)::awaitProgress)
                .hasMessageStartingWith(Invariant.CHANGES_BECOME_EFFECTIVE + ": 'north'");
    }

    /** The buy's mean price is 5,500, but a sale in its slot gets no more than its cheapest Wh cost. */
    @Test
    void sellMayWaitAboveTheCheapestPartOfADeliveredBuy() {
        publishTranches(1000, 10_000);
        placeBuy();
        advancePastBuy();
        grid.submit("north-1", Action.PLACE, "sell", SELL, Command.NO_QUOTE);

        new ProgressChecker(grid).awaitProgress();

        assertThat(grid.sumEnergyWh("north-1")).isEqualTo(1000);
    }

    /** The superseded publication gives the same amount as each of the two curves. */
    @ParameterizedTest
    @CsvSource({"3000, 8000", "5500, 5500"})
    void sellMustNotWaitAtTheCheapestPartOfADeliveredBuy(int lowPrice, int highPrice) {
        publishTranches(1000, 10_000);
        publishTranches(lowPrice, highPrice);
        placeBuy();
        assertThat(grid.getLastEvent("north-1").sumAmounts()).isEqualTo(1000L * 5500);

        assertQueuedSellIsReported();
    }

    @Test
    void sellMustNotWaitForABuyThatWasCancelledBeforeItsStart() {
        publishTranches(1000, 10_000);
        placeBuy();
        grid.cancel("north-1");
        grid.runTicks(60);

        assertQueuedSellIsReported();
    }

    /** These seeds have failed with the mean price of a delivered fill. A change of the rules can shift their trades. */
    @ParameterizedTest
    @ValueSource(longs = {4162, 6591})
    void headroomIsUsed(long seed) {
        new FaultSimulation(seed).runSteps();
    }

    /** The engine fills such a sell, so the checker is given a queued one, as after an engine's fault. */
    private void assertQueuedSellIsReported() {
        advancePastBuy();
        DeviceDetail.Order order = new DeviceDetail.Order("sell", SELL.toTerms(), OrderStatus.QUEUED, 0, List.of());

        assertThat(new ProgressChecker(grid).mayWait(grid.getDevice("north-1"), order, 0))
                .isFalse();
        assertThat(grid.submit("north-1", Action.PLACE, "sell", SELL, Command.NO_QUOTE)
                        .status())
                .isEqualTo(OrderStatus.FILLED);
    }

    private void publishTranches(int lowPrice, int highPrice) {
        grid.publishSupply(
                ROOT_ID,
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(lowPrice, 4000),
                new Tranche(highPrice, 400_000));
        grid.runPriceRounds();
    }

    /** The partition outlasts the buy's claim to a rebate. */
    private void placeBuy() {
        grid.getNetwork().isolateMarket("north-1");
        grid.place("north-1", buy(1000).withWindow(toSlotMillis(1), BUY_END_MILLIS));
        grid.runTicks(61);
        grid.getNetwork().clearFaults();
        grid.runTicks(60);
    }

    /** The sell's limit price then accepts the energy price. */
    private void advancePastBuy() {
        grid.setPrice(ROOT_ID, 1, 10_000);
        grid.advanceThroughGates(1);
        grid.advanceTo(BUY_END_MILLIS);
    }

    private static TestGrid createGrid() {
        GridBuilder builder = new GridBuilder().addNode(ROOT_ID, null, 400_000);
        for (String id : List.of("north", "south")) {
            builder.addNode(id, ROOT_ID, 100_000);
            List.of(id + "-1", id + "-2")
                    .forEach(feederId -> builder.addNode(feederId, id, 50_000).addDevices(feederId, feederId));
        }
        return builder.assignShards(7).build();
    }
}
