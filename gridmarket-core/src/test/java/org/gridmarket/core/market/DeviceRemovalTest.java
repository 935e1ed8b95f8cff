package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeviceRemovalTest {
    private static void removeDevice(TestGrid grid, String deviceId) {
        grid.apply(new Operation.RemoveDevices(grid.getDevice(deviceId).device().feederId(), List.of(deviceId)));
    }

    private static long sumAmounts(TestGrid grid, String deviceId) {
        return grid.listEvents(deviceId).stream()
                .mapToLong(RecordedEvent::sumAmounts)
                .sum();
    }

    @Test
    void removalReleasesFutureFillsAndKeepsTheDeliveredEnergy() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("a", buy(10_000).withSlots(1, 2));
        grid.place("b", buy(5000).withSlots(2, 2));
        grid.advanceThroughGates(1);
        grid.advanceTo(toSlotMillis(1) + 15 * MINUTE_MILLIS);

        removeDevice(grid, "a");
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("a"))
                .extracting(RecordedEvent::type, RecordedEvent::status, RecordedEvent::filledWh)
                .containsExactly(EventType.RELEASED, OrderStatus.CANCELLED, 2500L);
        assertThat(sumAmounts(grid, "a")).isEqualTo(2500L * ENERGY_PRICE);
        assertThat(grid.sumEnergyWh("b")).isEqualTo(5000);
        grid.finishAudit();
    }

    /** Its row keeps its sequences, so that none of its commands can execute twice. */
    @Test
    void removedDeviceLeavesItsHomesLimitAndReturnsInItsOwnRow() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        List<Device> devices = IntStream.rangeClosed(0, InputBounds.MAX_DEVICES_PER_HOME)
                .mapToObj(index -> new Device("van-" + index, "depot", "feeder", DeviceKind.EV, 7000, 0))
                .toList();
        grid.apply(new Operation.EnrolDevices("feeder", devices.subList(1, devices.size())));
        grid.place("van-1", buy(1000));
        removeDevice(grid, "van-1");

        grid.apply(new Operation.EnrolDevices("feeder", devices.subList(0, 1)));

        Operation restoration = new Operation.EnrolDevices("feeder", devices.subList(1, 2));
        assertThatThrownBy(() -> grid.apply(restoration)).hasMessageContaining("has more than 1024 devices");
        removeDevice(grid, "van-0");
        grid.apply(restoration);
        assertThat(grid.getDevice("van-1").nextSequence()).isEqualTo(2);
    }

    /** A home's sale costs at least what its purchase in that slot has paid, which it finds in the list of its devices. */
    @Test
    void fillsOfARestoredDeviceSetItsHomesCostFloor() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.publishSupply(
                "feeder",
                TestGrid.toSlotMillis(1),
                TestGrid.toSlotMillis(2),
                new Tranche(5000, 2000),
                new Tranche(30_000, 100_000));
        List<Device> devices = Stream.of("restored", "seller")
                .map(id -> new Device(id, "shared", "feeder", DeviceKind.BATTERY, 7000, 7000, 0))
                .toList();
        grid.enrolDevice(devices.get(0));
        removeDevice(grid, "restored");
        grid.enrolDevice(devices.get(1));
        grid.enrolDevice(devices.get(0));
        grid.runPriceRounds();

        grid.place("restored", buy(1000));
        grid.place("a", buy(2000));
        grid.place("seller", sell(1000));

        assertThat(sumAmounts(grid, "restored")).isEqualTo(1000L * 5000);
        assertThat(sumAmounts(grid, "seller")).isEqualTo(-1000L * 5000);
    }

    @Test
    void removalEndsAQueuedOrderWithAnEvent() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("a", buy(1000).withLimitPrice(0));

        removeDevice(grid, "a");
        removeDevice(grid, "a");

        assertThat(grid.listEvents("a"))
                .extracting(RecordedEvent::type, RecordedEvent::status)
                .containsExactly(
                        tuple(EventType.ACCEPTED, OrderStatus.QUEUED),
                        tuple(EventType.RELEASED, OrderStatus.CANCELLED));
        assertThat(grid.getDevice("a").orders()).isEmpty();
    }

    /** The gold "a" and the bronze "b" take 8 kW each through a limit of 10 kW, against the 8 kW of "gone". */
    @ParameterizedTest
    @CsvSource({
        "SELL, left, 10000, 100000, 1, false",
        "SELL, left, 100000, 10000, 4, false",
        "SELL, right, 100000, 10000, 1, false",
        "SELL, right, 100000, 10000, 4, true",
        "BUY, left, 10000, 100000, 4, true",
        "BUY, right, 100000, 10000, 4, false"
    })
    void removalFirstCurtailsTheLowestLevelThatReliesOnTheDevice(
            Side side, String feederId, long feederWatts, long substationWatts, int shardCount, boolean isCancelled) {
        TestGrid grid = GridBuilder.describeTree(100_000, substationWatts, feederWatts)
                .addDevices(feederId, "gone")
                .assignShards(shardCount)
                .build();
        TestOrder relyingOrder = side == Side.SELL ? buy(4000) : sell(4000);
        grid.place("gone", TestOrder.of(side, 4000));
        grid.runPriceRounds();
        grid.place("a", relyingOrder.withLevel(ServiceLevel.GOLD));
        grid.place("b", relyingOrder.withLevel(ServiceLevel.BRONZE));
        grid.runTicks(60);
        int sign = relyingOrder.side().getDirection().getSign();
        assertThat(sign * grid.sumEnergyWh("b")).isEqualTo(4000);
        if (isCancelled) {
            grid.cancel("gone");
            grid.runPriceRounds();
        }

        removeDevice(grid, "gone");
        grid.runTicks(60);

        assertThat(List.of("a", "b", "gone"))
                .map(deviceId -> sign * grid.sumEnergyWh(deviceId))
                .containsExactly(4000L, 1000L, 0L);
        assertThat(List.of(sumAmounts(grid, "b"), sumAmounts(grid, "gone")))
                .containsExactly(sign * 1000L * ENERGY_PRICE, 0L);
        assertThat(grid.listEvents("gone"))
                .flatMap(RecordedEvent::changes)
                .noneMatch(change -> change.kind() == FillKind.CURTAILMENT);
        assertThat(grid.getDevice("gone").orders()).isEmpty();
        grid.finishAudit();
    }

    /** A curtailment would refund exactly what was paid, so an owner's removal would be a free way out of a sale. */
    @Test
    void reliedOnSaleIsBoughtBackAtTheCurrentPrice() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("c", sell(4000));
        grid.place("a", buy(9000).withPower(18_000));
        grid.setPrice("feeder", 1, 3 * ENERGY_PRICE);
        grid.runPriceRounds();

        grid.apply(new Operation.RemoveDevices("feeder", List.of("c"), true));
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "c")).isEqualTo(4000L * 2 * ENERGY_PRICE);
        assertThat(sumAmounts(grid, "a")).isEqualTo(5000L * ENERGY_PRICE);
    }
}
