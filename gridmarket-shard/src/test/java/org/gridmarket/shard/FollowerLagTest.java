package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.ReplicaStatus.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowerLagTest {
    private static final long LAST_LOG_INDEX = 10_000;

    @ParameterizedTest
    @CsvSource({
        "FOLLOWER, 10000, 0, false, 0",
        "FOLLOWER, 9500, 0, false, 0",
        "FOLLOWER, 9499, 0, false, 1",
        "CATCHING_UP, 9000, 8000, false, 500",
        "LEADER, 9000, 0, false, 500",
        "FOLLOWER, 7500, 0, true, 0",
        "FOLLOWER, 7499, 0, true, 1",
        "FOLLOWER, 0, 7400, true, 100",
        "PROBING, 0, 0, false, 0",
        "FAILED, 0, 0, false, 0",
        "CLOSED, 0, 0, false, 0"
    })
    void excessIsTheLagBeyondTheTolerance(
            State state, long appliedIndex, long snapshotIndex, boolean hasDeferredEntries, long expectedEntries) {
        ReplicaStatus status = createStatus(state, appliedIndex, snapshotIndex, hasDeferredEntries);

        assertThat(ShardReplica.computeExcessLagEntries(1, 3, Stream.of(status)))
                .isEqualTo(expectedEntries);
    }

    @Test
    void largestLagCountsUnlessEachReplicaHasACore() {
        List<ReplicaStatus> statuses =
                List.of(createStatus(State.FOLLOWER, 9300, 0, false), createStatus(State.FOLLOWER, 9400, 0, false));

        assertThat(ShardReplica.computeExcessLagEntries(2, 3, statuses.stream()))
                .isEqualTo(200);
        assertThat(ShardReplica.computeExcessLagEntries(3, 3, statuses.stream()))
                .isZero();
    }

    private static ReplicaStatus createStatus(
            State state, long appliedIndex, long snapshotIndex, boolean hasDeferredEntries) {
        return new ReplicaStatus(
                "shard-1",
                state,
                1,
                "a",
                List.of(),
                List.of(),
                LAST_LOG_INDEX,
                appliedIndex,
                snapshotIndex,
                hasDeferredEntries,
                "");
    }
}
