package org.gridmarket.shard.audit;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.audit.SupplyAudit;
import org.gridmarket.core.audit.TreeAudit;
import org.gridmarket.core.audit.Violations;

/** Checks the market's promises on a stopped cluster's logs. */
public final class Audit {
    private Audit() {}

    /** Replays all shards at once, each on its own thread, because the limits are checked across shards. */
    public static AuditReport checkCluster(Path dataDirectory) {
        List<StoredShard> shards = StoredShard.findAll(dataDirectory);
        Violations violations = new Violations();
        FlowMerger merger =
                new FlowMerger(shards.stream().map(StoredShard::shardId).toList(), violations);
        Map<Integer, SupplyAudit> supplyAudits =
                shards.stream().collect(Collectors.toMap(StoredShard::shardId, shard -> new SupplyAudit()));
        TreeAudit tree = new TreeAudit();
        Queue<InvalidInputException> readFailures = new ConcurrentLinkedQueue<>();
        try (var tasks = new ShardTasks<>(
                shards,
                shards.size(),
                shard -> checkShard(
                        shard,
                        violations,
                        merger.getInput(shard.shardId()),
                        requireNonNull(supplyAudits.get(shard.shardId())),
                        tree,
                        readFailures))) {
            long checkedFromMillis;
            try {
                checkedFromMillis = merger.mergeAll();
            } catch (RuntimeException exception) {
                // The merger can fail on the incomplete input of an unreadable shard.
                throw readFailures.isEmpty() ? exception : readFailures.element();
            }
            AuditReport.Totals totals = tasks.awaitResults().stream()
                    .reduce(AuditReport.Totals::plus)
                    .orElseThrow();
            SupplyAudit supply = new SupplyAudit();
            supplyAudits.values().forEach(supply::addAll);
            supply.check(checkedFromMillis, violations);
            // The shards of a backup end at different times.
            if (!merger.hasBackup()) {
                tree.check(violations);
            }
            return new AuditReport(shards.size(), totals, checkedFromMillis, supply.sumUnfundedPremium(), violations);
        }
    }

    private static AuditReport.Totals checkShard(
            StoredShard shard,
            Violations violations,
            FlowMerger.Input flowInput,
            SupplyAudit supply,
            TreeAudit tree,
            Queue<InvalidInputException> readFailures)
            throws IOException {
        try {
            return new ShardAudit(shard, violations, flowInput, supply, tree).run();
        } catch (IOException exception) {
            readFailures.add(ShardTasks.createReadFailure(shard, exception));
            throw exception;
        } finally {
            flowInput.end();
        }
    }
}
