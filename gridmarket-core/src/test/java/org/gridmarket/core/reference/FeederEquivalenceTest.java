package org.gridmarket.core.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.simulation.RandomChoices;
import org.gridmarket.core.view.DeviceDetail;

class FeederEquivalenceTest {
    private static final int SLOT_COUNT = 7;
    private static final List<String> DEVICE_IDS = List.of("a", "b", "c", "d", "e", "f");

    private RandomChoices random;
    private TestGrid grid;
    private ReferenceFeeder reference;

    private void createFeeders(long seed) {
        random = new RandomChoices(seed);
        grid = GridBuilder.describeFeeder(0)
                .addDevices("feeder", "d", "e", "f")
                .set(Parameter.MAX_CURVE_RENT, ReferenceSlot.MAX_RENT)
                .set(Parameter.HOLDBACK_PERMILLE, 150)
                .set(Parameter.PRICE_CAP, InputBounds.MAX_PRICE)
                .set(Parameter.PRICE_FLOOR, -InputBounds.MAX_PRICE)
                .build();
        grid.advanceTo(START_MILLIS + 1000L * random.drawInt(0, 1799));
        reference = new ReferenceFeeder(grid.getMarketMillis(), SLOT_COUNT);
        IntStream.range(0, SLOT_COUNT).forEach(this::changePrice);
    }

    /** Nothing is left waiting between commands, because the order of service is the rationing policy's choice. */
    @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
    void commandsGiveTheReferenceSchedulesAndPayments(@ForAll long seed) {
        createFeeders(seed);
        raiseLimits();
        for (int step = 0; step < 40; step++) {
            changePrice(random.drawInt(0, SLOT_COUNT - 1));
            String deviceId = random.chooseElement(DEVICE_IDS);
            List<DeviceDetail.Order> liveOrders = grid.getDevice(deviceId).orders();
            TestOrder order = drawOrder(
                    liveOrders.isEmpty()
                            ? drawSide()
                            : liveOrders.get(0).terms().side(),
                    0);
            boolean released =
                    applyToBoth(deviceId, !liveOrders.isEmpty() && random.drawChance(20) ? order.withEnergy(0) : order);
            if (!released) {
                break;
            }
            applyToBoth(deviceId, order.withEnergy(reference.sumFilledWh(deviceId)));
        }
        grid.finishAudit();
    }

    @Property(tries = 40, seed = "2", shrinking = ShrinkingMode.OFF)
    void queueIsServedLikeCommandsInOrderOfRank(@ForAll long seed) {
        createFeeders(seed);
        Side side = drawSide();
        NavigableMap<Integer, Runnable> referenceOrdersByRank = new TreeMap<>();
        for (String deviceId : DEVICE_IDS) {
            TestOrder order = drawOrder(side, 2);
            grid.place(deviceId, order);
            if (referenceOrdersByRank.putIfAbsent(
                            grid.explainOrder(deviceId).rank(), () -> reference.applyOrder(deviceId, order))
                    != null) {
                grid.cancel(deviceId);
            } else {
                reference.queueOrder(deviceId, order);
            }
        }

        raiseLimits();
        referenceOrdersByRank.descendingMap().values().forEach(Runnable::run);

        DEVICE_IDS.forEach(this::compareDevice);
    }

    private boolean applyToBoth(String deviceId, TestOrder order) {
        Action action = grid.getDevice(deviceId).orders().isEmpty() ? Action.PLACE : Action.AMEND;
        grid.submit(
                deviceId,
                order.energyWh() == 0 ? Action.CANCEL : action,
                findOrderId(deviceId),
                order,
                Command.NO_QUOTE);
        boolean released = reference.applyOrder(deviceId, order);
        compareDevice(deviceId);
        return released;
    }

    private String findOrderId(String deviceId) {
        return grid.getDevice(deviceId).orders().stream()
                .map(DeviceDetail.Order::orderId)
                .findFirst()
                .orElse("order-" + grid.getEvents().size());
    }

    private void compareDevice(String deviceId) {
        assertThat(grid.getDevice(deviceId).orders().stream().flatMap(order -> order.schedule().stream()))
                .containsExactlyElementsOf(reference.describeSchedule(deviceId));
        assertThat(grid.listEvents(deviceId).stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum())
                .isEqualTo(reference.getPayment(deviceId));
    }

    private void raiseLimits() {
        long importWatts = random.drawInt(500, 20_000);
        long exportWatts = random.drawInt(500, 20_000);
        grid.setLimits("feeder", importWatts, exportWatts);
        grid.runPriceRounds();
        for (ReferenceSlot slot : reference.slots) {
            slot.importLimitWatts = importWatts;
            slot.exportLimitWatts = exportWatts;
        }
    }

    private void changePrice(int slot) {
        reference.slots.get(slot).energyPrice = 1001 * random.drawInt(-3, 12);
        grid.setPrice("feeder", slot, reference.slots.get(slot).energyPrice);
        grid.runTicks(1);
    }

    private Side drawSide() {
        return random.drawChance(65) ? Side.BUY : Side.SELL;
    }

    private TestOrder drawOrder(Side side, int minSlot) {
        int firstSlot = random.drawInt(minSlot, SLOT_COUNT - 1);
        int endSlot = random.drawInt(Math.max(2, firstSlot + 1), SLOT_COUNT);
        return new TestOrder(
                side,
                random.drawInt(1, 15_000),
                toSlotMillis(firstSlot) + drawOffsetMillis(),
                toSlotMillis(endSlot) - drawOffsetMillis(),
                random.drawInt(1, 12_000),
                random.chooseElement(ServiceLevel.ALL),
                random.drawChance(30) ? random.drawInt(-3000, 15_000) : OrderTerms.NO_LIMIT_PRICE);
    }

    private long drawOffsetMillis() {
        return random.drawChance(50) ? 0 : 1000L * random.drawInt(1, 899);
    }
}
