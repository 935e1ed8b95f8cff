package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.view.ChangeStatus;
import org.junit.jupiter.api.Test;

class MarginOverloadTest {
    private final TestGrid grid = GridBuilder.describeFeeder(100_000)
            .addSetup(new Operation.SetMargin("feeder", 15_000))
            .build();

    @Test
    void baseLoadAndMarginAboveTheLimitAreAnOverload() {
        grid.apply(new Operation.SetBaseLoad("feeder", List.of(new BaseLoad(toSlotMillis(0), 90_000))));
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("feeder").overload())
                .isEqualTo(new ChangeStatus.Overload(Direction.IMPORT, toSlotMillis(0), 5000));
    }

    @Test
    void marginAloneIsNoOverloadInAnOutage() {
        grid.setLimits("feeder", 0, 0);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("feeder").overload()).isNull();
    }
}
