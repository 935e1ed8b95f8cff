package org.gridmarket.protocol;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.protocol.v1.ViewProto;
import org.gridmarket.protocol.v1.log.SettledSlot;

/**
 * Encodes a {@link SettledSlot} without the generated classes. A shard's commands wait for this encoding, which runs too
 * rarely to be compiled, whereas {@link WireWriter} always is.
 */
public final class SettledSlotEncoder {
    private SettledSlotEncoder() {}

    /** Returns a message with one row for each node, in the map's order. */
    public static byte[] encode(long slotStartMillis, Map<String, Money> moneyByNodeId, boolean late) {
        WireWriter writer = new WireWriter();
        for (Map.Entry<String, Money> row : moneyByNodeId.entrySet()) {
            int rowOffset = writer.beginNested(SettledSlot.ROWS_FIELD_NUMBER);
            writer.writeVarintField(ViewProto.SettlementRow.SLOT_START_MILLIS_FIELD_NUMBER, slotStartMillis);
            writer.writeStringField(ViewProto.SettlementRow.NODE_ID_FIELD_NUMBER, row.getKey());
            writeMoney(writer, row.getValue());
            writer.endNested(rowOffset);
        }
        writer.writeVarintField(SettledSlot.LATE_FIELD_NUMBER, late ? 1 : 0);
        return Arrays.copyOf(writer.getBytes(), writer.getLength());
    }

    private static void writeMoney(WireWriter writer, Money money) {
        int moneyOffset = writer.beginNested(ViewProto.SettlementRow.MONEY_FIELD_NUMBER);
        writer.writeStringField(ViewProto.Money.CHARGED_FIELD_NUMBER, formatAmount(money.charged()));
        writer.writeStringField(ViewProto.Money.PAID_TO_DEVICES_FIELD_NUMBER, formatAmount(money.paidToDevices()));
        writer.writeStringField(ViewProto.Money.PAID_TO_SUPPLY_FIELD_NUMBER, formatAmount(money.paidToSupply()));
        writer.writeStringField(ViewProto.Money.RENT_FIELD_NUMBER, formatAmount(money.rent()));
        writer.writeStringField(ViewProto.Money.RELEASE_MARGIN_FIELD_NUMBER, formatAmount(money.releaseMargin()));
        writer.writeStringField(ViewProto.Money.SUPPLY_SPREAD_FIELD_NUMBER, formatAmount(money.supplySpread()));
        writer.writeStringField(ViewProto.Money.UNFUNDED_PREMIUM_FIELD_NUMBER, formatAmount(money.unfundedPremium()));
        writer.endNested(moneyOffset);
    }

    private static String formatAmount(BigInteger amount) {
        return amount.bitLength() < Long.SIZE ? Long.toString(amount.longValue()) : amount.toString();
    }
}
