package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.order.Command;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class ConcurrentWritersTest {
    private static final int ROUND_COUNT = 30;

    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "GATEWAY"})
    void equalCommandsGetSeparateDecisionsAndARetryGetsItsOwn(ClientOptions.Path path, @TempDir Path directory)
            throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient first = GridClient.create(
                        ClientOptions.of(cluster.getClusterFile()).withPath(path));
                GridClient second = GridClient.create(
                        ClientOptions.of(cluster.getClusterFile()).withPath(path))) {
            for (long round = 0; round < ROUND_COUNT; round++) {
                List<CompletableFuture<CommandResult>> results = Stream.of(first, second)
                        .map(writer -> writer.submitNext(CommandRequest.cancel("ev-1", "order")))
                        .toList();

                assertThat(results)
                        .map(result ->
                                ((CommandResult.Decided) result.join()).event().getSequence())
                        .containsExactlyInAnyOrder(2 * round + 1, 2 * round + 2);
            }

            TestClusters.assertDecided(first.submit(createLastCancel(7)).join());
            TestClusters.assertDecided(first.submit(createLastCancel(7)).join());
            TestClusters.assertDecided(
                    first.submit(createLastCancel(Command.NO_SUBMISSION_ID)).join());
            assertThat(second.submit(createLastCancel(8)).join()).isInstanceOf(CommandResult.PayloadConflict.class);
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    private static Command createLastCancel(long submissionId) {
        return CommandRequest.cancel("ev-1", "order").toCommand(1).withSequence(2 * ROUND_COUNT + 1, submissionId);
    }
}
