package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Quote;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionedQuoteTest {
    private final TestGrid grid = GridBuilder.describeFeeder(10_000).build();
    private final long version = grid.getQuote("feeder").version();

    private RecordedEvent submitAtQuote(Action action, TestOrder order, long quoteVersion) {
        return grid.submit("a", action, TestGrid.ORDER_ID, order, quoteVersion);
    }

    @ParameterizedTest
    @CsvSource({"1000, ", "1001, QUOTE_EXPIRED"})
    void quoteExpiresAfterOneSecondOfRealTime(long ageMillis, RefusalReason expectedReason) {
        grid.runTicks(2);
        grid.advanceClocks(10 * MINUTE_MILLIS, ageMillis - 2L * MarketShard.TICK_MILLIS);

        assertThat(submitAtQuote(Action.PLACE, buy(1000), version).refusalReason())
                .isEqualTo(expectedReason);
    }

    @Test
    void quoteSharesItsPricesUntilAPriceOrTheSlotsChange() {
        List<Quote.SlotPrice> firstSlots = grid.getQuote("feeder").slots();
        grid.runTicks(1);
        assertThat(grid.getQuote("feeder").slots()).isSameAs(firstSlots);

        grid.setPrice("feeder", 1, 777);
        grid.runTicks(2);
        assertThat(grid.getQuote("feeder").slots().get(1).price()).isEqualTo(777);

        grid.advanceClocks(30 * MINUTE_MILLIS, 1);
        grid.place("a", buy(1000));
        assertThat(grid.getQuote("feeder").slots().get(0).price()).isEqualTo(777);
    }

    @Test
    void versionThatWasNeverIssuedIsRefused() {
        assertThat(submitAtQuote(Action.PLACE, buy(1000), version + 1).refusalReason())
                .isEqualTo(RefusalReason.QUOTE_EXPIRED);
    }

    @Test
    void changeOfTermVoidsQuotes() {
        grid.getShard("feeder").changeLeader(0);
        grid.runTicks(1);

        assertThat(submitAtQuote(Action.PLACE, buy(1000), version).refusalReason())
                .isEqualTo(RefusalReason.QUOTE_EXPIRED);
        assertThat(submitAtQuote(Action.PLACE, buy(1000), version + 1).status()).isEqualTo(OrderStatus.FILLED);
    }

    @ParameterizedTest
    @CsvSource({"BUY, 9999, 9999000", "BUY, 10001, 0", "SELL, 10001, -10001000", "SELL, 9999, 0"})
    void orderFillsAtQuotedPriceOrBetter(Side side, int newPrice, long expectedAmount) {
        grid.setPrice("feeder", 1, newPrice);
        grid.runTicks(1);

        RecordedEvent decision = submitAtQuote(Action.PLACE, TestOrder.of(side, 1000), version);

        assertThat(decision.sumAmounts()).isEqualTo(expectedAmount);
        assertThat(decision.refusalReason()).isEqualTo(expectedAmount == 0 ? RefusalReason.QUOTE_UNFILLABLE : null);
    }

    @Test
    void orderThatCannotFillWholeChangesNothing() {
        assertThat(submitAtQuote(Action.PLACE, buy(5001).withPower(20_000), version)
                        .refusalReason())
                .isEqualTo(RefusalReason.QUOTE_UNFILLABLE);
        assertThat(submitAtQuote(Action.PLACE, buy(5000), version).status()).isEqualTo(OrderStatus.FILLED);
        List<DeviceDetail.Order> expectedOrders = grid.getDevice("a").orders();
        List<SettlementRow> expectedSettlement = grid.listSettlement();

        assertThat(submitAtQuote(Action.AMEND, buy(5001).withSlots(2, 2), version)
                        .refusalReason())
                .isEqualTo(RefusalReason.QUOTE_UNFILLABLE);

        assertThat(grid.getDevice("a").orders()).isEqualTo(expectedOrders);
        assertThat(grid.listSettlement()).isEqualTo(expectedSettlement);
    }

    /** The home's shortfall lets it book ahead in full, until the amendment withdraws demand and the penalty lowers it. */
    @Test
    void amendmentFillsWholeDespiteItsOwnWithdrawalPenalty() {
        TestGrid scarceGrid = GridBuilder.describeFeeder(200_000)
                .useDefaultPolicy()
                .set(Parameter.HORIZON_HOURS, 24)
                .set(Parameter.COLD_START_PRESSURE_PERMILLE, 1000)
                .setSuppliedHours(40)
                .build();
        scarceGrid.enrolDevice(new Device("tank", "tank", "feeder", DeviceKind.HOT_WATER, 3000, 0));
        scarceGrid.place("a", buy(45_000).withPower(100_000).withSlots(0, 0));
        scarceGrid.advanceThroughGates(1);
        scarceGrid.setLimits("feeder", 0, 0);
        scarceGrid.submit("tank", Action.PLACE, "unserved", buy(5000).withSlots(1, 4), Command.NO_QUOTE);
        scarceGrid.advanceThroughGates(10);
        scarceGrid.apply(new Operation.SetLimit("feeder", toSlotMillis(10), toSlotMillis(18), 3000, 0));
        scarceGrid.place("tank", buy(30_000).withSlots(10, 21));
        scarceGrid.advanceThroughGates(18);
        scarceGrid.apply(new Operation.SetLimit("feeder", toSlotMillis(22), toSlotMillis(60), 30_000, 0));
        scarceGrid.runPriceRounds();
        int oldShortfallPpm = scarceGrid.explainOrder("tank").homeShortfallPpm();

        RecordedEvent decision = scarceGrid.submit(
                "tank",
                Action.AMEND,
                TestGrid.ORDER_ID,
                buy(13_000).withSlots(10, 32),
                scarceGrid.getQuote("feeder").version());

        assertThat(decision.status()).isEqualTo(OrderStatus.FILLED);
        assertThat(scarceGrid.explainOrder("tank").homeShortfallPpm()).isLessThan(oldShortfallPpm);
    }

    @Test
    void tradesWithoutVersionWaitForFreshQuote() {
        grid.place("a", buy(1000));
        grid.advanceClocks(0, 1001);

        assertThat(grid.place("b", buy(1000)).status()).isEqualTo(OrderStatus.QUEUED);
        assertThat(grid.cancel("a").pendingReleaseWh()).isEqualTo(1000);
        grid.runTicks(1);
        assertThat(grid.getLastEvent("b").status()).isEqualTo(OrderStatus.FILLED);
        assertThat(grid.getLastEvent("a").type()).isEqualTo(EventType.RELEASED);
    }
}
