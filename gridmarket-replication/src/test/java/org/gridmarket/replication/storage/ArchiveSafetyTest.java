package org.gridmarket.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.replication.TestFiles;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.proto.SnapshotFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No file is deleted because of an unverified snapshot or an unidentified archive. */
class ArchiveSafetyTest {
    private static final int FILE_BYTES = 1000;

    @TempDir
    Path directory;

    private final List<Path> immutableFiles = new ArrayList<>();
    private ReplicaStorage storage;
    private Path mount;

    @BeforeEach
    void openStorage() throws IOException {
        mount = Files.createDirectory(directory.resolve("mount"));
        storage = ReplicaStorage.open(directory.resolve("a"), "a", ReplicaStorage.MAX_SEGMENT_BYTES);
    }

    @AfterEach
    void closeStorage() throws IOException {
        storage.close();
    }

    @Test
    void damagedBaseSnapshotIsNotReturned() throws IOException {
        saveSnapshot(0);
        StoredSnapshot kept = saveSnapshot(100);
        TestFiles.invertByte(kept.getStateDirectory(2).resolve("state"), 0);

        assertThatThrownBy(createBuilder(200)::findBaseDirectory).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void filesStayLocalWhileTheMountPointIsEmpty() throws IOException {
        saveSnapshot(0);
        archiveFiles(0);
        unmountArchive();
        StoredSnapshot snapshot = saveSnapshot(0);

        IOException failure = catchIOException(() -> archiveFiles(0));
        assertThat(mount).isEmptyDirectory();
        assertThat(failure).hasMessageContaining("is not mounted");
        mountArchive();
        archiveFiles(0);

        assertThat(snapshot.listSharedPaths()).allMatch(Files::isSymbolicLink).allMatch(Files::exists);
    }

    @Test
    void replicaWithoutLinksRemembersItsArchive() throws IOException {
        StoredSnapshot snapshot = saveSnapshot(0);
        archiveFiles(Long.MAX_VALUE);
        unmountArchive();

        assertThatThrownBy(() -> archiveFiles(0)).hasMessageContaining("is not mounted");
        assertThat(snapshot.listSharedPaths()).noneMatch(Files::isSymbolicLink);
    }

    @Test
    void archiveWithoutMarkerIsIdentifiedByItsLinkedFiles() throws IOException {
        saveSnapshot(0);
        archiveFiles(0);
        for (Path marker : TestFiles.findFiles(directory, "marker")) {
            Files.delete(marker);
        }
        unmountArchive();
        StoredSnapshot snapshot = saveSnapshot(0);

        assertThatThrownBy(() -> archiveFiles(0)).hasMessageContaining("is not mounted");
        mountArchive();
        archiveFiles(0);

        assertThat(snapshot.listSharedPaths()).allMatch(Files::isSymbolicLink).allMatch(Files::exists);
    }

    @Test
    void missingArchivedFileIsReportedAndStopsNoArchiving() throws IOException {
        saveSnapshot(0);
        archiveFiles(0);
        Files.delete(TestFiles.findFiles(mount, "-file-1").get(0));
        StoredSnapshot snapshot = saveSnapshot(0);

        assertThatThrownBy(() -> archiveFiles(0)).hasMessageContaining("lacks 1 linked files");
        assertThat(snapshot.listSharedPaths()).allMatch(Files::isSymbolicLink);
    }

    @Test
    void importKeepsTheNewestFilesWithinTheLocalBudget() throws IOException {
        saveSnapshot(0);
        saveSnapshot(0);
        StoredSnapshot snapshot = saveSnapshot(0);
        archiveFiles(Long.MAX_VALUE);

        try (ReplicaStorage target =
                ReplicaStorage.open(directory.resolve("b"), "b", ReplicaStorage.MAX_SEGMENT_BYTES)) {
            StoredSnapshot imported = new SnapshotImporter(
                            target.snapshots(),
                            new ExternalArchive(mount.resolve("group"), FILE_BYTES * 5 / 2),
                            (fileIndex, output) -> Files.copy(
                                    snapshot.getPath(snapshot.manifest().getFiles(fileIndex)), output))
                    .importSnapshot(snapshot.manifest());

            assertThat(imported.listFiles(SnapshotFile.Kind.APPEND_ONLY, 3))
                    .map(imported::isExternal)
                    .containsExactly(true, false, false);
        }
    }

    /** Uses a new archiver, as a restart does. */
    private void archiveFiles(long localBytes) throws IOException {
        new SnapshotArchiver(
                        storage.snapshots(),
                        new ExternalArchive(mount.resolve("group"), localBytes),
                        directory.resolve("a"))
                .archiveFiles();
    }

    private void unmountArchive() throws IOException {
        Files.move(mount, directory.resolve("unmounted"));
        Files.createDirectory(mount);
    }

    private void mountArchive() throws IOException {
        Files.move(mount, directory.resolve("hidden"));
        Files.move(directory.resolve("unmounted"), mount);
    }

    private SnapshotBuilder createBuilder(long uptimeMillis) throws IOException {
        LogPosition position = new LogPosition(1, storage.getLastPosition().index() + 1);
        storage.log().appendRecords(List.of(new LogRecord(position, false, ByteBuffer.allocate(10))));
        return new SnapshotBuilder(
                storage,
                position,
                GroupMembership.getDefaultInstance(),
                new RetentionPolicy(Duration.ofMillis(100), Duration.ofDays(1), uptimeMillis, 0));
    }

    /** Takes a snapshot with one more record and one more immutable file. */
    private StoredSnapshot saveSnapshot(long uptimeMillis) throws IOException {
        SnapshotBuilder builder = createBuilder(uptimeMillis);
        Files.writeString(builder.getDirectory().resolve("state"), "state");
        immutableFiles.add(Files.write(directory.resolve("file-" + (immutableFiles.size() + 1)), new byte[FILE_BYTES]));
        for (Path file : immutableFiles) {
            builder.addImmutableFile(file);
        }
        builder.commitSnapshot();
        return storage.snapshots().getLatest();
    }
}
