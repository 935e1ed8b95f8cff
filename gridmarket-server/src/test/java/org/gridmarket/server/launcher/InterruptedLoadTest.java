package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.server.launcher.TestClusters.SCENARIO;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.scenario.Scenario;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Makes an operator's changes between an interrupted load and its repeat. */
@Timeout(180)
class InterruptedLoadTest {
    private static final Operation REMOVAL = new Operation.RemoveDevices("north-1", List.of("ev-1"));
    private static final Operation RATING = new Operation.SetRating("north-1", 20_000, 20_000);

    /** The loader calls these methods of its scenario before and after it opens the markets. */
    private static final String BEFORE_OPENING = "getBaseLoad";

    private static final String AFTER_OPENING = "getTimedOperations";

    @TempDir
    Path directory;

    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private GridClient client;

    @Test
    void repeatFinishesAndKeepsTheChangesOfOpenMarkets() throws Exception {
        interruptLoad(AFTER_OPENING);
        client.getOperations()
                .applyAll(List.of(REMOVAL, RATING, new Operation.RetireMarket("south-1", true)))
                .join();

        repeatLoad();

        assertThat(client.getQueries().getDevice("ev-1").join().removed()).isTrue();
        assertThat(client.getQueries()
                        .getMarket("north-1")
                        .join()
                        .overview()
                        .node()
                        .importLimitWatts())
                .isEqualTo(20_000);
    }

    @Test
    void marketThatHasNotOpenedRefusesWhatTheRepeatWouldUndo() throws Exception {
        interruptLoad(BEFORE_OPENING);

        for (Operation operation : List.of(REMOVAL, RATING)) {
            assertThatThrownBy(() -> Futures.await(client.getOperations().apply(operation)))
                    .hasMessageContaining("has not opened");
        }
        repeatLoad();
    }

    @ParameterizedTest
    @ValueSource(strings = {BEFORE_OPENING, AFTER_OPENING})
    void noOtherDeviceIsEnrolledUntilTheLoadHasFinished(String failingMethod) throws Exception {
        interruptLoad(failingMethod);
        Device duplicate = new Device("ev-1", "other-home", "south-1", DeviceKind.EV, 7000, 0, 0, "");

        assertThatThrownBy(() -> Futures.await(
                        client.getOperations().apply(new Operation.EnrolDevices("south-1", List.of(duplicate)))))
                .hasMessageContaining("before the cluster's load has finished");
    }

    @Test
    void repeatSetsAMissingDeviceBoundAndUndoesNoLaterOne() throws Exception {
        interruptLoad(AFTER_OPENING);
        ScenarioLoader loader = createBoundedLoader();
        ClusterMonitor monitor = new ClusterMonitor(client, () -> {});
        assertThatThrownBy(() -> loader.loadInto(client, monitor)).hasMessageContaining("another network");
        repeatLoad();

        loader.loadInto(client, monitor);
        loader.loadInto(client, monitor);
        assertThat(readDeviceBound()).isEqualTo(new DeviceBound(DeviceBound.UNBOUNDED, 50_000));

        long unchanged = ScheduledLimit.UNCHANGED;
        Futures.await(client.getOperations()
                .apply(new Operation.SetRating("north-1", unchanged, unchanged, unchanged, 40_000)));
        assertThatThrownBy(() -> loader.loadInto(client, monitor))
                .hasMessageContaining("max_device_export_kw of node 'north-1' is 50000 W, but the cluster has 40000 W");
        assertThat(readDeviceBound().exportWatts()).isEqualTo(40_000);
    }

    private DeviceBound readDeviceBound() {
        return client.getQueries().getMarket("north-1").join().overview().node().deviceBound();
    }

    private static ScenarioLoader createBoundedLoader() {
        Network network = new Network(SCENARIO.getNetwork().getNodes().stream()
                .map(node -> node.id().equals("north-1")
                        ? node.withDeviceBound(new DeviceBound(DeviceBound.UNBOUNDED, 50_000))
                        : node)
                .toList());
        return new ScenarioLoader(Reflection.newProxy(
                Scenario.class,
                (proxy, method, arguments) ->
                        method.getName().equals("getNetwork") ? network : method.invoke(SCENARIO, arguments)));
    }

    /** Fails the first call of {@code failingMethod} that follows the enrolment of the devices, and restarts the nodes. */
    private void interruptLoad(String failingMethod) throws Exception {
        AtomicBoolean isEnrolled = new AtomicBoolean();
        Scenario failing = Reflection.newProxy(Scenario.class, (proxy, method, arguments) -> {
            if (isEnrolled.get() && method.getName().equals(failingMethod)) {
                throw new IllegalStateException("injected failure");
            }
            isEnrolled.compareAndSet(false, method.getName().equals("forEachSetupOperation"));
            return method.invoke(SCENARIO, arguments);
        });
        LocalClusterOptions options = TestClusters.createOptions(directory);
        assertThatThrownBy(() -> LocalCluster.start(options, failing)).hasMessage("injected failure");
        cluster = new LocalCluster(options);
        for (String nodeId : List.of("node-1", "node-2", "node-3")) {
            cluster.startNode(nodeId);
        }
        cluster.awaitHealthy();
        client = GridClient.create(cluster.getClusterFile());
    }

    private void repeatLoad() throws InterruptedException {
        new ScenarioLoader(SCENARIO).loadInto(client, new ClusterMonitor(client, () -> {}));

        assertThat(cluster.awaitHealthy().getLoad().getPhase()).isEqualTo(Load.Phase.LOADED);
    }
}
