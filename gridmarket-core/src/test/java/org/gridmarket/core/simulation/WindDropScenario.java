package org.gridmarket.core.simulation;

import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;

/**
 * Wind drops, the price of slot 1 rises eightfold, and within 4 s the devices of all feeders move to slot 2, where they
 * request 2.8 times what the substations carry. All summaries from the feeders arrive 2 s late.
 */
final class WindDropScenario {
    static final int FEEDER_COUNT = Integer.getInteger("feederCount", 500);
    static final int SUBSTATION_COUNT = FEEDER_COUNT / 100;
    static final long SUBSTATION_WATTS = 500_000;

    private static final int REACTION_TICK_COUNT = 16;
    private static final int SUMMARY_DELAY_MILLIS = 2000;

    private final TestGrid grid;
    private long peakOverloadWatts;

    WindDropScenario() {
        GridBuilder builder = new GridBuilder()
                .set(Parameter.HORIZON_HOURS, 1)
                .addNode("gsp", null, SUBSTATION_COUNT * SUBSTATION_WATTS);
        IntStream.range(0, SUBSTATION_COUNT)
                .forEach(index -> builder.addNode("substation-" + index, "gsp", SUBSTATION_WATTS));
        for (int index = 0; index < FEEDER_COUNT; index++) {
            String feederId = "feeder-" + index;
            builder.addNode(feederId, "substation-" + index % SUBSTATION_COUNT, 50_000)
                    .addDevices(feederId, "device-" + index)
                    .assignShard(feederId, 1 + index % 3);
        }
        grid = builder.build();
        // The overload is measured here, so the run must not stop at the first watt.
        grid.setChecksEnabled(false);
        grid.listDeviceIds().forEach(deviceId -> grid.place(deviceId, buy(2000)));
        grid.runTicks(4);
    }

    TestGrid getGrid() {
        return grid;
    }

    /** Runs 10 s of late summaries and 5 s of recovery, and returns the highest total overload of the substations. */
    long measurePeakOverloadWatts() {
        RandomChoices random = new RandomChoices(1);
        Map<Integer, List<String>> deviceIdsByTick = grid.listDeviceIds().stream()
                .collect(Collectors.groupingBy(deviceId -> random.drawInt(1, REACTION_TICK_COUNT)));
        grid.getNetwork()
                .setPolicy(message -> List.of(message.senderId().startsWith("feeder") ? SUMMARY_DELAY_MILLIS : 0));
        grid.setPrice("gsp", 1, 8 * ENERGY_PRICE);
        for (int tick = 0; tick < 60; tick++) {
            if (tick == 40) {
                grid.getNetwork().clearFaults();
            }
            deviceIdsByTick
                    .getOrDefault(tick, List.of())
                    .forEach(deviceId ->
                            grid.amend(deviceId, buy(7000).withPower(14_000).withSlots(2, 2)));
            recordOverload();
            grid.runTicks(1);
            recordOverload();
        }
        return peakOverloadWatts;
    }

    private void recordOverload() {
        long overloadWatts = IntStream.range(0, SUBSTATION_COUNT)
                .mapToLong(index -> Math.max(0, grid.getFlowWatts("substation-" + index, 2) - SUBSTATION_WATTS))
                .sum();
        peakOverloadWatts = Math.max(peakOverloadWatts, overloadWatts);
    }
}
