package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.Map;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who pays for the releases and curtailments that the removal or the change of a device forces. */
class ForcedReleaseTest {
    private static final int LOW_PRICE = 5000;
    private static final int HIGH_PRICE = 30_000;

    private TestGrid grid;

    private long sumAmounts(String... deviceIds) {
        return grid.getEvents().stream()
                .filter(event -> List.of(deviceIds).contains(event.deviceId()))
                .mapToLong(RecordedEvent::sumAmounts)
                .sum();
    }

    /** The dependent buy pays the high price, and is worth the low one when the seller is removed. No net flow remains. */
    private void removeSeller(String dependentFeederId, long dependentMillis, boolean isByOwner) {
        fillDependentBuy(dependentFeederId, dependentMillis, 1);
        grid.apply(new Operation.RemoveDevices("export", List.of("seller"), isByOwner));
        cancelDependentBuy();
    }

    /** The nearest market above both feeders has no import headroom of its own. */
    private void fillDependentBuy(String dependentFeederId, long dependentMillis, int shardCount) {
        String bindingId =
                Map.of("cousin", "primary", "sibling", "substation").getOrDefault(dependentFeederId, "export");
        fillDependentBuy(dependentFeederId, dependentMillis, shardCount, bindingId);
    }

    private void fillDependentBuy(String dependentFeederId, long dependentMillis, int shardCount, String bindingId) {
        grid = new GridBuilder()
                .addNode("gsp", null, 400_000)
                .addNode("primary", "gsp", bindingId.equals("primary") ? 1 : 100_000, 100_000)
                .addNode("substation", "primary", bindingId.equals("substation") ? 1 : 100_000, 100_000)
                .addNode("export", "substation", 1, 100_000)
                .addNode("sibling", "substation", 100_000)
                .addNode("uncle", "primary", 100_000)
                .addNode("cousin", "uncle", 100_000)
                .addNode("other", "gsp", 100_000)
                .addDevices("export", "seller")
                .addDevices(dependentFeederId, "dependent")
                .addDevices("other", "first", "last")
                .assignShard("gsp", shardCount > 1 ? 1 : 0)
                .assignShard("primary", shardCount > 1 ? 2 : 0)
                .assignShard("substation", shardCount > 1 ? 1 : 0)
                .assignShard("uncle", shardCount > 1 ? 1 : 0)
                .assignShard("export", 0)
                .assignShard("sibling", 0)
                .assignShard("cousin", 0)
                .assignShard("other", 0)
                .build();
        publishTranches();
        placeAndFill("seller", sell(2000));
        placeAndFill("first", buy(4000));
        long dependentWh = 2000 * dependentMillis / grid.getSlotMillis();
        placeAndFill("dependent", buy(dependentWh).withWindow(toSlotMillis(1), toSlotMillis(1) + dependentMillis));
        placeAndFill("last", sell(4000));
    }

