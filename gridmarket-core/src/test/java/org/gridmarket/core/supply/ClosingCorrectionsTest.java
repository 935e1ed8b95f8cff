package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.Recoveries;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The supplier's payment after partitions, republications, moves and restores. Each market has a shard of its own. */
class ClosingCorrectionsTest {
    private static final int LOW_PRICE = 5000;
    private static final int HIGH_PRICE = 100_000;
    private static final int SLOT_COUNT = 4;

    /** The cost of {@link #crossEdge}. */
    private static final long CROSSING_COST = 1000L * LOW_PRICE + 400L * HIGH_PRICE;

    private final TestGrid grid =
            GridBuilder.describeTree(800_000, 800_000, 400_000).assignShards(4).build();

    /** A supply, and by slot the energy of the trades whose feeder had received it last. */
    private record Publication(SupplyModel supply, Map<Integer, Long> importsWh) {}

    private void publishSupply(long lowPriceWatts) {
        grid.publishSupply(
                "gsp",
                toSlotMillis(0),
                toSlotMillis(SLOT_COUNT),
                new Tranche(LOW_PRICE, lowPriceWatts),
                new Tranche(HIGH_PRICE, 800_000));
    }

    /** Both feeders buy in slot 1 before any round, and only one passes its half of the last 1,000 Wh at the low price. */
    private void crossEdge() {
        assertThat(grid.place("a", buy(1100)).filledWh()).isEqualTo(1100);
        assertThat(grid.place("c", buy(300)).filledWh()).isEqualTo(300);
    }

    private void publishAndCrossEdge() {
        publishSupply(2000);
        grid.runPriceRounds();
        crossEdge();
    }

    private static Money sumRows(List<SettlementRow> rows, int slot) {
        return rows.stream()
                .filter(row -> row.slotStartMillis() == toSlotMillis(slot))
                .map(SettlementRow::money)
                .reduce(Money.ZERO, Money::plus);
    }

    private long sumPayment(int slot) {
        return sumRows(grid.listSettlement(), slot).paidToSupply().longValueExact();
    }

