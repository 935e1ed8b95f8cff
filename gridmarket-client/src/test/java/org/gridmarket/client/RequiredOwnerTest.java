package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.junit.jupiter.api.Test;

class RequiredOwnerTest {
    @Test
    void commandWithoutFeederIdKeepsItsRequiredOwner() throws IOException {
        try (ScriptedCluster cluster = new ScriptedCluster();
                GridClient client = GridClient.create(cluster.createOptions())) {
            Command command = new Command(
                    "d1", 1, Action.CANCEL, "order", null, Command.NO_QUOTE, Command.NO_SUBMISSION_ID, "other-owner");

            assertThat(client.submit(command).join()).isEqualTo(CommandOutcomes.FORBIDDEN);
            assertThat(cluster.getEventCount()).isZero();
        }
    }
}
