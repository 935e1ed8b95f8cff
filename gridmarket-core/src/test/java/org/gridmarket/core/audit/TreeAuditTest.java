package org.gridmarket.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.core.market.TreeNode;
import org.junit.jupiter.api.Test;

/** Has the states that the engine no longer reaches. TreeStructureTest has the others. */
class TreeAuditTest {
    private final TreeAudit audit = new TreeAudit();

    @Test
    void parentThatLacksItsChildIsReported() {
        audit.addShard(1, List.of(createRoot(List.of()), createFeeder(List.of())), List.of());

        assertThat(listViolations()).singleElement().asString().contains("'feeder' is not a child of its parent 'gsp'");
    }

    @Test
    void separatedSwitchIsReported() {
        audit.addShard(1, List.of(createRoot(List.of("feeder"))), List.of());
        audit.addShard(2, List.of(createFeeder(List.of("gsp"))), List.of());

        assertThat(listViolations()).singleElement().asString().contains("'gsp' is not on its shard");
    }

    @Test
    void parentInTransitIsNotReported() {
        audit.addShard(1, List.of(createFeeder(List.of())), List.of("gsp"));

        assertThat(listViolations()).isEmpty();
    }

    private static TreeNode createRoot(List<String> childIds) {
        return new TreeNode("gsp", null, childIds, false, false, false, List.of(), List.of(), List.of());
    }

    private static TreeNode createFeeder(List<String> switchAncestorIds) {
        return new TreeNode("feeder", "gsp", List.of(), true, false, false, List.of(), switchAncestorIds, List.of());
    }

    private List<String> listViolations() {
        Violations violations = new Violations();
        audit.check(violations);
        return violations.listExamples();
    }
}
