package org.gridmarket.core.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.simulation.RandomChoices;
import org.gridmarket.core.view.Explanation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyEquivalenceTest {
    private static final int SLOT_COUNT = 6 * 48;

    /** This home orders far more than the others, so that the demand cap applies. */
    private static final int INFLATING_HOME = 0;

    /** This home cancels late in every window, so that the withdrawal penalty applies. */
    private static final int CANCELLING_HOME = 1;

    private final TestGrid grid = new GridBuilder()
            .useDefaultPolicy()
            .set(Parameter.HORIZON_HOURS, 10)
            .setSuppliedHours(1)
            .addNode("feeder", null, ReferencePolicy.LIMIT_WATTS)
            .build();
    private final ReferencePolicy reference = new ReferencePolicy(PolicyEquivalenceTest::getPrice);
    private int cappedOrderCount;

    private static int getPrice(int slot) {
        return 5000 + slot * 7919 % 9001;
    }

    private static String toDeviceId(int home) {
        return "device-" + home;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void defaultPolicyGivesTheReferenceSchedulesAndRanksForSixDays(long seed) {
        RandomChoices random = new RandomChoices(seed);
        for (int home = 0; home < ReferencePolicy.HOME_COUNT; home++) {
            grid.enrolDevice(new Device(
                    toDeviceId(home), "home-" + home, "feeder", DeviceKind.HOT_WATER, ReferencePolicy.RATING_WATTS, 0));
        }
        IntStream.range(0, 20).forEach(slot -> grid.setPrice("feeder", slot, getPrice(slot)));
        for (int slot = 1; slot <= SLOT_COUNT; slot++) {
            grid.setPrice("feeder", slot + 19, getPrice(slot + 19));
            grid.advanceTo(toSlotMillis(slot) - 2 * MINUTE_MILLIS);
            reference.openGate();
            compareOrders();
            grid.advanceTo(toSlotMillis(slot));
            reference.closeSlot();
            placeOrders(random, slot);
            cancelOrders(random, slot);
            compareOrders();
        }

        grid.finishAudit();
        assertThat(reference.isCold()).isFalse();
        assertThat(reference.penaltyCount).isPositive();
        assertThat(cappedOrderCount).isPositive();
    }

    private void placeOrders(RandomChoices random, int slot) {
        for (int home = 0; slot % 48 < 12 && home < ReferencePolicy.HOME_COUNT; home++) {
            if (reference.ordersByHome.containsKey(home) || !random.drawChance(25)) {
                continue;
            }
            ReferencePolicy.Order order = new ReferencePolicy.Order();
            order.home = home;
            order.level = ServiceLevel.ALL.get(2 - home % 3);
            order.energyWh =
                    random.drawInt(4000, 8000) * (home == INFLATING_HOME ? 30L : home == CANCELLING_HOME ? 3L : 1L);
            order.firstSlot = slot + random.drawInt(0, 3);
            order.endSlot = order.firstSlot + random.drawInt(4, 14);
            TestOrder terms = buy(order.energyWh).withLevel(order.level).withSlots(order.firstSlot, order.endSlot - 1);
            grid.submit(toDeviceId(home), Action.PLACE, "order-" + slot, terms, Command.NO_QUOTE);
            reference.placeOrder(order);
        }
    }

    private void cancelOrders(RandomChoices random, int slot) {
        for (ReferencePolicy.Order order : List.copyOf(reference.ordersByHome.values())) {
            if (order.home == CANCELLING_HOME ? slot == order.endSlot - 2 : random.drawChance(1)) {
                grid.submit(toDeviceId(order.home), Action.CANCEL, findOrderId(order), null, Command.NO_QUOTE);
                reference.cancelOrder(order);
            }
        }
        // A change of parameters causes a review, in which the feeder serves its whole queue.
        grid.apply(new Operation.Configure(grid.getQueries("feeder").getParameters()));
        grid.runPriceRounds();
        reference.serveQueue();
    }

    private String findOrderId(ReferencePolicy.Order order) {
        return grid.getDevice(toDeviceId(order.home)).orders().get(0).orderId();
    }

    private void compareOrders() {
        for (ReferencePolicy.Order order : reference.ordersByHome.values()) {
            Explanation actual = grid.getQueries("feeder").findExplanation(toDeviceId(order.home), findOrderId(order));
            Map<Integer, Long> energyWhBySlot = new TreeMap<>(order.energyWhBySlot);
            energyWhBySlot.keySet().removeIf(slot -> toSlotMillis(slot + 1) <= grid.getMarketMillis());
            assertThat(actual.order().schedule().stream()
                            .collect(Collectors.toMap(
                                    fill -> (int) ((fill.startMillis() - START_MILLIS) / grid.getSlotMillis()),
                                    fill -> fill.powerWatts() / 2L)))
                    .as("%s", actual)
                    .isEqualTo(energyWhBySlot);
            assertThat(new long[] {
                        actual.rank(),
                        actual.homeShortfallPpm(),
                        actual.levelShortfallPpm(),
                        actual.advanceLimitWh(),
                        actual.countedWh()
                    })
                    .as("%s", actual)
                    .containsExactly(
                            reference.computeRank(order),
                            reference.computeHomeShortfallPpm(order, 0, 0),
                            reference.computeLevelShortfallPpm(order),
                            reference.computeAdvanceLimitWh(order),
                            reference.computeCountedWh(order));
            cappedOrderCount += actual.countedWh() < order.energyWh ? 1 : 0;
        }
    }
}
