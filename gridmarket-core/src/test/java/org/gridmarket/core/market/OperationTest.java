package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.Map;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class OperationTest {
    private final GridBuilder builder = GridBuilder.describeTree(100_000, 20_000, 40_000);

    @Test
    void removedDeviceLosesItsOrdersAndTradesAgainAfterEnrolment() {
        TestGrid grid = GridBuilder.describeFeeder(4000).build();
        grid.place("a", buy(5000));
        grid.apply(new Operation.RemoveDevices("feeder", List.of("a")));
        grid.setLimits("feeder", 10_000, 10_000);
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("feeder", 1)).isZero();
        assertThat(grid.place("a", buy(1)).refusalReason()).isEqualTo(RefusalReason.DEVICE_REMOVED);
        assertThat(grid.getMarket("feeder").overview().deviceCount()).isEqualTo(2);

        grid.enrolDevice(TestGrid.createDevice("a", "feeder"));
        grid.submit("a", Action.PLACE, "second", buy(5000), Command.NO_QUOTE);

        assertThat(grid.getFlowWatts("feeder", 1)).isEqualTo(10_000);
        assertThat(grid.getDevice("a").nextSequence()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void addedFeederTradesOnceItsBaseLoadIsReserved(int shardCount) {
        TestGrid grid = builder.assignShards(shardCount).build();
        grid.place("a", buy(5000));
        grid.addMarket(
                new Operation.AddMarket(
                        new NetworkNode("new", "substation", NodeKind.FEEDER, 40_000, 0),
                        List.of("gsp", "substation"),
                        List.of()),
                0);
        grid.enrolDevice(TestGrid.createDevice("e", "new"));
        grid.apply(new Operation.SetBaseLoad("new", List.of(new BaseLoad(toSlotMillis(1), 3000))));
        grid.apply(new Operation.OpenMarket("new"));
        grid.apply(new Operation.AddChild("substation", "new"));

        assertThat(grid.place("e", buy(5000)).status()).isEqualTo(OrderStatus.QUEUED);
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("new", 1)).isEqualTo(7000);
        assertThat(grid.getMarket("gsp").overview().deviceCount()).isEqualTo(5);
    }

    static List<Operation> listInvalidOperations() {
        Device validDevice = TestGrid.createDevice("e", "left");
        List<Tranche> tranches = List.of(new Tranche(1, 1));
        SlotSupply validSupply = new SlotSupply(toSlotMillis(1), tranches);
        return List.of(
                new Operation.SetMargin("absent", 1),
                new Operation.Configure(MarketParameters.DEFAULTS.withValues(Map.of("slot_minutes", 5L))),
                new Operation.AddMarket(new NetworkNode("gsp", null, NodeKind.GSP, 1, 1), List.of(), List.of()),
                new Operation.AddChild("left", "right"),
                new Operation.AddChild("substation", "gsp"),
                new Operation.EnrolDevices("left", List.of(validDevice, validDevice)),
                new Operation.EnrolDevices("left", List.of(validDevice, TestGrid.createDevice("c", "left"))),
                new Operation.EnrolDevices("gsp", List.of(TestGrid.createDevice("e", "gsp"))),
                new Operation.RemoveDevices("left", List.of("a", "c")),
                new Operation.SetBaseLoad(
                        "left",
                        List.of(new BaseLoad(toSlotMillis(1), 1), new BaseLoad(InputBounds.MAX_TIME_MILLIS, 1))),
                new Operation.PublishSupply("left", List.of(validSupply)),
                new Operation.PublishSupply(
                        "gsp", List.of(validSupply, new SlotSupply(toSlotMillis(2) + 1, tranches))));
    }

    /** A rejected operation may wake an idle market, so the bytes are compared after the next tick. */
    @ParameterizedTest
    @MethodSource("listInvalidOperations")
    void rejectedOperationChangesNothing(Operation operation) {
        TestGrid actual = builder.build();
        TestGrid expected = builder.build();

        assertThatThrownBy(() -> actual.apply(operation)).isInstanceOf(InvalidInputException.class);

        assertThat(Snapshots.listViews(actual.getQueries("gsp")))
                .isEqualTo(Snapshots.listViews(expected.getQueries("gsp")));
        actual.runTicks(1);
        expected.runTicks(1);
        assertThat(Snapshots.takeSnapshot(actual.getShard("gsp").getEngine()))
                .isEqualTo(Snapshots.takeSnapshot(expected.getShard("gsp").getEngine()));
    }
}
