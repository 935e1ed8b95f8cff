package org.gridmarket.shard.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
        try (var tasks = new ShardTasks<>(
                shards, shards.size(), shard -> checkShard(shard, violations, merger.getInput(shard.shardId())))) {
            long checkedFromMillis = merger.mergeAll();
            AuditReport.Totals totals = tasks.awaitResults().stream()
                    .reduce(AuditReport.Totals::plus)
                    .orElseThrow();
            return new AuditReport(shards.size(), totals, checkedFromMillis, violations);
        }
    }

    private static AuditReport.Totals checkShard(StoredShard shard, Violations violations, FlowMerger.Input flowInput)
            throws IOException {
        try {
            return new ShardAudit(shard, violations, flowInput).run();
        } finally {
            flowInput.end();
        }
    }
}
