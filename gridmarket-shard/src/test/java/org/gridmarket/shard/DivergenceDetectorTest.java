package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.shard.DivergenceDetector.Divergence;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DivergenceDetectorTest {
    private final DivergenceDetector detector = new DivergenceDetector();

    @BeforeEach
    void recordOwnHash() {
        detector.recordOwnHash(createHash(100));
    }

    @Test
    void oneDifferingPeerDoesNotOutvoteTheReplica() {
        assertThat(receiveHash("b", 100)).isNull();
        assertThat(receiveHash("c", 200)).isEqualTo(new Divergence(7, false));
        assertThat(receiveHash("retired", 200)).isEqualTo(new Divergence(7, false));
    }

    @Test
    void onlyPeersThatAgreeOutvoteTheReplica() {
        receiveHash("b", 200);
        assertThat(receiveHash("c", 300)).isEqualTo(new Divergence(7, false));
        assertThat(receiveHash("c", 200)).isEqualTo(new Divergence(7, true));
    }

    private Divergence receiveHash(String peerId, long hash) {
        return detector.compare(
                peerId, StateHashReport.newBuilder().addHashes(createHash(hash)).build(), List.of("a", "b", "c"));
    }

    private static StateHash createHash(long hash) {
        return StateHash.newBuilder().setIndex(7).setHash(hash).build();
    }
}
