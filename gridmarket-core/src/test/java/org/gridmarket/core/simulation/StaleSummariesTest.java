package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.gridmarket.core.fixture.TestGrid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleSummariesTest {
    @Test
    void lateSummariesCauseNoOverloadAndAllHeadroomIsSold() {
        WindDropScenario scenario = new WindDropScenario();

        assertThat(scenario.measurePeakOverloadWatts()).isZero();

        TestGrid grid = scenario.getGrid();
        assertThat(grid.listMarketIds())
                .allMatch(id -> grid.getQuote(id).slots().get(1).energyPrice() == 8 * ENERGY_PRICE);
        // Whole Wh in a half hour leave at most 1 W per feeder unsold.
        assertThat(grid.getFlowWatts("gsp", 2))
                .isCloseTo(WindDropScenario.SUBSTATION_COUNT * WindDropScenario.SUBSTATION_WATTS, within((long)
                        WindDropScenario.FEEDER_COUNT));
        System.out.println("escrow: overload 0 W, sold " + grid.getFlowWatts("gsp", 2) + " W");
        grid.finishAudit();
    }

    @Test
    void parentThatTrustsCurvesOverloads(@TempDir Path outputDirectory) throws Exception {
        long overloadWatts = PlantedFault.PARENT_TRUSTS_CURVES.callWithFault(MeasureOverload.class, outputDirectory);

        System.out.println("parent that trusts curves: overload " + overloadWatts + " W");
        assertThat(overloadWatts).isGreaterThan(WindDropScenario.SUBSTATION_WATTS);
    }

    public static final class MeasureOverload implements Callable<Long> {
        @Override
        public Long call() {
            return new WindDropScenario().measurePeakOverloadWatts();
        }
    }
}
