package org.gridmarket.scenario.importer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.scenario.Scenario;

/** A three-level network for a charging log, whose limits are a share of each node's unmanaged peak. */
final class SessionNetwork {
    private static final String ROOT_ID = "g1";
    private static final int SUBSTATION_COUNT = 2;
    private static final int MIN_FEEDER_COUNT = 4;
    private static final int OWNERS_PER_FEEDER = 400;

    private final Map<String, String> feedersByOwner = new HashMap<>();
    private final Map<String, String> parentsByNode = new LinkedHashMap<>();

    /** The energy by node and half hour if every vehicle charges at full power from its arrival. */
    private final Map<String, Map<Long, Long>> unmanagedWh = new HashMap<>();

    SessionNetwork(List<ChargingSession> sessions, long chargerWatts) {
        List<String> ownerIds = sessions.stream()
                .map(ChargingSession::ownerId)
                .distinct()
                .sorted()
                .toList();
        int feederCount = Math.max(MIN_FEEDER_COUNT, ownerIds.size() / OWNERS_PER_FEEDER);
        for (int index = 0; index < ownerIds.size(); index++) {
            // Neighbouring ids tend to share a site, so contiguous ranges give the feeders different habits.
            long feederIndex = (long) index * feederCount / ownerIds.size();
            String feederId = "f" + (feederIndex + 1);
            String substationId = "s" + (feederIndex * SUBSTATION_COUNT / feederCount + 1);
            feedersByOwner.put(ownerIds.get(index), feederId);
            parentsByNode.put(substationId, ROOT_ID);
            parentsByNode.put(feederId, substationId);
        }
        sessions.forEach(session -> addUnmanagedLoad(session, session.computePowerWatts(chargerWatts)));
    }

    String getFeederId(String ownerId) {
        return requireNonNull(feedersByOwner.get(ownerId));
    }

    Scenario buildScenario(int capacityPercent) {
        List<NetworkNode> nodes = new ArrayList<>(List.of(createNode(ROOT_ID, NodeKind.GSP, capacityPercent)));
        parentsByNode.forEach((id, parentId) -> nodes.add(
                createNode(id, parentId.equals(ROOT_ID) ? NodeKind.SUBSTATION : NodeKind.FEEDER, capacityPercent)));
        return new NetworkScenario(new Network(nodes), Map.of(), Map.of(), List.of());
    }

    private NetworkNode createNode(String id, NodeKind kind, int capacityPercent) {
        long peakWh = Collections.max(requireNonNull(unmanagedWh.get(id)).values());
        long limitWatts = Units.computePowerWatts(peakWh, BaseLoad.PERIOD_MILLIS / 1000) * capacityPercent / 100;
        return new NetworkNode(id, parentsByNode.get(id), kind, limitWatts, limitWatts);
    }

    private void addUnmanagedLoad(ChargingSession session, long powerWatts) {
        long remainingWh = session.energyWh();
        for (long period = session.startMillis() / BaseLoad.PERIOD_MILLIS; remainingWh > 0; period++) {
            long millis =
                    Math.min(BaseLoad.PERIOD_MILLIS, (period + 1) * BaseLoad.PERIOD_MILLIS - session.startMillis());
            long energyWh = Math.min(remainingWh, Units.computeEnergyWh(powerWatts, millis / 1000));
            remainingWh -= energyWh;
            for (String id = getFeederId(session.ownerId()); id != null; id = parentsByNode.get(id)) {
                unmanagedWh.computeIfAbsent(id, key -> new HashMap<>()).merge(period, energyWh, Long::sum);
            }
        }
    }
}
