package org.gridmarket.client;

import org.gridmarket.core.order.FillKind;

/**
 * One schedule change, as a line of an invoice.
 *
 * @param invoiceId the owner of the device at the event; see {@link InvoiceOwners}
 * @param accountIndex numbers the pairs of device and invoice in one {@link ChargeStream}, from 0 in the order of their first charge
 * @param energyWh the change in import
 * @param amount positive when the device pays
 */
public record Charge(
        String invoiceId,
        String deviceId,
        int accountIndex,
        long eventSequence,
        String orderId,
        FillKind kind,
        long slotStartMillis,
        int energyWh,
        long amount) {}
