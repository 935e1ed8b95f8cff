package org.gridmarket.shard.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.protocol.v1.log.ClockReading;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClockStepTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long HOUR_MILLIS = 3_600_000;

    private final ManualTime time = new ManualTime();
    private final MarketClock clock = MarketClock.create(ClockDefinition.UTC, time);

    @BeforeEach
    void selectPeers() {
        clock.selectPeers(() -> List.of("a", "b", "c"), "a", () -> false);
    }

    @Test
    void clocksThatAreWrongInTurnDoNotAdvanceMarketTime() {
        time.setWallMillis(NOW_MILLIS);
        receiveWallTime("b", NOW_MILLIS);
        receiveWallTime("c", NOW_MILLIS + HOUR_MILLIS);
        // Node c stops, and then the clock of node b steps.
        for (int second = 1; second <= 8; second++) {
            time.advance(1000);
            receiveWallTime("b", NOW_MILLIS + HOUR_MILLIS + second * 1000L);

            assertThat(clock.findMarketMillis()).hasValue(NOW_MILLIS + second * 1000L);
        }
    }

    @Test
    void followsAForwardStepOfTwoClocksAtTheNextReading() {
        time.setWallMillis(NOW_MILLIS);
        receiveWallTime("b", NOW_MILLIS);
        time.setWallMillis(NOW_MILLIS + HOUR_MILLIS);
        receiveWallTime("b", NOW_MILLIS + HOUR_MILLIS);
        time.advance(1000);
        receiveWallTime("b", NOW_MILLIS + HOUR_MILLIS + 1000);

        assertThat(clock.findMarketMillis()).hasValue(NOW_MILLIS + HOUR_MILLIS + 1000);
    }

    private void receiveWallTime(String peerId, long wallMillis) {
        clock.observeResponse(
                peerId, ClockReading.newBuilder().setWallMillis(wallMillis).build(), 1);
    }
}
