package org.gridmarket.core.simulation;

import org.gridmarket.core.simulation.RandomWorkload.Profile;
import org.junit.jupiter.api.Test;

/**
 * One seed for each kind of violation that {@link FaultSimulationTest} finds beyond its default seeds. A change of the rules can
 * make a seed pass without fixing its bug, so run 25,000 seeds of its profile before removing a case.
 */
class FailingSeedsTest {
    @Test
    void fillKeepsTheLimitPrice() {
        new FaultSimulation(21_680, Profile.TIGHT).runSteps();
    }

    @Test
    void reliefLockEnds() {
        new FaultSimulation(18_780, Profile.STANDARD).runSteps();
    }

    @Test
    void fillBelowItsMinimumPowerKeepsItsSupplyDepth() {
        new FaultSimulation(1601, Profile.OVERLOAD).runSteps();
    }

    @Test
    void headroomIsUsedWithTightLimits() {
        new FaultSimulation(36_082, Profile.TIGHT).runSteps();
    }

    @Test
    void headroomIsUsedBesideAnOverload() {
        new FaultSimulation(43_719, Profile.OVERLOAD).runSteps();
    }

    @Test
    void partSlotSellUsesHeadroom() {
        new FaultSimulation(3823, Profile.OVERLOAD).runSteps();
    }

    @Test
    void sellUsesHeadroomInTheRunningSlot() {
        new FaultSimulation(21_902, Profile.TIGHT).runSteps();
    }

    @Test
    void excessBelowAnOverloadIsCurtailed() {
        new FaultSimulation(16_249, Profile.TIGHT).runSteps();
    }
}
