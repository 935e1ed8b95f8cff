package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.v1.log.ClockReading;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.shard.clock.ManualTime;
import org.gridmarket.shard.clock.MarketClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The wall clocks of one site are wrong. Node {@code i} is in site {@code i % 3}, so the first spare shares site 0. */
class SiteClockTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long HOUR_MILLIS = 3_600_000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"4, 12", "4, -12", "10, 12", "10, -12", "40, 12", "40, -12"})
    void oneWrongSiteMovesNoClockWhileAnotherSiteIsDown(int nodeCount, long skewHours) {
        ControlView view = createView(nodeCount);

        for (ControlView current :
                List.of(view, view.applyChange(MembershipChanges.replaceNode(view, "0", id -> true)))) {
            for (String nodeId : current.getNodeIds()) {
                for (Set<String> stoppedSites : List.of(Set.<String>of(), Set.of("site-1"), Set.of("site-2"))) {
                    assertThat(runClock(current, nodeId, skewHours * HOUR_MILLIS, stoppedSites))
                            .as("node %s without %s", nodeId, stoppedSites)
                            .hasValue(NOW_MILLIS + 20_000);
                }
            }
        }
    }

    @Test
    void survivorOfAForcedRecoveryConfirmsItsClockWithASpareOfItsSite() {
        try (ControlCache cache =
                new ControlCache(directory.resolve("cache"), createView(4).getState())) {
            ManualTime time = new ManualTime();
            time.setWallMillis(NOW_MILLIS);
            MarketClock clock = MarketClock.create(ClockDefinition.UTC, time);

            assertThat(clock.selectPeers(new CachedRouting(cache), "0", () -> true))
                    .contains("3");
            clock.observeResponse(
                    "3", ClockReading.newBuilder().setWallMillis(NOW_MILLIS).build(), 1);

            assertThat(clock.findMarketMillis()).hasValue(NOW_MILLIS);
        }
    }

    /** Returns the node's market time after 20 s. The faults start after 2 s. */
    private OptionalLong runClock(ControlView view, String nodeId, long skewMillis, Set<String> stoppedSites) {
        try (ControlCache cache = new ControlCache(directory.resolve("cache"), view.getState())) {
            ManualTime time = new ManualTime();
            MarketClock clock = MarketClock.create(ClockDefinition.UTC, time);
            for (int second = 1; second <= 20; second++) {
                boolean hasFaults = second > 2;
                long nowMillis = NOW_MILLIS + second * 1000L;
                Map<String, Long> millisBySite = Map.of(
                        "site-0", nowMillis + (hasFaults ? skewMillis : 0), "site-1", nowMillis, "site-2", nowMillis);
                time.advance(1000);
                time.setWallMillis(millisBySite.get(Sites.getSite(view, nodeId)));
                for (String peerId : clock.selectPeers(new CachedRouting(cache), nodeId, () -> false)) {
                    String site = Sites.getSite(view, peerId);
                    if (!hasFaults || !stoppedSites.contains(site)) {
                        clock.observeResponse(
                                peerId,
                                ClockReading.newBuilder()
                                        .setWallMillis(millisBySite.get(site))
                                        .build(),
                                1);
                        clock.findMarketMillis();
                    }
                }
            }
            return clock.findMarketMillis();
        }
    }

    private static ControlView createView(int nodeCount) {
        List<String> nodeIds =
                IntStream.range(0, nodeCount).mapToObj(Integer::toString).toList();
        return new ControlView(ControlState.newBuilder()
                .setFormatVersion(ControlView.FORMAT_VERSION)
                .setVersion(1)
                .addAllMembers(nodeIds.stream()
                        .map(id -> Member.newBuilder()
                                .setId(id)
                                .setHost(id)
                                .setSite("site-" + Integer.parseInt(id) % 3)
                                .build())
                        .toList())
                .addAllShards(CellLayout.assignShards(nodeIds, 0))
                .build());
    }
}
