package org.gridmarket.core.mixed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Runs {@link MixedSimulation} for a range of seeds. With {@code -DseedCount=1} it prints a trace, and {@code
 * -DdisabledFeatures=RELIEF,MOVES} leaves out {@link Feature}s. {@code -DenabledFeatures} adds them to every seed.
 *
 * <pre>
 * mvn -pl gridmarket-core -am test -Dtest=MixedSimulationTest -DfirstSeed=1 -DseedCount=100000 -DthreadCount=10
 * </pre>
 */
class MixedSimulationTest {
    private static final int DEFAULT_SEED_COUNT = 200;

    private static final Set<Feature> TIGHT_FEATURES =
            Set.of(Feature.SELLS, Feature.PART_SLOTS, Feature.DERATINGS, Feature.MINIMUM_POWERS, Feature.OVERLOADS);

    private static final Set<Feature> MEASURED_FEATURES =
            Set.of(Feature.SELLS, Feature.PART_SLOTS, Feature.DERATINGS, Feature.MEASUREMENTS);
    private static final Set<Feature> MOVED_FEATURES =
            Set.of(Feature.TRANCHES, Feature.LIMIT_PRICES, Feature.SELLS, Feature.MOVES);
    private static SeedReport report;

    @BeforeAll
    static void runSeeds() {
        report = SeedReport.runConfiguredSeeds(DEFAULT_SEED_COUNT);
        System.out.println(report);
    }

    @Test
    void promisesHoldForEverySeed() {
        assertThat(report.getViolationsByKind().keySet()).as("failed checks").isEmpty();
    }

    @Test
    void freedHeadroomGoesToGoldFirst() {
        assertCheckHolds(
                Check.LEVEL_ORDER, 305, 746, 2883, 3770, 3833, 200_498, 201_077, 205_591, 206_771, 211_998, 212_902);
        assertCheckHolds(Check.LEVEL_ORDER, 203_076, 247_028, 258_355, 300_642, 635_225);
    }

    @Test
    void shortOrderLeavesTheGrantToItsClaim() {
        assertCheckHolds(Check.LEVEL_ORDER, 238_264);
    }

    @Test
    void unusedGrantIsReturned() {
        assertCheckHolds(Check.PROGRESS, 971, 1264, 1833, 2332, 2409, 201_385, 201_410, 202_035, 208_231, 209_298);
        assertCheckHolds(Check.PROGRESS, 209_562, 209_598, 213_225, 215_412, 221_422);
        assertCheckHolds(Check.PROGRESS, 232_188, 237_281, 238_658, 242_489, 244_436);
        assertCheckHolds(Check.PROGRESS, 406_602, 412_253, 416_888, 416_905, 420_563, 510_780);
        assertCheckHolds(Check.PROGRESS_BY_NETTING, 200_131, 201_939, 238_691, 420_349, 706_126);
    }

    @Test
    void queuedOrderBooksTheHeadroomOfItsFeeder() {
        assertCheckHolds(Check.PROGRESS, 506_986, 722_426);
        assertCheckHolds(Check.PROGRESS_BY_NETTING, 610_988);
    }

    @Test
    void requestsFollowALimitInsideTheSlot() {
        assertCheckHolds(Check.PROGRESS, 631_794, 636_436, 732_640);
    }

    @Test
    void supplyRoundHasTheLevelAfterTheLastFill() {
        assertCheckHolds(Check.TERMINATION, 321_047);
    }

    @Test
    void outageFinishesAfterARecovery() {
        assertCheckHolds(Check.DERATING, 104_511, 211_880);
    }

    @Test
    void supplierGetsTheCostAfterARecovery() {
        assertCheckHolds(Check.SUPPLIER, 103_337, 257_838);
        assertCheckHolds(Check.SOLVENCY, 259_588);
    }

    @Test
    void supplierAndSpreadHoldTheCost() {
        assertCheckHolds(Check.SOLVENCY, 208, 244_831, 310_384);
    }

