package org.gridmarket.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AppendDeferralTest {
    private final List<String> sentRequests = new ArrayList<>();
    private final List<FutureTask<?>> timers = new ArrayList<>();
    private long durableIndex = Long.MAX_VALUE;
    private final AppendDeferral<String> deferral = new AppendDeferral<>(
            this::addTimer, () -> durableIndex, (peerId, requests) -> sentRequests.addAll(requests));

    @BeforeEach
    void makeFollowerAThePrimary() {
        deferral.setFollowerIds(List.of("a", "b"));
        deferral.recordAcknowledgment("a", 1);
        deferral.recordAcknowledgment("b", 1);
    }

    @Test
    void sendsCommittedEntriesToTheOtherFollowerBeforeItsHeartbeat() {
        for (long index = 2; index <= 3; index++) {
            sendEntry(index, 100);
            deferral.recordAcknowledgment("a", index);
            expireTimers();
        }
        deferral.sendNow("b", "heartbeat");

        assertThat(sentRequests).containsExactly("a2", "a3", "b2", "b3", "heartbeat");
    }

    @Test
    void hedgesAnEntryThatThePrimaryDoesNotAcknowledgeAndChangesThePrimary() {
        sendEntry(2, 100);
        sendEntry(3, 100);
        deferral.recordAcknowledgment("a", 2);
        expireTimers();
        deferral.recordAcknowledgment("b", 3);
        sendEntry(4, 100);

        assertThat(sentRequests).containsExactly("a2", "a3", "b2", "b3", "b4");
    }

    @Test
    void hedgesAnEntryThatTheLeadersDiskHasNotStored() {
        durableIndex = 1;
        sendEntry(2, 100);
        deferral.recordAcknowledgment("a", 2);
        expireTimers();

        assertThat(sentRequests).containsExactly("a2", "b2");
    }

    @Test
    void boundsTheDeferredBytes() {
        sendEntry(2, AppendDeferral.MAX_DEFERRED_BYTES);
        sendEntry(3, 1);

        assertThat(sentRequests).containsExactly("a2", "a3", "b2", "b3");
    }

    @Test
    void defersNothingForAFollowerThatCatchesUp() {
        deferral.recordAcknowledgment("a", 50);
        deferral.sendEntries("b", 20, 100, "b20");

        assertThat(sentRequests).containsExactly("b20");
    }

    @Test
    void defersNothingInALargerGroup() {
        deferral.setFollowerIds(List.of("a", "b", "c"));
        sendEntry(2, 100);

        assertThat(sentRequests).containsExactly("a2", "b2");
    }

    private void sendEntry(long index, int sizeBytes) {
        for (String peerId : List.of("a", "b")) {
            deferral.sendEntries(peerId, index, sizeBytes, peerId + index);
        }
    }

    private Future<?> addTimer(Runnable task) {
        FutureTask<?> timer = new FutureTask<>(task, null);
        timers.add(timer);
        return timer;
    }

    private void expireTimers() {
        List.copyOf(timers).forEach(FutureTask::run);
    }
}
