package org.gridmarket.core.simulation;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestNetwork;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.market.MarketMessage;

/** Loses, repeats, delays and reorders messages, and injects partitions, skew, new terms, restarts and handoffs. */
public final class FaultInjector implements TestNetwork.Policy {
    static final int MAX_DELAY_MILLIS = 4000;

    public enum Fault {
        ONE_WAY_PARTITION,
        PARTITION,
        CLOCK_SKEW,
        LEADER_CHANGE,
        RESTART,
        MOVE
    }

    /** How many times more often the partitions end than any one fault occurs. */
    private static final int RECONNECTION_WEIGHT = 3;

    private final RandomChoices random;
    private final TestGrid grid;
    private final Set<List<TestShard>> blockedRoutes = new HashSet<>();
    private final int lossPercent;
    private final int duplicationPercent;
    private final int longDelayPercent;

    public FaultInjector(RandomChoices random, TestGrid grid) {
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
        injectFault(List.of(Fault.values()));
    }

    /** Injects one of {@code faults} or ends all partitions, and returns a description. */
    public String injectFault(List<Fault> faults) {
        TestShard shard = random.chooseElement(grid.getShards());
        TestShard peer = random.chooseElement(grid.getShards());
        int index = random.drawInt(0, faults.size() + RECONNECTION_WEIGHT - 1);
        if (index >= faults.size()) {
            blockedRoutes.clear();
            return "partitions end";
        }
        String detail = "";
        switch (faults.get(index)) {
            case ONE_WAY_PARTITION, PARTITION -> {
                blockedRoutes.add(List.of(shard, peer));
                if (faults.get(index) == Fault.PARTITION) {
                    blockedRoutes.add(List.of(peer, shard));
                }
                detail = "to shard " + grid.getShards().indexOf(peer);
            }
            case CLOCK_SKEW -> {
                int skewMillis = random.chooseInt(0, 300, -300, 3000, -3000, 40_000, -40_000);
                shard.setSkewMillis(skewMillis);
                detail = skewMillis + " ms";
            }
            case LEADER_CHANGE -> shard.changeLeader(random.drawInt(-100_000, 100_000));
            case RESTART -> shard.restart();
            case MOVE -> {
                detail = random.chooseElement(grid.listMarketIds());
                grid.moveMarket(detail, shard);
            }
        }
        return faults.get(index) + " on shard " + grid.getShards().indexOf(shard) + " " + detail;
    }

    /** Ends all faults, brings every clock to the latest one, and waits for the delayed messages. */
    public void healFaults() {
        blockedRoutes.clear();
        grid.getNetwork().clearFaults();
        grid.getShards().forEach(shard -> shard.setSkewMillis(0));
        grid.advanceClocks(Math.max(0, grid.getLatestMarketMillis() - grid.getMarketMillis()), MAX_DELAY_MILLIS);
        grid.runTicks(1);
    }
}
