package org.gridmarket.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.order.FillKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A root of 100 W in each direction, above two feeders of 80 W. */
class FlowAuditTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long MIDDLE_MILLIS = START_MILLIS + 900_000;
    private static final long END_MILLIS = START_MILLIS + 1_800_000;

    private final Violations violations = new Violations();
    private final FlowAudit audit = new FlowAudit(violations);

    @BeforeEach
    void addNetwork() {
        Network network = new Network(List.of(
                new NetworkNode("a", "root", NodeKind.FEEDER, 80, 80),
                new NetworkNode("root", null, NodeKind.GSP, 100, 100),
                new NetworkNode("b", "root", NodeKind.FEEDER, 80, 80)));
        for (NetworkNode node : network.getNodes()) {
            audit.apply(Operation.AddMarket.of(network, node.id()));
            audit.apply(new Operation.OpenMarket(node.id()));
        }
    }

    @Test
    void acceptsFlowsThatNetOrDoNotOverlap() {
        audit.addChange("a", START_MILLIS, END_MILLIS, 80);
        audit.addChange("b", START_MILLIS, MIDDLE_MILLIS, 20);
        audit.addChange("b", MIDDLE_MILLIS, END_MILLIS, -80);
        audit.checkCommit();
        audit.finish();

        assertThat(violations.listExamples()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "-1, 1, 1", "1, 0, 0"})
    void baseLoadInAnEffectiveOutageOffsetsNothing(long sign, int hasOutage, int expectedViolationCount) {
        audit.apply(new Operation.SetLimit("root", START_MILLIS, END_MILLIS, 50, 50));
        audit.markEffective("root", 0);
        audit.apply(new Operation.SetBaseLoad("a", List.of(new BaseLoad(START_MILLIS, sign * 30))));
        audit.apply(new Operation.SetLimit("a", MIDDLE_MILLIS, END_MILLIS, 1 - hasOutage, 0));
        audit.markEffective("a", 0);

        audit.addChange("b", START_MILLIS, END_MILLIS, -sign * 51);
        audit.finish();

        assertThat(violations.listExamples()).hasSize(expectedViolationCount);
    }

    @Test
    void findsAnOverloadOfOneWattForOneSecondAtTheParent() {
        audit.addChange("a", START_MILLIS, MIDDLE_MILLIS + 1000, -80);
        audit.addChange("b", MIDDLE_MILLIS, END_MILLIS, -21);
        audit.finish();

        assertThat(violations.listExamples()).singleElement().asString().contains("'root'", "-101 W");
    }

    /** The flow is 70 W in the first half of the slot, and 30 W in the second. The periods are in milliseconds from its start. */
    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, 0",
        "0, 1, 1, 1400",
        "899999, 1800000, 1, 1400",
        "900000, 1800000, 0, 600",
        "1800000, 3600000, 0, 0"
    })
    void checksOnlyTheGivenPeriodAgainstTheCallersLimits(
            long fromMillis, long toMillis, int expectedViolationCount, long expectedPeakPermille) {
        audit.addChange("a", START_MILLIS, MIDDLE_MILLIS, 40);
        audit.addChange("b", START_MILLIS, END_MILLIS, 30);

        long peakPermille = audit.checkSchedule(
                "root", millis -> new FlowLimits.Bounds(-50, 50), START_MILLIS + fromMillis, START_MILLIS + toMillis);

        assertThat(violations.listExamples()).hasSize(expectedViolationCount);
        assertThat(peakPermille).isEqualTo(expectedPeakPermille);
    }

    @Test
    void findsOffsettingFillsThatStayFirmBelowAnEffectiveOutage() {
        audit.addChange("a", START_MILLIS, END_MILLIS, 80);
        audit.addChange("b", START_MILLIS, END_MILLIS, -80);
        audit.apply(new Operation.SetLimit("root", MIDDLE_MILLIS, END_MILLIS, 0, 0));
        audit.markEffective("root", START_MILLIS);
        audit.addChange("a", FillKind.CURTAILMENT, MIDDLE_MILLIS, END_MILLIS, -79);
        audit.addChange("b", FillKind.CURTAILMENT, MIDDLE_MILLIS, END_MILLIS, 79);
        audit.finish();

        assertThat(violations.listExamples())
                .singleElement()
                .asString()
                .contains("'root' has an outage", "buys 1 W and sells 1 W");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void acceptsOffsettingFillsUnlessBothLimitsAreEffectivelyZero(long exportWatts, boolean isEffective) {
        audit.addChange("a", START_MILLIS, END_MILLIS, 80);
        audit.addChange("b", START_MILLIS, END_MILLIS, -80);
        audit.apply(new Operation.SetLimit("root", MIDDLE_MILLIS, END_MILLIS, 0, exportWatts));
        if (isEffective) {
            audit.markEffective("root", START_MILLIS);
        }
        audit.finish();

        assertThat(violations.listExamples()).isEmpty();
    }

    @Test
    void findsHeadroomThatWasSoldAgainBeforeItsRelease() {
        audit.addChange("a", START_MILLIS, END_MILLIS, 80);
        audit.addChange("b", START_MILLIS, END_MILLIS, 80);
        audit.checkCommit();
        audit.addChange("a", START_MILLIS, END_MILLIS, -80);
        audit.finish();

        assertThat(violations.listExamples()).singleElement().asString().contains("160 W", "after a commit");
    }

    @Test
    void appliesALowerLimitOnlyFromWhenItIsEffective() {
        audit.addChange("a", START_MILLIS, END_MILLIS, 80);
        audit.apply(new Operation.SetLimit("root", START_MILLIS, END_MILLIS, 50, 50));
        audit.checkCommit();
        audit.addChange("a", MIDDLE_MILLIS, END_MILLIS, -29);
        audit.markEffective("root", MIDDLE_MILLIS);
        audit.finish();

        assertThat(violations.listExamples()).singleElement().asString().contains("51 W");
    }

    @Test
    void appliesTheLowestLimitUntilItIsRemoved() {
        long unchanged = ScheduledLimit.UNCHANGED;
        for (String id : List.of("a", "b")) {
            audit.apply(new Operation.AddLimit(id, "low", MIDDLE_MILLIS, END_MILLIS, 10, unchanged));
            audit.apply(new Operation.AddLimit(id, "high", START_MILLIS, END_MILLIS, 70, unchanged));
            audit.addChange(id, START_MILLIS, END_MILLIS, 11);
        }
        audit.apply(new Operation.RemoveLimit("b", "low"));
        audit.markEffective("a", START_MILLIS);
        audit.markEffective("b", START_MILLIS);
        audit.finish();

        assertThat(violations.listExamples()).singleElement().asString().contains("'a'", "11 W");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, -1})
    void findsAFlowInsideTheMarginFromWhenThatIsEffective(long sign) {
        audit.addChange("a", START_MILLIS, END_MILLIS, sign * 71);
        audit.apply(new Operation.SetMargin("root", 30));
        audit.checkCommit();
        assertThat(violations.listExamples()).isEmpty();

        audit.markEffective("root", MIDDLE_MILLIS);
        audit.finish();

        assertThat(violations.listExamples()).singleElement().asString().contains("'root'", "-70 to 70 W");
    }

    @Test
    void appliesALowerMarginWhileItIsPending() {
        audit.apply(new Operation.SetMargin("root", 30));
        audit.markEffective("root", START_MILLIS - 60_000);
        audit.apply(new Operation.SetMargin("root", 20));
        audit.addChange("a", START_MILLIS, END_MILLIS, 80);
        audit.checkCommit();
        assertThat(violations.listExamples()).isEmpty();

        audit.addChange("b", START_MILLIS, END_MILLIS, 1);
        audit.checkCommit();

        assertThat(violations.listExamples()).singleElement().asString().contains("'root'", "-80 to 80 W");
    }

    @Test
    void keepsTheBaseLoadOfANewFeederPending() {
        attachFeederWithBaseLoad(50);
        audit.addChange("a", START_MILLIS, END_MILLIS, 80);
        audit.finish();

        assertThat(violations.listExamples()).isEmpty();
    }

    @Test
    void countsTheBaseLoadOfANewFeederOnceItIsEffective() {
        attachFeederWithBaseLoad(50);
        audit.markEffective("c", START_MILLIS - 60_000);
        audit.addChange("a", START_MILLIS, END_MILLIS, 51);
        audit.finish();

        assertThat(violations.listExamples()).singleElement().asString().contains("'root'", "to 50 W");
    }

    @Test
    void findsHeadroomThatWasSoldPastTheLastForecast() {
        audit.apply(new Operation.SetBaseLoad("b", List.of(new BaseLoad(START_MILLIS - BaseLoad.PERIOD_MILLIS, 21))));
        audit.markEffective("b", START_MILLIS - 60_000);
        audit.addChange("a", START_MILLIS, END_MILLIS, 80);
        audit.finish();

        assertThat(violations.listExamples()).singleElement().asString().contains("'root'", "to 79 W");
    }

    @Test
    void countsASiblingsBaseLoadOnceItIsEffective() {
        audit.addChange("a", START_MILLIS, END_MILLIS, 80);
        audit.apply(new Operation.SetBaseLoad("b", List.of(new BaseLoad(START_MILLIS, 21))));
        audit.checkCommit();
        assertThat(violations.listExamples()).isEmpty();

        audit.markEffective("b", START_MILLIS - 60_000);
        audit.checkCommit();
        assertThat(violations.listExamples()).singleElement().asString().contains("'root'", "to 79 W");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, -1})
    void findsAFillBelowANodeThatBaseLoadOverloads(long sign) {
        setEffectiveBaseLoad("root", sign * 130);
        audit.addChange("a", START_MILLIS, END_MILLIS, sign * -70);
        audit.addChange("a", START_MILLIS, END_MILLIS, sign * 40);
        audit.checkCommit();
        assertThat(violations.listExamples()).isEmpty();

        audit.addChange("a", FillKind.CURTAILMENT, MIDDLE_MILLIS, END_MILLIS, sign);
        audit.checkCommit();
        audit.finish();

        assertThat(violations.listExamples()).hasSize(2).allMatch(example -> example.contains("'root'"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, -1})
    void acceptsAnOverloadByBaseLoadOnceItsDirectionHasNoFill(long sign) {
        setEffectiveBaseLoad("root", sign * 130);
        audit.addChange("a", START_MILLIS, END_MILLIS, sign * -70);
        audit.addChange("b", START_MILLIS, END_MILLIS, sign * 40);
        audit.addChange("b", FillKind.CURTAILMENT, START_MILLIS, END_MILLIS, sign * -40);
        audit.addChange("a", FillKind.RELEASE, START_MILLIS, END_MILLIS, sign * 60);
        audit.checkCommit();
        audit.finish();

        assertThat(violations.listExamples()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, -1})
    void appliesAMeasuredReductionFromWhenItIsEffectiveUntilItFalls(long sign) {
        audit.addChange("a", START_MILLIS, END_MILLIS, sign * 80);
        audit.addChange("a", END_MILLIS, END_MILLIS + 1_800_000, sign * 80);
        reportReduction(sign * 30, false);
        reportReduction(sign * 20, true);
        reportReduction(sign * 10, false);
        audit.addChange("b", START_MILLIS, END_MILLIS, sign * 10);
        audit.checkCommit();
        assertThat(violations.listExamples()).isEmpty();

        reportReduction(sign * 11, true);

        assertThat(violations.listExamples()).singleElement().asString().contains("'root'", sign * 90 + " W");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsEachSlotToItsOwnReduction(boolean reducesNextSlot) {
        long nextEndMillis = END_MILLIS + 1_800_000;
        audit.addChange("a", START_MILLIS, END_MILLIS, 80);
        audit.addChange("a", END_MILLIS, nextEndMillis, 80);

        audit.acceptReduction(
                new MeasuredReduction(
                        "root",
                        START_MILLIS,
                        nextEndMillis,
                        reducesNextSlot ? 0 : 30,
                        0,
                        reducesNextSlot ? 30 : 0,
                        0,
                        true),
                START_MILLIS);
        audit.checkCommit();

        assertThat(violations.listExamples()).singleElement().asString().contains("'root'", "80 W");
    }

    /** A negative {@code importWatts} reduces the export. */
    private void reportReduction(long importWatts, boolean isEffective) {
        audit.acceptReduction(
                new MeasuredReduction(
                        "root",
                        START_MILLIS,
                        END_MILLIS,
                        Math.max(0, importWatts),
                        Math.max(0, -importWatts),
                        isEffective),
                START_MILLIS);
        audit.checkCommit();
    }

    private void setEffectiveBaseLoad(String nodeId, long watts) {
        audit.apply(new Operation.SetBaseLoad(nodeId, List.of(new BaseLoad(START_MILLIS, watts))));
        audit.markEffective(nodeId, START_MILLIS - 60_000);
    }

    private void attachFeederWithBaseLoad(long watts) {
        audit.apply(new Operation.AddMarket(
                new NetworkNode("c", "root", NodeKind.FEEDER, 80, 80), List.of("root"), List.of()));
        audit.apply(new Operation.SetBaseLoad("c", List.of(new BaseLoad(START_MILLIS, watts))));
        audit.apply(new Operation.OpenMarket("c"));
        audit.apply(new Operation.AddChild("root", "c"));
    }
}
