package org.gridmarket.core.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.market.Operation;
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

/** The rent account has paid GBP 1 for relief in slot 2 that nobody bought. */
class RentPaymentsTest {
    private static final long PREMIUM = 100_000_000;

    private final TestGrid grid =
            GridBuilder.describeTree(400_000, 400_000, 100_000).assignShards(4).build();
    private final SupplyAudit audit = new SupplyAudit();

    /** With no capacity above them, the offsetting fills cannot be curtailed in turns. */
    @ParameterizedTest
    @CsvSource({"2, 0", "5, 1"})
    void pendingChangeExplainsTheDeficitOnlyInItsSlot(int slot, int expectedViolationCount) {
        grid.place("a", TestOrder.buy(2000).withSlots(slot, slot));
        grid.place("c", TestOrder.sell(2000).withSlots(slot, slot));
        for (String nodeId : List.of("substation", "left")) {
            Operation derating = new Operation.SetLimit(nodeId, toSlotMillis(slot), toSlotMillis(slot + 1), 0, 0);
            grid.apply(derating);
            audit.apply(derating, START_MILLIS);
            grid.runPriceRounds();
        }

        sampleOneMinute();

        assertThat(countViolations()).isEqualTo(expectedViolationCount);
    }

    @Test
    void changeThatIsEffectiveAtOnceExplainsTheDeficit() {
        audit.apply(new Operation.SetLimit("left", toSlotMillis(2), toSlotMillis(3), 0, 0), START_MILLIS);
        sampleOneMinute();

        assertThat(countViolations()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 1"})
    void onlyARemovalDuringTheTradeExplainsTheDeficit(boolean isLater, int expectedViolationCount) {
        if (isLater) {
            sampleOneMinute();
        }
        audit.apply(new Operation.RemoveDevices("left", List.of("a")), grid.getMarketMillis());
        sampleOneMinute();

        assertThat(countViolations()).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"a, 0", "b, 1"})
    void changeOfADeviceExplainsTheDeficitOnlyWithItsRelease(String releasingDeviceId, int expectedViolationCount) {
        audit.apply(new Operation.ChangeDevice("left", "a", 1000L, null, null, null), START_MILLIS);
        audit.addRelease("left", releasingDeviceId, START_MILLIS);
        sampleOneMinute();

        assertThat(countViolations()).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, 0", "0, 1000, 1", "1, 0, 1"})
    void measurementExplainsTheDeficitOnlyInASlotThatItReduces(int slot, long watts, int expectedViolationCount) {
        audit.apply(new Operation.ReportMeasurement("left", START_MILLIS, watts), START_MILLIS);
        audit.acceptReduction(
                new MeasuredReduction("left", toSlotMillis(slot), toSlotMillis(slot + 2), watts, 0, true));
        sampleOneMinute();

        assertThat(countViolations()).isEqualTo(expectedViolationCount);
    }

    @ParameterizedTest
    @CsvSource({"999, 0, 0", "1001, 0, 1", "999, 3, 1"})
    void ratingExplainsTheDeficitOnlyIfItFallsBeforeTheSlotEnds(long watts, int slot, int expectedViolationCount) {
        audit.apply(
                new Operation.AddMarket(
                        new NetworkNode("left", "substation", NodeKind.FEEDER, 1000, 1000),
                        List.of("gsp", "substation"),
                        List.of()),
                0);
        audit.apply(new Operation.SetRating("left", watts, watts), toSlotMillis(slot));
        sampleOneMinute();

        assertThat(countViolations()).isEqualTo(expectedViolationCount);
    }

    @Test
    void removalAfterAPartitionExplainsNoDeficit() {
        grid.getNetwork().isolateMarket("left");
        sampleOneMinute();
        grid.getNetwork().clearFaults();
        sampleOneMinute();
        audit.apply(new Operation.RemoveDevices("left", List.of("a")), grid.getMarketMillis());
        sampleOneMinute();

        assertThat(countViolations()).isOne();
    }

    @Test
    void partitionThatEndsBeforeTheSlotExplainsNoDeficit() {
        grid.getNetwork().isolateMarket("left");
        sampleOneMinute();
        grid.getNetwork().clearFaults();
        sampleOneMinute();

        assertThat(countViolations()).isOne();
    }

    @BeforeEach
    void sellRelief() {
        long slotMillis = toSlotMillis(2);
        audit.addPath(List.of("gsp", "substation", "left"));
        audit.apply(
                new Operation.PublishSupply(
                        "gsp", List.of(new SlotSupply(slotMillis, List.of(new Tranche(0, 400_000))))),
                0);
        audit.addImport("left", slotMillis, -1000, START_MILLIS);
        audit.addRelief(
                new Posting("left", slotMillis, -1000, -PREMIUM, 0, List.of(-PREMIUM, 0L, 0L), 0, true), START_MILLIS);
        audit.accept(new SettlementRow(slotMillis, "left", new Money(0, PREMIUM, 0, -PREMIUM)));
    }

    private void sampleOneMinute() {
        for (int tick = 0; tick < 60_000 / MarketShard.TICK_MILLIS; tick++) {
            grid.advanceClocks(MarketShard.TICK_MILLIS, 0);
            grid.runTicks(1);
            audit.acceptTick(grid.getQueries("left"));
        }
    }

    private long countViolations() {
        Violations violations = new Violations();
        audit.check(0, violations);
        return violations.getCount(Check.DEVICE_PAYMENTS);
    }
}
