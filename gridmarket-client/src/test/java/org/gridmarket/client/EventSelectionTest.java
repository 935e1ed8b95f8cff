package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.HistoryEpochs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventSelectionTest {
    @Test
    void refusesACursorFromThePresentWithSomePositions() {
        assertThatThrownBy(() -> EventSelection.fromCursor("now-1.5"))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        exception -> assertThat(exception.getKind()).isEqualTo(ClientException.Kind.EXPIRED));
    }

    @Test
    void refusesALongCursorBeforeParsingIt() {
        assertThatThrownBy(() -> EventSelection.fromCursor("start" + "-1.0".repeat(70_000)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("cursor length");
    }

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
