package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("replaces System.err")
class StopLogTest extends ClusterFixture {
    /** A follower that applies in batches has committed entries waiting when it stops, as a busy node has on SIGTERM. */
    @Test
    void stopWithUnappliedEntriesLogsNoCriticalError() throws IOException {
        startMembers();
        cluster.moveLeadership("a");
        cluster.getNode("b").stateMachine().batchesApply = true;
        cluster.commitValues(10);
        PrintStream standardError = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            cluster.stopNodes("b");
        } finally {
            System.setErr(standardError);
        }

        assertThat(log.toString(StandardCharsets.UTF_8)).doesNotContain("critical error");
    }
}
