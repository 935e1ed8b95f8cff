package org.gridmarket.faultcheck.workload;

import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;
import org.gridmarket.faultcheck.history.Slots;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.v1.OrderProto;
import org.jspecify.annotations.Nullable;

/** Makes calls that their tokens do not permit: a gold order by an aggregator for silver, and a limit by an operator for forecasts. */
final class AccessTraffic {
    /** A command that passes the check of its token gets a gap for this sequence, and disturbs no other check. */
    private static final long UNREACHED_SEQUENCE = 2_000_000_000;

    private final Recorder recorder;
    private final Random random;
    private final List<Device> devices;
    private final List<GridClient> aggregators;
    private final GridClient forecaster;

    AccessTraffic(TradingClients clients, Recorder recorder, CheckScenario scenario, Random random) {
        this.recorder = recorder;
        this.random = random;
        devices = scenario.getDevices().stream()
                .filter(device -> TradingClients.isAggregatorDevice(device.id()))
                .toList();
        GridClient operator = clients.getDirectClient();
        String aggregatorToken = createToken(
                operator,
                TokenScope.newBuilder()
                        .setName("silver-only")
                        .setRole(TokenScope.Role.AGGREGATOR)
                        .addAllDeviceIdPrefixes(TradingClients.AGGREGATOR_PREFIXES)
                        .addServiceLevels(OrderProto.ServiceLevel.SERVICE_LEVEL_SILVER));
        aggregators = List.of(
                operator.withToken(aggregatorToken),
                clients.getAggregatorClient().withToken(aggregatorToken));
        forecaster = operator.withToken(createToken(
                operator,
                TokenScope.newBuilder()
                        .setName("forecasts-only")
                        .setRole(TokenScope.Role.OPERATOR)
                        .addPermissions(TokenScope.Permission.FORECASTS)));
    }

    private static String createToken(GridClient operator, TokenScope.Builder scope) {
        return Futures.await(operator.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope.build()))
                .getSecret();
    }

    void sendForbiddenCalls(long marketMillis) throws InterruptedException, ExecutionException {
        Device device = devices.get(random.nextInt(devices.size()));
        long endMillis = marketMillis + 8 * Slots.LENGTH_MILLIS;
        OrderTerms terms = new OrderTerms(
                Side.BUY, 1000, 0, endMillis, CheckScenario.DEVICE_WATTS, ServiceLevel.GOLD, OrderTerms.NO_LIMIT_PRICE);
        CommandResult result = aggregators
                .get(random.nextInt(aggregators.size()))
                .submit(new Command(device.id(), UNREACHED_SEQUENCE, Action.PLACE, "gold", terms, Command.NO_QUOTE))
                .get();
        recordAnswer(
                "a gold order for '" + device.id() + "'",
                result instanceof CommandResult.Failed failed ? failed.exception() : null);
        recordAnswer(
                "a limit on '" + device.feederId() + "'",
                forecaster
                        .getOperations()
                        .apply(new Operation.AddLimit(device.feederId(), "forbidden", marketMillis, endMillis, 0, 0))
                        .handle((applied, failure) -> failure == null ? null : Futures.unwrap(failure))
                        .get());
    }

    private void recordAnswer(String call, @Nullable Throwable failure) {
        recorder.addObservation(new Observation.ForbiddenCallAnswered(call, failure));
    }
}
