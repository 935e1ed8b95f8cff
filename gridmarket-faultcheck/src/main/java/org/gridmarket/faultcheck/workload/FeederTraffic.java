package org.gridmarket.faultcheck.workload;

import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;

/** Adds feeders to the running grid and enrols their devices, which then trade like the others. */
final class FeederTraffic {
    private static final int MAX_FEEDER_COUNT = 16;
    private static final int DEVICE_COUNT = 20;
    private static final long LIMIT_WATTS = 30_000;

    private final ChangeSender sender;
    private final Recorder recorder;
    private final List<NetworkNode> substations;
    private final Random random;
    private int feederCount;

    FeederTraffic(ChangeSender sender, Recorder recorder, CheckScenario scenario, Random random) {
        this.sender = sender;
        this.recorder = recorder;
        this.random = random;
        substations = scenario.listNodes(NodeKind.SUBSTATION);
    }

    void addFeeder(Consumer<Device> enrolmentListener)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (feederCount == MAX_FEEDER_COUNT) {
            return;
        }
        String parentId = substations.get(random.nextInt(substations.size())).id();
        NetworkNode feeder =
                CheckScenario.createNode(parentId + "-added" + feederCount++, parentId, NodeKind.FEEDER, LIMIT_WATTS);
        List<Device> devices = CheckScenario.createDevices(feeder.id(), DEVICE_COUNT);
        recorder.addObservation(new Observation.FeederRequested(feeder));
        for (Change change : List.of(Change.addFeeder(feeder), Change.enrolDevices(devices))) {
            if (sender.applyChange(change, random) != Observation.Outcome.ACKNOWLEDGED) {
                throw new IllegalStateException("the cluster refused " + change);
            }
        }
        devices.forEach(enrolmentListener);
    }
}
