package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.order.OrderStatus;

/** One deterministic run: a random tree on up to four shards under random input and faults, then healing. */
public final class FaultSimulation {
    static final int STEP_COUNT = 400;

    private final RandomChoices random;
    private final RandomWorkload workload;
    private final TestGrid grid;
    private final FaultInjector faults;

    public FaultSimulation(long seed) {
        this(seed, RandomWorkload.Profile.STANDARD);
    }

    FaultSimulation(long seed, RandomWorkload.Profile profile) {
        random = new RandomChoices(seed);
        workload = new RandomWorkload(random, random.drawInt(1, 4), profile);
        grid = workload.getGrid();
        faults = new FaultInjector(random, grid);
        if (seed % 16 == 0) {
            workload.addIdleMarkets();
        } else if (seed % 16 == 1) {
            workload.addLongQueue();
        }
    }

    public TestGrid getGrid() {
        return grid;
    }

    /** Throws at the first violation of an {@link Invariant}. */
    public void runSteps() {
        grid.getNetwork().setPolicy(faults);
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
            EscrowChecker.checkAllowances(grid.getMarkets());
        }
        faults.healFaults();
        ProgressChecker progress = new ProgressChecker(grid);
        progress.awaitProgress();
        checkReliefRoundsHaveEnded();
        progress.checkCutOffFeeders();
        grid.finishAudit();
    }

    /** A cancelled order stays live without a fill only while it may owe the premium of an open relief round. */
    private void checkReliefRoundsHaveEnded() {
        for (String deviceId : grid.listDeviceIds()) {
            assertThat(grid.getDevice(deviceId).orders())
                    .as("orders of device '%s'", deviceId)
                    .noneMatch(order -> order.status() == OrderStatus.CANCELLED
                            && order.schedule().isEmpty());
        }
    }

    private void runStep() {
        int percentile = random.drawInt(0, 99);
        if (percentile < 25) {
            workload.submitCommand();
        } else if (percentile < 30) {
            workload.applyOperation();
        } else if (percentile < 35) {
            faults.injectFault();
        } else if (percentile < 36) {
            jumpMarketClock();
        } else {
            int elapsedMillis = random.drawChance(2) ? 1500 : random.drawInt(0, MarketShard.TICK_MILLIS);
            grid.advanceClocks(elapsedMillis, elapsedMillis);
            grid.deliverMessages();
            for (TestShard shard : grid.getShards()) {
                if (random.drawChance(55)) {
                    grid.applyInput(shard, MarketShard::tick);
                } else {
                    grid.applyInput(shard, MarketShard::advancePriceRound);
                }
            }
        }
    }

    /** Most jumps end just before a slot boundary, which the shards then cross at different moments. */
    private void jumpMarketClock() {
        int remainingMillis = (int) (grid.getSlotMillis() - grid.getMarketMillis() % grid.getSlotMillis());
        grid.advanceClocks(
                random.drawChance(60)
                        ? Math.max(0, remainingMillis - random.drawInt(0, 4000))
                        : random.drawInt(0, 2 * remainingMillis),
                0);
    }
}
