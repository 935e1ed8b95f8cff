package org.gridmarket.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.CommandOutcomes;
import org.gridmarket.client.CommandResult;
import org.junit.jupiter.api.Test;

class EventStreamTest {
    @Test
    void overloadKeepsTheStreamOpenAndARefusedTokenEndsIt() {
        assertThat(readFailedChunk(CommandOutcomes.createOverload(1)).join()).isEqualTo(":\n\n");
        assertThat(readFailedChunk(CommandOutcomes.FORBIDDEN)).isCompletedExceptionally();
    }

    private static CompletableFuture<String> readFailedChunk(CommandResult result) {
        return EventStream.retryOverload(CompletableFuture.failedFuture(((CommandResult.Failed) result).exception()));
    }
}
