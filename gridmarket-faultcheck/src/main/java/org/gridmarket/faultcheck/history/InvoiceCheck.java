package org.gridmarket.faultcheck.history;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.client.Charge;
import org.gridmarket.core.order.DeviceEvent;

/** Compares the charges of the final slots with the delivered events, by device and slot. {@link MoneyCheck} ties those to settlement. */
final class InvoiceCheck implements Consumer<Observation> {
    private static final Sum ZERO = new Sum(0, 0);

    private final Findings findings;

    /** The delivered changes minus the charges. */
    private final Map<Line, Sum> differences = new HashMap<>();

    private record Line(String deviceId, long slotStartMillis) {}

    private record Sum(long energyWh, long amount) {
        Sum plus(Sum other) {
            return new Sum(energyWh + other.energyWh, amount + other.amount);
        }
    }

    InvoiceCheck(Findings findings) {
        this.findings = findings;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.EventDelivered delivered) {
            DeviceEvent event = delivered.event();
            for (int index = 0; index < event.getChangeCount(); index++) {
                differences.merge(
                        new Line(event.getDeviceId(), Slots.getStartMillis(event.getChangeStartMillis(index))),
                        new Sum(event.getChangeEnergyWh(index), event.getChangeAmount(index)),
                        Sum::plus);
            }
        } else if (observation instanceof Observation.ChargesReceived received) {
            for (Charge charge : received.charges()) {
                differences.merge(
                        new Line(charge.deviceId(), charge.slotStartMillis()),
                        new Sum(-charge.energyWh(), -charge.amount()),
                        Sum::plus);
            }
        } else if (observation instanceof Observation.InvoiceEnded invoice) {
            differences.forEach((line, difference) -> {
                if (line.slotStartMillis() < invoice.toMillis()) {
                    findings.checkThat(
                            Promise.INVOICE,
                            difference.equals(ZERO),
                            () -> "the events of " + line + " exceed its charges by " + difference);
                }
            });
        }
    }
}
