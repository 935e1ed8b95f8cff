package org.gridmarket.client;

import org.gridmarket.core.order.FillKind;

/**
 * One schedule change, as a line of an invoice.
 *
 * @param invoiceId the owner of the device at the event; see {@link InvoiceOwners}
 * @param energyWh the change in import
 * @param amount positive when the device pays
 */
public record Charge(
        String invoiceId,
        String deviceId,
        long eventSequence,
        String orderId,
        FillKind kind,
        long slotStartMillis,
        int energyWh,
        long amount) {}