    @Test
    void releaseUsesTheHeadroomThatTheSameVisitHasFreed() {
        assertCheckHolds(Check.PENDING_RELEASE, Set.of(), 1_002_963, 1_004_850, 1_005_535, 1_096_632);
    }

    @Test
    void deviceChangeReleasesNoRemainderOfAnOrderThatItDoesNotRestrict() {
        assertAllChecksHold(1_017_024, 1_500_296);
    }

    @Test
    void switchingFeederNeitherHidesNorAddsMeasuredLoad() {
        assertAllChecksHold(1_081_096, 1_097_159, 1_101_329, 1_112_738);
    }

    @Test
    void sharesOfOneShardChangeTogetherDuringARecovery() {
        assertAllChecksHold(1_020_367);
        assertAllChecksHold(
                Set.of(
                        Feature.NETWORK_CHANGES,
                        Feature.TRANCHES,
                        Feature.SWITCHES,
                        Feature.REPUBLICATIONS,
                        Feature.BUSY_SHARDS),
                2_302_084);
    }

    @Test
    void shareRoundDelaysNoBalancing() {
        assertAllChecksHold(2_207_652);
    }

    @Test
    void switchThatAMeasurementOfTheOldPathBlocksCanBeAbandoned() {
        assertAllChecksHold(
                Set.of(
                        Feature.NETWORK_CHANGES,
                        Feature.TRANCHES,
                        Feature.SWITCHES,
                        Feature.MEASUREMENTS,
                        Feature.RECOVERIES),
                2_012_441);
    }

    @Test
    void limitOnTheFeederEndsASwitchThatPartSlotFillsDelay() {
        assertAllChecksHold(1_065_169);
    }

    @Test
    void feederThatCanStartGoldKeepsTheRowForItsGrant() {
        assertAllChecksHold(1_061_451, 2_023_536);
    }

    @Test
    void goldMinimumThatNoGrantCanMeetLeavesTheFeedersOffsetToLowerLevels() {
        assertAllChecksHold(2_214_472);
        assertAllChecksHold(
                Set.of(Feature.MINIMUM_POWERS, Feature.SELLS, Feature.DERATINGS, Feature.SWITCHES), 11_801_587);
    }

    @Test
    void reliefRoundsWithoutATradeBackOffInBothDirections() {
        assertAllChecksHold(1_087_282);
    }

    @Test
    void orderThatFitsByNettingGetsAPledge() {
        assertAllChecksHold(1_105_261, 2_005_134);
    }

    @Test
    void releaseThatALimitInsideTheSlotBlocksHoldsNoGrant() {
        assertAllChecksHold(Set.of(Feature.NETWORK_CHANGES, Feature.TRANCHES, Feature.SWITCHES, Feature.MOVES), 21_588);
    }

    @Test
    void substationWithoutFeedersTakesNoSupplyShare() {
        assertAllChecksHold(
                Set.of(
                        Feature.NETWORK_CHANGES,
                        Feature.TRANCHES,
                        Feature.SWITCHES,
                        Feature.MEASUREMENTS,
                        Feature.RECOVERIES),
                2_012_868);
    }

    @Test
    void goldMinimumGetsItsFeedersOffsetAndAGrant() {
        assertAllChecksHold(2_406_618);
    }

    @Test
    void orderDoesNotWaitForASlotWhoseCheapTrancheIsBelowItsMinimum() {
        assertAllChecksHold(8_602_093);
    }

    @Test
    void curtailedOrderDoesNotRefillFromTheRecalledAllowance() {
        assertAllChecksHold(MEASURED_FEATURES, 11_201_092);
    }

    @Test
    void silverMakesAllTheRoomBelowATargetThatKeepsIt() {
        assertAllChecksHold(MEASURED_FEATURES, 13_001_861);
    }

    @Test
    void goldLeavesRoomForAGoldMinimumThatSilverCouldTake() {
        assertAllChecksHold(13_202_055);
    }

    @Test
    void bronzeRequestsNoShareOfTheRoomThatItLeaves() {
        assertAllChecksHold(16_261_621);
    }

