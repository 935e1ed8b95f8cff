package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.simulation.RandomChoices;
import org.junit.jupiter.api.Test;

/**
 * Checks that buyers pay every premium of relief, under random commands, message faults, partitions, leader changes and moves.
 * Limits and supply stay unchanged. {@code -DfirstSeed} and {@code -DseedCount} choose the seeds.
 */
class ReliefFundingPropertiesTest {
    private static final int MAX_PREMIUM_PRICE = 40_000;
    private static final int SHARD_COUNT = 6;
    private static final int SLOT_COUNT = 3;
    private static final int TICK_COUNT = 400;
    private static final int SETTLING_TICK_COUNT = 80;
    private static final List<String> FEEDER_IDS = List.of("left", "right", "far");

    @Test
    void networkRentIsNeverNegative() {
        checkSeeds(Long.getLong("firstSeed", 1), Long.getLong("seedCount", 150), false);
    }

    @Test
    void operatorChangesLeaveNoPremiumUnpaid() {
        checkSeeds(Long.getLong("firstSeed", 1), Long.getLong("seedCount", 30), true);
    }

    /** In this seed, a committing step is still running when its round becomes overdue. */
    @Test
    void overdueCommittingStepKeepsItsRecalledAllowance() {
        checkSeeds(1664, 1, false);
    }

    private static void checkSeeds(long firstSeed, long seedCount, boolean hasOperatorChanges) {
        Map<Long, Long> negativeRentsBySeed = new TreeMap<>();
        long premiumFillCount = 0;
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            TestGrid grid = new Simulation(seed).runTicks(hasOperatorChanges);
            long fillCount = countPremiumFills(grid);
            long rent = sumNetworkRent(grid);
            // Each fill rounds to whole Wh.
            if (rent < -fillCount * MAX_PREMIUM_PRICE) {
                negativeRentsBySeed.put(seed, rent);
            }
            premiumFillCount += fillCount;
        }

