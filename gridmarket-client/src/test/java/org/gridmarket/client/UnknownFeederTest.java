package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UnknownFeederTest {
    @Test
    void commandsForManyUnknownFeedersShareTheirReadsOfTheTable() throws Exception {
        try (ScriptedCluster cluster = new ScriptedCluster();
                GridClient client = GridClient.create(cluster.createOptions())) {
            Queue<CommandResult> results = new ConcurrentLinkedQueue<>();
            for (int index = 0; index < 4000; index++) {
                client.send(CommandRequest.cancel("d1", "order").toCommand(1), "unknown-" + index, results::add);
            }
            client.awaitIdle();

            assertThat(results).hasSize(4000).containsOnly(new CommandResult.UnknownDevice());
            assertThat(cluster.latestTableRequestCount.get()).isLessThan(2000);
        }
    }
}
