package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlockedVoteTest extends ClusterFixture {
    @Test
    void deposedLeaderEndsItsTermBeforeItsVoteIsStored() throws IOException, InterruptedException {
        cluster.options = ReplicationOptions.DEFAULTS;
        startMembers();
        String slowId = cluster.commitValues(1);
        ListStateMachine slow = cluster.getNode(slowId).stateMachine();
        long term = slow.leaderTerm;
        Path voteFile = findVoteFile(slowId);
        Path savedFile = Files.move(voteFile, voteFile.resolveSibling("saved-vote"));
        // Opening a FIFO for writing blocks until it has a reader.
        assertThat(new ProcessBuilder("mkfifo", voteFile.toString()).start().waitFor())
                .isZero();
        slow.applyPermission = new CompletableFuture<>();
        try {
            var unused = cluster.getNode(slowId).appendValue("blocked");

            cluster.waitFor(() -> slow.endedTerm >= term);

            assertThat(cluster.getStatus(slowId).term()).isEqualTo(term);
        } finally {
            slow.applyPermission.complete(null);
            try (RandomAccessFile unused = new RandomAccessFile(voteFile.toFile(), "rw")) {
                Files.move(savedFile, voteFile, StandardCopyOption.ATOMIC_MOVE);
                cluster.waitFor(() -> cluster.getStatus(slowId).term() > term);
            }
        }
        cluster.assertNoValueLost("a", "b", "c");
    }

    private Path findVoteFile(String nodeId) throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.getDirectory(nodeId))) {
            return paths.filter(path -> path.endsWith("vote")).findAny().orElseThrow();
        }
    }
}
