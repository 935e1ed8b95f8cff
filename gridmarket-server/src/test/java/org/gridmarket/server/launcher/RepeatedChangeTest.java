package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.client.ChangeOrigin;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.Operations;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.protocol.control.TokenScope;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Repeats a change after the state that it was judged against, or its entry in the record of changes, has gone. */
@Timeout(120)
class RepeatedChangeTest {
    private static final String FEEDER_ID = "north-1";

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static GridClient operator;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
        operator = GridClient.create(cluster.getClusterFile());
    }

    @AfterAll
    static void stopCluster() throws Exception {
        operator.close();
        cluster.close();
    }

    @Test
    void keyOutlivesHundredsOfLaterChanges() {
        Operation first = new Operation.SetMargin(FEEDER_ID, 1);
        withKey("first-margin").apply(first).join();
        operator.getOperations()
                .applyAll(IntStream.rangeClosed(2, 300)
                        .mapToObj(watts -> new Operation.SetMargin(FEEDER_ID, watts))
                        .toList())
                .join();

        withKey("first-margin").apply(first).join();

        assertThat(operator.getQueries().getMarket(FEEDER_ID).join().marginWatts())
                .isEqualTo(300);
    }

    @Test
    void repeatedEnrolmentGetsItsFirstCountAlsoAfterADerating() {
        List<Device> devices = createDevices("repeated", 2, "");
        assertThat(withKey("enrolment").enrolDevices(devices, false).join()).isEqualTo(2);
        assertThat(withKey("enrolment").enrolDevices(devices, false).join()).isEqualTo(2);

        operator.getOperations().apply(createDerating("repeated-0")).join();

        assertThat(withKey("enrolment").enrolDevices(devices, false).join()).isEqualTo(2);
        assertThat(readImportWatts("repeated-0")).isEqualTo(3000);
    }

    @Test
    void repeatedForecastGetsItsFirstResultAfterALaterIssue() {
        List<Operation> first = List.of(createForecast(1000, -2000));
        List<Operation> outdated = List.of(createForecast(3000, -3000));
        assertThat(withKey("forecast").publish(first).join()).isEmpty();
        assertThat(withKey("outdated").publish(outdated).join()).hasSize(1);

        operator.getOperations().apply(createForecast(3000, -1000)).join();

        assertThat(withKey("forecast").publish(first).join()).isEmpty();
        assertThat(withKey("outdated").publish(outdated).join()).hasSize(1);
    }

    @Test
    void lateChangeOfAnEqualValueIsRefused() {
        Operations late = atPresentVersion("south-1");
        Operation margin = new Operation.SetMargin("south-1", 100);
        operator.getOperations().apply(margin).join();
        long version = readVersion("south-1");

        assertThatThrownBy(() -> Futures.await(late.apply(margin))).hasMessageContaining("did not execute");

        assertThat(readVersion("south-1")).isEqualTo(version);
    }

    @Test
    void lateCreationOfAnEqualTokenGetsNoSecret() {
        long version = operator.getChangeQueries()
                .readControlVersion(ChangeOrigin.LOCAL)
                .join();
        GridClient late = operator.withChangeOptions(ChangeOptions.DEFAULTS.withSeenVersion(version));
        TokenScope.Builder scope = TokenScope.newBuilder().setName("twin").setRole(TokenScope.Role.READ_ONLY);
        TestClusters.createToken(operator, scope);

        assertThatThrownBy(() -> TestClusters.createToken(late, scope)).hasMessageContaining("did not execute");
    }

    @Test
    void enrolmentsOfAnAggregatorOutdateNoChangeOfOtherDevices() {
        GridClient other = createAggregator("other");
        operator.getOperations()
                .enrolDevices(createDevices("derated", 1, ""), false)
                .join();
        other.getOperations()
                .enrolDevices(createDevices("other", 1, "other"), false)
                .join();
        Operations busy = createAggregator("busy").getOperations();
        ChangeOptions earlier = ChangeOptions.DEFAULTS.withSeenVersion(readVersion(FEEDER_ID));

        busy.apply(new Operation.EnrolDevices(FEEDER_ID, List.of())).join();
        for (int index = 0; index < 40; index++) {
            busy.apply(new Operation.EnrolDevices(FEEDER_ID, createDevices("busy", 200, "busy")))
                    .join();
        }

        operator.withChangeOptions(earlier)
                .getOperations()
                .apply(createDerating("derated-0"))
                .join();
        other.withChangeOptions(earlier)
                .getOperations()
                .apply(new Operation.RemoveDevices(FEEDER_ID, List.of("other-0")))
                .join();
        assertThat(readImportWatts("derated-0")).isEqualTo(3000);
    }

    @Test
    void bulkEnrolmentThatOverfillsAHomeEnrolsNothing() {
        List<Device> devices = new ArrayList<>(createDevices("bulk", 1500, ""));
        List<Device> ofHome = IntStream.rangeClosed(0, InputBounds.MAX_DEVICES_PER_HOME)
                .mapToObj(index -> createDevice("depot-" + index, "depot", ""))
                .toList();
        operator.getOperations().enrolDevices(ofHome.subList(0, 100), false).join();
        devices.addAll(ofHome.subList(100, ofHome.size()));

        assertThatThrownBy(() -> Futures.await(operator.getOperations().enrolDevices(devices, false)))
                .hasMessageContaining("home 'depot'");

        assertThat(operator.getQueries().listDevices(FEEDER_ID).join())
                .noneMatch(device -> device.toString().contains("bulk-"));
    }

    private static GridClient createAggregator(String id) {
        return TestClusters.createToken(
                operator,
                TokenScope.newBuilder()
                        .setName(id)
                        .setRole(TokenScope.Role.AGGREGATOR)
                        .setAggregatorId(id)
                        .setDeviceQuota(1000));
    }

    private static Operations withKey(String key) {
        return operator.withChangeOptions(ChangeOptions.DEFAULTS.withIdempotencyKey(key))
                .getOperations();
    }

    private static Operations atPresentVersion(String marketId) {
        return operator.withChangeOptions(ChangeOptions.DEFAULTS.withSeenVersion(readVersion(marketId)))
                .getOperations();
    }

    private static long readVersion(String marketId) {
        return operator.getQueries()
                .getMarket(marketId)
                .join()
                .overview()
                .changeStatus()
                .requestedVersion();
    }

    private static long readImportWatts(String deviceId) {
        return operator.getQueries().getDevice(deviceId).join().device().maxImportWatts();
    }

    private static Operation createDerating(String deviceId) {
        return new Operation.ChangeDevice(FEEDER_ID, deviceId, 3000L, null, null, null);
    }

    /** Returns a forecast for a half hour that the scenario's file does not cover. */
    private static Operation createForecast(long watts, long issueOffsetMillis) {
        long startMillis = TestClusters.CLOCK.startMillis();
        BaseLoad load = new BaseLoad(startMillis + 200 * BaseLoad.PERIOD_MILLIS, watts);
        return new Operation.SetBaseLoad(FEEDER_ID, List.of(load), startMillis + issueOffsetMillis);
    }

    private static List<Device> createDevices(String prefix, int count, String aggregatorId) {
        return IntStream.range(0, count)
                .mapToObj(index -> createDevice(prefix + "-" + index, prefix + "-home-" + index, aggregatorId))
                .toList();
    }

    private static Device createDevice(String id, String homeId, String aggregatorId) {
        return new Device(id, homeId, FEEDER_ID, DeviceKind.EV, 7000, 0, 0, aggregatorId);
    }
}
