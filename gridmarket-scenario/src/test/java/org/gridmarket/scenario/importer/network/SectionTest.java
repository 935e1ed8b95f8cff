package org.gridmarket.scenario.importer.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SectionTest {
    private final PowerModel model = new PowerModel();
    private final List<String> notes = new ArrayList<>();

    @BeforeEach
    void addSource() {
        model.sources().add(new PowerModel.Source("grid", "a"));
    }

    @Test
    void onlyAWeakerLineStartsASection() {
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
        List<Section> roots = Section.reduceModel(model, notes::add);
        assertThat(roots).hasSize(1);
        return describeChildren(roots.get(0));
    }

    private static String describeChildren(Section section) {
        return section.children().stream()
                .map(child -> child.name() + " " + Math.round(child.ratingVa() / 1000) + " " + describeChildren(child))
                .toList()
                .toString();
    }
}
