package org.gridmarket.core.fairness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.gridmarket.core.fairness.ScarceFeeder.DEMAND_WH;
import static org.gridmarket.core.fairness.ScarceFeeder.SLOT_WH;
import static org.gridmarket.core.fairness.ScarceFeeder.SUBJECT_ID;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares what one home gets over 14 scarce nights with each strategy against what it gets with truthful orders. */
class StrategyTest {
    private static final int TRUTHFUL_NIGHT_COUNT = 3;
    private static final int NIGHT_COUNT = 14;
    private static final Map<Strategy, Outcome> OUTCOMES = new ConcurrentHashMap<>();

    /** The subject's net energy, and its net payment per unit of that energy in pence per MWh. */
    private record Outcome(long energyWh, long price) {}

    private static Outcome getOutcome(Strategy strategy) {
        return OUTCOMES.computeIfAbsent(strategy, StrategyTest::runStrategy);
    }

    private static Outcome runStrategy(Strategy strategy) {
        ScarceFeeder feeder = new ScarceFeeder();
        for (int night = 0; night < TRUTHFUL_NIGHT_COUNT; night++) {
            Strategy.TRUTHFUL.runNight(feeder);
        }
        long initialEnergyWh = feeder.sumEnergyWh(SUBJECT_ID);
        long initialAmount = feeder.sumAmounts(SUBJECT_ID);
        for (int night = 0; night < NIGHT_COUNT; night++) {
            strategy.runNight(feeder);
        }
        feeder.getGrid().finishAudit();
        long energyWh = feeder.sumEnergyWh(SUBJECT_ID) - initialEnergyWh;
        Outcome outcome = new Outcome(energyWh, (feeder.sumAmounts(SUBJECT_ID) - initialAmount) / energyWh);
        System.out.println(strategy + " " + outcome);
        return outcome;
    }

    @Test
    void truthfulHomeGetsAnEqualShare() {
        assertThat(getOutcome(Strategy.TRUTHFUL).energyWh())
                .isCloseTo(NIGHT_COUNT * DEMAND_WH * 8 / 10, withinPercentage(2));
    }

    /** The tolerances are one step of the queue and 0.1% of the price. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TRUTHFUL")
    void strategyGainsNoEnergyAndNoMoney(Strategy strategy) {
        Outcome truthful = getOutcome(Strategy.TRUTHFUL);

        assertThat(getOutcome(strategy).energyWh()).isLessThanOrEqualTo(truthful.energyWh() + SLOT_WH);
        assertThat(getOutcome(strategy).price()).isGreaterThanOrEqualTo(truthful.price() * 999 / 1000);
    }
}
