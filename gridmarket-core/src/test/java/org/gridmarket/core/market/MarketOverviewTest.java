package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.MarketOverview;
import org.junit.jupiter.api.Test;

class MarketOverviewTest {
    @Test
    void presentOverloadPrecedesALargerOneLater() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 10_000).build();
        grid.apply(new Operation.SetBaseLoad(
                "left", List.of(new BaseLoad(toSlotMillis(0), 12_000), new BaseLoad(toSlotMillis(1), 30_000))));
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("left").overload().slotStartMillis()).isEqualTo(toSlotMillis(0));
    }

    @Test
    void currentSlotIsNotOpenWhileOnlyLaterSlotsHaveSupply() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 10_000)
                .setSuppliedHours(0)
                .build();
        grid.publishSupply("gsp", toSlotMillis(2), toSlotMillis(4), new Tranche(0, 100_000));
        grid.runPriceRounds();
        assertThat(grid.getMarket("left").overview())
                .extracting(MarketOverview::quoting, MarketOverview::currentSlotOpen)
                .containsExactly(true, false);

        grid.advanceTo(toSlotMillis(2));
        grid.runPriceRounds();

        assertThat(grid.getMarket("left").overview().currentSlotOpen()).isTrue();
    }
}
