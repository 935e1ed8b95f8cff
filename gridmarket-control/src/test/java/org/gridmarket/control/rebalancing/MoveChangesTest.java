package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.junit.jupiter.api.Test;

class MoveChangesTest {
    @Test
    void firstMoveNeedsAMarketThatItsShardHas() {
        ControlView view = ChangeBatcherTest.createView();
        StartMoveRequest request = StartMoveRequest.newBuilder()
                .addMarketIds("m1")
                .setDestinationShardId(2)
                .build();

        assertThatThrownBy(() -> MoveChanges.checkMarketsExist(view, request, Map.of(1, List.of("other"))))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("'m1' is placed but not created");
        assertThatThrownBy(() -> MoveChanges.checkMarketsExist(view, request, Map.of()))
                .hasMessageStartingWith("UNAVAILABLE");
        MoveChanges.checkMarketsExist(view, request, Map.of(1, List.of("m1")));
        MoveChanges.checkMarketsExist(view.applyChange(MoveChanges.startMove(view, request)), request, Map.of());
    }
}
