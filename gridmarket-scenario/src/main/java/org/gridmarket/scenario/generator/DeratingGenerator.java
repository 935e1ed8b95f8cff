package org.gridmarket.scenario.generator;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.scenario.TimedOperation;

/** Generates limit events: each day a few feeders and substations lose part of their headroom at short notice. */
final class DeratingGenerator {
    private static final int NODES_PER_DERATING = 100;

    private final ScenarioCalendar calendar;
    private final Grid grid;
    private final Direction direction;
    private final RandomSource random;

    DeratingGenerator(GeneratorOptions options, ScenarioCalendar calendar, Grid grid) {
        this.calendar = calendar;
        this.grid = grid;
        direction = options.kind().getCongestedDirection();
        random = new RandomSource(options.seed(), "deratings", "");
    }

    /** Derates one node of every hundred of each kind per day, and at least one. */
    List<TimedOperation> generateEvents() {
        List<TimedOperation> events = new ArrayList<>();
        for (NodeKind kind : List.of(NodeKind.FEEDER, NodeKind.SUBSTATION)) {
            List<NetworkNode> nodes = grid.getNetwork().getNodes().stream()
                    .filter(node -> node.kind() == kind)
                    .toList();
            for (int dayIndex = 0; dayIndex < calendar.getDayCount(); dayIndex++) {
                for (int start = 0; start < nodes.size(); start += NODES_PER_DERATING) {
                    int offset = (int) random.nextUniform(0, Math.min(NODES_PER_DERATING, nodes.size() - start));
                    events.add(generateEvent(nodes.get(start + offset), dayIndex));
                }
            }
        }
        return events;
    }

    private TimedOperation generateEvent(NetworkNode node, int dayIndex) {
        double startHour = (direction == Direction.IMPORT ? 19 : 10) + 0.5 * (int) random.nextUniform(0, 8);
        long startMillis = calendar.toMillis(dayIndex, startHour);
        long endMillis = startMillis + BaseLoad.PERIOD_MILLIS * (int) random.nextUniform(2, 5);
        long noticeMillis = ScenarioCalendar.MINUTE_MILLIS * (int) random.nextUniform(5, 60);
        long limitWatts = direction == Direction.IMPORT ? node.importLimitWatts() : node.exportLimitWatts();
        long headroomWatts = Math.max(0, limitWatts - sumPeakBaseWatts(node, startMillis, endMillis));
        long deratedWatts = limitWatts - (long) (headroomWatts * random.nextUniform(0.2, 0.5));
        return new TimedOperation(
                startMillis - noticeMillis,
                new Operation.SetLimit(
                        node.id(),
                        startMillis,
                        endMillis,
                        direction == Direction.IMPORT ? deratedWatts : node.importLimitWatts(),
                        direction == Direction.EXPORT ? deratedWatts : node.exportLimitWatts()));
    }

    private long sumPeakBaseWatts(NetworkNode node, long startMillis, long endMillis) {
        long watts = grid.getBaseLoad(node.id()).stream()
                .filter(load -> load.startMillis() >= startMillis && load.startMillis() < endMillis)
                .mapToLong(load -> direction.getSign() * load.watts())
                .reduce(0, Math::max);
        for (NetworkNode child : grid.getNetwork().getChildren(node.id())) {
            watts += sumPeakBaseWatts(child, startMillis, endMillis);
        }
        return watts;
    }
}
