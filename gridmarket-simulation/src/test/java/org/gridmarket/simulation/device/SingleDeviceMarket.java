package org.gridmarket.simulation.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.simulation.device.DeviceModel.HOUR_MILLIS;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardOutput;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.scenario.OrderRow;

/** Connects one model of 5 kW to an uncongested market on virtual time. Hours count from midnight; it starts at 12. */
final class SingleDeviceMarket implements ShardOutput {
    static final long MIDNIGHT_MILLIS = Instant.parse("2027-01-12T00:00:00Z").toEpochMilli();
    private static final long SLOT_MILLIS = HOUR_MILLIS / 2;
    private static final long STEP_MILLIS = HOUR_MILLIS / 12;

    final DeviceModel model;
    final List<OrderRow> commands = new ArrayList<>();
    final long[] importWhByHour = new long[72];
    private final MarketShard shard = new MarketShard(this);
    private long nowMillis = MIDNIGHT_MILLIS + 12 * HOUR_MILLIS;
    private boolean connected = true;

    SingleDeviceMarket(DeviceKind kind, long seed, IntUnaryOperator poundsPerMwhAtHour) {
        Network network = new Network(List.of(
                new NetworkNode("gsp", null, NodeKind.GSP, 1_000_000, 1_000_000),
                new NetworkNode("feeder", "gsp", NodeKind.FEEDER, 100_000, 100_000)));
        Device device = new Device("device", "home", "feeder", kind, 5_000, 5_000);
        model = DeviceModel.create(device, seed, nowMillis);
        shard.advanceClock(1, nowMillis, nowMillis);
        shard.apply(new Operation.Configure(MarketParameters.DEFAULTS));
        network.getNodes().forEach(node -> shard.apply(Operation.AddMarket.of(network, node.id())));
        shard.apply(new Operation.EnrolDevices("feeder", List.of(device)));
        network.getNodes().forEach(node -> shard.apply(new Operation.OpenMarket(node.id())));
        publishPrices(poundsPerMwhAtHour);
    }

    void publishPrices(IntUnaryOperator poundsPerMwhAtHour) {
        List<SlotSupply> slots = IntStream.range(24, 2 * importWhByHour.length)
                .mapToObj(slot -> new SlotSupply(
                        MIDNIGHT_MILLIS + slot * SLOT_MILLIS,
                        List.of(new Tranche(100 * poundsPerMwhAtHour.applyAsInt(slot / 2), 1_000_000))))
                .toList();
        shard.apply(new Operation.PublishSupply("gsp", slots));
    }

    /** Drops all later commands and events. */
    void disconnectDevice() {
        connected = false;
    }

    void runUntilHour(double hour) {
        for (; nowMillis <= MIDNIGHT_MILLIS + hour * HOUR_MILLIS; nowMillis += STEP_MILLIS) {
            for (long tickMillis = nowMillis; tickMillis <= nowMillis + 1000; tickMillis += MarketShard.TICK_MILLIS) {
                shard.advanceClock(1, tickMillis, tickMillis);
                shard.tick();
            }
            OrderRow command = model.planCommand(
                    nowMillis,
                    new PriceOutlook(shard.getQueries().findQuote("feeder").slots(), SLOT_MILLIS));
            if (command != null) {
                commands.add(command);
                if (connected) {
                    shard.execute(command.toCommand(commands.size()));
                }
            }
        }
    }

    long sumImportWh(int fromHour, int toHour) {
        return IntStream.range(fromHour, toHour)
                .mapToLong(hour -> importWhByHour[hour])
                .sum();
    }

    @Override
    public long onEvent(DeviceEvent event) {
        assertThat(event.getRefusalReason()).isNull();
        for (int index = 0; index < event.getChangeCount(); index++) {
            importWhByHour[(int) ((event.getChangeStartMillis(index) - MIDNIGHT_MILLIS) / HOUR_MILLIS)] +=
                    event.getChangeEnergyWh(index);
        }
        if (connected) {
            model.applyEvent(event);
        }
        return event.getSequence();
    }

    @Override
    public void onMessage(MarketMessage message) {
        throw new AssertionError("unexpected message to '" + message.recipientId() + "'");
    }
}
