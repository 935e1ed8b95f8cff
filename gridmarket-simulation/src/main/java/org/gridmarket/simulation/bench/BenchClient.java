package org.gridmarket.simulation.bench;

import java.util.List;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.Hashing;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.TokenScope;

/** One process of an aggregator: a {@link GridClient} with its own token, connections, devices and subscriptions. */
final class BenchClient implements AutoCloseable {
    final int index;
    final GridClient connection;
    final ClientLoad load;
    final ClientChecker checker;
    final QuoteMonitor quoteMonitor;
    private final List<String> quotedIds;

    BenchClient(
            int index,
            ClientOptions options,
            List<DeviceProfile> profiles,
            BenchScenario scenario,
            Workload workload,
            ClientChecker checker) {
        this.index = index;
        this.checker = checker;
        connection = GridClient.create(options);
        long seed = Hashing.combine(scenario.getSeed(), Hashing.hashText("client " + index));
        load = new ClientLoad(
                profiles,
                seed,
                workload,
                scenario.computeTrafficShare(profiles),
                connection::send,
                checker::acceptAnswer);
        quotedIds = index < workload.clients().quoteClientCount() ? scenario.listFeederIds() : List.of();
        quoteMonitor = new QuoteMonitor(quotedIds);
    }

    /** Creates the aggregator token of client {@code index}, and returns its secret. */
    static String createToken(GridClient operator, int index) {
        TokenScope scope = TokenScope.newBuilder()
                .setName("bench-client-" + index)
                .setRole(TokenScope.Role.AGGREGATOR)
                .addDeviceIdPrefixes(DeviceOwners.formatPrefix(index))
                .build();
        return Futures.await(operator.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope))
                .getSecret();
    }

    ClientSubscriptions subscribe(EventSelection selection) {
        return new ClientSubscriptions(
                connection.subscribeEvents(selection, checker::acceptEvent),
                connection.subscribeQuotes(quotedIds, quoteMonitor::acceptQuote));
    }

    @Override
    public void close() {
        connection.close();
    }
}
