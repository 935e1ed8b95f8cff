package org.gridmarket.faultcheck.workload;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;

/** Adds markets to the running grid and changes them. The new feeders' devices trade like the others. */
final class FeederTraffic {
    private static final int MAX_FEEDER_COUNT = 16;
    private static final int DEVICE_COUNT = 20;
    private static final long LIMIT_WATTS = 30_000;
    private static final String SUBTREE_ID = "added";
    private static final List<String> SUBTREE_SUBSTATION_IDS = List.of("added-s0", "added-s1");
    private static final String SUBTREE_FEEDER_ID = "added-f";
    private static final int RETIREMENT_CHANGE_NUMBER = 3;
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final Change CONFIRMATION =
            Change.callMarket("POST", SUBTREE_FEEDER_ID, "/switch/confirm", Map.of());
    private static final Change ABANDONMENT = Change.callMarket("DELETE", SUBTREE_FEEDER_ID, "/switch", Map.of());

    private final ChangeSender sender;
    private final Recorder recorder;
    private final List<NetworkNode> substations;
    private final Random random;
    private int feederCount;
    private int networkChangeCount;

    FeederTraffic(ChangeSender sender, Recorder recorder, CheckScenario scenario, Random random) {
        this.sender = sender;
        this.recorder = recorder;
        this.random = random;
        substations = scenario.listNodes(NodeKind.SUBSTATION);
    }

    void addFeeder(Consumer<Device> enrolmentListener)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (feederCount < MAX_FEEDER_COUNT) {
            String parentId =
                    substations.get(random.nextInt(substations.size())).id();
            addFeeder(parentId + "-added" + feederCount++, parentId, enrolmentListener);
        }
    }

    private void addFeeder(String feederId, String parentId, Consumer<Device> enrolmentListener)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<Device> devices = CheckScenario.createDevices(feederId, DEVICE_COUNT);
        addMarket(feederId, parentId, NodeKind.FEEDER);
        applyChange(Change.enrolDevices(devices));
        devices.forEach(enrolmentListener);
    }

    private void addMarket(String marketId, String parentId, NodeKind kind)
            throws InterruptedException, ExecutionException, TimeoutException {
        NetworkNode node = CheckScenario.createNode(marketId, parentId, kind, LIMIT_WATTS);
        recorder.addObservation(new Observation.FeederRequested(node));
        applyChange(Change.addMarket(node));
    }

    private void applyChange(Change change) throws InterruptedException, ExecutionException, TimeoutException {
        if (sender.applyChange(change, random) != Observation.Outcome.ACKNOWLEDGED) {
            throw new IllegalStateException("the cluster refused " + change);
        }
    }

    /**
     * Adds a subtree at first, and then changes it. No rating exceeds its first value, against which the history is checked. The audit
     * of the logs checks the lower ones, and both paths of each switch.
     */
    void changeNetwork(Consumer<Device> enrolmentListener)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (networkChangeCount++ == 0) {
            addMarket(SUBTREE_ID, CheckScenario.ROOT_ID, NodeKind.SUBSTATION);
            for (String substationId : SUBTREE_SUBSTATION_IDS) {
                addMarket(substationId, SUBTREE_ID, NodeKind.SUBSTATION);
            }
            addFeeder(SUBTREE_FEEDER_ID, SUBTREE_SUBSTATION_IDS.get(0), enrolmentListener);
        }
        String substationId = SUBTREE_SUBSTATION_IDS.get(random.nextInt(SUBTREE_SUBSTATION_IDS.size()));
        // An earlier attempt that is still open may supersede this one.
        sender.applyChange(Change.setImportRating(substationId, random.nextLong(5000, LIMIT_WATTS)), random);
        // The cluster refuses a step that the switch's present state does not allow.
        sender.applyChange(
                switch (random.nextInt(5)) {
                    case 0, 1 -> createSwitch(substationId);
                    case 2, 3 -> CONFIRMATION;
                    default -> ABANDONMENT;
                },
                random);
        if (networkChangeCount == RETIREMENT_CHANGE_NUMBER) {
            addMarket("added-retired", SUBTREE_ID, NodeKind.SUBSTATION);
            sender.applyChange(Change.callMarket("DELETE", "added-retired", "", Map.of()), random);
        }
    }

    private static Change createSwitch(String parentId) {
        return Change.callMarket("POST", SUBTREE_FEEDER_ID, "/switch", Map.of("parentId", parentId));
    }

    /**
     * Switches the feeder on the healed cluster, from whatever state the faults have left. Throws unless its confirmed parent changes within
     * {@link Workload#CLIENT_TIMEOUT}.
     */
    void completeSwitch(GridClient client) throws InterruptedException, ExecutionException, TimeoutException {
        long deadlineNanos = System.nanoTime() + Workload.CLIENT_TIMEOUT.toNanos();
        MarketOverview feeder = readFeeder(client);
        String newParentId = SUBTREE_SUBSTATION_IDS.get(
                1 - SUBTREE_SUBSTATION_IDS.indexOf(feeder.node().parentId()));
        while (!newParentId.equals(feeder.node().parentId())) {
            FeederSwitch open = feeder.openSwitch();
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new TimeoutException("feeder '" + SUBTREE_FEEDER_ID + "' did not switch to '" + newParentId
                        + "' in " + Workload.CLIENT_TIMEOUT.toSeconds() + " s; its open switch is " + open);
            }
            // A repeated step moves the markets together again.
            sender.applyChange(
                    switch (open == null ? FeederSwitch.Phase.PREPARING : open.phase()) {
                        case PREPARING -> createSwitch(newParentId);
                        case TRANSFERRED -> CONFIRMATION;
                        case RETURNING -> ABANDONMENT;
                    },
                    random);
            Thread.sleep(POLL_INTERVAL_MILLIS);
            feeder = readFeeder(client);
        }
    }

    private static MarketOverview readFeeder(GridClient client) throws InterruptedException, ExecutionException {
        return client.getQueries().getMarket(SUBTREE_FEEDER_ID).get().overview();
    }
}
