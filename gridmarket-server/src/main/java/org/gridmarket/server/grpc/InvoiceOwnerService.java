package org.gridmarket.server.grpc;

import io.grpc.stub.StreamObserver;
import java.util.Collection;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.InvoiceOwnerServiceGrpc;
import org.gridmarket.protocol.v1.ListInvoiceOwnersRequest;
import org.gridmarket.protocol.v1.ListInvoiceOwnersResponse;
import org.gridmarket.shard.rpc.Statuses;

/** Tells a caller under which ids to invoice the devices that have no aggregator id. Unlike a list of tokens, it needs only the right to bill. */
public final class InvoiceOwnerService extends InvoiceOwnerServiceGrpc.InvoiceOwnerServiceImplBase {
    private final Supplier<Collection<Caller>> tokens;

    public InvoiceOwnerService(Supplier<Collection<Caller>> tokens) {
        this.tokens = tokens;
    }

    @Override
    public void listInvoiceOwners(
            ListInvoiceOwnersRequest request, StreamObserver<ListInvoiceOwnersResponse> observer) {
        Statuses.respond(observer, () -> CompletableFuture.completedFuture(listOwners(Caller.getCurrent())));
    }

    private ListInvoiceOwnersResponse listOwners(Caller caller) {
        BillingService.checkPermission(caller);
        ListInvoiceOwnersResponse.Builder response = ListInvoiceOwnersResponse.newBuilder();
        if (!caller.canReadAllDevices()) {
            DeviceScope scope = caller.getScope();
            return response.setOwnInvoiceId(scope.hasAggregatorId() ? scope.aggregatorId() : caller.name())
                    .build();
        }
        tokens.get().stream()
                .filter(token -> !token.canReadAllDevices() && !token.getScope().hasAggregatorId())
                .sorted(Comparator.comparing(Caller::name))
                .forEach(token -> response.addPrefixTokensBuilder()
                        .setName(token.name())
                        .addAllDeviceIdPrefixes(token.getScope().prefixes()));
        return response.build();
    }
}