    @Test
    void rowKeepsNettingWhileATransferredFeederHidesItsPledge() {
        assertAllChecksHold(14_201_849);
    }

    @Test
    void outageOfAnOldAncestorCurtailsATransferredFeederAtOnce() {
        assertAllChecksHold(MOVED_FEATURES, 43_000_530);
    }

    @Test
    void curtailmentNamesNoForecastThatHasNotChanged() {
        assertAllChecksHold(14_102_118);
        assertAllChecksHold(MOVED_FEATURES, 43_001_379, 43_002_655);
    }

    @Test
    void checksAllowAStaleMeasurementThatClosesASlot() {
        assertAllChecksHold(14_000_865);
    }

    @Test
    void deviceChangeAddsOnlyFillsThatOverlap() {
        assertAllChecksHold(14_503_126);
    }

    @Test
    void switchExplainsNoEarlierMeasurementOfItsOldPath() {
        assertAllChecksHold(
                Set.of(
                        Feature.MEASUREMENTS,
                        Feature.SWITCHES,
                        Feature.DERATINGS,
                        Feature.SELLS,
                        Feature.MINIMUM_POWERS),
                51_000_281);
    }

    @Test
    void briefStallCostsNoGold() {
        for (long seed : new long[] {11_100_166, 11_101_107, 11_101_838}) {
            assertThat(new MixedSimulation(
                                    seed, MEASURED_FEATURES, Set.of(Feature.MESSAGE_FAULTS, Feature.RECOVERIES), false)
                            .runPhases()
                            .getViolationsByKind())
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }

    @Test
    void smallGoldClaimPrecedesSilver() {
        assertAllChecksHold(2_609_954);
    }

    @Test
    void goldKeepsItsClaimWhileAnAncestorRecalls() {
        assertAllChecksHold(6_001_427, 2_210_281);
    }

    @Test
    void deniedClaimKeepsNoRecalledAllowance() {
        assertAllChecksHold(8_110_831, 8_302_045);
    }

    @Test
    void minimumPowerOnTopOfAnOffsetGetsItsGrant() {
        assertAllChecksHold(7_000_130);
    }

    @Test
    void partSlotOrderWithoutAClaimKeepsNoRow() {
        assertAllChecksHold(8_103_414);
    }

    @Test
    void deratingDoesNotAlternateBetweenDeniedCuts() {
        assertAllChecksHold(8_013_423);
    }

    @Test
    void excludedEnergyIsNotRoundedWhileItsFillIsDelivered() {
        assertAllChecksHold(8_007_707, 8_023_996);
    }

    @Test
    void meterExpectsOnlyFlowsThatCanOccur() {
        assertAllChecksHold(8_009_349, 8_010_748);
    }

    @Test
    void checksAllowAnOutageInTheLookaheadAndOneAboveAFormerChild() {
        assertAllChecksHold(8_602_512, 8_620_359, 8_610_419, 12_101_595);
    }

    @Test
    void checksAllowTheLossOfAMinimumPowerAboveTheCapacity() {
        assertAllChecksHold(12_201_563);
    }

    @Test
    void checksAllowTheEarlierBaseFlowOfAFeederThatHasLeft() {
        assertAllChecksHold(MEASURED_FEATURES, 11_202_640);
    }

    @Test
    void checksAllowALaterSwitchAndTheRoomOfAHigherLevel() {
        assertAllChecksHold(7_003_848, 7_001_557);
    }

    @Test
    void buyBooksTheOffsetBelowALimitInsideItsSlot() {
        assertAllChecksHold(2_600_348);
    }

    @Test
    void supplierGetsTheMeritOrderCost() {
        assertAllChecksHold(
                Set.of(
                        Feature.SELLS,
                        Feature.RELIEF,
                        Feature.TRANCHES,
                        Feature.REPUBLICATIONS,
                        Feature.DERATINGS,
                        Feature.FORECASTS,
                        Feature.RECOVERIES),
                7_100_989);
    }

    @Test
    void runningFillLosesTheRebateOfItsUndeliveredWh() {
        assertAllChecksHold(8_606_009);
        assertAllChecksHold(Set.of(Feature.TRANCHES, Feature.AMENDMENTS, Feature.PART_SLOTS, Feature.SELLS), 9_601_491);
    }

    @Test
    void treeOnOneShardMakesNoOfferDuringANewDivision() {
        assertAllChecksHold(
                Set.of(
                        Feature.TRANCHES,
                        Feature.LIMIT_PRICES,
                        Feature.RESTARTS,
                        Feature.RECOVERIES,
                        Feature.MOVES,
                        Feature.SELLS,
                        Feature.RELIEF),
                9_500_785);
    }

    @Test
    void restoredReplicaOfARecoveringFeederKeepsTheSameClaims() {
        assertAllChecksHold(Set.of(Feature.TRANCHES, Feature.MOVES, Feature.MESSAGE_FAULTS, Feature.SELLS), 9_400_730);
    }

    @Test
    void rebateIsNotPaidForOffersThatARecoveryCommitsTogether() {
        assertAllChecksHold(Set.of(Feature.TRANCHES, Feature.LIMIT_PRICES), 9_100_757);
    }

    @Test
    void bronzeIsCurtailedBeforeASilverMinimumPower() {
        assertAllChecksHold(3_014_891);
    }

    @Test
    void curtailmentDoesNotAwaitAPledgeThatATargetBelowZeroKeeps() {
        assertAllChecksHold(1508);
    }

    @Test
    void deniedGrantEndsTheCutBelowZero() {
        assertAllChecksHold(
                Set.of(Feature.SELLS, Feature.PART_SLOTS, Feature.DERATINGS, Feature.MINIMUM_POWERS), 5_101_769);
    }

    @Test
    void curtailmentOfOneSideKeepsTheOrderOfTheOther() {
        assertAllChecksHold(TIGHT_FEATURES, 5_100_954, 5_101_388, 5_104_359, 5_105_468, 5_204_831);
    }

    private static void assertAllChecksHold(long... seeds) {
        assertAllChecksHold(Set.of(), seeds);
    }

    private static void assertAllChecksHold(Set<Feature> enabledFeatures, long... seeds) {
        for (long seed : seeds) {
            assertThat(new MixedSimulation(seed, enabledFeatures, Set.of(), false)
                            .runPhases()
                            .getViolationsByKind())
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }

    /** For the seeds that were found before the simulation had these features. */
    private static void assertCheckHolds(Check check, long... seeds) {
        assertCheckHolds(
                check,
                Set.of(
                        Feature.MEASUREMENTS,
                        Feature.NETWORK_CHANGES,
                        Feature.DEVICE_CHANGES,
                        Feature.SWITCHES,
                        Feature.BUSY_SHARDS),
                seeds);
    }

    private static void assertCheckHolds(Check check, Set<Feature> disabledFeatures, long... seeds) {
        for (long seed : seeds) {
            assertThat(new MixedSimulation(seed, disabledFeatures, false)
                            .runPhases()
                            .getViolationsByKind())
                    .as("seed %d", seed)
                    .doesNotContainKey(check.name());
        }
    }

    @Test
    void workloadExercisesEveryCheck() {
        assumeTrue(report.getSeedCount() >= DEFAULT_SEED_COUNT && System.getProperty("disabledFeatures") == null);

        assertThat(report.getCountsByName())
                .containsKeys(
                        "fills with a relief premium",
                        "recoveries from a snapshot",
                        "phases with a completed move",
                        "confirmed switches",
                        "switches that returned",
                        "added feeders",
                        "effective outages",
                        "retired markets",
                        "changes of a device")
                .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    }

    @Test
    void sameSeedGivesSameCounts() {
        assertThat(simulateCounts(1)).isEqualTo(simulateCounts(1)).isNotEqualTo(simulateCounts(2));
    }

    private static Object simulateCounts(long seed) {
        return new MixedSimulation(seed, Set.of(), false).runPhases().listCounts();
    }
}
