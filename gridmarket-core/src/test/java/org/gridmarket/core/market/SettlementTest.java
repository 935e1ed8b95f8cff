package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementCopy;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.Explanation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettlementTest {
    private static TestGrid createCongestedTree(String bindingNodeId, int shardCount) {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 500_000, 100_000)
                .set(Parameter.MAX_CURVE_RENT, 4900)
                .assignShards(shardCount)
                .build();
        grid.setLimits(bindingNodeId, 0, 0);
        grid.runPriceRounds();
        grid.place("a", buy(5000).withSlots(0, 0));
        grid.runPriceRounds();
        grid.setLimits(bindingNodeId, 6000, 6000);
        grid.runPriceRounds();
        return grid;
    }

    @ParameterizedTest
    @CsvSource({"gsp, 1", "substation, 1", "left, 1", "gsp, 4", "substation, 4", "left, 4"})
    void rentGoesToTheBindingMarket(String bindingNodeId, int shardCount) {
        TestGrid grid = createCongestedTree(bindingNodeId, shardCount);

        assertThat(grid.listSettlement())
                .filteredOn(row -> row.money().rent().signum() != 0)
                .extracting(SettlementRow::nodeId, row -> row.money().rent().longValueExact())
                .containsExactly(tuple(bindingNodeId, 3000L * 4900));
        assertThat(grid.explainOrder("a").slots())
                .extracting(Explanation.Slot::constraint, Explanation.Slot::bindingNodeId)
                .containsExactly(tuple(Explanation.Constraint.NO_HEADROOM, bindingNodeId));
        grid.finishAudit();
    }

    @Test
    void slotIsFinalAtParentOnceEveryChildHasClosedIt() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 40_000)
                .assignShards(4)
                .build();
        grid.getNetwork().isolateMarket("right");
        grid.place("a", buy(5000));
        grid.place("c", sell(2000));
        grid.advanceTo(toSlotMillis(2));
        assertThat(grid.getMarket("gsp").finalBeforeMillis()).isEqualTo(START_MILLIS);

        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(grid.getMarket("gsp").finalBeforeMillis()).isEqualTo(toSlotMillis(2));
        assertThat(grid.getMarket("gsp").money()).isEqualTo(new Money(50_000_000, 20_000_000, 30_000_000, 0));
        assertThat(grid.getSettledRows()).hasSize(2).containsExactlyInAnyOrderElementsOf(grid.listSettlement());
    }

    /** Each round trip buys the largest fill at the highest price, and releases it at the lowest. */
    @Test
    void accountsStayExactBeyondTheRangeOfLong() {
        TestGrid grid = GridBuilder.describeTree(
                        InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS)
                .set(Parameter.HORIZON_HOURS, 1)
                .build();
        List<String> deviceIds =
                IntStream.range(0, 40).mapToObj(index -> "plant-" + index).toList();
        deviceIds.forEach(id ->
                grid.enrolDevice(new Device(id, id, "left", DeviceKind.BATTERY, InputBounds.MAX_DEVICE_WATTS, 0)));
        long energyWh = InputBounds.MAX_DEVICE_WATTS / 2;
        int roundCount = 100;
        for (int round = 0; round < roundCount; round++) {
            for (Action action : List.of(Action.PLACE, Action.CANCEL)) {
                grid.setPrice("gsp", 1, action == Action.PLACE ? InputBounds.MAX_PRICE : -InputBounds.MAX_PRICE);
                grid.runTicks(4);
                for (String deviceId : deviceIds) {
                    grid.submit(
                            deviceId,
                            action,
                            "order-" + round,
                            buy(energyWh).withPower(InputBounds.MAX_DEVICE_WATTS),
                            Command.NO_QUOTE);
                }
                grid.runTicks(4);
            }
        }
        grid.getShard("left").restart();
        grid.advanceTo(toSlotMillis(2));

        BigInteger charged = BigInteger.valueOf(2 * energyWh * InputBounds.MAX_PRICE)
                .multiply(BigInteger.valueOf((long) roundCount * deviceIds.size()));
        Money expected = new Money(
                charged, BigInteger.ZERO, charged, BigInteger.ZERO, BigInteger.ZERO, BigInteger.ZERO, BigInteger.ZERO);
        assertThat(charged.bitLength()).isGreaterThan(Long.SIZE);
        assertThat(grid.getSettledRows())
                .containsExactly(new SettlementRow(toSlotMillis(1), "left", expected))
                .isEqualTo(grid.listSettlement());
        assertThat(grid.getMarket("gsp").money()).isEqualTo(expected);
        grid.finishAudit();
    }

    private static TestGrid createTreeWithPostings() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 40_000).build();
        grid.place("a", buy(4000).withPower(1000).withSlots(1, 8));
        grid.place("c", buy(4000).withPower(1000).withSlots(1, 8));
        return grid;
    }

    @Test
    void copyKeepsItsRowsWhileTheLedgersChange() {
        TestGrid grid = createTreeWithPostings();
        List<SettlementRow> expectedRows = grid.listSettlement();
        SettlementCopy copy = grid.getQueries("left").copySettlement(0, InputBounds.MAX_TIME_MILLIS, 16);

        grid.cancel("a");
        grid.advanceTo(toSlotMillis(3));
        List<SettlementRow> rows = new ArrayList<>();
        copy.drainRows(rows::add);

        assertThat(rows).hasSize(16).isEqualTo(expectedRows).isNotEqualTo(grid.listSettlement());
    }

    @Test
    void copyStopsAtTheFirstLedgerBeyondItsLimit() {
        ShardQueries queries = createTreeWithPostings().getQueries("left");

        assertThat(queries.copySettlement(0, InputBounds.MAX_TIME_MILLIS, 7).getSlotCount())
                .isEqualTo(8);
    }

    @Test
    void closedSlotsAreDroppedAfterTheRetentionPeriod() {
        TestGrid grid = GridBuilder.describeFeeder(10_000)
                .set(Parameter.SETTLEMENT_RETENTION_DAYS, 1)
                .build();
        grid.place("a", buy(1000));
        IntStream.rangeClosed(1, 5).forEach(step -> grid.advanceTo(toSlotMillis(10 * step)));
        assertThat(grid.listSettlement()).hasSize(1);

        grid.advanceTo(toSlotMillis(60));

        assertThat(grid.listSettlement()).isEmpty();
        assertThat(grid.getMarket("feeder").money().charged()).isEqualTo(1000L * ENERGY_PRICE);
    }
}
