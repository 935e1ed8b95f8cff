package org.gridmarket.faultcheck.workload;

import java.util.List;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.TokenScope;

/** The two paths of the devices' traffic: direct streams to the leaders, and an aggregator's streams to relays. */
final class TradingClients implements AutoCloseable {
    /** It omits one substation, whose events the aggregator must not receive. */
    static final List<String> AGGREGATOR_PREFIXES = List.of("s0-", "s1-", "s2-");

    private final GridClient directClient;
    private final GridClient gatewayClient;
    private final GridClient aggregatorClient;
    private final String aggregatorToken;

    TradingClients(ClientOptions options) {
        directClient = GridClient.create(options.withPath(ClientOptions.Path.DIRECT));
        gatewayClient = GridClient.create(options.withPath(ClientOptions.Path.GATEWAY));
        TokenScope scope = TokenScope.newBuilder()
                .setName("aggregator")
                .setRole(TokenScope.Role.AGGREGATOR)
                .addAllDeviceIdPrefixes(AGGREGATOR_PREFIXES)
                .build();
        aggregatorToken = Futures.await(directClient.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope))
                .getSecret();
        aggregatorClient = gatewayClient.withToken(aggregatorToken);
    }

    GridClient getDirectClient() {
        return directClient;
    }

    String getAggregatorToken() {
        return aggregatorToken;
    }

    GridClient getAggregatorClient() {
        return aggregatorClient;
    }

    static boolean isAggregatorDevice(String deviceId) {
        return AGGREGATOR_PREFIXES.stream().anyMatch(deviceId::startsWith);
    }

    /** Only the aggregator's devices can use the gateway. */
    GridClient selectClient(String deviceId, boolean prefersGateway) {
        return prefersGateway && isAggregatorDevice(deviceId) ? aggregatorClient : directClient;
    }

    void awaitIdle() throws InterruptedException {
        directClient.awaitIdle();
        aggregatorClient.awaitIdle();
    }

    @Override
    public void close() {
        directClient.close();
        gatewayClient.close();
    }
}
