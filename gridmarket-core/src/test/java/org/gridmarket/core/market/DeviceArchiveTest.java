package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.createDevice;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.view.DeviceDetail;
import org.junit.jupiter.api.Test;

class DeviceArchiveTest {
    private static void removeDevices(TestGrid grid, String feederId, String... deviceIds) {
        grid.apply(new Operation.RemoveDevices(feederId, List.of(deviceIds)));
    }

    private static int countRows(TestGrid grid, String feederId) {
        return grid.getQueries(feederId).countDeviceRows(feederId);
    }

    @Test
    void archivedDeviceIsUnchangedAfterARestartAndAMove() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .assignShards(4)
                .build();
        grid.enrolDevice(createDevice("late", "left"));
        grid.apply(new Operation.ChangeDevice("left", "late", 5000L, null, 100L, "acme"));
        grid.place("late", buy(1000).withSlots(1, 1));
        grid.advanceThroughGates(3);
        removeDevices(grid, "left", "late", "a");
        DeviceDetail expected = grid.getDevice("late");
        List<Device> expectedDevices = grid.getQueries("left").listDevices("left");
        long expectedEventCount = grid.getQueries("left").countEvents("left");

        grid.advanceThroughGates(5);
        grid.getShards().forEach(TestShard::restart);
        grid.moveMarket("left", grid.getShard("right"));

        ShardQueries queries = grid.getQueries("left");
        assertThat(countRows(grid, "left")).isEqualTo(1);
        assertThat(grid.getDevice("late")).isEqualTo(expected);
        assertThat(queries.listHomeDevices("left", "home-late")).containsExactly(expected);
        assertThat(queries.listDevices("left")).isEqualTo(expectedDevices);
        assertThat(queries.countEvents("left")).isEqualTo(expectedEventCount);
        assertThat(queries.countRemovedDevices("acme")).isEqualTo(1);
        assertThat(queries.getSettings("left")
                        .findRestrictedDevice(new Operation.EnrolDevices("left", List.of(expected.device()))))
                .contains("late");
        assertThatThrownBy(() -> grid.enrolDevice(createDevice("late", "right")))
                .hasMessageContaining("can be enrolled again only in home 'home-late' on feeder 'left'");

