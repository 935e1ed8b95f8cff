package org.gridmarket.core.market;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.pricing.SlotSupply;

/**
 * An operator's input to a shard. Constructors check the form and {@link MarketShard#apply} checks the rest. Applying
 * an operation twice in a row has the same effect on trading as applying it once.
 *
 * <p>A market is set up by {@link AddMarket}, then its devices and base load, then {@link OpenMarket}.
 */
public sealed interface Operation {
    /** An operation for the shard that hosts {@link #marketId}. */
    sealed interface OnMarket extends Operation {
        String marketId();
    }

    /** Replaces the parameters. Every shard of a cluster must receive it. */
    record Configure(MarketParameters parameters) implements Operation {}

    /** Creates a market. {@code ancestorIds} runs from the root to the parent. */
    record AddMarket(NetworkNode node, List<String> ancestorIds, List<String> childIds) implements OnMarket {
        public AddMarket {
            ancestorIds = List.copyOf(ancestorIds);
            childIds = List.copyOf(childIds);
            Limits.checkRange("ancestor count", ancestorIds.size(), 0, Limits.MAX_NETWORK_DEPTH - 1);
            String lastAncestorId = ancestorIds.isEmpty() ? null : ancestorIds.get(ancestorIds.size() - 1);
            if (!Objects.equals(lastAncestorId, node.parentId()) || ancestorIds.contains(node.id())) {
                throw new InvalidInputException(
                        "ancestors " + ancestorIds + " are not a path to the parent of node '" + node.id() + "'");
            }
        }

        public static AddMarket of(Network network, String nodeId) {
            return new AddMarket(
                    network.getNode(nodeId),
                    network.getAncestorIds(nodeId),
                    network.getChildren(nodeId).stream().map(NetworkNode::id).toList());
        }

        @Override
        public String marketId() {
            return node.id();
        }
    }

    /** Declares a market's base load complete, so that it starts to report to its parent and to trade. */
    record OpenMarket(String marketId) implements OnMarket {}

    /** Attaches an open market to its running parent, which grants nothing more until that child has reported. */
    record AddChild(String marketId, String childId) implements OnMarket {
        public AddChild {
            Limits.checkId("child id", childId);
        }
    }

    /**
     * Enrols devices on a feeder. A device that is already enrolled with the same attributes is restored if it was removed. A
     * home may have devices that are not removed on one feeder only.
     */
    record EnrolDevices(String marketId, List<Device> devices) implements OnMarket {
        public EnrolDevices {
            devices = List.copyOf(devices);
            for (Device device : devices) {
                if (!device.feederId().equals(marketId)) {
                    throw new InvalidInputException("device '" + device.id() + "' is on feeder '" + device.feederId()
                            + "', not '" + marketId + "'");
                }
            }
        }

        /** Returns the error for a device or home that {@code feederId} already has. */
        public static String describeDuplicate(String noun, String id, String feederId) {
            return noun + " '" + id + "' is already enrolled on feeder '" + feederId + "'";
        }
    }

    /** Stops further fills for the devices. Their firm fills and their event history remain, and they can cancel. */
    record RemoveDevices(String marketId, List<String> deviceIds) implements OnMarket {
        public RemoveDevices {
            deviceIds = List.copyOf(deviceIds);
        }
    }

    /** Replaces the node's own base load in the listed half hours. A half hour that was never listed has none. */
    record SetBaseLoad(String marketId, List<BaseLoad> loads) implements OnMarket {
        public SetBaseLoad {
            loads = List.copyOf(loads);
        }
    }

    /** Replaces the tranches of the listed slots at a root, and opens those slots. */
    record PublishSupply(String marketId, List<SlotSupply> slots) implements OnMarket {
        public PublishSupply {
            slots = List.copyOf(slots);
        }
    }

    /**
     * Schedules limits for {@code [startMillis, endMillis)}. Where limits overlap, the lowest applies. A limit supersedes
     * at most one with the same direction and remaining period: that with its start, or else one that was not planned
     * ahead. Either power may be
     * {@link ScheduledLimit#UNCHANGED} or {@link ScheduledLimit#NORMAL}.
     *
     * @param replace whether it supersedes every earlier limit inside its period. Such an operation may come from a timetable
     *     that is sent late, so a period that has ended is ignored. Without {@code replace} that is invalid.
     */
    record SetLimit(
            String marketId,
            long startMillis,
            long endMillis,
            long importLimitWatts,
            long exportLimitWatts,
            boolean replace)
            implements OnMarket {
        public SetLimit {
            Limits.checkTime("start", startMillis);
            Limits.checkTime("end", endMillis);
            if (endMillis <= startMillis) {
                throw new InvalidInputException("end " + Instant.ofEpochMilli(endMillis) + " is not after start "
                        + Instant.ofEpochMilli(startMillis));
            }
            if (importLimitWatts == ScheduledLimit.UNCHANGED && exportLimitWatts == ScheduledLimit.UNCHANGED) {
                throw new InvalidInputException("an import limit or an export limit is required");
            }
            checkLimit("import limit", importLimitWatts);
            checkLimit("export limit", exportLimitWatts);
        }

        public SetLimit(
                String marketId, long startMillis, long endMillis, long importLimitWatts, long exportLimitWatts) {
            this(marketId, startMillis, endMillis, importLimitWatts, exportLimitWatts, false);
        }

        private static void checkLimit(String field, long watts) {
            if (watts != ScheduledLimit.UNCHANGED && watts != ScheduledLimit.NORMAL) {
                Limits.checkPower(field, watts, 0, Limits.MAX_NODE_WATTS);
            }
        }

        public long getWatts(Direction direction) {
            return direction == Direction.IMPORT ? importLimitWatts : exportLimitWatts;
        }

        /** Throws {@link InvalidInputException} if the period has ended at {@code marketMillis}. */
        public void checkNotEnded(long marketMillis) {
            if (endMillis <= marketMillis) {
                throw new InvalidInputException("end " + Instant.ofEpochMilli(endMillis)
                        + " is not after the market time " + Instant.ofEpochMilli(marketMillis));
            }
        }

        public List<ScheduledLimit> listLimits() {
            return Stream.of(Direction.values())
                    .filter(direction -> getWatts(direction) != ScheduledLimit.UNCHANGED)
                    .map(direction -> new ScheduledLimit(direction, startMillis, endMillis, getWatts(direction)))
                    .toList();
        }
    }

    /** Sets the headroom that the market keeps unsold in each direction. */
    record SetMargin(String marketId, long marginWatts) implements OnMarket {
        public SetMargin {
            Limits.checkPower("margin", marginWatts, 0, Limits.MAX_NODE_WATTS);
        }
    }
}
