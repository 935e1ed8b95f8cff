package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.DeviceDetail;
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
