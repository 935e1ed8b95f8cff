package org.gridmarket.shard;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.settlement.SettlementRow;

/** A device's commands as a function of their sequence: each odd one places an order, and the next cancels it. */
public final class TestCommands {
    private TestCommands() {}

    public static Command createCommand(String deviceId, long sequence) {
        String orderId = "order-" + (sequence + 1) / 2;
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                100_000,
                TestScenario.CLOCK.startMillis(),
                TestScenario.SCENARIO.getEndMillis(),
                2000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        return sequence % 2 == 1
                ? new Command(deviceId, sequence, Action.PLACE, orderId, terms, Command.NO_QUOTE)
                : new Command(deviceId, sequence, Action.CANCEL, orderId, null, Command.NO_QUOTE);
    }

    public static long sumAmounts(DeviceEvent event) {
        return IntStream.range(0, event.getChangeCount())
                .mapToLong(event::getChangeAmount)
                .sum();
    }

    public static long sumCharges(List<SettlementRow> rows) {
        return rows.stream()
                .mapToLong(row -> row.money().charged().longValueExact())
                .sum();
    }
}