        removeDevices(grid, "left", "late");
        assertThat(countRows(grid, "left")).isEqualTo(2);
        assertThat(grid.getDevice("late")).isEqualTo(expected);
    }

    @Test
    void archivedDeviceKeepsItsSequences() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        Command first = new Command(
                "a", 1, Action.PLACE, "order", buy(1000).withSlots(1, 1).toTerms(), Command.NO_QUOTE);
        grid.execute(first);
        removeDevices(grid, "feeder", "a");
        grid.advanceThroughGates(4);

        assertThat(grid.execute(first))
                .isEqualTo(new CommandOutcome.Repeated(grid.getDevice("a").lastPosition()));
        assertThat(grid.execute(first.withSequence(3, 0))).isEqualTo(new CommandOutcome.Gap(2));
        assertThat(countRows(grid, "feeder")).isEqualTo(2);
        assertThat(grid.place("a", buy(1000).withSlots(8, 8)).refusalReason()).isEqualTo(RefusalReason.DEVICE_REMOVED);

        grid.advanceThroughGates(6);
        assertThat(countRows(grid, "feeder")).isEqualTo(2);
        grid.enrolDevice(createDevice("a", "feeder"));

        assertThat(grid.place("a", buy(1000).withSlots(8, 8)).status()).isEqualTo(OrderStatus.FILLED);
        assertThat(grid.getDevice("a").nextSequence()).isEqualTo(4);
        assertThat(grid.listEvents("a")).extracting(RecordedEvent::sequence).containsExactly(1L, 2L, 3L, 4L);
        grid.finishAudit();
    }

    @Test
    void newDeviceDoesNotInheritAnUnsettledOrderId() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("a", buy(1000).withSlots(6, 6));
        removeDevices(grid, "feeder", "a");
        grid.advanceThroughGates(3);

        grid.enrolDevice(createDevice("new", "feeder"));

        assertThat(grid.place("new", buy(1000).withSlots(6, 6)).status()).isEqualTo(OrderStatus.FILLED);
    }

    @Test
    void homeKeepsItsShortfallWhileItHasNoRow() {
        assertThat(measureShortfallOfReplacement(/* isRemoved= */ true))
                .isEqualTo(measureShortfallOfReplacement(/* isRemoved= */ false));
    }

    private static long measureShortfallOfReplacement(boolean isRemoved) {
        TestGrid grid = GridBuilder.describeFeeder(2000).setSuppliedHours(96).build();
        grid.place("b", buy(1000).withSlots(1, 1));
        grid.place("a", buy(2000).withSlots(1, 2));
        grid.advanceThroughGates(4);
        if (isRemoved) {
            removeDevices(grid, "feeder", "a");
        }
        grid.advanceThroughGates(100);
        assertThat(countRows(grid, "feeder")).isEqualTo(isRemoved ? 2 : 3);

        grid.enrolDevice(createDevice("other", "feeder"));
        grid.enrolDevice(new Device("replacement", "home-a", "feeder", DeviceKind.EV, 7000, 0));
        grid.place("other", buy(500).withSlots(110, 110));
        grid.place("replacement", buy(500).withSlots(111, 111));

        long shortfallPpm = grid.explainOrder("replacement").homeShortfallPpm();
        assertThat(shortfallPpm).isGreaterThan(grid.explainOrder("other").homeShortfallPpm());
        return shortfallPpm;
    }

    @Test
    void scanVisitsEachDeviceOnceWhileRowsAreReused() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        List<String> visitedIds = new ArrayList<>();
        int nextIndex = grid.getQueries("feeder")
                .visitDevices(
                        "feeder", null, List.of(), 0, DeviceEvent.NO_POSITION, device -> !visitedIds.add(device.id()));

        removeDevices(grid, "feeder", "a", "b");
        grid.advanceThroughGates(3);
        grid.enrolDevice(createDevice("new", "feeder"));
        grid.enrolDevice(createDevice("a", "feeder"));
        grid.getQueries("feeder")
                .visitDevices(
                        "feeder",
                        null,
                        List.of(),
                        nextIndex,
                        DeviceEvent.NO_POSITION,
                        device -> visitedIds.add(device.id()));

        assertThat(visitedIds).containsExactly("a", "b", "c", "new");
    }

    /** A search of all homes for each device makes the ratio about 50. With an index it is under 2. */
    @Test
    void restorationTakesNoCpuTimeForEachPairOfDeviceAndHome() {
        assertThat(measureRestorationCpuNanos(120_000)).isLessThan(15 * measureRestorationCpuNanos(3000));
    }

    private static long measureRestorationCpuNanos(int deviceCount) {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.setChecksEnabled(false);
        List<Device> devices = IntStream.range(0, deviceCount)
                .mapToObj(index -> createDevice("device-" + index, "feeder"))
                .toList();
        grid.apply(new Operation.EnrolDevices("feeder", devices));
        List<Device> restored = devices.subList(0, 3000);
        removeDevices(grid, "feeder", restored.stream().map(Device::id).toArray(String[]::new));
        grid.advanceThroughGates(10);
        assertThat(countRows(grid, "feeder")).isEqualTo(3 + deviceCount - restored.size());

        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        grid.apply(new Operation.EnrolDevices("feeder", restored));
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }

    @Test
    void removedDeviceLeavesItsFeedersLimitAtOnce() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.setChecksEnabled(false);
        grid.apply(new Operation.EnrolDevices(
                "feeder",
                IntStream.range(3, InputBounds.MAX_DEVICES_PER_FEEDER)
                        .mapToObj(index -> createDevice("device-" + index, "feeder"))
                        .toList()));
        removeDevices(grid, "feeder", "a");

        grid.enrolDevice(createDevice("new", "feeder"));

        assertThat(grid.place("new", buy(1000)).status()).isEqualTo(OrderStatus.FILLED);
        assertThatThrownBy(() -> grid.enrolDevice(createDevice("a", "feeder")))
                .hasMessageContaining("device count of feeder 'feeder' 131073");
    }
}
