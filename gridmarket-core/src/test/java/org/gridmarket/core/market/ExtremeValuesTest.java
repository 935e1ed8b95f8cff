package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.simulation.RandomChoices;

/** Feeds the engine the ends of every range. An overflow breaks the flow, order or money checks of the fixture. */
class ExtremeValuesTest {
    private RandomChoices random;
    private TestGrid grid;

    @Property(tries = 100, seed = "6", shrinking = ShrinkingMode.OFF)
    void valuesWithinLimitsNeitherOverflowNorThrow(@ForAll long seed) {
        random = new RandomChoices(seed);
        grid = createGrid();
        for (int step = 0; step < 40; step++) {
            switch (random.drawInt(0, 7)) {
                case 0, 1 -> grid.apply(drawOperation());
                case 2 -> grid.advanceClocks(drawValue(1, 1_799_999, 1_800_000), drawValue(0, 1L << 40));
                default -> submitCommands();
            }
            grid.runTicks(random.drawInt(0, 4));
        }
        assertThat(Snapshots.listViews(grid.getQueries("gsp"))).doesNotContainNull();
        grid.getShard("gsp").restart();
        grid.advanceTo(InputBounds.MAX_TIME_MILLIS);

        assertThat(grid.getMarket("gsp").overview().liveOrderCount()).isZero();
        grid.finishAudit();
    }

    private TestGrid createGrid() {
        GridBuilder builder = GridBuilder.describeTree(
                        InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS)
                .set(Parameter.HORIZON_HOURS, 1)
                .set(Parameter.MAX_CURVE_RENT, drawValue(1, InputBounds.MAX_PRICE))
                .set(Parameter.PRICE_CAP, drawValue(0, InputBounds.MAX_PRICE))
                .set(Parameter.PRICE_FLOOR, drawValue(0, -InputBounds.MAX_PRICE))
                .set(Parameter.GATE_SECONDS, drawValue(0, 1800));
        for (String feederId : List.of("left", "right")) {
            builder.addSetup(new Operation.EnrolDevices(
                    feederId,
                    IntStream.range(0, 50)
                            .mapToObj(index -> new Device(
                                    feederId + index,
                                    feederId + index / 5,
                                    feederId,
                                    DeviceKind.HEAT_PUMP,
                                    InputBounds.MAX_DEVICE_WATTS,
                                    InputBounds.MAX_DEVICE_WATTS))
                            .toList()));
        }
        return (random.drawChance(50) ? builder.useDefaultPolicy() : builder).build();
    }

    /** Sends the same command from one device, or from enough of them to exceed an int of watts. */
    private void submitCommands() {
        long nowMillis = grid.getMarketMillis();
        Side side = random.drawChance(50) ? Side.BUY : Side.SELL;
        long endMillis = drawValue(
                nowMillis + 1,
                nowMillis + 2000,
                nowMillis + 3_600_000,
                InputBounds.MAX_TIME_MILLIS,
                InputBounds.MAX_TIME_MILLIS);
        TestOrder order = new TestOrder(
                side,
                drawValue(1, InputBounds.MAX_ORDER_WH, InputBounds.MAX_ORDER_WH),
                drawValue(0, 0, endMillis - 1),
                endMillis,
                drawValue(1, InputBounds.MAX_DEVICE_WATTS, InputBounds.MAX_DEVICE_WATTS),
                random.chooseElement(ServiceLevel.ALL),
                random.drawChance(70) ? OrderTerms.NO_LIMIT_PRICE : drawPrice());
        Action action = random.chooseElement(List.of(Action.PLACE, Action.PLACE, Action.AMEND, Action.CANCEL));
        String orderId = ("" + side.ordinal() + random.drawInt(0, 1)).repeat(InputBounds.MAX_ID_BYTES / 2);
        String feederId = random.drawChance(50) ? "left" : "right";
        IntStream.range(0, random.chooseInt(1, 50))
                .forEach(index -> grid.submit(feederId + index, action, orderId, order, Command.NO_QUOTE));
    }

    private Operation drawOperation() {
        String nodeId = random.chooseElement(grid.listMarketIds());
        long slotStartMillis =
                (grid.getMarketMillis() / grid.getSlotMillis() + random.drawInt(0, 2)) * grid.getSlotMillis();
        return switch (random.drawInt(0, 5)) {
            case 0, 1 ->
                new Operation.SetLimit(nodeId, 0, InputBounds.MAX_TIME_MILLIS, drawNodeWatts(), drawNodeWatts());
            case 2 -> new Operation.SetMargin(nodeId, drawNodeWatts());
            case 3 ->
                new Operation.SetBaseLoad(
                        nodeId, List.of(new BaseLoad(slotStartMillis, drawNodeWatts() * random.chooseInt(1, -1))));
            default ->
                new Operation.PublishSupply(
                        "gsp",
                        List.of(new SlotSupply(
                                slotStartMillis,
                                Collections.nCopies(
                                        InputBounds.MAX_TRANCHES_PER_SLOT,
                                        new Tranche(drawPrice(), drawNodeWatts())))));
        };
    }

    private long drawNodeWatts() {
        return drawValue(0, 1, Integer.MAX_VALUE, InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS);
    }

    private int drawPrice() {
        return random.chooseInt(-InputBounds.MAX_PRICE, 0, InputBounds.MAX_PRICE);
    }

    private long drawValue(long... values) {
        return values[random.drawInt(0, values.length - 1)];
    }
}
