package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.v1.MarketMove;
import org.junit.jupiter.api.Test;

/** Node a has shards 1 to 3. Node b has shards 4 to 6, and room for two of the three moves. */
class MemoryAdmissionTest {
    private static final long MOVE_BYTES = 350;
    private static final List<MarketMove> MOVES = List.of(createMove(1), createMove(2), createMove(3));

    private final MemoryAdmission admission = new MemoryAdmission(this::createStatus);
    private long usedBytes;

    @Test
    void concurrentMovesShareTheMemoryOfTheirDestination() throws IOException {
        admitMove(0, MOVES);
        admitMove(1, MOVES);

        assertThatThrownBy(() -> admitMove(2, MOVES))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("[1, 2]");
        usedBytes = 2 * MOVE_BYTES;
        assertThatThrownBy(() -> admitMove(2, MOVES.subList(2, 3))).isInstanceOf(InvalidInputException.class);
    }

    @Test
    void failedMoveFreesItsReservation() throws IOException {
        admitMove(0, MOVES);
        admitMove(1, MOVES);
        assertThatThrownBy(() -> admitMove(2, MOVES)).isInstanceOf(IOException.class);
        assertThat(admission.getReservations()).doesNotContainKey(3L);

        admitMove(2, List.of(MOVES.get(0), MOVES.get(2)));

        assertThat(admission.getReservations()).containsEntry(3L, MOVE_BYTES);
    }

    @Test
    void moveForACurtailmentTakesTheMemoryThatIsKeptForOrders() throws IOException {
        usedBytes = 1125 - MOVE_BYTES;
        assertThatThrownBy(() -> admitMove(0, MOVES)).isInstanceOf(InvalidInputException.class);

        admitUrgentMove();

        assertThat(admission.getReservations()).containsEntry(1L, MOVE_BYTES);
        usedBytes++;
        assertThatThrownBy(this::admitUrgentMove).isInstanceOf(InvalidInputException.class);
    }

    private void admitUrgentMove() throws IOException {
        MarketMove move = MOVES.get(0).toBuilder().setIsUrgent(true).build();
        admission.admitMove(move, MOVE_BYTES, List.of(move), shardId -> List.of(shardId <= 3 ? "a" : "b"));
    }

    private void admitMove(int index, List<MarketMove> runningMoves) throws IOException {
        admission.admitMove(MOVES.get(index), MOVE_BYTES, runningMoves, shardId -> List.of(shardId <= 3 ? "a" : "b"));
    }

    private NodeStatus createStatus(String nodeId) {
        return nodeId.equals("a")
                ? NodeStatus.newBuilder()
                        .putAllReservedMoveBytes(admission.getReservations())
                        .build()
                : NodeStatus.newBuilder()
                        .setMemoryUsedBytes(usedBytes)
                        .setCellMemoryLimitBytes(1000)
                        .build();
    }

    private static MarketMove createMove(int id) {
        return MarketMove.newBuilder()
                .setId(id)
                .setSourceShardId(id)
                .setDestinationShardId(id + 3)
                .build();
    }
}
