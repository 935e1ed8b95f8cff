package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.EventType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventCauseTest {
    /** Returns a tree with limits of 20 kW everywhere, in which "a" buys 10 kW in slot 1. */
    private static TestGrid createTree(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(20_000, 20_000, 20_000)
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, 750)
                .assignShards(shardCount)
                .build();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        return grid;
    }

    private static void assertCause(TestGrid grid, String deviceId, EventType type, CauseKind kind, String marketId) {
        assertThat(grid.listEvents(deviceId))
                .filteredOn(event -> event.type() == type)
                .isNotEmpty()
                .map(RecordedEvent::cause)
                .allSatisfy(cause -> assertThat(cause)
                        .extracting(EventCause::kind, EventCause::bindingMarketId)
                        .containsExactly(kind, marketId));
    }

    @ParameterizedTest
    @CsvSource({
        "LIMIT, left, 1",
        "LIMIT, substation, 4",
        "LIMIT, gsp, 4",
        "OUTAGE, left, 4",
        "OUTAGE, gsp, 1",
        "OUTAGE, substation, 4",
        "MARGIN, substation, 1",
        "BASE_LOAD, substation, 4",
        "BASE_LOAD_BELOW, gsp, 4",
        "MEASUREMENT, left, 1",
        "MEASUREMENT, gsp, 4"
    })
    void curtailmentNamesTheChangeAndItsMarket(CauseKind kind, String nodeId, int shardCount) {
        TestGrid grid = createTree(shardCount);

        switch (kind) {
            case LIMIT -> grid.setLimits(nodeId, 4000, 20_000);
            case OUTAGE -> grid.setLimits(nodeId, 0, 0);
            case MARGIN -> grid.apply(new Operation.SetMargin(nodeId, 16_000));
            case BASE_LOAD -> CapacityChangeTest.setBaseLoad(grid, nodeId, 16_000);
            case BASE_LOAD_BELOW -> {
                grid.setLimits("gsp", 12_000, 20_000);
                CapacityChangeTest.setBaseLoad(grid, "right", 8000);
            }
            default -> grid.apply(new Operation.ReportMeasurement(nodeId, grid.getMarketMillis(), 16_000));
        }
        grid.runPriceRounds();

        assertCause(grid, "a", EventType.CURTAILED, kind, nodeId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void laterChangeDoesNotTakeOverTheCause(String nodeId) {
        TestGrid grid = createTree(4);

        grid.setLimits(nodeId, 4000, 20_000);
        grid.apply(new Operation.ReportMeasurement(nodeId, grid.getMarketMillis(), 100));
        grid.runPriceRounds();

        assertCause(grid, "a", EventType.CURTAILED, CauseKind.LIMIT, nodeId);
    }

    @ParameterizedTest
    @CsvSource({"b, left", "c, substation"})
    void removedSellerIsALostOffset(String sellerId, String nodeId) {
        TestGrid grid = createTree(4);
        grid.place(sellerId, sell(3000));
        grid.runPriceRounds();
        grid.setLimits(nodeId, 4000, 20_000);
        grid.runPriceRounds();

        grid.apply(new Operation.RemoveDevices(grid.getLastEvent(sellerId).feederId(), List.of(sellerId)));
        grid.runPriceRounds();

        assertCause(grid, "a", EventType.CURTAILED, CauseKind.LOST_OFFSET, nodeId);
    }

    @ParameterizedTest
    @CsvSource({"left, 4000", "substation, 4000", "gsp, 4000", "substation, 0"})
    void expiryNamesTheMarketThatLackedHeadroom(String nodeId, long limitWatts) {
        TestGrid grid = createTree(4);
        grid.setLimits(nodeId, limitWatts, limitWatts);
        grid.runPriceRounds();

        grid.advanceThroughGates(2);
        grid.advanceTo(toSlotMillis(2) + 1000);

        assertCause(grid, "a", EventType.EXPIRED, CauseKind.NO_HEADROOM, nodeId);
    }

    @ParameterizedTest
    @CsvSource({"0, 30000", "5000, 30000", "5000, 14000", "-5000, 30000", "-5000, 24000"})
    void expiryInAnOutageNamesThatFeederBelowAFullSubstation(long leftBaseLoadWatts, long rightBaseLoadWatts) {
        TestGrid grid = createTree(4);
        CapacityChangeTest.setBaseLoad(grid, "left", leftBaseLoadWatts);
        CapacityChangeTest.setBaseLoad(grid, "right", rightBaseLoadWatts);
        grid.setLimits("right", 50_000, 50_000);
        grid.setLimits("left", 0, 0);
        grid.place("c", buy(5000));
        grid.runPriceRounds();

        grid.advanceThroughGates(2);
        grid.advanceTo(toSlotMillis(2) + 1000);

        assertCause(grid, "a", EventType.EXPIRED, CauseKind.NO_HEADROOM, "left");
    }

    @Test
    void measurementIsTheCauseInTheSlotThatItReachesAfterAClockJump() {
        TestGrid grid = createTree(1);
        grid.place("b", buy(5000).withSlots(2, 2));
        grid.runPriceRounds();
        grid.apply(new Operation.ReportMeasurement("left", grid.getMarketMillis(), 16_000));
        grid.runPriceRounds();

        grid.advanceClocks(toSlotMillis(1) + 1000 - grid.getMarketMillis(), 0);
        grid.runPriceRounds();

        assertCause(grid, "b", EventType.CURTAILED, CauseKind.MEASUREMENT, "left");
    }

    @Test
    void expiryBesideHeadroomNamesNoMarket() {
        TestGrid grid = createTree(1);
        grid.place("b", buy(1000).withLimitPrice(ENERGY_PRICE - 1));
        grid.place("c", buy(6000).withPower(2000));

        grid.advanceThroughGates(2);
        grid.advanceTo(toSlotMillis(2) + 1000);

        assertCause(grid, "b", EventType.EXPIRED, CauseKind.LIMIT_PRICE, null);
        assertCause(grid, "c", EventType.EXPIRED, CauseKind.TERMS, null);
    }
}
