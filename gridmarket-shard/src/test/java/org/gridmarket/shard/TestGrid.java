package org.gridmarket.shard;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;

/**
 * A supply point and the feeder {@code near} on one shard, and the feeder {@code far} on another. Each feeder has the
 * devices {@code <feeder>-0} to {@code <feeder>-31}.
 */
public final class TestGrid {
    public static final List<String> NODE_IDS = List.of("a", "b", "c");
    public static final int ROOT_SHARD = 1;
    public static final int FAR_SHARD = 2;
    public static final List<Integer> SHARD_IDS = List.of(ROOT_SHARD, FAR_SHARD);
    public static final long START_MILLIS =
            Instant.parse("2027-01-08T17:00:00Z").toEpochMilli();
    public static final long SLOT_MILLIS = 1_800_000;
    public static final int SLOT_COUNT = 6;

    private static final Network NETWORK = new Network(List.of(
            new NetworkNode("root", null, NodeKind.GSP, 300_000, 300_000),
            new NetworkNode("near", "root", NodeKind.FEEDER, 200_000, 200_000),
            new NetworkNode("far", "root", NodeKind.FEEDER, 200_000, 200_000)));

    private TestGrid() {}

    /** Returns the shard of a market or a device. */
    public static int getShardId(String id) {
        return id.startsWith("far") ? FAR_SHARD : ROOT_SHARD;
    }

    public static List<Operation.OnMarket> listSetupOperations(int shardId) {
        List<Operation.OnMarket> operations = new ArrayList<>();
        for (NetworkNode node : NETWORK.getNodes()) {
            String id = node.id();
            operations.add(Operation.AddMarket.of(NETWORK, id));
            if (node.kind() == NodeKind.FEEDER) {
                operations.add(new Operation.EnrolDevices(
                        id,
                        IntStream.range(0, 32)
                                .mapToObj(index ->
                                        new Device(id + "-" + index, id + "-home-" + index, id, DeviceKind.EV, 7000, 0))
                                .toList()));
            }
            operations.add(new Operation.OpenMarket(id));
        }
        operations.add(new Operation.PublishSupply(
                "root",
                IntStream.range(0, SLOT_COUNT)
                        .mapToObj(slot -> new SlotSupply(
                                START_MILLIS + slot * SLOT_MILLIS, List.of(new Tranche(5000 + 100 * slot, 1_000_000))))
                        .toList()));
        return operations.stream()
                .filter(operation -> getShardId(operation.marketId()) == shardId)
                .toList();
    }

    /** Returns command {@code sequence} of a device: the first places an order, and each later one amends it. */
    public static Command createCommand(String deviceId, long sequence, long energyWh) {
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                energyWh,
                0,
                START_MILLIS + SLOT_COUNT * SLOT_MILLIS,
                7000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        return new Command(
                deviceId, sequence, sequence == 1 ? Action.PLACE : Action.AMEND, "order", terms, Command.NO_QUOTE);
    }

    /** Returns consecutive commands of one device, each of which changes its schedule. */
    public static List<Command> createCommands(String deviceId, int firstSequence, int count) {
        return IntStream.range(firstSequence, firstSequence + count)
                .mapToObj(sequence -> createCommand(deviceId, sequence, 4000 + sequence % 5 * 1000L))
                .toList();
    }
}
