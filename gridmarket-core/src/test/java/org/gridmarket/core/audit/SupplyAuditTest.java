package org.gridmarket.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A feeder on another shard than its root imports 5 kWh, of which 0.5 kWh is cheap. That costs GBP 1.375. */
class SupplyAuditTest {
    private static final long TRADE_MILLIS = TestGrid.START_MILLIS;
    private static final long SLOT_MILLIS = TestGrid.toSlotMillis(2);
    private static final long COST = 137_500_000;

    private final SupplyAudit rootShard = new SupplyAudit();
    private final SupplyAudit feederShard = new SupplyAudit();
    private final Violations violations = new Violations();

    @BeforeEach
    void trade() {
        NetworkNode root = new NetworkNode("gsp", null, NodeKind.GSP, 400_000, 400_000);
        NetworkNode feeder = new NetworkNode("feeder", "gsp", NodeKind.FEEDER, 100_000, 100_000);
        rootShard.apply(new Operation.AddMarket(root, List.of(), List.of("feeder")), 0);
        feederShard.apply(new Operation.AddMarket(feeder, List.of("gsp"), List.of()), 0);
        setBaseLoad(2000, TRADE_MILLIS);
        feederShard.apply(new Operation.OpenMarket("feeder"), TRADE_MILLIS);
        publishSupply(5000);
        feederShard.addImport("feeder", SLOT_MILLIS, 5000, TRADE_MILLIS);
    }

    private void setBaseLoad(int watts, long marketMillis) {
        feederShard.apply(new Operation.SetBaseLoad("feeder", List.of(new BaseLoad(SLOT_MILLIS, watts))), marketMillis);
    }

    private void publishSupply(int lowPrice) {
        List<Tranche> tranches = List.of(new Tranche(lowPrice, 3000), new Tranche(30_000, 397_000));
        rootShard.apply(new Operation.PublishSupply("gsp", List.of(new SlotSupply(SLOT_MILLIS, tranches))), 0);
    }

    /** Returns the number of checked slots. */
    private int settleAndCheck(long paidToSupply) {
        feederShard.accept(new SettlementRow(SLOT_MILLIS, "feeder", new Money(paidToSupply, 0, paidToSupply, 0)));
        SupplyAudit cluster = new SupplyAudit();
        cluster.addAll(rootShard);
        cluster.addAll(feederShard);
        return cluster.check(0, violations);
    }

    private void assertViolationCounts(int supplyCostCount, int devicePaymentCount) {
        assertThat(violations.getCount(Check.SUPPLY_COST)).isEqualTo(supplyCostCount);
        assertThat(violations.getCount(Check.DEVICE_PAYMENTS)).isEqualTo(devicePaymentCount);
        assertThat(violations.getTotalCount()).isEqualTo(supplyCostCount + devicePaymentCount);
    }

    /** The devices may fall short by 1 Wh for each of the two markets, at the price range of 25,000. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "1, 1, 0", "-1, 1, 0", "-50000, 1, 0", "-50001, 1, 1"})
    void supplierMustGetExactlyTheCost(long deviation, int supplyCostCount, int devicePaymentCount) {
        assertThat(settleAndCheck(COST + deviation)).isOne();
        assertViolationCounts(supplyCostCount, devicePaymentCount);
    }

    /** The sale of 1 Wh has a premium of 1, and the published prices differ by 25,000. */
    @ParameterizedTest
    @CsvSource({"100000, 0", "101000, 1"})
    void reliefWithoutABuyerExplainsNoDeficitBeyondThePublishedPrices(long deficit, int expectedViolationCount) {
        feederShard.acceptTick(GridBuilder.describeFeeder(1).build().getQueries("feeder"));
        feederShard.addRelief(new Posting("feeder", SLOT_MILLIS, -1, -1, 0, List.of(-1L, 0L), 0, true), TRADE_MILLIS);
        postSpread(-deficit);
        settleAndCheck(COST);

        assertViolationCounts(0, expectedViolationCount);
    }

    @Test
    void newFeederExplainsNoDeficit() {
        rootShard.apply(new Operation.AddChild("gsp", "new"), TRADE_MILLIS);
        postSpread(-1_000_000);
        settleAndCheck(COST);

        assertViolationCounts(0, 1);
    }

