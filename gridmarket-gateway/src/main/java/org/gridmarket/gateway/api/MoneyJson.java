package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import org.gridmarket.core.Units;
import org.gridmarket.core.settlement.Money;

/** Account totals in pounds. */
record MoneyJson(
        BigDecimal chargedGbp, BigDecimal paidToDevicesGbp, BigDecimal paidToSupplyGbp, BigDecimal congestionRentGbp) {
    static MoneyJson of(Money money) {
        return new MoneyJson(
                Units.toPounds(money.charged()),
                Units.toPounds(money.paidToDevices()),
                Units.toPounds(money.paidToSupply()),
                Units.toPounds(money.rent()));
    }
}
