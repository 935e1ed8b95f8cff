package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.junit.jupiter.api.Test;

class LockedDeviceTest {
    @Test
    void lockHoldsOnlyTheCommandsOfItsDevice() throws IOException {
        try (ScriptedCluster cluster = new ScriptedCluster();
                GridClient client = GridClient.create(cluster.createOptions())) {
            cluster.lockedDeviceIds.add("d1");
            CompletableFuture<CommandResult> first = sendCancel(client, "d1", 1);
            CompletableFuture<CommandResult> second = sendCancel(client, "d1", 2);

            assertThat(sendCancel(client, "d2", 5).join()).isEqualTo(new CommandResult.Gap(1));
            CompletableFuture<CommandResult> third = sendCancel(client, "d1", 3);
            assertThat(sendCancel(client, "d2", 1).join()).isInstanceOf(CommandResult.Decided.class);
            assertThat(List.of(first, second, third)).noneMatch(CompletableFuture::isDone);

            cluster.lockedDeviceIds.clear();
            assertThat(List.of(first, second, third))
                    .map(CompletableFuture::join)
                    .hasOnlyElementsOfType(CommandResult.Decided.class);
        }
    }

    @Test
    void timeoutOfALockedCommandReportsNoMove() throws IOException {
        try (ScriptedCluster cluster = new ScriptedCluster();
                GridClient client = GridClient.create(cluster.createOptions().withTimeout(Duration.ofSeconds(3)))) {
            cluster.lockedDeviceIds.add("d1");

            // The deadline can also pass while an attempt is in flight.
            assertThat(((CommandResult.Failed) sendCancel(client, "d1", 1).join()).exception())
                    .hasMessageFindingMatch("relief round|did not decide");
        }
    }

    private static CompletableFuture<CommandResult> sendCancel(GridClient client, String deviceId, long sequence) {
        CompletableFuture<CommandResult> result = new CompletableFuture<>();
        client.send(
                new Command(deviceId, sequence, Action.CANCEL, "order", null, Command.NO_QUOTE),
                ScriptedCluster.FEEDER_ID,
                result::complete);
        return result;
    }
}
