package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another feeder of the shard has just bought the cheap tranche of slot 1, and no tick has copied the new price. */
class SiblingPriceTest {
    private static final int LOW_PRICE = 4000;
    private static final int MIDDLE_PRICE = 14_000;
    private static final int HIGH_PRICE = 40_000;

    private final TestGrid grid =
            GridBuilder.describeTree(4_000_000, 4_000_000, 100_000).build();

    @BeforeEach
    void buyCheapTranche() {
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, 4000),
                new Tranche(HIGH_PRICE, 4_000_000));
        grid.setPrice("gsp", 2, MIDDLE_PRICE);
        grid.runTicks(40);
        assertThat(grid.place("c", buy(2000).withSlots(1, 1)).sumAmounts()).isEqualTo(2000L * LOW_PRICE);
    }

    @Test
    void orderComparesSlotsAtTheNewPrice() {
        assertThat(grid.place("a", buy(1000).withSlots(1, 2)).sumAmounts()).isEqualTo(1000L * MIDDLE_PRICE);
    }

    @Test
    void limitOrderFillsIfThePriceReturnsBeforeTheNextTick() {
        assertThat(grid.place("a", buy(1000).withSlots(1, 1).withLimitPrice(MIDDLE_PRICE))
                        .sumEnergyWh())
                .isZero();
        grid.cancel("c");

        grid.runTicks(8);

        assertThat(grid.listEvents("a").stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum())
                .isEqualTo(1000L * LOW_PRICE);
    }
}
