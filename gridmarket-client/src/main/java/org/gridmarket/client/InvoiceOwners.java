package org.gridmarket.client;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.ListInvoiceOwnersResponse;

/**
 * Names the one invoice of each charge: the device's aggregator id, or else the names of all prefix tokens that cover it now,
 * joined by {@code +}, or else {@link #UNASSIGNED}. An aggregator's own charges are all on one invoice.
 */
public final class InvoiceOwners {
    public static final String UNASSIGNED = "(unassigned)";

    private final String ownInvoiceId;
    private final Map<String, DeviceScope> scopesByTokenName = new LinkedHashMap<>();
    private final Map<List<String>, String> invoiceIdsByTokenNames = new HashMap<>();

    InvoiceOwners(ListInvoiceOwnersResponse owners) {
        ownInvoiceId = owners.getOwnInvoiceId();
        owners.getPrefixTokensList()
                .forEach(token -> scopesByTokenName.put(
                        token.getName(), new DeviceScope(token.getDeviceIdPrefixesList(), Device.NO_AGGREGATOR)));
    }

    /** Returns whether the token reads every device's charges, and not only an aggregator's. */
    public boolean coversAllDevices() {
        return ownInvoiceId.isEmpty();
    }

    /** Returns the invoice of {@code deviceId} while it has no aggregator id. It tests every token, and is not thread-safe. */
    public String findPrefixInvoiceId(String deviceId) {
        if (!coversAllDevices()) {
            return ownInvoiceId;
        }
        List<String> tokenNames = scopesByTokenName.entrySet().stream()
                .filter(token -> token.getValue().contains(deviceId, Device.NO_AGGREGATOR))
                .map(Map.Entry::getKey)
                .toList();
        return invoiceIdsByTokenNames.computeIfAbsent(
                tokenNames, names -> names.isEmpty() ? UNASSIGNED : String.join("+", names));
    }

    /** Returns whether {@link #findPrefixInvoiceId} has returned {@code invoiceId} for a device that no token or several cover. */
    public boolean lacksSingleOwner(String invoiceId) {
        return invoiceIdsByTokenNames.entrySet().stream()
                .anyMatch(
                        entry -> entry.getKey().size() != 1 && entry.getValue().equals(invoiceId));
    }
}
