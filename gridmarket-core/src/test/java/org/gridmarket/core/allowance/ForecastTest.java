package org.gridmarket.core.allowance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.junit.jupiter.api.Test;

class ForecastTest {
    private static LoadRange createRange(long watts) {
        return LoadRange.EMPTY.withLoads(List.of(new BaseLoad(0, watts)), 0);
    }

    @Test
    void wideningIsMeasuredFromTheForecastThatBecameEffectiveMeanwhile() {
        Forecast older = new Forecast(createRange(7000)).widenTo(createRange(2000));
        Forecast newer = older.narrowTo(createRange(2000)).widenTo(createRange(6000));

        Forecast widening = newer.computeWideningSince(older);

        assertThat(newer.getFlowWatts(0, Direction.IMPORT)).isEqualTo(6000);
        assertThat(widening.getFlowWatts(0, Direction.IMPORT)).isEqualTo(4000);
        assertThat(widening.getFlowWatts(0, Direction.EXPORT)).isZero();
    }

    @Test
    void firstForecastWidensOnlyItsOwnDirection() {
        Forecast widening = new Forecast(createRange(-3000))
                .computeWideningSince(Forecast.EMPTY)
                .clampToPositive();

        assertThat(widening.getFlowWatts(0, Direction.IMPORT)).isZero();
        assertThat(widening.getFlowWatts(0, Direction.EXPORT)).isEqualTo(3000);
    }
}
