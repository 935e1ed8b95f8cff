package org.gridmarket.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.ListInvoiceOwnersResponse;
import org.gridmarket.protocol.v1.ListInvoiceOwnersResponse.PrefixToken;

/**
 * Names the one invoice of each charge: the device's aggregator id, or else the names of all prefix tokens that covered it at the
 * event's time, joined by {@code +}. Without one, it is the token that covered it last, whose orders can still fill, or else {@link
 * #UNASSIGNED}. An aggregator's own charges are all on one invoice, except those that were billed to no token of its name. It is not thread-safe.
 */
public final class InvoiceOwners {
    public static final String UNASSIGNED = "(unassigned)";

    /** What an aggregator reads in place of another's invoice from before its token. */
    private static final String EARLIER = "(earlier)";

    private final String ownInvoiceId;
    private final List<Owner> owners = new ArrayList<>();
    private final Map<List<Owner>, LongFunction<String>> timelinesByOwners = new HashMap<>();
    private final Set<String> ambiguousInvoiceIds = new HashSet<>();

    private record Owner(String name, DeviceScope scope, long startMillis, long endMillis) {}

    private record Invoice(String id, boolean hasSingleOwner) {}

    InvoiceOwners(ListInvoiceOwnersResponse response) {
        ownInvoiceId = response.getOwnInvoiceId();
        response.getPrefixTokensList().forEach(this::addOwner);
        response.getRevokedPrefixTokensList().forEach(this::addOwner);
    }

    private void addOwner(PrefixToken token) {
        owners.add(new Owner(
                token.getName(),
                new DeviceScope(token.getDeviceIdPrefixesList(), Device.NO_AGGREGATOR),
                token.getStartMillis(),
                token.hasEndMillis() ? token.getEndMillis() : Long.MAX_VALUE));
    }

    /** Returns whether the token reads every device's charges, and not only an aggregator's. */
    public boolean coversAllDevices() {
        return ownInvoiceId.isEmpty();
    }

    /** Returns the invoice of {@code deviceId} by market time, while it has no aggregator id. It tests every token. */
    public LongFunction<String> findPrefixInvoiceIds(String deviceId) {
        return timelinesByOwners.computeIfAbsent(
                owners.stream()
                        .filter(owner -> owner.scope().contains(deviceId, Device.NO_AGGREGATOR))
                        .toList(),
                this::createTimeline);
    }

    /** Returns whether a result of {@link #findPrefixInvoiceIds} has returned {@code invoiceId} for no token, or for several. */
    public boolean lacksSingleOwner(String invoiceId) {
        return ambiguousInvoiceIds.contains(invoiceId);
    }

    private LongFunction<String> createTimeline(List<Owner> deviceOwners) {
        NavigableMap<Long, Invoice> invoicesByStart = new TreeMap<>(Map.of(Long.MIN_VALUE, createInvoice(List.of())));
        deviceOwners.stream()
                .flatMapToLong(owner -> LongStream.of(owner.startMillis(), owner.endMillis()))
                .forEach(millis -> {
                    List<String> names = deviceOwners.stream()
                            .filter(owner -> owner.startMillis() <= millis && millis < owner.endMillis())
                            .map(Owner::name)
                            .distinct()
                            .sorted()
                            .toList();
                    if (!names.isEmpty()) {
                        invoicesByStart.put(millis, createInvoice(names));
                    }
                });
        return millis -> {
            Invoice invoice =
                    Objects.requireNonNull(invoicesByStart.floorEntry(millis)).getValue();
            if (!invoice.hasSingleOwner()) {
                ambiguousInvoiceIds.add(invoice.id());
            }
            return invoice.id();
        };
    }

    private Invoice createInvoice(List<String> ownerNames) {
        if (!coversAllDevices()) {
            return new Invoice(ownerNames.contains(ownInvoiceId) ? ownInvoiceId : EARLIER, true);
        }
        return new Invoice(ownerNames.isEmpty() ? UNASSIGNED : String.join("+", ownerNames), ownerNames.size() == 1);
    }
}
