package org.gridmarket.server.grpc;

import io.grpc.stub.StreamObserver;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.protocol.v1.InvoiceOwnerServiceGrpc;
import org.gridmarket.protocol.v1.ListInvoiceOwnersRequest;
import org.gridmarket.protocol.v1.ListInvoiceOwnersResponse;
import org.gridmarket.protocol.v1.ListInvoiceOwnersResponse.PrefixToken;
import org.gridmarket.shard.rpc.Statuses;

/** Tells a caller under which ids to invoice the devices that have no aggregator id. Unlike a list of tokens, it needs only the right to bill. */
public final class InvoiceOwnerService extends InvoiceOwnerServiceGrpc.InvoiceOwnerServiceImplBase {
    private final Supplier<ControlState> states;

    public InvoiceOwnerService(Supplier<ControlState> states) {
        this.states = states;
    }

    @Override
    public void listInvoiceOwners(
            ListInvoiceOwnersRequest request, StreamObserver<ListInvoiceOwnersResponse> observer) {
        Statuses.respond(observer, () -> CompletableFuture.completedFuture(listOwners(Caller.getCurrent())));
    }

    private ListInvoiceOwnersResponse listOwners(Caller caller) {
        BillingService.checkPermission(caller);
        ListInvoiceOwnersResponse.Builder response = ListInvoiceOwnersResponse.newBuilder();
        ControlState state = states.get();
        if (!caller.canReadAllDevices()) {
            Stream.concat(state.getTokensList().stream(), state.getRevokedPrefixTokensList().stream())
                    .filter(token -> token.getScope().getName().equals(caller.name()))
                    .mapToLong(Token::getStartMillis)
                    .min()
                    .ifPresent(response::setOwnStartMillis);
            DeviceScope scope = caller.getScope();
            return response.setOwnInvoiceId(scope.hasAggregatorId() ? scope.aggregatorId() : caller.name())
                    .build();
        }
        return response.addAllPrefixTokens(describeTokens(state.getTokensList()))
                .addAllRevokedPrefixTokens(describeTokens(state.getRevokedPrefixTokensList()))
                .build();
    }

    private static List<PrefixToken> describeTokens(List<Token> tokens) {
        return tokens.stream()
                .filter(token -> token.getScope().getDeviceIdPrefixesCount() > 0)
                .map(token -> {
                    PrefixToken.Builder description = PrefixToken.newBuilder()
                            .setName(token.getScope().getName())
                            .addAllDeviceIdPrefixes(token.getScope().getDeviceIdPrefixesList())
                            .setStartMillis(token.getStartMillis());
                    return (token.hasEndMillis() ? description.setEndMillis(token.getEndMillis()) : description)
                            .build();
                })
                .sorted(Comparator.comparing(PrefixToken::getName))
                .toList();
    }
}
