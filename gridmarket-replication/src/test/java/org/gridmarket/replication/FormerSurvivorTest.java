package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node c was once the only member, and catches up from an empty disk through that part of the log. */
class FormerSurvivorTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotElectItselfFromALogPrefix(boolean isRunRestarted) throws IOException {
        recoverAlone();
        // More than one append request holds, so a request ends while c is the only member.
        for (int i = 0; i < 3; i++) {
            String value = Integer.toString(i).repeat(300_000);
            cluster.callLeader(leader -> leader.appendValue(value));
        }
        AtomicLong maxIndex = new AtomicLong(cluster.getStatus("c").appliedIndex() - 1);
        growGroupAndEmptySurvivor();

        startSurvivorUpTo(maxIndex);
        cluster.waitFor(() -> cluster.getStatus("c").appliedIndex() == maxIndex.get());
        assertThat(cluster.getStatus("c").members()).containsExactly("c");
        if (isRunRestarted) {
            cluster.getNode("c").stateMachine().failNextApply.set(true);
            maxIndex.incrementAndGet();
            cluster.waitFor(
                    () -> !cluster.getNode("c").stateMachine().failNextApply.get());
        }
        cluster.isolateNode("c");
        Conditions.pollCondition(TestCluster.OPTIONS.electionTimeout().multipliedBy(10), this::isSurvivorLeading);

        assertThat(isSurvivorLeading()).isFalse();
        maxIndex.set(Long.MAX_VALUE);
        cluster.reconnectNode("c");
        cluster.assertNoValueLost("a", "b", "c");
    }

    @Test
    void doesNotElectItselfFromAPulledSnapshot() throws IOException {
        cluster.options = ReplicationOptions.DEFAULTS
                .withElectionTimeout(Duration.ofSeconds(1))
                .withMaxCatchUpReplay(Duration.ofNanos(1));
        recoverAlone();
        // The source counts the cost of loading this snapshot, and none for the few entries after it.
        cluster.commitValues(17 - (int) cluster.getStatus("c").appliedIndex());
        for (int i = 0; i < 3; i++) {
            cluster.commitValues(1);
            cluster.getNode("c").log().takeSnapshot().join();
        }
        growGroupAndEmptySurvivor();

        cluster.startNodes("c");

        cluster.assertNoValueLost("c", "a", "b");
    }

    @Test
    void doesNotRestoreTheLogOfPeersThatTheRecoveryReplaced() throws IOException {
        startMembers();
        cluster.callLeader(leader -> leader.appendValue("x".repeat(300_000)));
        long oldIndex = cluster.getStatus(cluster.commitValues(1)).appliedIndex();
        cluster.callLeader(leader -> leader.appendValue("y".repeat(300_000)));
        cluster.assertNoValueLost("c");
        cluster.stopNodes("a", "b", "c");
        ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), 1);
        cluster.startNodes("c", "d", "e");
        cluster.changeMembers("c", "d", "e");
        cluster.moveLeadership("d");
        cluster.commitValues(3);
        cluster.stopNodes("c");
        cluster.emptyDisk("c");
        startSurvivorUpTo(new AtomicLong(oldIndex));
        cluster.waitFor(() -> cluster.getStatus("c").lastLogIndex() > 0);
        cluster.stopNodes("c", "d", "e");

        cluster.startNodes("a", "b", "c");
        Conditions.pollCondition(
                TestCluster.OPTIONS.electionTimeout().multipliedBy(10),
                () -> cluster.findLeader().isPresent());

        assertThat(cluster.findLeader()).isEmpty();
        cluster.startNodes("d", "e");
        cluster.assertNoValueLost("c", "d", "e");
    }

    private void startSurvivorUpTo(AtomicLong maxIndex) throws IOException {
        cluster.isolateNode("c");
        cluster.startNodes("c");
        dropEntries(
                cluster.getNode("c"), append -> append.getPrevLogIndex() + append.getEntriesCount() > maxIndex.get());
        cluster.reconnectNode("c");
    }

    private boolean isSurvivorLeading() {
        return cluster.getStatus("c").state() == ReplicaStatus.State.LEADER;
    }

    private void growGroupAndEmptySurvivor() throws IOException {
        cluster.emptyDisk("a");
        cluster.emptyDisk("b");
        cluster.startNodes("a", "b");
        cluster.changeMembers("a", "b", "c");
        cluster.moveLeadership("a");
        cluster.commitValues(3);
        cluster.stopNodes("c");
        cluster.emptyDisk("c");
    }
}
