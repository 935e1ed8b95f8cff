package org.gridmarket.core.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.simulation.RandomChoices;
import org.gridmarket.core.view.Explanation;
import org.gridmarket.core.view.MarketDetail;

class ParentEquivalenceTest {
    /** The rent of step n is then 100 * n * n. */
    private static final int MAX_RENT = 4900;

    @Property(tries = 200, seed = "3", shrinking = ShrinkingMode.OFF)
    void targetsFromCurvesMatchTheDivisionFromAllOrders(@ForAll long seed, @ForAll Side side) {
        RandomChoices random = new RandomChoices(seed);
        TestGrid grid = createGrid(random);
        List<String> feederIds = grid.getMarket("gsp").childIds();
        // Without signals, the feeders' books stay as they were when the parent cleared them.
        grid.getNetwork().setPolicy(message -> message.senderId().equals("gsp") ? List.of() : List.of(0));
        for (String deviceId : grid.listDeviceIds()) {
            TestOrder order = TestOrder.of(side, 50_000)
                    .withSlots(0, 0)
                    .withPower(random.drawInt(100, 12_000))
                    .withLevel(random.chooseElement(ServiceLevel.ALL));
            grid.place(
                    deviceId,
                    random.drawChance(40) ? order.withLimitPrice(ENERGY_PRICE + random.drawInt(-6000, 6000)) : order);
        }
        grid.runPriceRounds();
        long budgetWatts = Math.abs(grid.getFlowWatts("gsp", 0)) + random.drawInt(0, 15_000 * feederIds.size());
        grid.setLimits("gsp", budgetWatts, budgetWatts);
        grid.getNetwork().clearFaults();
        grid.advanceClocks(0, 1000);
        grid.applyInput(grid.getShard("gsp"), MarketShard::tick);
        grid.deliverMessages();

        double[] expected = ReferenceParent.divideBudget(
                budgetWatts,
                feederIds.stream().map(id -> readBook(grid, id, side)).toList());

        double[] actual = feederIds.stream()
                .mapToDouble(id -> getFlow(grid, id, side).targetWatts())
                .toArray();
        assertThat(actual).as("targets, rounded to whole watts").containsExactly(expected, within(3.0));
        assertThat(Arrays.stream(actual).sum())
                .isCloseTo(Arrays.stream(expected).sum(), within(0.001));
    }

    private static TestGrid createGrid(RandomChoices random) {
        GridBuilder builder = new GridBuilder()
                .set(Parameter.HORIZON_HOURS, 1)
                .set(Parameter.MAX_CURVE_RENT, MAX_RENT)
                .addNode("gsp", null, random.drawInt(0, 15_000));
        for (int index = random.drawInt(1, 6); index > 0; index--) {
            String feederId = "feeder-" + index;
            builder.addNode(feederId, "gsp", random.drawInt(0, 40_000))
                    .assignShard(feederId, 1)
                    .addDevices(
                            feederId,
                            IntStream.range(0, random.drawInt(0, 6))
                                    .mapToObj(device -> feederId + "-" + device)
                                    .toArray(String[]::new));
        }
        return builder.build();
    }

    private static MarketDetail.Flow getFlow(TestGrid grid, String feederId, Side side) {
        return grid.getMarket(feederId).slots().get(0).getFlow(side.getDirection());
    }

    /** An order's priority is the highest rent step that it accepts and, at the top step, its rank. */
    private static ReferenceParent.ChildBook readBook(TestGrid grid, String feederId, Side side) {
        List<ReferenceParent.Request> requests = new ArrayList<>();
        for (Device device : grid.getQueries(feederId).listDevices(feederId)) {
            Explanation explanation = grid.explainOrder(device.id());
            OrderTerms terms = explanation.order().terms();
            int acceptedRent = terms.hasLimitPrice()
                    ? side.getDirection().getSign() * (terms.limitPrice() - ENERGY_PRICE)
                    : MAX_RENT;
            if (acceptedRent >= 0) {
                long priority =
                        acceptedRent >= MAX_RENT ? 7L + explanation.rank() : (long) Math.sqrt(acceptedRent / 100.0);
                requests.add(new ReferenceParent.Request(
                        priority,
                        terms.maxPowerWatts() - explanation.slots().get(0).bookedWatts()));
            }
        }
        return new ReferenceParent.ChildBook(
                getFlow(grid, feederId, side).limitWatts(), Math.abs(grid.getFlowWatts(feederId, 0)), requests);
    }
}
