package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.junit.jupiter.api.Test;

class MeasurementAfterDowntimeTest {
    @Test
    void forecastOfASlotThatEndedLongAgoExplainsNoFlow() {
        TestGrid grid = GridBuilder.describeFeeder(20_000).build();
        grid.apply(new Operation.SetBaseLoad(
                "feeder", List.of(new BaseLoad(toSlotMillis(0), 9000), new BaseLoad(toSlotMillis(1), 1000))));
        grid.runPriceRounds();
        grid.advanceTo(toSlotMillis(1) + 10 * TestGrid.MINUTE_MILLIS);

        grid.apply(new Operation.ReportMeasurement("feeder", grid.getMarketMillis(), 9000));

        assertThat(grid.getMarket("feeder").overview().measurement().importReductionWatts())
                .isEqualTo(8000);
    }
}
