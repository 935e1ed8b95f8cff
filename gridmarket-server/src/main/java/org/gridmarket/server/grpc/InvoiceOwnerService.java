package org.gridmarket.server.grpc;

import io.grpc.stub.StreamObserver;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.protocol.control.TokenScope;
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
        ControlState state = states.get();
        ListInvoiceOwnersResponse.Builder response = ListInvoiceOwnersResponse.newBuilder();
        if (caller.canReadAllDevices()) {
            return response.addAllPrefixTokens(describeTokens(state.getTokensList().stream()))
                    .addAllRevokedPrefixTokens(describeTokens(state.getRevokedPrefixTokensList().stream()))
                    .build();
        }
        DeviceScope scope = caller.getScope();
        long ownStartMillis = state.getTokensList().stream()
                .filter(token -> token.getScope().getName().equals(caller.name()))
                .mapToLong(Token::getStartMillis)
                .findAny()
                .orElse(Long.MAX_VALUE);
        Function<List<Token>, List<PrefixToken>> describeEarlierTokens = tokens -> describeTokens(tokens.stream()
                .filter(token -> token.getStartMillis() <= ownStartMillis)
                .map(token -> narrowToken(token, caller)));
        return response.setOwnInvoiceId(scope.hasAggregatorId() ? scope.aggregatorId() : caller.name())
                .addAllPrefixTokens(describeEarlierTokens.apply(state.getTokensList()))
                .addAllRevokedPrefixTokens(describeEarlierTokens.apply(state.getRevokedPrefixTokensList()))
                .build();
    }

    /** Returns {@code token} with only the prefixes that it shares with {@code caller}, and without another's name. */
    private static Token narrowToken(Token token, Caller caller) {
        DeviceScope ownScope = new DeviceScope(caller.getScope().prefixes(), Device.NO_AGGREGATOR);
        DeviceScope tokenScope = new DeviceScope(token.getScope().getDeviceIdPrefixesList(), Device.NO_AGGREGATOR);
        List<String> sharedPrefixes = Stream.concat(
                        ownScope.prefixes().stream().filter(tokenScope::mayContain),
                        tokenScope.prefixes().stream().filter(ownScope::mayContain))
                .distinct()
                .toList();
        return token.toBuilder()
                .setScope(TokenScope.newBuilder()
                        .setName(token.getScope().getName().equals(caller.name()) ? caller.name() : "")
                        .addAllDeviceIdPrefixes(sharedPrefixes))
                .build();
    }

    private static List<PrefixToken> describeTokens(Stream<Token> tokens) {
        return tokens.filter(token -> token.getScope().getDeviceIdPrefixesCount() > 0)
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
