package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskCancelTest {
    private static final OrderTerms TERMS =
            new OrderTerms(Side.BUY, 1000, 0, 7_200_000, 2000, ServiceLevel.GOLD, OrderTerms.NO_LIMIT_PRICE);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cancelsPassWhateverTheyWereBatchedWith(boolean retriesOverload) throws IOException {
        try (ScriptedCluster cluster = new ScriptedCluster();
                GridClient client = GridClient.create(cluster.createOptions().withOverloadRetries(retriesOverload))) {
            cluster.admitsOnlyCancels = true;
            List<CompletableFuture<CommandResult>> cancelResults = new ArrayList<>();

            for (int sequence = 1; sequence <= 100; sequence++) {
                CompletableFuture<CommandResult> result = new CompletableFuture<>();
                client.send(createPlace("d1", sequence), ScriptedCluster.FEEDER_ID, ignored -> {});
                client.send(createCancel("d2", sequence), ScriptedCluster.FEEDER_ID, result::complete);
                cancelResults.add(result);
            }

            assertThat(cancelResults).map(CompletableFuture::join).hasOnlyElementsOfType(CommandResult.Decided.class);
        }
    }

    @Test
    void queueRetriesACancelFirstUnlessItFollowsAnOrderOfItsDevice() {
        CommandQueue queue = new CommandQueue();
        List<Command> commands = List.of(createPlace("a", 1), createCancel("a", 2), createCancel("b", 1));
        commands.forEach(command -> queue.add(new PendingCommand(command, "f", System.nanoTime(), result -> {})));

        queue.finishRefused(queue.takeNext());

        assertThat(queue.takeNext().commands).map(PendingCommand::command).containsExactly(commands.get(2));
        assertThat(queue.takeNext().commands)
                .map(PendingCommand::command)
                .containsExactly(commands.get(0), commands.get(1));
    }

    private static Command createPlace(String deviceId, long sequence) {
        return new Command(deviceId, sequence, Action.PLACE, "order-" + sequence, TERMS, Command.NO_QUOTE);
    }

    private static Command createCancel(String deviceId, long sequence) {
        return new Command(deviceId, sequence, Action.CANCEL, "order", null, Command.NO_QUOTE);
    }
}
