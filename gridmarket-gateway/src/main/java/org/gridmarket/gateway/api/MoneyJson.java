package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import org.gridmarket.core.Units;
import org.gridmarket.core.settlement.Money;

/** Account totals in pounds. The three after {@code congestionRentGbp} are its parts, and the network rent is net of the last. */
record MoneyJson(
        BigDecimal chargedGbp,
        BigDecimal paidToDevicesGbp,
        BigDecimal paidToSupplyGbp,
        BigDecimal congestionRentGbp,
        BigDecimal networkRentGbp,
        BigDecimal releaseMarginGbp,
        BigDecimal supplySpreadGbp,
        BigDecimal unfundedPremiumGbp) {
    static MoneyJson of(Money money) {
        return new MoneyJson(
                Units.toPounds(money.charged()),
                Units.toPounds(money.paidToDevices()),
                Units.toPounds(money.paidToSupply()),
                Units.toPounds(money.rent()),
                Units.toPounds(money.computeNetworkRent()),
                Units.toPounds(money.releaseMargin()),
                Units.toPounds(money.supplySpread()),
                Units.toPounds(money.unfundedPremium()));
    }
}
