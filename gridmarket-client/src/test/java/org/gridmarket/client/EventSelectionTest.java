package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.HistoryEpochs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventSelectionTest {

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cursorKeepsThePositionsAndTheStartOfOtherShards(boolean fromStart) {
        Map<Integer, Long> positions = Map.of(1, 0L, 999, new HistoryEpochs(List.of(5L, 7L)).toPosition(123_456_789));

        EventSelection selection = EventSelection.fromCursor(EventSelection.formatCursor(positions, fromStart));

        assertThat(selection.positionsByShardId()).isEqualTo(positions);
        assertThat(selection.fromStart()).isEqualTo(fromStart);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "17", "start-", "start-1", "now-1.5-1.6", "start-1.zzzzzzzzzzzzz"})
    void refusesAMalformedCursor(String cursor) {
        assertThatThrownBy(() -> EventSelection.fromCursor(cursor))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("cursor '" + cursor + "'");
    }
}
