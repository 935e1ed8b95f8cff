package org.gridmarket.core.policy;

import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.pricing.Tranche;

/**
 * A feeder under the default parameters whose limit covers 80% of what its ten homes need on an average night.
 * The control homes order their true demand. A test sends the commands of {@link #SUBJECT_ID}.
 */
final class ScarceFeeder {
    /** The homes' service level, and whether the control homes' demand varies between homes and nights. */
    enum Population {
        IDENTICAL_SILVER(ServiceLevel.SILVER, false),
        VARIED_SILVER(ServiceLevel.SILVER, true),
        VARIED_BRONZE(ServiceLevel.BRONZE, true);

        private final ServiceLevel level;
        private final boolean varied;

        Population(ServiceLevel level, boolean varied) {
            this.level = level;
            this.varied = varied;
        }
    }

    static final String SUBJECT_ID = "subject";
    static final List<String> CONTROL_IDS =
            IntStream.range(0, 9).mapToObj(index -> "control-" + index).toList();
    static final long DEMAND_WH = 10_000;
    static final long RATING_WATTS = 4000;

    /** The energy of one slot at the rating, which is the step in which the queue serves a home. */
    static final long SLOT_WH = RATING_WATTS / 2;

    static final int WINDOW_SLOT_COUNT = 10;

    private static final long LIMIT_WATTS = 16_000;
    private static final int SLOTS_PER_DAY = 48;

    /** The slots between the start of a night, when orders are placed, and the start of the window. */
    private static final int LEAD_SLOT_COUNT = 2;

    private final TestGrid grid = new GridBuilder()
            .useDefaultPolicy()
            .set(Parameter.HORIZON_HOURS, 8)
            .setSuppliedHours(1)
            .addNode("feeder", null, LIMIT_WATTS)
            .build();
    private int firstSlot = LEAD_SLOT_COUNT;

    private final Population population;
    private final Random random = new Random(1);

    ScarceFeeder(Population population) {
        this(population, DeviceKind.EV.getDefaultMinPowerWatts());
    }

    ScarceFeeder(Population population, long minPowerWatts) {
        this.population = population;
        Stream.concat(Stream.of(SUBJECT_ID), CONTROL_IDS.stream())
                .map(id -> new Device(
                        id, "home-" + id, "feeder", DeviceKind.EV, RATING_WATTS, RATING_WATTS, minPowerWatts))
                .forEach(grid::enrolDevice);
        startNight();
    }

    TestGrid getGrid() {
        return grid;
    }

    /** Returns an order for the true demand of the current night. */
    TestOrder createOrder() {
        return TestOrder.buy(DEMAND_WH)
                .withLevel(population.level)
                .withPower(RATING_WATTS)
                .withSlots(firstSlot, firstSlot + WINDOW_SLOT_COUNT - 1);
    }

    void placeControlOrders() {
        for (int index = 0; index < CONTROL_IDS.size(); index++) {
            // The homes' means run from 6 to 14 kWh, and a night differs from the mean by up to 3 kWh.
            long variationWh = (index - CONTROL_IDS.size() / 2) * 1000L + random.nextInt(-3000, 3001);
            grid.place(
                    CONTROL_IDS.get(index),
                    createOrder().withEnergy(DEMAND_WH + (population.varied ? variationWh : 0)));
        }
        grid.runPriceRounds();
    }

    /** Runs to the next night, and calls {@code atSlotStart} with the index of each slot of the window. */
    void finishNight(IntConsumer atSlotStart) {
        for (int index = 0; index < WINDOW_SLOT_COUNT; index++) {
            grid.advanceTo(toSlotMillis(firstSlot + index) - 2 * MINUTE_MILLIS);
            grid.advanceTo(toSlotMillis(firstSlot + index));
            atSlotStart.accept(index);
            // Otherwise the queue would get the headroom that a command frees only at the next gate.
            grid.runPriceRounds();
        }
        grid.advanceTo(toSlotMillis(firstSlot + WINDOW_SLOT_COUNT));
        firstSlot += SLOTS_PER_DAY;
        startNight();
    }

    void runNight(TestOrder order) {
        runNight(order, index -> {});
    }

    /** Runs a night on which the subject places {@code order} before the control homes place theirs. */
    void runNight(TestOrder order, IntConsumer atSlotStart) {
        grid.place(SUBJECT_ID, order);
        placeControlOrders();
        finishNight(atSlotStart);
    }

    private void startNight() {
        grid.advanceTo(toSlotMillis(firstSlot - LEAD_SLOT_COUNT));
        grid.publishSupply(
                "feeder",
                grid.getMarketMillis(),
                toSlotMillis(firstSlot + WINDOW_SLOT_COUNT),
                new Tranche(TestGrid.ENERGY_PRICE, InputBounds.MAX_NODE_WATTS));
        grid.runPriceRounds();
    }

    /** Returns the net energy that the subject has received so far in the current night. */
    long sumDeliveredWh() {
        return grid.listEvents(SUBJECT_ID).stream()
                .flatMap(event -> event.changes().stream())
                .filter(change ->
                        change.startMillis() >= toSlotMillis(firstSlot) && change.endMillis() <= grid.getMarketMillis())
                .mapToLong(RecordedEvent.Change::energyWh)
                .sum();
    }

    long sumEnergyWh(String deviceId) {
        return grid.sumEnergyWh(deviceId);
    }

    long sumAmounts(String deviceId) {
        return grid.listEvents(deviceId).stream()
                .mapToLong(RecordedEvent::sumAmounts)
                .sum();
    }
}
