package org.gridmarket.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.v1.log.SettledSlot;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettledSlotEncoderTest {
    @ParameterizedTest
    @CsvSource({"0, false", "1799776800000, false", "1799776800000, true"})
    void matchesTheGeneratedEncoder(long slotStartMillis, boolean late) {
        BigInteger overflow = BigInteger.ONE.shiftLeft(Long.SIZE - 1);
        Map<String, Money> moneyByNodeId = new TreeMap<>(Map.of(
                "feeder",
                new Money(Long.MAX_VALUE, Long.MIN_VALUE, 0, -1),
                "é".repeat(60),
                new Money(
                        overflow,
                        overflow.not(),
                        overflow.pow(2),
                        BigInteger.TEN,
                        overflow.negate(),
                        BigInteger.TWO,
                        overflow.pow(3))));
        SettledSlot.Builder expected = SettledSlot.newBuilder().setLate(late);
        moneyByNodeId.forEach((nodeId, money) ->
                expected.addRows(MarketViewCodec.encode(new SettlementRow(slotStartMillis, nodeId, money))));

        assertThat(SettledSlotEncoder.encode(slotStartMillis, moneyByNodeId, late))
                .isEqualTo(expected.build().toByteArray());
    }
}
