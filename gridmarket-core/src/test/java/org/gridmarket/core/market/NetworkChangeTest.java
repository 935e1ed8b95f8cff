package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.view.MarketDetail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkChangeTest {
    private static final long UNCHANGED = ScheduledLimit.UNCHANGED;

    private static long getImportLimitWatts(TestGrid grid, String marketId) {
        return grid.getMarket(marketId).overview().importLimitWatts();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void lowerRatingCurtailsByLevelAndAHigherOneRefills(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 40_000)
                .assignShards(shardCount)
                .build();
        grid.place("a", buy(5000).withLevel(ServiceLevel.BRONZE));
        grid.place("c", buy(5000).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();

        grid.apply(new Operation.SetRating("substation", 12_000, UNCHANGED));
        assertThat(grid.getChangeStatus("substation").isPending()).isTrue();
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("substation").isPending()).isFalse();
        assertThat(List.of(grid.sumEnergyWh("a"), grid.sumEnergyWh("c"))).containsExactly(1000L, 5000L);
        assertThat(grid.getMarket("substation").overview().node())
                .isEqualTo(new NetworkNode("substation", "gsp", NodeKind.SUBSTATION, 12_000, 30_000));

        grid.apply(new Operation.SetRating("substation", 50_000, UNCHANGED));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("a")).isEqualTo(5000);
        grid.finishAudit();
    }

    @Test
    void retiredMarketSendsNothingOnceItsSlotsHaveClosed() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .assignShards(4)
                .build();
        grid.apply(new Operation.RetireMarket("left", false));
        grid.advanceThroughGates(grid.getQuote("right").slots().size() + 2);
        List<String> senderIds = new ArrayList<>();
        grid.getNetwork().setPolicy(message -> {
            senderIds.add(message.senderId());
            return List.of(0);
        });

        grid.runTicks(400);

        assertThat(Set.copyOf(senderIds)).doesNotContain("left");
    }

    @Test
    @ExpectedFailure("a retired substation stays a child of its parent, with its slots and its heartbeat")
    void retiredSubstationSendsNothingOnceItsSlotsHaveClosed() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .assignShards(4)
                .build();
        for (String marketId : List.of("left", "right", "substation")) {
            grid.apply(new Operation.RetireMarket(marketId, false));
            grid.runPriceRounds();
        }
        grid.advanceThroughGates(30);
        List<String> senderIds = new ArrayList<>();
        grid.getNetwork().setPolicy(message -> {
            senderIds.add(message.senderId());
            return List.of(0);
        });

        grid.runTicks(400);

        assertThat(Set.copyOf(senderIds)).doesNotContain("substation");
    }

    @Test
    void noLimitOrScenarioRowLiftsALowerRating() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        grid.apply(new Operation.AddLimit("feeder", "earlier", 0, InputBounds.MAX_TIME_MILLIS, 50_000, UNCHANGED));

        grid.apply(new Operation.SetRating("feeder", 20_000, UNCHANGED));
        assertThat(getImportLimitWatts(grid, "feeder")).isEqualTo(20_000);

        grid.apply(new Operation.RemoveLimit("feeder", "earlier"));
        assertThat(getImportLimitWatts(grid, "feeder")).isEqualTo(20_000);

        grid.moveMarket("feeder", grid.getShard("feeder"));
        grid.setLimits("feeder", 100_000, 100_000);
        assertThat(getImportLimitWatts(grid, "feeder")).isEqualTo(20_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void retirementRefundsFillsAndFreesTheBaseLoad(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 40_000)
                .addSetup(new Operation.SetBaseLoad("left", List.of(new BaseLoad(toSlotMillis(1), 20_000))))
                .assignShards(shardCount)
                .build();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        grid.place("c", buy(15_000).withPower(30_000));
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("c")).isZero();
        assertThatThrownBy(() -> grid.apply(new Operation.RetireMarket("left", false)))
                .hasMessageContaining("1 live orders");

        grid.apply(new Operation.RetireMarket("left", true));
        grid.runPriceRounds();

        MarketDetail retired = grid.getMarket("left");
        assertThat(retired.overview().retired()).isTrue();
        assertThat(retired.overview().changeStatus().isPending()).isFalse();
        assertThat(retired.overview().changeStatus().overload()).isNull();
        assertThat(retired.overview().assumedSlotCount()).isZero();
        assertThat(retired.money().charged()).isZero();
        assertThat(grid.getDevice("a").removed()).isTrue();
        assertThat(List.of(grid.sumEnergyWh("a"), grid.sumEnergyWh("c"))).containsExactly(0L, 15_000L);
        grid.advanceThroughGates(3);
        grid.finishAudit();
        assertThat(grid.listSupplyViolations()).isEmpty();
    }

    @Test
    void parentRetiresAfterItsChildrenAndNothingRevivesThem() {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 40_000).build();
        grid.apply(new Operation.RetireMarket("left", false));
        grid.runPriceRounds();
        assertThatThrownBy(() -> grid.apply(new Operation.RetireMarket("substation", false)))
                .hasMessageContaining("child 'right'");
        grid.apply(new Operation.RetireMarket("right", false));
        grid.runPriceRounds();

        grid.apply(new Operation.RetireMarket("substation", false));
        grid.runPriceRounds();

        assertThat(grid.getMarket("substation").overview().retired()).isTrue();
        assertThat(grid.getMarket("gsp").overview().retired()).isFalse();
        for (Operation operation : List.of(
                new Operation.SetRating("left", 1000, 1000),
                new Operation.AddLimit("left", "above", 0, InputBounds.MAX_TIME_MILLIS, 1000, 1000, true, false),
                new Operation.EnrolDevices("left", List.of(TestGrid.createDevice("a", "left"))))) {
            assertThatThrownBy(() -> grid.apply(operation)).hasMessageContaining("'left' is retired");
        }
    }
}
