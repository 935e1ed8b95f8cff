package org.gridmarket.scenario.importer.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.DeviceKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetworkReducerTest {
    private final PowerModel model = new PowerModel();
    private final List<String> notes = new ArrayList<>();

    @BeforeEach
    void addSource() {
        model.sources().add(new PowerModel.Source("grid", "a"));
    }

    @Test
    void onlyAWeakerLineStartsASectionWithoutOppositeFlows() {
        addLines("ab:300", "bc:300", "cd:400", "de:200");

        assertThat(describeTree()).isEqualTo("[ab 300 [de 200 []]]");
    }

    @Test
    void parallelBranchesAreFullWhenTheFirstOneIs() {
        model.couplers().add(new PowerModel.Coupler("b", "c"));
        model.branches().add(new PowerModel.Branch("t1", "a", "b", PowerModel.BranchKind.TRANSFORMER, 20, 300_000, 1));
        model.branches().add(new PowerModel.Branch("t2", "a", "c", PowerModel.BranchKind.TRANSFORMER, 20, 300_000, 3));

        assertThat(describeTree()).isEqualTo("[t1 400 []]");
    }

    @Test
    void loopGetsTheRatingOfItsWeakestBranch() {
        addLines("ab:300", "ac:300", "bc:100", "cd:250", "ae:500");

        assertThat(describeTree()).isEqualTo("[ae 500 [], ab 100 [cd 250 []]]");
        assertThat(notes).singleElement().asString().startsWith("'bc' closes a loop");
    }

    @Test
    void loopsThatShareBranchesBecomeOneMesh() {
        addLines("ab:300", "ac:300", "bc:200", "bd:300", "ce:300", "de:50");

        assertThat(describeTree()).isEqualTo("[ab 50 []]");
    }

    @Test
    void secondSourceOnAnIslandClosesALoop() {
        model.sources().add(new PowerModel.Source("backup", "c"));
        addLines("ab:300", "bc:100");

        assertThat(describeTree()).isEqualTo("[ab 100 []]");
        assertThat(notes).singleElement().asString().startsWith("'backup' closes a loop");
    }

    @Test
    void missingRatingIsTheLowestKnownOne() {
        addLines("ab:NaN", "ac:300", "cd:120");

        assertThat(describeTree()).startsWith("[ab 120 []");
        assertThat(notes).singleElement().asString().startsWith("'ab' has no rating");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bc:300 | b:10 c:10         | [ab 300 []]
            bc:300 | b:-10 c:10        | [ab 300 [bc 300 []]]
            bc:320 | b:-10 c:10        | [ab 300 []]
            bc:300 | b:-10             | [ab 300 []]
            bc:300 | d:-10 c:10        | [ab 300 [bc 300 []]]
            bc:300 | b:10 c:-290       | [ab 300 []]
            bc:300 | b:10 c:-310       | [ab 300 [bc 300 []]]
            bc:300 | c:-310            | [ab 300 []]
            """)
    void lineKeepsItsLimitIfAnOppositeFlowCanOverloadIt(String line, String injections, String expectedTree) {
        addLines("ab:300", line, "bd:300");
        addInjections(injections);

        assertThat(describeTree()).isEqualTo(expectedTree);
    }

    @ParameterizedTest
    @CsvSource({"290, 290, 0", "310, 0, 1", "0, 310, 1"})
    void devicesOfTheModelBoundTheFlowOfALine(int importKw, int exportKw, int expectedNodeCount) {
        addLines("ab:300", "bc:300");
        model.units().add(new PowerModel.FlexibleUnit("near", "b", DeviceKind.BATTERY, 5000, 5000));
        model.units()
                .add(new PowerModel.FlexibleUnit("far", "c", DeviceKind.BATTERY, 1000.0 * importKw, 1000.0 * exportKw));

        assertThat(describeTree()).isEqualTo(expectedNodeCount == 0 ? "[ab 300 []]" : "[ab 300 [bc 300 []]]");
    }

    /** Batteries that are enrolled at b would let 300 kW more flow to vehicles that are enrolled at c. */
    @Test
    void lineBetweenTwoCustomersLeavesNoRoomForLaterExport() {
        addLines("ab:300", "bc:300");
        addInjections("b:10 c:10");

        assertThat(reduceModel().children().get(0).computeSpareRatingPerFeeder())
                .isEqualTo(new FlowBounds(DeviceBound.UNBOUNDED, 0));
    }

    /** Draws loads, generators and later devices that use the spare ratings on a chain of three lines. */
    @Test
    void laterDevicesInsideTheSpareRatingOverloadNoLine() {
        Random random = new Random(2);
        int mergedCount = 0;
        for (int trial = 0; trial < 2000; trial++) {
            model.branches().clear();
            model.injections().clear();
            model.units().clear();
            int[] ratingsKva = {0, 100, 100 + 20 * random.nextInt(4), 100 + 20 * random.nextInt(4)};
            int[] storedKw = new int[ratingsKva.length];
            for (int bus = 1; bus < ratingsKva.length; bus++) {
                storedKw[bus] = 20 * (random.nextInt(7) - 3);
                addLines(getLineName(bus - 1, bus) + ":" + ratingsKva[bus]);
                addInjections((char) ('a' + bus) + ":" + storedKw[bus]);
            }
            model.units().add(new PowerModel.FlexibleUnit("unit", "b", DeviceKind.EV, 0, 0));
            Section section = reduceModel().children().get(0);
            if (!section.children().isEmpty()) {
                continue;
            }
            mergedCount++;
            FlowBounds spare = section.computeSpareRatingPerFeeder();
            for (int draw = 0; draw < 200; draw++) {
                double[] flowsKw = new double[ratingsKva.length];
                flowsKw[1 + random.nextInt(3)] += random.nextDouble() * Math.min(300, spare.importWatts() / 1000.0);
                flowsKw[1 + random.nextInt(3)] -= random.nextDouble() * Math.min(300, spare.exportWatts() / 1000.0);
                for (int bus = 3; bus > 0; bus--) {
                    flowsKw[bus] += random.nextInt(2) * storedKw[bus];
                    flowsKw[bus - 1] += flowsKw[bus];
                }
                for (int bus = 2; bus <= 3 && Math.abs(flowsKw[1]) <= ratingsKva[1]; bus++) {
                    assertThat(Math.abs(flowsKw[bus])).as("trial %d", trial).isLessThanOrEqualTo(ratingsKva[bus]);
                }
            }
        }
        assertThat(mergedCount).isGreaterThan(500);
    }

    /**
     * Draws flows inside the bounds of each element. If they respect the limits of the sections, no line may exceed its
     * rating, in either direction.
     */
    @Test
    void flowsInsideTheLimitsOverloadNoLine() {
        Random random = new Random(1);
        int feasibleCount = 0;
        for (int trial = 0; trial < 500; trial++) {
            model.branches().clear();
            model.injections().clear();
            int[] parents = new int[8];
            int[] ratingsKva = new int[parents.length];
            int[] storedKw = new int[parents.length];
            for (int bus = 1; bus < parents.length; bus++) {
                parents[bus] = Math.max(0, bus - 1 - random.nextInt(2));
                ratingsKva[bus] = 100 + 20 * random.nextInt(3);
                storedKw[bus] = 40 * (random.nextInt(7) - 3);
                addLines(getLineName(parents[bus], bus) + ":" + ratingsKva[bus]);
                addInjections((char) ('a' + bus) + ":" + storedKw[bus]);
            }
            String tree = describeTree();
            for (int draw = 0; draw < 50; draw++) {
                double[] flowsKw = new double[parents.length];
                boolean isFeasible = true;
                boolean isOverloaded = false;
                for (int bus = parents.length - 1; bus > 0; bus--) {
                    flowsKw[bus] += random.nextDouble() * storedKw[bus];
                    flowsKw[parents[bus]] += flowsKw[bus];
                    if (Math.abs(flowsKw[bus]) > ratingsKva[bus]) {
                        isOverloaded = true;
                        isFeasible &= !tree.contains(getLineName(parents[bus], bus));
                    }
                }
                feasibleCount += isFeasible ? 1 : 0;
                assertThat(isFeasible && isOverloaded)
                        .as("trial %d, %s", trial, tree)
                        .isFalse();
            }
        }
        assertThat(feasibleCount).isGreaterThan(5000);
    }

    @Test
    void loopLeavesRoomForItsOwnGeneration() {
        addLines("ab:300", "ac:300", "bc:100");
        addInjections("b:-30 c:10");

        assertThat(describeTree()).isEqualTo("[ab 70 []]");
        assertThat(notes).last().asString().contains("70 kVA of import and 100 kVA of export");
    }

    private static String getLineName(int fromBus, int toBus) {
        return "" + (char) ('a' + fromBus) + (char) ('a' + toBus);
    }

    /** Each injection is a one-letter bus and a load in kW, which is negative for a generator. */
    private void addInjections(String injections) {
        for (String injection : injections.split(" ", -1)) {
            double watts = 1000 * Double.parseDouble(injection.substring(2));
            PowerModel.InjectionKind kind =
                    watts > 0 ? PowerModel.InjectionKind.LOAD : PowerModel.InjectionKind.OTHER_GENERATION;
            model.injections()
                    .add(new PowerModel.Injection(injection, injection.substring(0, 1), kind, Math.abs(watts), ""));
        }
    }

    /** Each line is two one-letter buses and a rating in kVA. */
    private void addLines(String... lines) {
        for (String line : lines) {
            model.branches()
                    .add(new PowerModel.Branch(
                            line.substring(0, 2),
                            line.substring(0, 1),
                            line.substring(1, 2),
                            PowerModel.BranchKind.LINE,
                            0.4,
                            1000 * Double.parseDouble(line.substring(3)),
                            1));
        }
    }

    private String describeTree() {
        return describeChildren(reduceModel());
    }

    private Section reduceModel() {
        List<Section> roots = NetworkReducer.reduceModel(
                model, new DailyProfiles(BaseLoadOptions.DEFAULTS, model, note -> {})::computeBounds, 1, notes::add);
        assertThat(roots).hasSize(1);
        return roots.get(0);
    }

    private static String describeChildren(Section section) {
        return section.children().stream()
                .map(child ->
                        child.name() + " " + Math.round(child.importRatingVa() / 1000) + " " + describeChildren(child))
                .toList()
                .toString();
    }
}
