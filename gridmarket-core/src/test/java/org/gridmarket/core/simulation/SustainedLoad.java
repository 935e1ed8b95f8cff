package org.gridmarket.core.simulation;

import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Paces;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.time.TickPace;

/**
 * A stream of amendments that never lets the network become idle, while the demand moves between feeders. Each order asks for one
 * slot, so the most that can be booked is the tree's maximum flow in each slot. Holdback is off.
 */
final class SustainedLoad {
    private static final int SUBSTATION_COUNT = 3;
    private static final int FEEDERS_PER_SUBSTATION = Integer.getInteger("feedersPerSubstation", 8);
    private static final int FEEDER_COUNT = SUBSTATION_COUNT * FEEDERS_PER_SUBSTATION;
    private static final int DEVICES_PER_FEEDER = 400;
    private static final int SLOT_COUNT = 8;

    /** The energies that the limits allow in one slot. The mean demand is about 1,300 Wh for each device. */
    private static final long FEEDER_WH = 2000L * DEVICES_PER_FEEDER / SLOT_COUNT;

    private static final long SUBSTATION_WH = FEEDER_WH * FEEDERS_PER_SUBSTATION * 6 / 10;
    private static final long GSP_WH = SUBSTATION_WH * SUBSTATION_COUNT * 8 / 10;

    private static final int STEP_MILLIS = MarketShard.TICK_MILLIS / 5;
    private static final int SECONDS_PER_SHIFT = 10;
    private static final int SHIFT_COUNT = 3;

    private final RandomChoices random = new RandomChoices(1);
    private final TestGrid grid;
    private final int commandsPerStep;
    private final TickPace.Level minLevel;
    private final int[] slotsByDevice = new int[FEEDER_COUNT * DEVICES_PER_FEEDER];
    private final long[] energiesByDevice = new long[slotsByDevice.length];
    private final int[] maxEnergiesByFeeder = new int[FEEDER_COUNT];
    private long bookedWh;
    private int readEventCount;

    /** {@code amendedPercent} is the share of the orders that is amended in each second. */
    SustainedLoad(int shardCount, int amendedPercent, TickPace.Level minLevel) {
        commandsPerStep = Math.round(slotsByDevice.length * amendedPercent / 100f * STEP_MILLIS / 1000);
        GridBuilder builder = new GridBuilder().addNode("gsp", null, 2 * GSP_WH);
        IntStream.range(0, SUBSTATION_COUNT).forEach(index -> builder.addNode("s" + index, "gsp", 2 * SUBSTATION_WH));
        for (int feeder = 0; feeder < FEEDER_COUNT; feeder++) {
            builder.addNode("f" + feeder, "s" + feeder / FEEDERS_PER_SUBSTATION, 2 * FEEDER_WH)
                    .addDevices(
                            "f" + feeder,
                            IntStream.range(feeder * DEVICES_PER_FEEDER, (feeder + 1) * DEVICES_PER_FEEDER)
                                    .mapToObj(device -> "d" + device)
                                    .toArray(String[]::new));
        }
        grid = builder.assignShards(shardCount).build();
        grid.setChecksEnabled(false);
        this.minLevel = minLevel;
    }

    /** Returns the mean share of the bound that is booked, sampled before each tick. */
    double measureBookedShare() {
        shiftDemand();
        IntStream.range(0, slotsByDevice.length).forEach(this::submitOrder);
        grid.runPriceRounds();
        Paces.setMinLevel(grid, minLevel);
        long totalBookedWh = 0;
        long totalBoundWh = 0;
        for (int millis = STEP_MILLIS; millis <= SHIFT_COUNT * SECONDS_PER_SHIFT * 1000; millis += STEP_MILLIS) {
            if (millis % (SECONDS_PER_SHIFT * 1000) == STEP_MILLIS) {
                shiftDemand();
            }
            grid.advanceClocks(STEP_MILLIS, STEP_MILLIS);
            for (int count = 0; count < commandsPerStep; count++) {
                submitOrder(random.drawInt(0, slotsByDevice.length - 1));
            }
            boolean isTickDue = millis % MarketShard.TICK_MILLIS == 0;
            if (isTickDue) {
                totalBookedWh += sumBookedWh();
                totalBoundWh += computeBoundWh();
            }
            grid.getShards()
                    .forEach(shard ->
                            grid.applyInput(shard, isTickDue ? MarketShard::tick : MarketShard::advancePriceRound));
            grid.deliverMessages();
        }
        return (double) totalBookedWh / totalBoundWh;
    }

    private void shiftDemand() {
        for (int feeder = 0; feeder < FEEDER_COUNT; feeder++) {
            maxEnergiesByFeeder[feeder] = random.chooseInt(300, 2500, 5000);
        }
    }

    private void submitOrder(int device) {
        boolean isPlaced = energiesByDevice[device] > 0;
        int slot = random.drawInt(0, SLOT_COUNT - 1);
        slotsByDevice[device] = slot;
        energiesByDevice[device] = random.drawInt(1, maxEnergiesByFeeder[device / DEVICES_PER_FEEDER]);
        TestOrder order = buy(energiesByDevice[device])
                .withSlots(slot + 1, slot + 1)
                .withLevel(random.chooseElement(List.of(ServiceLevel.values())));
        if (isPlaced) {
            grid.amend("d" + device, order);
        } else {
            grid.place("d" + device, order);
        }
    }

    private long sumBookedWh() {
        while (readEventCount < grid.getEvents().size()) {
            bookedWh += grid.getEvents().get(readEventCount++).sumEnergyWh();
        }
        return bookedWh;
    }

    private long computeBoundWh() {
        long[][] demandsWh = new long[SLOT_COUNT][FEEDER_COUNT];
        for (int device = 0; device < slotsByDevice.length; device++) {
            demandsWh[slotsByDevice[device]][device / DEVICES_PER_FEEDER] += energiesByDevice[device];
        }
        long boundWh = 0;
        for (long[] feederDemandsWh : demandsWh) {
            long[] substationDemandsWh = new long[SUBSTATION_COUNT];
            for (int feeder = 0; feeder < FEEDER_COUNT; feeder++) {
                substationDemandsWh[feeder / FEEDERS_PER_SUBSTATION] += Math.min(feederDemandsWh[feeder], FEEDER_WH);
            }
            boundWh += Math.min(
                    LongStream.of(substationDemandsWh)
                            .map(demandWh -> Math.min(demandWh, SUBSTATION_WH))
                            .sum(),
                    GSP_WH);
        }
        return boundWh;
    }
}
