package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.time.TickPace;
import org.junit.jupiter.api.Test;

/** No command interrupts a tick, so one tick must not do all the work that a change causes in thousands of markets. */
class TickWorkTest {
    private static final int FEEDER_COUNT = 6000;

    @Test
    void newPriceReachesTheChildrenInSeveralTicks() {
        TestGrid grid = describeFlatTree(FEEDER_COUNT)
                .set(Parameter.HORIZON_HOURS, 3)
                .assignShard("gsp", 1)
                .build();
        grid.setChecksEnabled(false);
        grid.runPriceRounds();
        Set<String> recipientIds = new HashSet<>();
        grid.getNetwork().setPolicy(message -> {
            if (message.senderId().equals("gsp")) {
                recipientIds.add(message.recipientId());
            }
            return List.of(0);
        });

        grid.setPrice("gsp", 1, 2 * TestGrid.ENERGY_PRICE);

        for (int tick = 0; tick < TickPace.INTERVAL_TICKS; tick++) {
            int oldCount = recipientIds.size();
            grid.runTicks(1);
            assertThat(recipientIds.size() - oldCount)
                    .as("children that get their first message in tick %d", tick)
                    .isLessThan(FEEDER_COUNT / 3);
        }
        assertThat(recipientIds).as("recipients within a second").hasSize(FEEDER_COUNT);
        // Heartbeats alone would also reach every child.
        assertThat(recipientIds)
                .allMatch(id ->
                        grid.getQuote(id).slots().stream().anyMatch(slot -> slot.price() == 2 * TestGrid.ENERGY_PRICE));
    }

    @Test
    void quietShardReportsAWholeNetworksForecastsInSeveralTicks() {
        int feederCount = 600;
        TestGrid grid =
                describeFlatTree(feederCount).set(Parameter.HORIZON_HOURS, 36).build();
        grid.setChecksEnabled(false);
        ShardContext context = grid.getShard("gsp").getEngine().getContext();
        for (int index = 0; index < feederCount; index++) {
            grid.apply(new Operation.SetBaseLoad(
                    "feeder-" + index, List.of(new BaseLoad(TestGrid.toSlotMillis(1), 1000))));
        }
        long oldVisitCount = context.feederVisitCount;

        grid.runTicks(1);

        assertThat(context.feederVisitCount - oldVisitCount).isLessThan(feederCount / 2);
        grid.runPriceRounds();
        assertThat(grid.getQueries("gsp").listMarkets())
                .noneMatch(market -> market.changeStatus().isPending());
    }

    @Test
    void changeOfParametersRescansTheBooksInSeveralTicks() {
        int feederCount = 200;
        int ordersPerFeeder = 400;
        GridBuilder builder = describeFlatTree(feederCount).set(Parameter.HORIZON_HOURS, 48);
        for (int index = 0; index < feederCount * ordersPerFeeder; index++) {
            builder.addDevices("feeder-" + index % feederCount, Integer.toString(index));
        }
        TestGrid grid = builder.build();
        grid.setChecksEnabled(false);
        OrderTerms terms = buy(1000).withLimitPrice(1).toTerms();
        for (int index = 0; index < feederCount * ordersPerFeeder; index++) {
            grid.execute(new Command(Integer.toString(index), 1, Action.PLACE, "order", terms, Command.NO_QUOTE));
        }
        grid.runTicks(100);
        ShardContext context = grid.getShard("gsp").getEngine().getContext();
        grid.apply(new Operation.Configure(grid.getQueries("gsp").getParameters()));
        long oldScanCount = context.scratch.getCurveScanCount();

        grid.runTicks(1);

        assertThat(context.scratch.getCurveScanCount() - oldScanCount).isLessThan(feederCount * 2 / 3);
        grid.runTicks(TickPace.INTERVAL_TICKS - 1);
        assertThat(context.scratch.getCurveScanCount() - oldScanCount).isGreaterThanOrEqualTo(feederCount);
    }

    @Test
    void ordersThatQueueInAFinishedOutageMakeNoRowPrompt() {
        TestGrid grid = describeFlatTree(2).addDevices("feeder-0", "a").build();
        grid.setLimits("gsp", 0, 0);
        grid.runPriceRounds();
        ShardContext context = grid.getShard("gsp").getEngine().getContext();
        context.pace.setMinLevel(TickPace.Level.BUSY);
        grid.runPriceRounds();
        long fullUnits = context.pace.getPromptBudget().getRemainingUnits();

        grid.place("a", buy(5000).withSlots(1, 8));

        for (int tick = 0; tick < 3 * TickPace.INTERVAL_TICKS; tick++) {
            grid.runTicks(1);
            assertThat(context.pace.getPromptBudget().getRemainingUnits()).isEqualTo(fullUnits);
        }
    }

    @Test
    void limitOfTwoHoursOn600FeedersDefersNoCurtailmentAndNoGrant() {
        assertLimitDefersNothing(4);
    }

    @Test
    @ExpectedFailure("every row of every market changes, which takes the prompt budget of several ticks")
    void limitOfTheWholeHorizonOn600FeedersDefersNoCurtailmentAndNoGrant() {
        assertLimitDefersNothing(70);
    }

    /** Without a budget, a cut takes the recall period and two ticks, and a grant two ticks. */
    private static void assertLimitDefersNothing(int slotCount) {
        int feederCount = 600;
        GridBuilder builder = new GridBuilder()
                .set(Parameter.HORIZON_HOURS, 36)
                .setSuppliedHours(36)
                .addNode("gsp", null, 100_000_000);
        IntStream.range(0, 20).forEach(index -> builder.addNode("substation-" + index, "gsp", 10_000_000));
        for (int index = 0; index < feederCount; index++) {
            builder.addNode("feeder-" + index, "substation-" + index / 30, 100_000)
                    .addDevices("feeder-" + index, "device-" + index);
        }
        TestGrid grid = builder.build();
        grid.setChecksEnabled(false);
        IntStream.range(0, feederCount).forEach(index -> grid.place("device-" + index, buy(5000)));
        Paces.setMinLevel(grid, TickPace.Level.BUSY);
        grid.runTicks(40);

        long startMillis = TestGrid.toSlotMillis(1);
        long endMillis = TestGrid.toSlotMillis(1 + slotCount);

        grid.apply(new Operation.SetLimit("gsp", startMillis, endMillis, 3_000_000, 3_000_000));
        grid.runTicks(5);
        assertThat(grid.getFlowWatts("gsp", 1)).isEqualTo(3_000_000);

        grid.runPriceRounds();
        grid.apply(new Operation.SetLimit("gsp", startMillis, endMillis, 100_000_000, 100_000_000));
        grid.runTicks(2);
        assertThat(grid.getFlowWatts("gsp", 1)).isEqualTo(6_000_000);
    }

    private static GridBuilder describeFlatTree(int feederCount) {
        GridBuilder builder = new GridBuilder().addNode("gsp", null, 100_000_000);
        for (int index = 0; index < feederCount; index++) {
            builder.addNode("feeder-" + index, "gsp", 100_000).assignShard("feeder-" + index, 0);
        }
        return builder;
    }
}
