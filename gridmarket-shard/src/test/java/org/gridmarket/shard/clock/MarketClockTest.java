package org.gridmarket.shard.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.protocol.v1.log.ClockReading;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarketClockTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long HOUR_MILLIS = 3_600_000;

    private final ManualTime time = new ManualTime();
    private final MarketClock utc = MarketClock.create(ClockDefinition.UTC, time);
    private final MarketClock simulated = MarketClock.create(new ClockDefinition(true, NOW_MILLIS, 60), time);

    @BeforeEach
    void selectPeers() {
        utc.selectPeers(() -> List.of("a", "b", "c"), "a", () -> false);
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MILLIS, -HOUR_MILLIS})
    void ignoresOwnSkewFromTheStart(long skewMillis) {
        time.setWallMillis(NOW_MILLIS + skewMillis);
        assertThat(utc.findMarketMillis()).isEmpty();
        receiveWallTime("b", NOW_MILLIS);
        assertThat(utc.findMarketMillis()).isEmpty();
        receiveWallTime("c", NOW_MILLIS);
        assertThat(utc.findMarketMillis()).hasValue(NOW_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MILLIS, -HOUR_MILLIS})
    void ignoresOwnJumpWhileTheThirdNodeIsDown(long jumpMillis) {
        time.setWallMillis(NOW_MILLIS);
        receiveWallTime("b", NOW_MILLIS);
        time.setWallMillis(NOW_MILLIS + jumpMillis);
        time.advance(60_000);
        receiveWallTime("b", NOW_MILLIS + 60_000);

        assertThat(utc.findMarketMillis()).hasValue(NOW_MILLIS + 60_000);
    }

    @Test
    void simulatedClockDoesNotCountTheTimeBeforeARestartAsRunning() {
        ManualTime machineTime = new ManualTime();
        MarketClock restarted = MarketClock.create(new ClockDefinition(true, 0, 60), machineTime);
        machineTime.advance(5000);
        restarted.resume();
        machineTime.advance(1000);
        restarted.observeStamp(3_600_000);
        restarted.observeResponse("b", ClockReading.getDefaultInstance(), 0);
        machineTime.advance(200);

        assertThat(restarted.findEarlierMillis(6200)).hasValue(3_600_000);
    }

    @Test
    void ignoresOneSkewedPeer() {
        time.setWallMillis(NOW_MILLIS);
        receiveWallTime("b", NOW_MILLIS + HOUR_MILLIS);
        receiveWallTime("c", NOW_MILLIS + 5);

        assertThat(utc.findMarketMillis()).hasValue(NOW_MILLIS + 5);
    }

    @Test
    void haltsRatherThanGoesBackWhenAllClocksAreSetBack() {
        time.setWallMillis(NOW_MILLIS);
        receiveWallTime("b", NOW_MILLIS);
        time.advance(3000);
        assertThat(utc.findMarketMillis()).hasValue(NOW_MILLIS + 3000);
        time.setWallMillis(NOW_MILLIS - 10_000);
        receiveWallTime("b", NOW_MILLIS - 10_000);

        time.advance(12_000);
        assertThat(utc.findMarketMillis()).hasValue(NOW_MILLIS + 3000);
        time.advance(2000);
        assertThat(utc.findMarketMillis()).hasValue(NOW_MILLIS + 4000);
    }

    @Test
    void utcClockDoesNotRestartBeforeItsOwnLogs() {
        time.setWallMillis(NOW_MILLIS);
        receiveWallTime("b", NOW_MILLIS);

        utc.observeStamp(NOW_MILLIS + 600_000);
        utc.observeMessageStamp(NOW_MILLIS + HOUR_MILLIS);

        assertThat(utc.findMarketMillis()).hasValue(NOW_MILLIS + 600_000);
    }

    @Test
    void simulatedClockResumesFromTheLogAndIgnoresWallTime() {
        simulated.observeResponse("b", ClockReading.getDefaultInstance(), 0);
        simulated.observeStamp(NOW_MILLIS + HOUR_MILLIS);
        time.advance(20_000);
        assertThat(simulated.findMarketMillis()).hasValue(NOW_MILLIS + HOUR_MILLIS);

        simulated.resume();
        time.advance(1000);
        time.setWallMillis(NOW_MILLIS);
        simulated.observeStamp(NOW_MILLIS);
        assertThat(simulated.findMarketMillis()).hasValue(NOW_MILLIS + HOUR_MILLIS + 60_000);
    }

    @Test
    void simulatedClockJoinsARunningPeer() {
        assertThat(simulated.findMarketMillis()).isEmpty();
        simulated.observeResponse(
                "b",
                ClockReading.newBuilder()
                        .setSimulatedMillis(NOW_MILLIS + HOUR_MILLIS)
                        .setRunning(true)
                        .build(),
                0);
        time.advance(1000);

        assertThat(simulated.findMarketMillis()).hasValue(NOW_MILLIS + HOUR_MILLIS + 60_000);
    }

    @Test
    void selectsFourOtherPeersAtEveryClusterSize() {
        for (int nodeCount = 2; nodeCount <= 1000; nodeCount++) {
            List<String> nodeIds =
                    IntStream.range(0, nodeCount).mapToObj(Integer::toString).toList();
            assertThat(ClockExchange.selectPeers(nodeIds, "1"))
                    .hasSize(Math.min(4, nodeCount - 1))
                    .doesNotContain("1");
        }
    }

    private void receiveWallTime(String peerId, long wallMillis) {
        utc.observeResponse(
                peerId, ClockReading.newBuilder().setWallMillis(wallMillis).build(), 1);
    }
}
