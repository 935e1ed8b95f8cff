package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.audit.TreeAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Recoveries;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.DeviceDetail;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetiredFeedersTest {
    private static final int RETIREMENT_SLOT = 3;
    private static final int DETACHED_SLOT = RETIREMENT_SLOT + 27;

    /** The feeder "left" has traded in slot 1, and has a fill for slot 5. */
    private static TestGrid createTradedGrid(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .set(Parameter.HORIZON_HOURS, 12)
                .assignShards(shardCount)
                .build();
        grid.publishSupply(
                "gsp", toSlotMillis(0), toSlotMillis(72), new Tranche(5000, 4000), new Tranche(30_000, 90_000));
        grid.runPriceRounds();
        grid.place("a", buy(3000).withSlots(1, 1));
        grid.place("b", buy(1000).withSlots(5, 5));
        grid.advanceThroughGates(RETIREMENT_SLOT);
        return grid;
    }

    private static boolean isDetached(TestGrid grid) {
        return grid.getMarket("left").slots().size() == Market.DETACHED_SLOT_COUNT
                && !grid.getQueries("substation").listChildIds("substation").contains("left");
    }

    /** The 2 kWh of the cheap tranche need the whole supply share. */
    private static void assertSiblingTradesExactly(TestGrid grid, int slot) {
        grid.place("c", buy(2000).withSlots(slot, slot));
        grid.runTicks(80);
        assertThat(grid.getDevice("c").orders().get(0).schedule())
                .extracting(DeviceDetail.Fill::amount)
                .containsExactly(2000L * 5000);

        TreeAudit audit = new TreeAudit();
        grid.getShards()
                .forEach(shard -> audit.addShard(
                        grid.getShards().indexOf(shard),
                        shard.getEngine().getQueries().listTreeNodes(),
                        List.of()));
        Violations violations = new Violations();
        audit.check(violations);
        assertThat(violations.listExamples()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void detachedFeederKeepsItsMoneyAndDevicesInAFractionOfItsMemory(int shardCount) {
        TestGrid grid = createTradedGrid(shardCount);
        long activeBytes = grid.getQueries("left").estimateMemoryBytes(List.of("left"));
        grid.apply(new Operation.RetireMarket("left", true));
        grid.advanceThroughGates(RETIREMENT_SLOT + 5);
        Money money = grid.getMarket("left").money();
        Money rootMoney = grid.getMarket("gsp").money();
        List<SettlementRow> rows = grid.getQueries("left").listLedgerRows("left", 0, InputBounds.MAX_TIME_MILLIS);
        DeviceDetail device = grid.getDevice("a");

        grid.advanceThroughGates(DETACHED_SLOT);
        grid.getShards().forEach(TestShard::restart);
        grid.moveMarket("left", grid.getShard("right"));
        grid.runPriceRounds();

        assertThat(isDetached(grid)).isTrue();
        assertThat(grid.getQueries("left").estimateMemoryBytes(List.of("left"))).isLessThan(activeBytes / 2);
        assertThat(money.charged()).isPositive();
        assertThat(grid.getMarket("left").money()).isEqualTo(money);
        assertThat(grid.getMarket("gsp").money()).isEqualTo(rootMoney);
        assertThat(grid.getQueries("left").listLedgerRows("left", 0, InputBounds.MAX_TIME_MILLIS))
                .isEqualTo(rows);
        assertThat(grid.getDevice("a")).isEqualTo(device);
        assertThat(grid.getMarket("left").overview())
                .matches(overview -> overview.retired() && overview.quoting() && !overview.cutOff());
        assertThat(grid.getMarket("gsp").finalBeforeMillis()).isGreaterThanOrEqualTo(toSlotMillis(DETACHED_SLOT - 2));
        assertThat(grid.place("a", buy(1000).withSlots(40, 40)).refusalReason())
                .isEqualTo(RefusalReason.DEVICE_REMOVED);
        assertSiblingTradesExactly(grid, 40);
        grid.advanceThroughGates(43);
        grid.finishAudit();
        assertThat(grid.listSupplyViolations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void feederDetachesWhileMessagesAreLostRepeatedAndReordered(int seed) {
        TestGrid grid = createTradedGrid(4);
        grid.apply(new Operation.RetireMarket("left", true));
        grid.advanceThroughGates(RETIREMENT_SLOT + 20);
        Random random = new Random(seed);
        grid.getNetwork()
                .setPolicy(
                        message -> random.ints(random.nextInt(3), 0, 20).boxed().toList());

        for (int slot = RETIREMENT_SLOT + 21; slot <= DETACHED_SLOT; slot++) {
            grid.advanceThroughGates(slot);
            grid.moveMarket("left", grid.getShards().get(random.nextInt(4)));
        }
        grid.getNetwork().setPolicy(message -> List.of(0));
        grid.runTicks(100);

        assertThat(isDetached(grid)).isTrue();
        assertSiblingTradesExactly(grid, 40);
        grid.finishAudit();
    }

    static Stream<Arguments> listRollbacks() {
        return Stream.of("left", "substation", "gsp")
                .flatMap(marketId -> IntStream.of(0, 10, 25).mapToObj(slotCount -> Arguments.of(marketId, slotCount)));
    }

    /** With no slot between the retirement and the snapshot, the snapshot precedes the retirement. */
    @ParameterizedTest
    @MethodSource("listRollbacks")
    void treeRecoversAfterAShardHasLostTheDetachment(String marketId, int slotCount) {
        TestGrid grid = createTradedGrid(4);
        TestShard shard = grid.getShard(marketId);
        List<ByteBuffer> snapshot = Snapshots.takeSnapshot(shard.getEngine());
        grid.apply(new Operation.RetireMarket("left", true));
        if (slotCount > 0) {
            grid.advanceThroughGates(RETIREMENT_SLOT + slotCount - 1);
            snapshot = Snapshots.takeSnapshot(shard.getEngine());
        }
        grid.advanceThroughGates(DETACHED_SLOT);
        assertThat(isDetached(grid)).isTrue();

        grid.setChecksEnabled(false);
        shard.rollBack(snapshot);
        grid.applyInput(shard, Recoveries::beginConfirmedRecovery);
        for (int round = 0; round < 3; round++) {
            for (TestShard other : grid.getShards()) {
                other.getEngine()
                        .getQueries()
                        .listUnconfirmedParentIds()
                        .forEach(parentId -> grid.apply(new Operation.ConfirmChildren(
                                parentId, parentId.equals("gsp") ? List.of("substation") : List.of("left", "right"))));
            }
            grid.runTicks(60);
        }

        assertThat(grid.getShards())
                .allMatch(other -> other.getEngine().getQueries().countRecoveringMarkets() == 0);
        assertThat(isDetached(grid)).isEqualTo(slotCount > 0 || !marketId.equals("left"));
        assertThat(grid.getMarket("substation").money())
                .isEqualTo(grid.getMarket("left").money());
        assertSiblingTradesExactly(grid, 40);
    }
}
