package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.market.CommandOutcome;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.v1.OrderProto;
import org.gridmarket.protocol.v1.UndecidedCommand;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.junit.jupiter.api.Test;

class BatchExecutorTest {
    private static final ByteString MALFORMED_COMMAND = OrderProto.CommandBatch.newBuilder()
            .addCommands(OrderProto.Command.getDefaultInstance())
            .build()
            .toByteString();

    private final List<Command> sentCommands = new ArrayList<>();

    @Test
    void windowsThatSpanBatchesKeepEachCommandAtItsIndex() throws IOException {
        List<Command> executedCommands = new ArrayList<>();
        EntryApplier applier = EntryApplier.load(null, new SkippedInputs(), new ShardObserver() {
            @Override
            public void onCommand(Command command, CommandOutcome outcome) {
                executedCommands.add(command);
            }
        });
        int batchCount = MarketShard.PREFETCH_WINDOW_SIZE;
        for (int entryIndex = 1; entryIndex <= 2; entryIndex++) {
            LogEntry.Builder entry = LogEntry.newBuilder();
            for (int batch = 0; batch < batchCount; batch++) {
                entry.addCommandBatches(ScopedCommandBatch.newBuilder()
                        .addDeviceIdPrefixes("")
                        .setCommands(encodeCommands(batch % 3)
                                .concat(MALFORMED_COMMAND)
                                .concat(encodeCommands(2))));
            }

            List<BatchOutcome> outcomes =
                    applier.apply(entryIndex, 1, entry.build()).batchOutcomes();

            assertThat(outcomes).hasSize(batchCount);
            for (int batch = 0; batch < batchCount; batch++) {
                assertThat(outcomes.get(batch).rejections())
                        .hasSize(batch % 3 + 3)
                        .filteredOn(UndecidedCommand::hasMalformed)
                        .extracting(UndecidedCommand::getIndex)
                        .containsExactly(batch % 3);
            }
        }
        assertThat(executedCommands).isEqualTo(sentCommands);
    }

    private ByteString encodeCommands(int count) {
        int startIndex = sentCommands.size();
        for (int index = startIndex; index < startIndex + count; index++) {
            sentCommands.add(new Command("device-" + index, 1, Action.CANCEL, "order", null, Command.NO_QUOTE));
        }
        return CommandBatchWriter.encode(sentCommands.subList(startIndex, sentCommands.size()));
    }
}
