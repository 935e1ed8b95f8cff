package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.supply.GridAccounts.closeSlots;

import java.math.BigInteger;
import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's accounts after relief or a curtailment near a tranche edge. */
class RentAccountsTest {
    private static TestGrid createTree(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(400_000, 400_000, 100_000)
                .set(Parameter.MAX_RELIEF_RENT, 50_000)
                .assignShards(shardCount)
                .build();
        grid.publishSupply(
                "gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(4000, 11_000), new Tranche(40_000, 400_000));
        grid.runPriceRounds();
        // The audit allows either curve for a trade near the publication.
        for (int minute = 1; minute <= 10; minute++) {
            grid.advanceTo(toSlotMillis(0) + minute * TestGrid.MINUTE_MILLIS);
        }
        return grid;
    }

    private static void placeOrder(TestGrid grid, String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        grid.runPriceRounds();
    }

    private static void assertAccounts(TestGrid grid, long releaseMargin, long supplySpread) {
        Money money = closeSlots(grid, 2);
        assertThat(List.of(money.computeNetworkRent(), money.releaseMargin(), money.supplySpread()))
                .extracting(BigInteger::longValueExact)
                .containsExactly(0L, releaseMargin, supplySpread);
        grid.finishAudit();
        assertThat(grid.listSupplyViolations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"gsp, c, 1", "substation, c, 4", "left, e, 1"})
    void reliefPostsNoRent(String bindingId, String sellerId, int shardCount) {
        TestGrid grid = createTree(shardCount);
        grid.enrolDevice(TestGrid.createDevice("e", "left"));
        grid.setLimits(bindingId, 10_000, 100_000);
        placeOrder(grid, "a", buy(5000));
        placeOrder(grid, "b", buy(5000));
        placeOrder(grid, sellerId, sell(5000).withLimitPrice(10_000));

        assertThat(grid.sumEnergyWh("b")).isEqualTo(5000);
        assertAccounts(grid, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "4, 81000000"})
    void curtailmentCostsTheOperatorNothing(int shardCount, long excessValue) {
        TestGrid grid = createTree(shardCount);
        placeOrder(grid, "c", sell(10_000).withPower(20_000));
        grid.setLimits("right", 100_000, 0);
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("c").sumEnergyWh()).isEqualTo(10_000);
        // The refund is exact, so a value beyond the depth of the shard only moves between two accounts.
        assertAccounts(grid, -excessValue, excessValue);
    }

    /** The new feeder takes most of the shares. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void curtailmentBesideANewFeederPostsNoSpread(int tickCount) {
        TestGrid grid = createTree(1);
        placeOrder(grid, "a", buy(5000));
        grid.setLimits("gsp", 4000, 400_000);
        grid.runTicks(tickCount);
        addLargeFeeder(grid);
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("a")).isEqualTo(2000);
        assertAccounts(grid, 0, 0);
    }

    private static void addLargeFeeder(TestGrid grid) {
        NetworkNode node = new NetworkNode("new", "gsp", NodeKind.FEEDER, 400_000, 400_000);
        grid.addMarket(new Operation.AddMarket(node, List.of("gsp"), List.of()), 0);
        grid.apply(new Operation.AddChild("gsp", "new"));
        grid.apply(new Operation.OpenMarket("new"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void auditAcceptsCurtailmentsThatCrossAnEdgeTogetherBesideANewFeeder(int tickCount) {
        TestGrid grid = createTree(1);
        placeOrder(grid, "a", buy(5000));
        placeOrder(grid, "c", buy(5000));
        List.of("left", "right").forEach(nodeId -> grid.setLimits(nodeId, 0, 400_000));
        grid.runTicks(tickCount);
        addLargeFeeder(grid);
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("gsp", 1)).isZero();
        assertThat(grid.listSupplyViolations()).isEmpty();
    }

    @Test
    void auditAcceptsCurtailmentsThatCrossAnEdgeTogether() {
        assertThat(curtailTwoFeedersAcrossAnEdge("left", "right").listSupplyViolations())
                .isEmpty();
    }

    @Test
    void curtailmentsThatCrossAnEdgeTogetherPostNoSpread() {
        assertThat(closeSlots(curtailTwoFeedersAcrossAnEdge("left", "right"), 2).supplySpread())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"gsp", "substation"})
    void deratingOfAnAncestorPostsNoSpread(String nodeId) {
        assertThat(closeSlots(curtailTwoFeedersAcrossAnEdge(nodeId), 2).supplySpread())
                .isZero();
    }

    @Test
    void deratingOfAnAncestorThatCurtailsOneFeederPostsNoReleaseMargin() {
        TestGrid grid = createTree(1);
        placeOrder(grid, "c", sell(10_000).withPower(20_000));
        grid.setLimits("substation", 400_000, 0);
        grid.runPriceRounds();

        assertAccounts(grid, 0, 0);
    }

    private static TestGrid curtailTwoFeedersAcrossAnEdge(String... deratedIds) {
        TestGrid grid = createTree(1);
        placeOrder(grid, "a", buy(5000));
        placeOrder(grid, "c", buy(5000));
        List.of(deratedIds).forEach(nodeId -> grid.setLimits(nodeId, 0, 400_000));
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("gsp", 1)).isZero();
        return grid;
    }

    @Test
    void auditAcceptsASaleAcrossAnEdgeWhoseBuyerIsCutOff() {
        assertThat(sellReliefToACutOffBuyer().listSupplyViolations()).isEmpty();
    }

    @Test
    void supplierGetsTheCostOfASaleAcrossAnEdgeAfterThePartition() {
        TestGrid grid = sellReliefToACutOffBuyer();
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();
        closeSlots(grid, 2);

        assertThat(grid.listSupplyViolations()).isEmpty();
    }

    private static TestGrid sellReliefToACutOffBuyer() {
        TestGrid grid = createTree(4);
        grid.setLimits("substation", 12_000, 100_000);
        placeOrder(grid, "a", buy(6000).withPower(12_000));
        placeOrder(grid, "b", buy(5000));
        grid.getNetwork().setPolicy(message -> List.of(MarketShard.TICK_MILLIS));
        grid.place("c", sell(5000).withLimitPrice(50_000));
        for (int tick = 0; tick < 100 && grid.sumEnergyWh("c") == 0; tick++) {
            grid.runTicks(1);
        }
        grid.getNetwork().isolateMarket("left");
        grid.runPriceRounds();

        assertThat(List.of(grid.sumEnergyWh("b"), grid.sumEnergyWh("c"))).containsExactly(0L, -5000L);
        return grid;
    }
}
