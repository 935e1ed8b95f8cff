package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AllowanceTest {
    @Test
    void releaseDoesNotHideAnOrderThatANewPriceAdmits() {
        TestGrid grid = GridBuilder.describeTree(10_000, 40_000, 40_000)
                .set(Parameter.CURVE_INTERVAL_MILLIS, 1000)
                .build();
        grid.place("b", buy(2000).withLevel(ServiceLevel.GOLD).withLimitPrice(TestGrid.ENERGY_PRICE / 2));
        grid.place("a", buy(1).withPower(3));
        grid.place("c", buy(5000).withPower(9997));
        grid.advanceTo(TestGrid.toSlotMillis(1) - TestGrid.MINUTE_MILLIS);
        grid.runTicks(12);
        grid.place("d", buy(5000).withLevel(ServiceLevel.BRONZE));
        grid.runTicks(12);
        // This starts the curve interval, so that the release is reported before the queue is read at the new price.
        grid.amend("a", buy(1).withPower(3));
        grid.runTicks(1);

        grid.setPrice("gsp", 1, 0);
        grid.runTicks(1);
        grid.amend("a", buy(1).withPower(2));
        grid.runTicks(12);
        grid.cancel("c");
        grid.runTicks(12);

        assertThat(grid.getLastEvent("b").filledWh()).isEqualTo(2000);
    }

    @Test
    void feederWithLongQueueReportsWhileMarketTimeStandsStill() {
        TestGrid grid = GridBuilder.describeTree(100_000, 10_000, 40_000).build();
        for (int index = 0; index < 30; index++) {
            grid.submit("a", Action.PLACE, "order-" + index, buy(1000).withLimitPrice(0), Command.NO_QUOTE);
        }
        grid.runPriceRounds();

        grid.place("b", buy(5000));
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("b").filledWh()).isEqualTo(5000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void tightestLevelBindsAtAnyDepthInBothDirections(int levelCount) {
        for (int tightLevel = 0; tightLevel < levelCount; tightLevel++) {
            GridBuilder builder = new GridBuilder();
            for (int level = 0; level < levelCount; level++) {
                builder.addNode(
                        "level-" + level,
                        level == 0 ? null : "level-" + (level - 1),
                        level == tightLevel ? 6000 : 50_000,
                        level == tightLevel ? 4000 : 50_000);
            }
            TestGrid grid = builder.addDevices("level-" + (levelCount - 1), "a", "b")
                    .assignShards(1 + tightLevel)
                    .build();

            assertThat(grid.place("a", buy(5000)).filledWh()).isEqualTo(3000);
            assertThat(grid.place("b", sell(5000).withSlots(2, 2)).filledWh()).isEqualTo(2000);
            grid.finishAudit();
        }
    }

    @Test
    void cutOffFeederKeepsItsAllowanceAndSiblingNeverGetsIt() {
        TestGrid grid = GridBuilder.describeTree(100_000, 10_000, 40_000)
                .assignShard("left", 1)
                .build();
        grid.getNetwork().isolateMarket("left");
        grid.place("c", buy(5000).withLevel(ServiceLevel.GOLD));
        grid.advanceClocks(0, 60 * MINUTE_MILLIS);
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(5000);
        assertThat(grid.place("a", buy(5000)))
                .extracting(RecordedEvent::filledWh, RecordedEvent::queuedWh)
                .containsExactly(2500L, 2500L);
        assertThat(grid.getQuote("left").ageMillis()).isZero();
        assertThat(grid.getQuote("left").boundaryAgeMillis()).isGreaterThan(60 * MINUTE_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"500, 10000", "2000, 2000"})
    void staleSummaryEarnsNoGrant(int summaryDelayMillis, long expectedWatts) {
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 2000)
                .addNode("feeder", "gsp", 10_000)
                .addDevices("feeder", "a")
                .assignShards(2)
                .build();
        grid.getNetwork().setPolicy(message -> List.of(message.recipientId().equals("gsp") ? summaryDelayMillis : 0));
        grid.place("a", buy(5000));
        grid.runPriceRounds();

        grid.setLimits("gsp", 10_000, 10_000);
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("gsp", 1)).isEqualTo(expectedWatts);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 15, 30})
    void fillsFollowTheSlotLength(int slotMinutes) {
        TestGrid grid = GridBuilder.describeFeeder(10_000)
                .set(Parameter.SLOT_MINUTES, slotMinutes)
                .addSetup(new Operation.SetBaseLoad("feeder", List.of(new BaseLoad(toSlotMillis(1), 4000))))
                .build();

        assertThat(grid.place("a", buy(5000)).changes())
                .hasSize(30 / slotMinutes)
                .extracting(RecordedEvent.Change::watts, RecordedEvent.Change::energyWh)
                .containsOnly(tuple(6000L, 100L * slotMinutes));
        grid.advanceTo(toSlotMillis(2));
        assertThat(grid.getSettledRows()).hasSize(30 / slotMinutes);
        grid.finishAudit();
    }

    @Test
    void laterRequestsDoNotDiluteAnEarlierGrant() {
        GridBuilder builder =
                new GridBuilder().set(Parameter.CURVE_INTERVAL_MILLIS, 250).addNode("gsp", null, 200_000);
        for (int index = 0; index < 40; index++) {
            builder.addNode("feeder-" + index, "gsp", 10_000).addDevices("feeder-" + index, "device-" + index);
        }
        TestGrid grid = builder.build();

        for (int index = 0; index < 10; index++) {
            grid.place("device-" + index, buy(5000));
            grid.runTicks(1);
            if (index >= 2) {
                assertThat(grid.getFlowWatts("feeder-" + (index - 2), 1)).isEqualTo(10_000);
            }
        }
    }
}