    /** A shard may sell the 5 kWh in the wrong tranche only until a round has followed the move. */
    @ParameterizedTest
    @CsvSource({"0, 125000000, 0", "0, 126000000, 1", "600000, 1000000, 1", "-600000, 1000000, 1"})
    void moveExplainsADeficitOnlyForTheTradesOfItsTime(long delayMillis, long deficit, int expectedViolationCount) {
        if (delayMillis >= 0) {
            TestGrid grid = GridBuilder.describeFeeder(1).build();
            grid.advanceTo(TRADE_MILLIS + delayMillis);
            // These span 4 s of real time, so the move follows every earlier trade on any shard's clock.
            for (int tick = 0; tick < (delayMillis > 0 ? 16 : 1); tick++) {
                feederShard.acceptTick(grid.getQueries("feeder"));
            }
        }
        feederShard.acceptMove(List.of("gsp", "feeder"));
        postSpread(-deficit);
        settleAndCheck(COST);

        assertViolationCounts(0, expectedViolationCount);
    }

    private void postSpread(long amount) {
        feederShard.accept(new SettlementRow(SLOT_MILLIS, "feeder", new Money(amount, 0, 0, amount, 0, amount)));
    }

    @Test
    void postingThatIsNoReliefExplainsNoDeficit() {
        long deficit = 1_000_000;
        feederShard.accept(new Posting("feeder", SLOT_MILLIS, 0, -deficit, 0, List.of(0L, -deficit), -deficit, false));
        feederShard.accept(new SettlementRow(SLOT_MILLIS, "feeder", new Money(0, deficit, 0, -deficit, 0, -deficit)));
        settleAndCheck(COST);

        assertViolationCounts(0, 1);
    }

    @ParameterizedTest
    @CsvSource({"0.9, 1", "1.1, 0"})
    void slotThatIsNotFinalMayOnlyOverpay(double paidShare, int expectedViolationCount) {
        rootShard.setFinalBefore("gsp", SLOT_MILLIS);
        settleAndCheck((long) (COST * paidShare));

        assertViolationCounts(0, expectedViolationCount);
    }

    @Test
    void checksASlotWhoseInputsWereRepeatedOrChangedBeforeTrading() {
        publishSupply(5000);
        setBaseLoad(0, TRADE_MILLIS - 120_000);
        setBaseLoad(0, TRADE_MILLIS + 1);
        settleAndCheck(25_000_000);

        assertThat(violations.listExamples(Check.SUPPLY_COST))
                .singleElement()
                .asString()
                .contains("received GBP 0.25 for a merit-order cost of GBP 1.125");
        assertViolationCounts(1, 1);
    }

