package org.gridmarket.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.gridmarket.core.policy.ScarceFeeder.DEMAND_WH;
import static org.gridmarket.core.policy.ScarceFeeder.SLOT_WH;
import static org.gridmarket.core.policy.ScarceFeeder.SUBJECT_ID;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.gridmarket.core.policy.ScarceFeeder.Population;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what one home gets over 14 scarce nights with each strategy against what it gets with truthful orders. */
class StrategyTest {
    private static final int TRUTHFUL_NIGHT_COUNT = 3;
    private static final int NIGHT_COUNT = 14;
    private static final Map<Trial, Outcome> OUTCOMES = new ConcurrentHashMap<>();

    /** The subject's net energy, and its net payment per unit of that energy in pence per MWh. */
    private record Outcome(long energyWh, long price) {}

    record Trial(Population population, Strategy strategy) {}

    private static Outcome getOutcome(Population population, Strategy strategy) {
        return OUTCOMES.computeIfAbsent(new Trial(population, strategy), StrategyTest::runTrial);
    }

    private static Outcome runTrial(Trial trial) {
        ScarceFeeder feeder = new ScarceFeeder(trial.population());
        for (int night = 0; night < TRUTHFUL_NIGHT_COUNT; night++) {
            Strategy.TRUTHFUL.runNight(feeder);
        }
        long initialEnergyWh = feeder.sumEnergyWh(SUBJECT_ID);
        long initialAmount = feeder.sumAmounts(SUBJECT_ID);
        for (int night = 0; night < NIGHT_COUNT; night++) {
            trial.strategy().runNight(feeder);
        }
        feeder.getGrid().finishAudit();
        long energyWh = feeder.sumEnergyWh(SUBJECT_ID) - initialEnergyWh;
        Outcome outcome = new Outcome(energyWh, (feeder.sumAmounts(SUBJECT_ID) - initialAmount) / energyWh);
        System.out.println(trial.population() + " " + trial.strategy() + " " + outcome);
        return outcome;
    }

    @Test
    void truthfulHomeGetsAnEqualShare() {
        assertThat(getOutcome(Population.IDENTICAL_SILVER, Strategy.TRUTHFUL).energyWh())
                .isCloseTo(NIGHT_COUNT * DEMAND_WH * 8 / 10, withinPercentage(2));
    }

    static Stream<Trial> listDetectableTrials() {
        return Stream.of(Population.values())
                .flatMap(population -> Stream.of(Strategy.values()).map(strategy -> new Trial(population, strategy)))
                .filter(trial -> trial.strategy() != Strategy.TRUTHFUL)
                .filter(trial -> trial.population() == Population.IDENTICAL_SILVER
                        || !trial.strategy().imitatesLargerDemand());
    }

    /** The tolerances are one step of the queue and 0.1% of the price. */
    @ParameterizedTest
    @MethodSource("listDetectableTrials")
    void strategyGainsNoEnergyAndNoMoney(Trial trial) {
        Outcome truthful = getOutcome(trial.population(), Strategy.TRUTHFUL);
        Outcome outcome = getOutcome(trial.population(), trial.strategy());

        assertThat(outcome.energyWh()).isLessThanOrEqualTo(truthful.energyWh() + SLOT_WH);
        assertThat(outcome.price()).isGreaterThanOrEqualTo(truthful.price() * 999 / 1000);
    }

    @ParameterizedTest
    @EnumSource
    void replacingAnOrderInEverySlotLosesNoEnergy(Population population) {
        assertThat(getOutcome(population, Strategy.REPLACE_EVERY_SLOT).energyWh())
                .isCloseTo(getOutcome(population, Strategy.TRUTHFUL).energyWh(), withinPercentage(5));
    }

    /** The home orders its true demand, and leaves after 70% of the window on every night. An inflated order has the same commands. */
    @Test
    void lateCancelsArePenalizedOnlyOnceTheyAreRoutine() {
        ScarceFeeder feeder = new ScarceFeeder(Population.VARIED_SILVER);
        List<Boolean> penalties = new ArrayList<>();
        for (int night = 0; night < NIGHT_COUNT; night++) {
            feeder.runNight(feeder.createOrder(), index -> {
                if (index == 7) {
                    // Only a penalty makes a shortfall negative.
                    penalties.add(feeder.getGrid().explainOrder(SUBJECT_ID).homeShortfallPpm() < 0);
                    feeder.getGrid().cancel(SUBJECT_ID);
                }
            });
        }
        assertThat(penalties).startsWith(false, false, false).contains(true);
    }

    @ParameterizedTest
    @EnumSource(names = {"VARIED_SILVER", "VARIED_BRONZE"})
    void largerRequestAmongVariedHomesGetsNoLargerShareOfIt(Population population) {
        long truthfulWh = getOutcome(population, Strategy.TRUTHFUL).energyWh();

        assertThat(getOutcome(population, Strategy.INFLATE_BY_SHORTFALL).energyWh())
                .isBetween(truthfulWh, truthfulWh * 13 / 10);
        assertThat(getOutcome(population, Strategy.INFLATE_TO_FEASIBLE).energyWh())
                .isBetween(truthfulWh, truthfulWh * 2);
    }
}
