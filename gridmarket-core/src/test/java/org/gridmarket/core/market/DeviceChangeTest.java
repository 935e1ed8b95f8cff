package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Ownership;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeviceChangeTest {
    private static void changeDevice(TestGrid grid, String deviceId, Long ratingWatts, Long minWatts, String ownerId) {
        String feederId = grid.getDevice(deviceId).device().feederId();
        grid.apply(new Operation.ChangeDevice(feederId, deviceId, ratingWatts, ratingWatts, minWatts, ownerId));
    }

    /** Returns the device's firm import at the start of {@code slot}, from its events. */
    private static long sumWatts(TestGrid grid, String deviceId, int slot) {
        return grid.listEvents(deviceId).stream()
                .flatMap(event -> event.changes().stream())
                .filter(change -> change.startMillis() == toSlotMillis(slot))
                .mapToLong(RecordedEvent.Change::watts)
                .sum();
    }

    @Test
    void lowerRatingReleasesTheExcessAndQueuesItsEnergy() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("a", buy(4000).withSlots(1, 2).withPower(8000));
        assertThat(sumWatts(grid, "a", 1) + sumWatts(grid, "a", 2)).isEqualTo(8000);

        changeDevice(grid, "a", 3000L, null, null);
        assertThat(Math.max(sumWatts(grid, "a", 1), sumWatts(grid, "a", 2))).isEqualTo(3000);
        grid.runPriceRounds();
        assertThat(List.of(sumWatts(grid, "a", 1), sumWatts(grid, "a", 2))).containsOnly(3000L);

        changeDevice(grid, "a", 8000L, null, null);
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("a")).isEqualTo(4000);
        grid.finishAudit();
    }

    @Test
    void lowerRatingTakesTheExcessOfSeveralOrdersFromTheLatest() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.submit("a", Action.PLACE, "first", buy(2000).withPower(4000), Command.NO_QUOTE);
        grid.submit("a", Action.PLACE, "second", buy(2000).withPower(4000), Command.NO_QUOTE);

        changeDevice(grid, "a", 5000L, null, null);
        grid.runPriceRounds();

        assertThat(grid.getDevice("a").orders()).map(order -> order.filledWh()).containsExactly(2000L, 500L);
        grid.finishAudit();
    }

    @Test
    void orderThatGaveWayToItsSiblingBooksAheadAgain() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        grid.submit("a", Action.PLACE, "first", buy(1000).withSlots(10, 10).withPower(2000), Command.NO_QUOTE);
        grid.submit("a", Action.PLACE, "second", buy(1000).withSlots(10, 10).withPower(2000), Command.NO_QUOTE);
        changeDevice(grid, "a", 3000L, null, null);
        grid.runPriceRounds();
        assertThat(sumWatts(grid, "a", 10)).isEqualTo(3000);

        grid.submit("a", Action.CANCEL, "first", null, Command.NO_QUOTE);
        grid.runPriceRounds();

        assertThat(sumWatts(grid, "a", 10)).isEqualTo(2000);
    }

    @ParameterizedTest
    @CsvSource({"1000, 0", "0, -1000"})
    void ratingThatRestrictsNoOrderForcesNoPendingRelease(long addedImportWatts, long addedExportWatts) {
        TestGrid grid = GridBuilder.describeFeeder(1000).build();
        changeDevice(grid, "a", null, 2000L, null);
        grid.place("a", buy(500).withPower(1000));
        grid.place("b", sell(1000).withPower(2000));
        grid.amend("a", buy(1000).withSlots(2, 2).withPower(2000));

        Device device = grid.getDevice("a").device();
        grid.apply(new Operation.ChangeDevice(
                "feeder",
                "a",
                device.maxImportWatts() + addedImportWatts,
                device.maxExportWatts() + addedExportWatts,
                null,
                null));
        grid.runPriceRounds();

        assertThat(List.of(sumWatts(grid, "a", 1), sumWatts(grid, "b", 1))).containsExactly(1000L, -2000L);
    }

    @Test
    void lowerExportRatingForcesNoPendingReleaseOfABuy() {
        TestGrid grid = GridBuilder.describeFeeder(1000).build();
        changeDevice(grid, "a", null, 2000L, null);
        grid.submit("a", Action.PLACE, "sell", sell(500).withSlots(3, 3), Command.NO_QUOTE);
        grid.place("a", buy(500).withPower(1000));
        grid.place("b", sell(1000).withPower(2000));
        grid.amend("a", buy(1000).withSlots(2, 2).withPower(2000));

        grid.apply(new Operation.ChangeDevice("feeder", "a", null, 3000L, null, null));
        grid.runPriceRounds();

        assertThat(List.of(sumWatts(grid, "a", 1), sumWatts(grid, "b", 1))).containsExactly(1000L, -2000L);
    }

    @Test
    void higherMinimumPowerLeavesNoFillBelowIt() {
        TestGrid grid = GridBuilder.describeFeeder(1000).build();
        grid.place("a", buy(4000).withPower(8000));
        assertThat(sumWatts(grid, "a", 1)).isEqualTo(1000);

        changeDevice(grid, "a", null, 2000L, null);
        grid.runPriceRounds();

        assertThat(sumWatts(grid, "a", 1)).isZero();
    }

    /** The gold "a" and the bronze "b" take 8 kW each through a limit of 10 kW, against the 8 kW of "seller". */
    private static TestGrid createReliance(String feederId, long feederWatts, long substationWatts, int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, substationWatts, feederWatts)
                .addDevices(feederId, "seller")
                .assignShards(shardCount)
                .build();
        grid.place("seller", sell(4000));
        grid.runPriceRounds();
        grid.place("a", buy(4000).withLevel(ServiceLevel.GOLD));
        grid.place("b", buy(4000).withLevel(ServiceLevel.BRONZE));
        grid.runTicks(60);
        assertThat(grid.sumEnergyWh("b")).isEqualTo(4000);
        return grid;
    }

    @ParameterizedTest
    @CsvSource({"left, 10000, 100000, 1, 2000", "right, 100000, 10000, 4, 2000", "right, 100000, 10000, 4, 0"})
    void lowerRatingCurtailsTheLowestLevelThatReliesOnTheExcess(
            String feederId, long feederWatts, long substationWatts, int shardCount, long ratingWatts) {
        TestGrid grid = createReliance(feederId, feederWatts, substationWatts, shardCount);

        changeDevice(grid, "seller", ratingWatts, null, null);
        grid.runTicks(120);

        assertThat(List.of("a", "b", "seller"))
                .map(deviceId -> sumWatts(grid, deviceId, 1))
                .containsExactly(8000L, 2000 + ratingWatts, -ratingWatts);
        assertThat(grid.listEvents("seller"))
                .flatMap(RecordedEvent::changes)
                .noneMatch(change -> change.kind() == FillKind.CURTAILMENT);
        grid.finishAudit();
    }

    @Test
    void newOwnerTakesOverOnlyOnceTheFillsThatOthersReliedOnAreReleased() {
        TestGrid grid = createReliance("right", 100_000, 10_000, 4);

        changeDevice(grid, "seller", null, null, "new");
        assertThat(grid.getDevice("seller").pendingAggregatorId()).isEqualTo("new");
        assertThat(grid.submit("seller", Action.PLACE, "late", sell(1000), Command.NO_QUOTE)
                        .refusalReason())
                .isEqualTo(RefusalReason.DEVICE_REMOVED);
        grid.moveMarket("right", grid.getShard("left"));
        grid.runTicks(60);

        assertThat(grid.sumEnergyWh("seller")).isZero();
        Ownership ownership = grid.getDevice("seller").ownership();
        long lastSequence = grid.getLastEvent("seller").sequence();
        assertThat(ownership
                        .listPeriods(Long.MAX_VALUE)
                        .get(ownership.transfers().size())
                        .afterSequence())
                .isEqualTo(lastSequence);
        assertThat(List.of(TestGrid.START_MILLIS - 1, grid.getMarketMillis()))
                .map(ownership::findAggregatorId)
                .containsExactly("", "new");
        assertThat(grid.submit("seller", Action.PLACE, "next", sell(1000), Command.NO_QUOTE)
                        .type())
                .isEqualTo(EventType.ACCEPTED);
        grid.finishAudit();
    }

    @Test
    void fillOfTheSameDeviceThatReliesOnTheExcessIsCurtailedAndRefunded() {
        TestGrid grid = GridBuilder.describeFeeder(2000).build();
        grid.submit("a", Action.PLACE, "sale", sell(4000), Command.NO_QUOTE);
        grid.submit("a", Action.PLACE, "purchase", buy(4000), Command.NO_QUOTE);
        grid.runTicks(60);
        grid.setPrice("feeder", 1, TestGrid.ENERGY_PRICE / 2);

        grid.apply(new Operation.ChangeDevice("feeder", "a", null, 0L, null, null));
        grid.runTicks(60);

        List<RecordedEvent> events = grid.listEvents("a").stream()
                .filter(event -> event.orderId().equals("purchase"))
                .toList();
        assertThat(events)
                .map(RecordedEvent::type)
                .contains(EventType.CURTAILED)
                .doesNotContain(EventType.RELEASED);
        assertThat(events.stream()
                        .flatMap(event -> event.changes().stream())
                        .mapToLong(RecordedEvent.Change::amount)
                        .sum())
                .isEqualTo(1000L * TestGrid.ENERGY_PRICE);
        grid.finishAudit();
    }

    /** The 8 kW of "seller" offset a base load of 15 kW through a limit of 10 kW at {@code nodeId}, and "a" buys the other 3 kW. */
    private static TestGrid createOverload(String nodeId, int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .addDevices("left", "seller")
                .addSetup(new Operation.SetBaseLoad("left", List.of(new BaseLoad(toSlotMillis(1), 15_000))))
                .assignShards(shardCount)
                .build();
        grid.setLimits(nodeId, 10_000, 100_000);
        grid.place("seller", sell(4000));
        grid.runTicks(60);
        grid.place("a", buy(4000));
        grid.runTicks(60);
        assertThat(List.of(sumWatts(grid, "seller", 1), sumWatts(grid, "a", 1))).containsExactly(-8000L, 3000L);
        return grid;
    }

    @ParameterizedTest
    @CsvSource({"left, 1, 2000", "left, 4, 0", "substation, 1, 2000", "substation, 4, 0", "gsp, 4, 2000"})
    void lowerRatingReleasesAFillThatOffsetsBaseLoad(String nodeId, int shardCount, long ratingWatts) {
        TestGrid grid = createOverload(nodeId, shardCount);

        changeDevice(grid, "seller", ratingWatts, null, null);
        grid.runTicks(120);

        assertThat(List.of(sumWatts(grid, "seller", 1), sumWatts(grid, "a", 1))).containsExactly(-ratingWatts, 0L);
        assertThat(grid.getChangeStatus(nodeId).overload()).isNotNull();
        grid.finishAudit();
    }

    @ParameterizedTest
    @CsvSource({"left, 1", "substation, 1", "substation, 4", "gsp, 4"})
    void transferReleasesAFillThatOffsetsBaseLoad(String nodeId, int shardCount) {
        TestGrid grid = createOverload(nodeId, shardCount);

        changeDevice(grid, "seller", null, null, "new");
        grid.runTicks(120);

        assertThat(List.of(sumWatts(grid, "seller", 1), sumWatts(grid, "a", 1))).containsOnly(0L);
        assertThat(grid.getDevice("seller").device().aggregatorId()).isEqualTo("new");
        grid.finishAudit();
    }

    @Test
    void commandOfAnotherOwnerConsumesNoSequence() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        changeDevice(grid, "a", null, null, "new");

        assertThat(List.of("", "other", "new"))
                .map(ownerId ->
                        grid.execute(new Command("a", 1, Action.CANCEL, "o", null, Command.NO_QUOTE, 0, ownerId)))
                .containsExactly(CommandOutcome.FORBIDDEN, CommandOutcome.FORBIDDEN, CommandOutcome.DECIDED);
    }

    @Test
    void removedIdReturnsWithOtherAttributesToItsOwnHome() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.place("a", buy(1000));
        Device replacement = new Device("a", "home-a", "feeder", DeviceKind.EV, 7000, 0, 1380, "new");
        assertThatThrownBy(() -> grid.enrolDevice(replacement))
                .hasMessageContaining("already enrolled with other attributes");
        grid.apply(new Operation.RemoveDevices("feeder", List.of("a")));

        assertThatThrownBy(() -> grid.enrolDevice(new Device("a", "other", "feeder", DeviceKind.EV, 7000, 0)))
                .hasMessageContaining("only in home 'home-a' on feeder 'feeder'");
        grid.enrolDevice(replacement);

        assertThat(grid.getDevice("a"))
                .extracting(detail -> detail.device(), detail -> detail.removed(), detail -> detail.nextSequence())
                .containsExactly(replacement, false, 2L);
    }
}