    @ParameterizedTest
    @CsvSource({
        "1000, 10000000, 0",
        "1000, 30000000, 0",
        "1000, 5000000, 1",
        "120000, 10000000, 0",
        "120000, 30000000, 1"
    })
    void pricesATradeOnThePublicationsOfItsTime(long delayMillis, long paidAmount, int expectedViolationCount) {
        long changeMillis = TRADE_MILLIS + 600_000;
        List<Tranche> tranches = List.of(new Tranche(5000, 8000), new Tranche(10_000, 392_000));
        rootShard.apply(
                new Operation.PublishSupply("gsp", List.of(new SlotSupply(SLOT_MILLIS, tranches))), changeMillis);
        feederShard.addImport("feeder", SLOT_MILLIS, 1000, changeMillis + delayMillis);

        assertThat(settleAndCheck(COST + paidAmount)).isOne();
        assertThat(violations.getCount(Check.SUPPLY_COST)).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"137500000, 0", "112500000, 0", "110000000, 1", "140000000, 1"})
    void pricesATradeBetweenTheBaseLoadsOfItsTime(long paidAmount, int expectedViolationCount) {
        setBaseLoad(0, TRADE_MILLIS - 1);

        assertThat(settleAndCheck(paidAmount)).isOne();
        assertThat(violations.getCount(Check.SUPPLY_COST)).isEqualTo(expectedViolationCount);
    }

    @Test
    void pricesAHalfHourWithoutAForecastAtTheHighestLoad() {
        long gapMillis = SLOT_MILLIS + 2 * BaseLoad.PERIOD_MILLIS;
        List<Tranche> tranches = List.of(new Tranche(5000, 3000), new Tranche(30_000, 397_000));
        rootShard.apply(new Operation.PublishSupply("gsp", List.of(new SlotSupply(gapMillis, tranches))), 0);
        feederShard.addImport("feeder", gapMillis, 5000, TRADE_MILLIS);
        feederShard.accept(new SettlementRow(gapMillis, "feeder", new Money(COST, 0, COST, 0)));

        assertThat(settleAndCheck(COST)).isEqualTo(2);
        assertThat(violations.listExamples()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, 0",
        "-1000000, 0, 0, 1",
        "0, -1000000, 0, 1",
        "-1000000, 1000000, 0, 0",
        "-1000000, 0, 5000000, 1",
        "0, 0, -5000000, 0"
    })
    void devicesMustPayTheCostInEachSlotThatAFeederJoins(
            long networkRent, long supplySpread, long releaseMargin, int expectedViolationCount) {
        rootShard.apply(new Operation.AddChild("gsp", "new"), TRADE_MILLIS + 600_000);
        long rent = networkRent + supplySpread + releaseMargin;
        feederShard.accept(
                new SettlementRow(SLOT_MILLIS, "gsp", new Money(rent, 0, 0, rent, releaseMargin, supplySpread)));
        settleAndCheck(COST);

        assertThat(violations.getCount(Check.DEVICE_PAYMENTS)).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 0"})
    void supersededPublicationAndUnfundedReliefAreValidOnlyWhileAMarketIsCutOff(
            boolean cutOff, int expectedViolationCount) {
        TestGrid grid = GridBuilder.describeTree(400_000, 400_000, 100_000)
                .assignShards(4)
                .build();
        if (cutOff) {
            grid.getNetwork().isolateMarket("left");
        }
        long changeMillis = TRADE_MILLIS + 120_000;
        for (int tick = 0; tick < 1600; tick++) {
            grid.advanceClocks(MarketShard.TICK_MILLIS, 0);
            grid.runTicks(1);
            feederShard.acceptTick(grid.getQueries("left"));
        }
        List<Tranche> tranches = List.of(new Tranche(100_000, 400_000));
        rootShard.apply(
                new Operation.PublishSupply("gsp", List.of(new SlotSupply(SLOT_MILLIS, tranches))), changeMillis);
        feederShard.addImport("feeder", SLOT_MILLIS, 1000, changeMillis + 120_000);
        feederShard.addRelief(
                new Posting("feeder", SLOT_MILLIS, -1000, -99_000_000, 0, List.of(-99_000_000L, 0L), 0, true),
                changeMillis);
        feederShard.accept(new SettlementRow(SLOT_MILLIS, "feeder", new Money(0, 99_000_000, 0, -99_000_000)));
        settleAndCheck(COST + 30_000_000);

        assertThat(violations.getCount(Check.SUPPLY_COST)).isEqualTo(expectedViolationCount);
        assertThat(violations.getCount(Check.DEVICE_PAYMENTS)).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 1"})
    void unfundedReliefIsValidOnlyAfterADeratingOfItsSlot(int deratedSlot, int expectedViolationCount) {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        feederShard.addRelief(
                new Posting("feeder", SLOT_MILLIS, -1000, -99_000_000, 0, List.of(-99_000_000L, 0L), 0, true),
                TRADE_MILLIS);
        feederShard.accept(new SettlementRow(SLOT_MILLIS, "feeder", new Money(0, 99_000_000, 0, -99_000_000)));
        long startMillis = TestGrid.toSlotMillis(deratedSlot);
        feederShard.apply(
                new Operation.SetLimit("feeder", startMillis, startMillis + BaseLoad.PERIOD_MILLIS, 0, 0),
                TRADE_MILLIS);
        for (int tick = 0; tick < 80; tick++) {
            grid.advanceClocks(MarketShard.TICK_MILLIS, 0);
            grid.runTicks(1);
            feederShard.acceptTick(grid.getQueries("feeder"));
        }
        settleAndCheck(COST);

        assertThat(violations.getCount(Check.DEVICE_PAYMENTS)).isEqualTo(expectedViolationCount);
    }
}