    private void publishTranches() {
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, 4000),
                new Tranche(HIGH_PRICE, 400_000));
        grid.runPriceRounds();
    }

    private void cancelDependentBuy() {
        grid.runPriceRounds();
        grid.cancel("dependent");
        grid.runPriceRounds();
    }

    private void placeAndFill(String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        grid.runPriceRounds();
        assertThat(Math.abs(grid.sumEnergyWh(deviceId))).isEqualTo(order.energyWh());
    }

    @ParameterizedTest
    @ValueSource(longs = {1_800_000, 900_000})
    void ownerPaysTheRefundOfDependentFillsAboveTheirValue(long dependentMillis) {
        removeSeller("export", dependentMillis, true);

        assertThat(sumAmounts("dependent")).isZero();
        assertThat(sumAmounts("seller", "first", "last")).isZero();
        grid.finishAudit();
    }

    /** With a {@code tickCount}, every shard restarts that long after the removal. */
    @ParameterizedTest
    @CsvSource({"sibling,1,", "sibling,3,", "cousin,1,", "cousin,3,", "cousin,3,2", "cousin,3,4", "cousin,3,6"})
    void ownerPaysTheRefundOfADependentFillOnAnotherFeeder(String feederId, int shardCount, Integer tickCount) {
        fillDependentBuy(feederId, 1_800_000, shardCount);

        grid.apply(new Operation.RemoveDevices("export", List.of("seller"), true));
        if (tickCount != null) {
            grid.runTicks(tickCount);
            grid.getShards().forEach(TestShard::restart);
        }
        cancelDependentBuy();

        assertThat(sumAmounts("dependent")).isZero();
        assertThat(sumAmounts("seller", "first", "last")).isZero();
        grid.finishAudit();
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,2", "1,3", "3,2", "3,3", "3,4", "3,5"})
    void ownerPaysAlthoughItRestoresTheDeviceBeforeTheRelease(int shardCount, int tickCount) {
        fillDependentBuy("sibling", 1_800_000, shardCount);

        grid.apply(new Operation.RemoveDevices("export", List.of("seller"), true));
        grid.runTicks(tickCount);
        grid.enrolDevice(TestGrid.createDevice("seller", "export"));
        grid.getShards().forEach(TestShard::restart);
        cancelDependentBuy();

        assertThat(sumAmounts("dependent")).isZero();
        assertThat(sumAmounts("seller", "first", "last")).isZero();
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void ownerPaysIfTheBindingMarketIsAboveTheCommonParent(int shardCount) {
        fillDependentBuy("sibling", 1_800_000, shardCount, "primary");

        grid.apply(new Operation.RemoveDevices("export", List.of("seller"), true));
        cancelDependentBuy();

        assertThat(sumAmounts("seller", "dependent", "first", "last")).isZero();
        grid.finishAudit();
    }

    /** The sale relies on the removed buy at "gsp", and "dependent" relies on the sale at "substation" or at its feeder. */
    @ParameterizedTest
    @CsvSource({"sibling,1800000,1", "export,900000,100000"})
    void ownerPaysForAFillThatReliesOnADependentFill(String feederId, long dependentMillis, long substationWatts) {
        grid = new GridBuilder()
                .addNode("gsp", null, 400_000, 1)
                .addNode("substation", "gsp", substationWatts, 100_000)
                .addNode("export", "substation", 1, 100_000)
                .addNode("sibling", "substation", 100_000)
                .addNode("other", "gsp", 100_000)
                .addDevices("other", "buyer")
                .addDevices("export", "seller")
                .addDevices(feederId, "dependent")
                .build();
        setPrice(LOW_PRICE);
        placeAndFill("buyer", buy(2000));
        placeAndFill("seller", sell(2000));
        setPrice(HIGH_PRICE);
        placeAndFill("dependent", buy(1000).withWindow(toSlotMillis(1), toSlotMillis(1) + dependentMillis));
        setPrice(LOW_PRICE);

        grid.apply(new Operation.RemoveDevices("other", List.of("buyer"), true));
        grid.runPriceRounds();

        long refundedWh = -grid.listEvents("dependent").stream()
                .filter(event -> event.type() == EventType.CURTAILED)
                .mapToLong(RecordedEvent::sumEnergyWh)
                .sum();
        assertThat(refundedWh).isPositive();
        assertThat(sumAmounts("buyer")).isEqualTo(refundedWh * (HIGH_PRICE - LOW_PRICE));
    }

    @Test
    @ExpectedFailure(
            "the margin goes to the substation and back, while its feeder already frees the headroom for the release")
    void ownerPaysForAPartSlotFillThatReliesOnADependentFillAtItsParent() {
        ownerPaysForAFillThatReliesOnADependentFill("export", 900_000, 1);
    }

    /** The first cut leaves "dependent" below its minimum power. The rest waits for the cut of the sale that relies on it at "left". */
    @Test
    @ExpectedFailure(
            "the rest of a fill below its minimum power is curtailed after the release, which leaves no order to charge")
    void ownerPaysForTheRestOfAFillBelowItsMinimumPower() {
        grid = new GridBuilder()
                .addNode("gsp", null, 1, 400_000)
                .addNode("left", "gsp", 100_000, 1)
                .addNode("buys", "left", 100_000)
                .addNode("sells", "left", 100_000)
                .addNode("right", "gsp", 100_000)
                .addDevices("right", "seller", "other")
                .addDevices("sells", "neighbour")
                .build();
        grid.enrolDevice(new Device("dependent", "home", "buys", DeviceKind.BATTERY, 6000, 6000, 6000));
        setPrice(LOW_PRICE);
        placeAndFill("seller", sell(1000));
        placeAndFill("other", sell(2000));
        setPrice(HIGH_PRICE);
        placeAndFill("dependent", buy(3000).withPower(6000));
        setPrice(LOW_PRICE);
        placeAndFill("neighbour", sell(2000));

        grid.apply(new Operation.RemoveDevices("right", List.of("seller"), true));
        grid.runPriceRounds();

        assertThat(sumAmounts("dependent")).isZero();
        assertThat(sumAmounts("seller")).isEqualTo(3000L * (HIGH_PRICE - LOW_PRICE));
    }

    @Test
    void ownerPaysNothingForTheCutOfAnOperatorsEarlierRemoval() {
        removeSellers(40);
    }

    @Test
    @ExpectedFailure("a pending liable fill takes each margin of its row, whichever release has caused the cut")
    void ownerPaysNothingForTheCutOfAnOperatorsConcurrentRemoval() {
        removeSellers(0);
    }

    /** "dependent" relies on both sellers. The operator removes "large" {@code tickCount} ticks before the owner removes "small". */
    private void removeSellers(int tickCount) {
        grid = new GridBuilder()
                .addNode("gsp", null, 1, 400_000)
                .addNode("left", "gsp", 100_000)
                .addNode("right", "gsp", 100_000)
                .addDevices("left", "small", "dependent")
                .addDevices("right", "large")
                .build();
        setPrice(HIGH_PRICE);
        placeAndFill("small", sell(100));
        placeAndFill("large", sell(2000));
        placeAndFill("dependent", buy(2100));
        setPrice(LOW_PRICE);

        grid.apply(new Operation.RemoveDevices("right", List.of("large"), false));
        grid.runTicks(tickCount);
        grid.apply(new Operation.RemoveDevices("left", List.of("small"), true));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("small")).isZero();
        assertThat(sumAmounts("small")).isLessThanOrEqualTo(100L * (HIGH_PRICE - LOW_PRICE));
    }

    @Test
    void ownerPaysNothingInsideOneTrancheOnOneShard() {
        removeBuyerInsideOneTranche(0);
    }

    @Test
    @ExpectedFailure("a curtailment is valued on its shard's curve, and its margin gets no rebate")
    void ownerPaysNothingInsideOneTrancheOnSeveralShards() {
        removeBuyerInsideOneTranche(1);
    }

    /** The tree's load stays in the low tranche, but the curtailment of "dependent" exceeds half of that tranche. */
    private void removeBuyerInsideOneTranche(int sellerShard) {
        grid = new GridBuilder()
                .addNode("gsp", null, 400_000, 1)
                .addNode("left", "gsp", 100_000)
                .addNode("right", "gsp", 100_000)
                .addDevices("left", "buyer")
                .addDevices("right", "dependent")
                .assignShard("right", sellerShard)
                .build();
        publishTranches();
        placeAndFill("buyer", buy(1800));
        placeAndFill("dependent", sell(1800));
        grid.runPriceRounds();

        grid.apply(new Operation.RemoveDevices("left", List.of("buyer"), true));
        grid.runPriceRounds();
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("buyer")).isZero();
        assertThat(sumAmounts("buyer")).isLessThanOrEqualTo(5L * HIGH_PRICE);
    }

    private void setPrice(int price) {
        grid.setPrice("gsp", 1, price);
        grid.runPriceRounds();
    }

    @Test
    void retirementRefundsADeviceThatItsOwnerHadOnceRemoved() {
        grid = GridBuilder.describeTree(100_000, 100_000, 100_000).build();
        grid.apply(new Operation.RemoveDevices("left", List.of("a"), true));
        grid.enrolDevice(TestGrid.createDevice("a", "left"));
        grid.setPrice("gsp", 1, HIGH_PRICE);
        grid.runPriceRounds();
        placeAndFill("a", buy(2000));
        grid.setPrice("gsp", 1, LOW_PRICE);
        grid.runPriceRounds();

        grid.apply(new Operation.RetireMarket("left", true));
        grid.runPriceRounds();

        assertThat(sumAmounts("a")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"export", "sibling", "cousin"})
    void deviceThatTheOperatorRemovesPaysNothingForDependentFills(String feederId) {
        removeSeller(feederId, 1_800_000, false);

        assertThat(sumAmounts("seller")).isZero();
        assertThat(sumAmounts("dependent")).isZero();
        grid.finishAudit();
    }

    /** The cancel of "first" frees the headroom for the release while the dependent feeder's answer to its cut is delayed. */
    @Test
    @ExpectedFailure("a margin that arrives after the release finds no order to charge")
    void ownerPaysForACutThatIsReportedAfterTheRelease() {
        grid = new GridBuilder()
                .addNode("gsp", null, 400_000)
                .addNode("substation", "gsp", 8000, 100_000)
                .addNode("export", "substation", 1, 100_000)
                .addNode("sibling", "substation", 100_000)
                .addNode("third", "substation", 100_000)
                .addNode("other", "gsp", 100_000)
                .addDevices("export", "seller")
                .addDevices("sibling", "dependent")
                .addDevices("third", "first")
                .addDevices("other", "last")
                .assignShard("substation", 1)
                .build();
        publishTranches();
        placeAndFill("seller", sell(2000));
        placeAndFill("first", buy(4000).withLevel(ServiceLevel.GOLD));
        placeAndFill("dependent", buy(2000).withLevel(ServiceLevel.BRONZE));
        placeAndFill("last", sell(4000));

        grid.getNetwork().setPolicy(message -> List.of(message.senderId().equals("sibling") ? 1250 : 0));
        grid.apply(new Operation.RemoveDevices("export", List.of("seller"), true));
        for (int tick = 0; tick < 40 && grid.sumEnergyWh("dependent") > 0; tick++) {
            grid.runTicks(1);
        }
        grid.cancel("dependent");
        grid.cancel("first");
        grid.runPriceRounds();

        assertThat(sumAmounts("seller")).isEqualTo(2000L * (HIGH_PRICE - LOW_PRICE));
    }

    @Test
    void ownerPaysNothingForAFillThatADeratingCurtails() {
        fillDependentBuy("sibling", 1_800_000, 3);

        grid.apply(new Operation.RemoveDevices("export", List.of("seller"), true));
        grid.setLimits("sibling", 0, 100_000);
        cancelDependentBuy();

        assertThat(grid.sumEnergyWh("seller")).isZero();
        assertThat(sumAmounts("seller")).isZero();
    }

    private void fillAndLowerValue(Side side) {
        grid = GridBuilder.describeFeeder(100_000).build();
        grid.place("a", TestOrder.of(side, 4000));
        grid.setPrice("feeder", 1, side == Side.BUY ? 0 : 2 * ENERGY_PRICE);
        grid.runPriceRounds();
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void operatorsRemovalRefundsWhatWasPaid(Side side) {
        fillAndLowerValue(side);

        grid.apply(new Operation.RemoveDevices("feeder", List.of("a")));

        assertThat(sumAmounts("a")).isZero();
        grid.finishAudit();
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void ownersRemovalHasThePriceOfACancel(Side side) {
        fillAndLowerValue(side);

        grid.apply(new Operation.RemoveDevices("feeder", List.of("a"), true));

        assertThat(sumAmounts("a")).isEqualTo(4000L * ENERGY_PRICE);
        grid.finishAudit();
    }

    @Test
    void lowerRatingAndNewOwnerRefundWhatWasPaid() {
        fillAndLowerValue(Side.BUY);

        grid.apply(new Operation.ChangeDevice("feeder", "a", 2000L, null, null, null));
        assertThat(sumAmounts("a")).isEqualTo(1000L * ENERGY_PRICE);

        grid.apply(new Operation.ChangeDevice("feeder", "a", null, null, null, "next"));
        assertThat(sumAmounts("a")).isZero();
        grid.finishAudit();
    }
}
