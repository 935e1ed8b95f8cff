package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.gridmarket.control.ControlView;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.MoveUpdate;
import org.junit.jupiter.api.Test;

class ChangeBatcherTest {
    private final CountDownLatch commitStarted = new CountDownLatch(1);
    private final CountDownLatch commitAllowed = new CountDownLatch(1);
    private volatile ControlView control = createView();

    @Test
    void startsQueuedMovesInOneVersionWithRisingIdsAndRefusesOnlyTheConflictingOne() throws Exception {
        try (ChangeBatcher batcher = new ChangeBatcher(this::updateState)) {
            CompletableFuture<ControlView> blocker = batcher.submitChange(view -> ControlChange.getDefaultInstance());
            commitStarted.await();
            CompletableFuture<ControlView> first = startMove(batcher, "m1", 2);
            CompletableFuture<ControlView> conflicting = startMove(batcher, "m3", 2);
            CompletableFuture<ControlView> second = startMove(batcher, "m3", 4);
            CompletableFuture<ControlView> third = startMove(batcher, "m5", 6);
            commitAllowed.countDown();

            assertThat(first.get().getVersion())
                    .isEqualTo(blocker.get().getVersion() + 1)
                    .isEqualTo(second.get().getVersion())
                    .isEqualTo(third.get().getVersion());
            assertThatThrownBy(conflicting::get).hasMessageContaining("has not finished");
            List<MarketMove> moves = MoveChanges.listRunningMoves(control);
            assertThat(moves).map(MarketMove::getId).containsExactly(2L, 3L, 4L);

            MoveUpdate end = MoveUpdate.newBuilder()
                    .setMove(moves.get(2))
                    .setFinalError("rejected")
                    .build();
            batcher.submitChange(view -> MoveChanges.recordUpdate(view, end)).get();
            assertThat(MoveChanges.listRunningMoves(startMove(batcher, "m5", 6).get()))
                    .map(MarketMove::getId)
                    .containsExactly(2L, 3L, 5L);
        }
    }

    private ControlView updateState(Function<ControlView, ControlChange> planner) throws InterruptedException {
        commitStarted.countDown();
        commitAllowed.await();
        ControlView view = control;
        control = view.applyChange(planner.apply(view));
        return control;
    }

    private static CompletableFuture<ControlView> startMove(ChangeBatcher batcher, String marketId, int shardId) {
        StartMoveRequest request = StartMoveRequest.newBuilder()
                .addMarketIds(marketId)
                .setDestinationShardId(shardId)
                .build();
        return batcher.submitChange(view -> MoveChanges.startMove(view, request));
    }

    static ControlView createView() {
        ControlState.Builder state = ControlState.newBuilder()
                .setFormatVersion(ControlView.FORMAT_VERSION)
                .setVersion(1)
                .setLoad(Load.newBuilder().setPhase(Load.Phase.LOADED));
        for (int shardId = 1; shardId <= 6; shardId++) {
            state.addShardsBuilder().setId(shardId);
            state.addMarketsBuilder().setShardId(shardId).getMarketBuilder().setId("m" + shardId);
        }
        return new ControlView(state.build());
    }
}
