package org.gridmarket.server.node;

import org.gridmarket.client.GridClient;
import org.gridmarket.gateway.stream.GatewayHost;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.server.grpc.CallerRates;
import org.gridmarket.shard.ShardHost;

/** Connects the gateway to the node that it runs in. */
final class NodeGatewayHost implements GatewayHost {

    private final GridClient client;
    private final CallerRates rates;
    private final ShardHost shards;

    NodeGatewayHost(GridClient client, CallerRates rates, ShardHost shards) {
        this.shards = shards;
        this.client = client;
        this.rates = rates;
    }

    @Override
    public GridClient getClient() {
        return client.withToken(TokenInterceptor.SECRET_KEY.get())
                .withFeedScope(Caller.getCurrent().getScope());
    }

    @Override
    public BatchSchedule getRounds() {
        return shards.getRounds();
    }

    @Override
    public boolean admitBatch(Caller caller, int commandCount) {
        return rates.admitBatch(caller, commandCount);
    }
}