        assertThat(negativeRentsBySeed).isEmpty();
        assertThat(premiumFillCount).as("fills with a premium").isGreaterThanOrEqualTo(seedCount);
    }

    private static long countPremiumFills(TestGrid grid) {
        return grid.getEvents().stream()
                .flatMap(event -> event.changes().stream())
                .filter(change -> change.kind() == FillKind.FILL && change.amount() != change.energyWh() * ENERGY_PRICE)
                .count();
    }

    private static long sumNetworkRent(TestGrid grid) {
        return grid.listSettlement().stream()
                .mapToLong(row -> row.money().computeNetworkRent().longValueExact())
                .sum();
    }

    /** One seed's run. It ends before slot 1, so every delayed purchase still covers its whole slot. */
    private static final class Simulation {
        private final RandomChoices choices;
        private final TestGrid grid;
        private final Side congestedSide;
        private final int maxDelayMillis;
        private final int lossPercent;
        private String isolatedId = "";
        private int partitionEndTick;

        Simulation(long seed) {
            choices = new RandomChoices(seed);
            congestedSide = choices.chooseElement(List.of(Side.values()));
            maxDelayMillis = choices.chooseInt(250, 250, 500, 1000);
            lossPercent = choices.chooseInt(0, 5, 20);
            boolean rootBinds = choices.drawChance(50);
            GridBuilder builder = new GridBuilder()
                    .addNode("gsp", null, rootBinds ? 10_000 : 100_000)
                    .addNode("substation", "gsp", rootBinds ? choices.chooseInt(15_000, 100_000) : 10_000);
            for (String feederId : FEEDER_IDS) {
                builder.addNode(
                        feederId,
                        rootBinds && feederId.equals("far") ? "gsp" : "substation",
                        choices.chooseInt(0, 10_000, 20_000, 20_000, 100_000),
                        choices.chooseInt(0, 10_000, 20_000, 20_000, 100_000));
            }
            if (choices.drawChance(30)) {
                builder.addSetup(new Operation.SetBaseLoad(choices.chooseElement(FEEDER_IDS), drawBaseLoads()));
            }
            if (choices.drawChance(50)) {
                builder.useDefaultPolicy();
            }
            grid = builder.set(Parameter.MAX_RELIEF_RENT, MAX_PREMIUM_PRICE)
                    .set(Parameter.HORIZON_HOURS, 3)
                    .assignShards(choices.drawInt(2, SHARD_COUNT))
                    .build();
            FEEDER_IDS.forEach(this::enrolDevices);
            grid.getNetwork().setPolicy(this::chooseDelays);
        }

        /** The highest loads exceed a limit, which makes its capacity negative. */
        private List<BaseLoad> drawBaseLoads() {
            long sign = congestedSide.getDirection().getSign();
            return IntStream.rangeClosed(0, SLOT_COUNT)
                    .mapToObj(slot -> new BaseLoad(TestGrid.toSlotMillis(slot), sign * choices.chooseInt(4000, 12_000)))
                    .toList();
        }

        /** Two of the four devices share a home. */
        private void enrolDevices(String feederId) {
            for (int index = 0; index < 4; index++) {
                grid.enrolDevice(new Device(
                        feederId + "-" + index,
                        "home-" + feederId + "-" + Math.max(1, index),
                        feederId,
                        DeviceKind.BATTERY,
                        10_000,
                        10_000,
                        choices.chooseInt(0, 0, 4000, 10_000)));
            }
        }

        private List<Integer> chooseDelays(MarketMessage message) {
            boolean lost = message.senderId().equals(isolatedId)
                    || message.recipientId().equals(isolatedId)
                    || choices.drawChance(lossPercent);
            return lost ? List.of() : List.of(choices.drawInt(0, maxDelayMillis));
        }

        TestGrid runTicks(boolean hasOperatorChanges) {
            for (int tick = 0; tick < TICK_COUNT; tick++) {
                if (choices.drawChance(50)) {
                    executeCommand();
                }
                injectFault(tick);
                if (hasOperatorChanges) {
                    applyOperatorChange(tick);
                }
                grid.advanceClocks((TestGrid.toSlotMillis(1) - TestGrid.START_MILLIS) / (TICK_COUNT + 1), 0);
                grid.runTicks(1);
            }
            grid.getNetwork().clearFaults();
            grid.runTicks(SETTLING_TICK_COUNT);
            grid.finishAudit();
            return grid;
        }

        private void applyOperatorChange(int tick) {
            Device device =
                    grid.getDevice(choices.chooseElement(grid.listDeviceIds())).device();
            switch (choices.drawInt(0, 19)) {
                case 0, 1 -> grid.apply(new Operation.RemoveDevices(device.feederId(), List.of(device.id())));
                case 2, 3 -> changeParameter();
                case 4 -> {
                    if (choices.drawChance(15)) {
                        addFeeder("feeder-" + tick);
                    }
                }
                default -> grid.enrolDevice(device);
            }
        }

        /** Rent in the quotes would hide an unpaid premium. */
        private void changeParameter() {
            Parameter parameter = choices.chooseElement(List.copyOf(EnumSet.complementOf(
                    EnumSet.of(Parameter.SLOT_MINUTES, Parameter.HORIZON_HOURS, Parameter.MAX_CURVE_RENT))));
            long value = choices.chooseInt(
                    Math.min(1, parameter.getMaximum() - 1),
                    parameter.getDefaultValue(),
                    parameter.getDefaultValue(),
                    parameter.getMaximum());
            grid.apply(new Operation.Configure(
                    grid.getQueries("gsp").getParameters().withValues(Map.of(parameter.getKey(), value))));
        }

        private void addFeeder(String feederId) {
            NetworkNode node = new NetworkNode(feederId, "substation", NodeKind.FEEDER, 20_000, 20_000);
            grid.addMarket(
                    new Operation.AddMarket(node, List.of("gsp", "substation"), List.of()),
                    choices.drawInt(0, grid.getShards().size() - 1));
            grid.apply(new Operation.AddChild("substation", feederId));
            grid.apply(new Operation.OpenMarket(feederId));
        }

        private void executeCommand() {
            String deviceId = choices.chooseElement(grid.listDeviceIds());
            Action action = choices.chooseElement(List.of(Action.PLACE, Action.PLACE, Action.AMEND, Action.CANCEL));
            OrderTerms terms = action == Action.CANCEL ? null : drawOrder().toTerms();
            long sequence = grid.getDevice(deviceId).nextSequence();
            long orderSequence = action == Action.PLACE ? sequence : sequence - choices.drawInt(1, 2);
            grid.execute(new Command(deviceId, sequence, action, "order-" + orderSequence, terms, Command.NO_QUOTE));
        }

        private TestOrder drawOrder() {
            boolean offersRelief = choices.drawChance(35);
            Side oppositeSide = congestedSide == Side.BUY ? Side.SELL : Side.BUY;
            int firstSlot = choices.drawInt(1, SLOT_COUNT);
            TestOrder order = TestOrder.of(
                            offersRelief ? oppositeSide : congestedSide, choices.chooseInt(50, 2000, 5000, 5000))
                    .withSlots(firstSlot, choices.drawInt(firstSlot, SLOT_COUNT));
            int premiumPrice = offersRelief ? choices.chooseInt(0, 20_000, 30_000, 30_000) : MAX_PREMIUM_PRICE;
            return order.withLimitPrice(
                    ENERGY_PRICE + congestedSide.getDirection().getSign() * premiumPrice);
        }

        private void injectFault(int tick) {
            String marketId = choices.chooseElement(grid.listMarketIds());
            isolatedId = tick < partitionEndTick ? isolatedId : "";
            switch (choices.drawInt(0, 99)) {
                case 0, 1 -> {
                    isolatedId = marketId;
                    partitionEndTick = tick + choices.chooseInt(4, 16, 60);
                }
                case 2 -> grid.getShard(marketId).changeLeader(choices.drawInt(0, 100_000));
                case 3 -> grid.getShard(marketId).restart();
                case 4 -> grid.moveMarket(marketId, choices.chooseElement(grid.getShards()));
                case 5 -> {
                    // Messages that arrive after a stall find the current quote expired.
                    grid.advanceClocks(0, 1500);
                    grid.deliverMessages();
                }
                default -> {}
            }
        }
    }
}
