package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.change.Change;
import org.gridmarket.core.change.ChangeKind;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.state.Codec;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.ControlUpdate;
import org.gridmarket.protocol.v1.log.ClockReading;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.shard.clock.ManualTime;
import org.gridmarket.shard.clock.MarketClock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a restart, this node's simulated clock is halted behind that of the node that dates the changes. */
class VersionHistoryTest {
    private static final long HALTED_MILLIS = 1_800_000_000_000L;
    private static final long PEER_MILLIS = HALTED_MILLIS + 30_000;
    private static final long CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final ControlState INITIAL = ControlState.newBuilder()
            .setFormatVersion(ControlView.FORMAT_VERSION)
            .setVersion(1)
            .build();

    private final MarketClock clock =
            MarketClock.create(new ClockDefinition(true, HALTED_MILLIS, 60), new ManualTime());

    @TempDir
    Path directory;

    private ControlCache cache;

    @BeforeEach
    void startNode() {
        cache = new ControlCache(directory.resolve("cache"), INITIAL);
        clock.observeResponse("peer", ClockReading.getDefaultInstance(), 0);
    }

    @AfterEach
    void closeCache() {
        cache.close();
    }

    @Test
    void callFollowsAChangeThatTheNodeHadAtItsArrival() {
        receiveChange(PEER_MILLIS);

        assertThat(findVersionAt(System.nanoTime() + 1)).isEqualTo(2);
    }

    @Test
    void callFollowsAChangeThatTheNodeHasReadFromItsDisk() {
        receiveChange(PEER_MILLIS);
        closeCache();
        startNode();

        assertThat(findVersionAt(System.nanoTime() + 1)).isEqualTo(2);
    }

    @Test
    void callPrecedesAChangeThatExecutedAfterItsArrival() {
        receiveChange(HALTED_MILLIS);
        long arrivalNanos = System.nanoTime();
        receiveChange(PEER_MILLIS);

        assertThat(findVersionAt(arrivalNanos)).isEqualTo(2);
    }

    @Test
    void callFollowsAnEarlierChangeThatTheNodeReceivedLate() {
        long arrivalNanos = System.nanoTime();
        receiveChange(HALTED_MILLIS - 1000);

        assertThat(findVersionAt(arrivalNanos)).isEqualTo(2);
    }

    private long findVersionAt(long arrivalNanos) {
        return cache.getVersionHistory().findVersionAt(arrivalNanos, arrivalNanos + CALL_NANOS, cache.getView(), clock);
    }

    private void receiveChange(long marketMillis) {
        long version = cache.getView().getVersion();
        Change change = new Change(ChangeKind.TOKEN, List.of("token"), version, 0, version);
        Codec writer = Codec.createWriter();
        new ChangeLog.Entry(change, version + 1, marketMillis, new byte[0]).readOrWriteFields(writer);
        cache.applyUpdate(ControlUpdate.newBuilder()
                .addChanges(ControlChange.newBuilder()
                        .setBaseVersion(version)
                        .setChangeLogEntry(ByteString.copyFrom(writer.drain())))
                .build());
    }
}
