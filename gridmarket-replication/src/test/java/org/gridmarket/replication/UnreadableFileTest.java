package org.gridmarket.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory in place of a file opens, and then fails each read, as a bad sector does. */
class UnreadableFileTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(strings = {"vote", "manifest"})
    void replicaWithAnUnreadableFileRecoversFromItsPeers(String fileSuffix) throws IOException {
        cluster.options = FREQUENT_SNAPSHOTS;
        startMembers();
        commitUntilCompacted("a", "b", "c");
        cluster.stopNodes("b");
        for (Path file : TestFiles.findFiles(cluster.getDirectory("b"), fileSuffix)) {
            Files.delete(file);
            Files.createDirectory(file);
        }

        cluster.startNodes("b");

        cluster.waitFor(() -> Files.exists(cluster.getDirectory("b").resolve("quarantine")));
        cluster.assertNoValueLost("b");
    }

    @Test
    void readFailureStopsAReplicaOnlyWhileAllItsPeersRun() throws IOException {
        startMembers();
        cluster.commitValues(1);
        cluster.stopNodes("c");

        cluster.getNode("a").log().reportCorruption("bad sector", new IOException("EIO"));

        cluster.commitValues(1);
        cluster.startNodes("c");
        cluster.waitFor(() -> cluster.getStatus("c").state() == ReplicaStatus.State.FOLLOWER);
        cluster.getNode("a").log().reportCorruption("bad sector", new IOException("EIO"));
        cluster.waitFor(() -> Files.exists(cluster.getDirectory("a").resolve("quarantine")));
        cluster.assertNoValueLost("a", "b", "c");
    }

    @Test
    void onlyCompleteLogIsKeptWhileItIsUnreadable() throws IOException, InterruptedException {
        startMembers();
        cluster.stopNodes("c");
        cluster.commitValues(5);
        cluster.stopNodes("a", "b");
        cluster.emptyDisk("b");
        Map<Path, byte[]> contentsByFile = makeUnreadable(TestFiles.findFiles(cluster.getDirectory("a"), ".log"));
        // A directory does not open for writing, so the load must fail before it reaches the log.
        contentsByFile.putAll(makeUnreadable(List.of(cluster.getDirectory("a").resolve("current/vote"))));

        cluster.startNodes("a", "b", "c");
        cluster.waitFor(() -> cluster.getStatus("a").waitingFor().contains("is unreadable"));
        // Ten election timeouts, in which both peers report.
        Thread.sleep(10 * TestCluster.OPTIONS.electionTimeout().toMillis());
        restoreFiles(contentsByFile);

        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b", "c");
    }

    @Test
    void groupRestartsAlthoughAFailedReadHidesTheEndOfOneLog() throws IOException {
        startMembers();
        cluster.commitValues(5);
        cluster.stopNodes("a", "b", "c");
        makeUnreadable(TestFiles.findFiles(cluster.getDirectory("a"), ".log"));
        makeUnreadable(List.of(cluster.getDirectory("a").resolve("current/vote")));

        cluster.startNodes("a", "b", "c");

        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b", "c");
    }

    @Test
    @ExpectedFailure(
            "A peer that was down looks like an old disk, so a replica with a hidden log end waits for an operator")
    void groupRestartsAlthoughOneLogIsUnreadableAndAPeerWasDown() throws IOException {
        cluster.options = FREQUENT_SNAPSHOTS;
        startMembers();
        commitUntilCompacted("a", "b", "c");
        cluster.stopNodes("c");
        cluster.commitValues(100);
        cluster.stopNodes("a", "b");
        makeUnreadable(TestFiles.findFiles(cluster.getDirectory("a"), ".log"));
        makeUnreadable(TestFiles.findFiles(cluster.getDirectory("a"), "manifest"));
        makeUnreadable(List.of(cluster.getDirectory("a").resolve("current/vote")));

        cluster.startNodes("a", "b", "c");

        cluster.waitFor(() -> Files.exists(cluster.getDirectory("a").resolve("quarantine")));
        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b", "c");
    }

    private static Map<Path, byte[]> makeUnreadable(List<Path> files) throws IOException {
        Map<Path, byte[]> contentsByFile = new HashMap<>();
        for (Path file : files) {
            contentsByFile.put(file, Files.readAllBytes(file));
            Files.delete(file);
            // Unlike a directory, a link to one can be replaced atomically.
            Files.createSymbolicLink(file, file.getParent());
        }
        return contentsByFile;
    }

    private static void restoreFiles(Map<Path, byte[]> contentsByFile) throws IOException {
        for (Map.Entry<Path, byte[]> file : contentsByFile.entrySet()) {
            Path copy = Files.write(file.getKey().resolveSibling("copy"), file.getValue());
            Files.move(copy, file.getKey(), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    @Test
    void groupResumesAfterATransientReadFailureOfAllReplicas() throws IOException {
        startMembers();
        cluster.stopNodes("a", "b", "c");
        Map<Path, byte[]> contentsByFile = makeUnreadable(TestCluster.MEMBERS.stream()
                .map(nodeId -> cluster.getDirectory(nodeId).resolve("current/vote"))
                .toList());
        cluster.startNodes("a", "b", "c");
        for (String nodeId : TestCluster.MEMBERS) {
            cluster.waitFor(() -> cluster.getStatus(nodeId).waitingFor().contains("is unreadable"));
        }

        restoreFiles(contentsByFile);

        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b", "c");
    }
}