    private void closeAllSlots() {
        grid.advanceThroughGates(SLOT_COUNT);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            assertThat(sumRows(grid.getSettledRows(), slot)).isEqualTo(sumRows(grid.listSettlement(), slot));
        }
        grid.finishAudit();
        assertThat(grid.listSupplyViolations()).isEmpty();
    }

    @Test
    void correctsACurveThatASinglePriceReplaces() {
        publishAndCrossEdge();
        grid.setPrice("gsp", 1, LOW_PRICE);
        grid.runPriceRounds();

        assertThat(sumPayment(1)).isEqualTo(CROSSING_COST);
    }

    @Test
    void correctsACurveThatIsReplacedInTheLastTickOfItsSlot() {
        publishAndCrossEdge();
        publishSupply(8000);
        grid.advanceTo(toSlotMillis(2));

        assertThat(sumPayment(1)).isEqualTo(CROSSING_COST);
    }

    @Test
    void minorShiftsOfAnEdgeRepriceNoEarlierTrade() {
        publishAndCrossEdge();
        grid.place("b", buy(20_000).withPower(40_000));
        for (int baseWatts = 0; baseWatts <= 2000; baseWatts += 500) {
            grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), baseWatts))));
            grid.runPriceRounds();
        }
        closeAllSlots();

        assertThat(sumPayment(1)).isEqualTo(CROSSING_COST + 20_000L * HIGH_PRICE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 20})
    void rootThatMovesPostsItsCorrectionOnce(int tickCount) {
        publishAndCrossEdge();
        publishSupply(8000);
        grid.runTicks(tickCount);
        grid.moveMarket("gsp", grid.getShard("left"));
        closeAllSlots();

        assertThat(sumPayment(1)).isEqualTo(CROSSING_COST);
    }

    /** A move leaves these rows in the source's settlement, and subtracts them from the destination's. */
    @Test
    void ledgerOfARootHasTheCorrectionOfAnOpenSlot() {
        publishAndCrossEdge();
        publishSupply(8000);
        grid.runPriceRounds();

        assertThat(grid.getQueries("gsp").listLedgerRows("gsp", 0, Long.MAX_VALUE))
                .hasSize(1)
                .isEqualTo(grid.getQueries("gsp").listSettlement(0, Long.MAX_VALUE));
        assertThat(grid.getSettledRows()).isEmpty();
    }

    private void restoreRoot(List<ByteBuffer> snapshot) {
        grid.getShard("gsp").rollBack(snapshot);
        grid.applyInput(grid.getShard("gsp"), Recoveries::beginConfirmedRecovery);
        grid.apply(new Operation.ConfirmChildren("gsp"));
        grid.runTicks(80);
    }

    @Test
    void restoredRootPostsALostCorrectionAgain() {
        publishAndCrossEdge();
        List<ByteBuffer> snapshot = Snapshots.takeSnapshot(grid.getShard("gsp").getEngine());
        grid.advanceTo(toSlotMillis(2));
        restoreRoot(snapshot);

        assertThat(sumPayment(1)).isEqualTo(CROSSING_COST);
    }

    @Test
    void restoredRootRepricesNoTradeOfALostPublicationAndCorrectsLaterOnes() {
        publishSupply(4000);
        grid.runPriceRounds();
        List<ByteBuffer> snapshot = Snapshots.takeSnapshot(grid.getShard("gsp").getEngine());
        publishSupply(0);
        grid.runPriceRounds();
        grid.place("b", buy(1000));
        grid.runPriceRounds();
        restoreRoot(snapshot);
        crossEdge();
        grid.advanceTo(toSlotMillis(2));

        assertThat(sumPayment(1)).isEqualTo(1000L * HIGH_PRICE + CROSSING_COST);
    }

    @Test
    void feedersLeaveTheCurveOfALostPublication() {
        publishSupply(4000);
        grid.runPriceRounds();
        List<ByteBuffer> snapshot = Snapshots.takeSnapshot(grid.getShard("gsp").getEngine());
        publishSupply(0);
        grid.runPriceRounds();
        restoreRoot(snapshot);

        assertThat(grid.place("a", buy(1000)).sumAmounts()).isEqualTo(1000L * LOW_PRICE);
    }

    @Test
    void secondRecoveryKeepsThePeriodsOfTheFirst() {
        publishSupply(2000);
        grid.runPriceRounds();
        grid.applyInput(grid.getShard("gsp"), Recoveries::beginConfirmedRecovery);
        grid.apply(new Operation.ConfirmChildren("gsp"));
        List<ByteBuffer> snapshot = Snapshots.takeSnapshot(grid.getShard("gsp").getEngine());
        grid.runTicks(80);
        crossEdge();
        restoreRoot(snapshot);
        grid.advanceTo(toSlotMillis(2));

        assertThat(sumPayment(1)).isEqualTo(CROSSING_COST);
    }

    @ParameterizedTest
    @MethodSource("org.gridmarket.core.supply.MoneyPropertiesTest#listSeeds")
    void supplierGetsTheCostOfEveryPublicationOnceThePartitionsHaveHealed(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<Publication> publications = new ArrayList<>(List.of(publishRandomSupply(random)));
        Map<String, Publication> publicationsByMarketId = new HashMap<>();
        String isolatedId = "";
        for (int step = 0; step < 30; step++) {
            grid.getNetwork().isolateMarket(isolatedId);
            grid.runPriceRounds();
            publicationsByMarketId.put("gsp", publications.get(publications.size() - 1));
            for (String childId : List.of("substation", "left", "right")) {
                String parentId = childId.equals("substation") ? "gsp" : "substation";
                if (!List.of(parentId, childId).contains(isolatedId)) {
                    publicationsByMarketId.put(childId, publicationsByMarketId.get(parentId));
                }
            }
            int currentSlot = toSlot(grid.getMarketMillis());
            String marketId = grid.listMarketIds().get(random.nextInt(4));
            switch (random.nextInt(12)) {
                case 0, 1 -> publications.add(publishRandomSupply(random));
                case 2, 3 -> isolatedId = random.nextInt(4) == 0 ? "" : marketId;
                case 4 -> grid.getShard(marketId).restart();
                case 5 -> grid.advanceThroughGates(Math.min(currentSlot + 1, SLOT_COUNT - 1));
                default -> trade(random, random.nextInt(currentSlot, SLOT_COUNT), publicationsByMarketId);
            }
        }
        grid.getNetwork().clearFaults();
        grid.runTicks(80);
        closeAllSlots();
        checkPayments(publications);
    }

    private static int toSlot(long millis) {
        return (int) ((millis - TestGrid.START_MILLIS) / BaseLoad.PERIOD_MILLIS);
    }

    private Publication publishRandomSupply(Random random) {
        SupplyModel supply = SupplyModel.createRandom(random, 0);
        grid.publishSupply(
                "gsp",
                toSlotMillis(0),
                toSlotMillis(SLOT_COUNT),
                supply.tranches().toArray(Tranche[]::new));
        return new Publication(supply, new HashMap<>());
    }

    /** Places an order on each feeder, and cancels those that do not fill, so that none trades during a later step. */
    private void trade(Random random, int slot, Map<String, Publication> publicationsByMarketId) {
        int firstEventIndex = grid.getEvents().size();
        String orderId = "order-" + firstEventIndex;
        Side side = random.nextInt(4) == 0 ? Side.SELL : Side.BUY;
        List<String> deviceIds = side == Side.BUY ? List.of("a", "c") : List.of("b", "d");
        for (String deviceId : deviceIds) {
            TestOrder order = TestOrder.of(side, random.nextInt(100, 6000)).withSlots(slot, slot);
            grid.submit(deviceId, Action.PLACE, orderId, order, Command.NO_QUOTE);
        }
        grid.runTicks(40);
        for (String deviceId : deviceIds) {
            if (grid.getLastEvent(deviceId).queuedWh() > 0) {
                grid.submit(deviceId, Action.CANCEL, orderId, null, Command.NO_QUOTE);
                grid.runTicks(40);
            }
        }
        for (RecordedEvent event :
                grid.getEvents().subList(firstEventIndex, grid.getEvents().size())) {
            publicationsByMarketId.get(event.feederId()).importsWh.merge(slot, event.sumEnergyWh(), Long::sum);
        }
    }

    private void checkPayments(List<Publication> publications) {
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            long importWh = 0;
            long cost = 0;
            for (Publication publication : publications) {
                long addedWh = publication.importsWh.getOrDefault(slot, 0L);
                cost += publication.supply.computeCost(importWh, importWh + addedWh);
                importWh += addedWh;
            }
            assertThat(sumPayment(slot)).as("slot %d", slot).isEqualTo(cost);
        }
    }
}
