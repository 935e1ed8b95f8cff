package org.gridmarket.core.simulation;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestNetwork;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.market.MarketMessage;

/** Loses, repeats, delays and reorders messages, and injects partitions, skew, new terms, restarts and handoffs. */
final class FaultInjector implements TestNetwork.Policy {
    static final int MAX_DELAY_MILLIS = 4000;

    private final RandomChoices random;
    private final TestGrid grid;
    private final Set<List<TestShard>> blockedRoutes = new HashSet<>();
    private final int lossPercent;
    private final int duplicationPercent;
    private final int longDelayPercent;

    FaultInjector(RandomChoices random, TestGrid grid) {
        this.random = random;
        this.grid = grid;
        lossPercent = random.chooseInt(0, 5, 30);
        duplicationPercent = random.chooseInt(0, 20);
        longDelayPercent = random.chooseInt(0, 10, 50);
    }

    @Override
    public List<Integer> chooseDelays(MarketMessage message) {
        if (blockedRoutes.contains(List.of(grid.getShard(message.senderId()), grid.getShard(message.recipientId())))
                || random.drawChance(lossPercent)) {
            return List.of();
        }
        int delayMillis = random.drawInt(0, random.drawChance(longDelayPercent) ? MAX_DELAY_MILLIS : 50);
        return random.drawChance(duplicationPercent)
                ? List.of(delayMillis, random.drawInt(0, MAX_DELAY_MILLIS))
                : List.of(delayMillis);
    }

    void injectFault() {
        TestShard shard = random.chooseElement(grid.getShards());
        TestShard peer = random.chooseElement(grid.getShards());
        switch (random.drawInt(0, 8)) {
            case 0 -> blockedRoutes.add(List.of(shard, peer));
            case 1 -> blockedRoutes.addAll(List.of(List.of(shard, peer), List.of(peer, shard)));
            case 2 -> shard.setSkewMillis(random.chooseInt(0, 300, -300, 3000, -3000, 40_000, -40_000));
            case 3 -> shard.changeLeader(random.drawInt(-100_000, 100_000));
            case 4 -> shard.restart();
            case 5 -> grid.moveMarket(random.chooseElement(grid.listMarketIds()), shard);
            default -> blockedRoutes.clear();
        }
    }

    /** Ends all faults, brings every clock to the latest one, and waits for the delayed messages. */
    void healFaults() {
        grid.getNetwork().clearFaults();
        grid.getShards().forEach(shard -> shard.setSkewMillis(0));
        grid.advanceClocks(Math.max(0, grid.getLatestMarketMillis() - grid.getMarketMillis()), MAX_DELAY_MILLIS);
        grid.runTicks(1);
    }
}
