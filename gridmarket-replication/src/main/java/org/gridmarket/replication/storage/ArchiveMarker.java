package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.gridmarket.files.DurableFiles;

/**
 * Tells a replica's {@link ExternalArchive} from an empty mount point or another file system at the same path. The replica creates
 * a file of its own in the archive, and links to it from its directory.
 */
final class ArchiveMarker {
    private final Path link;
    private final Path archiveDirectory;

    ArchiveMarker(Path replicaDirectory, ExternalArchive archive) {
        link = replicaDirectory.resolve("archive-marker");
        archiveDirectory = archive.directory().toAbsolutePath();
    }

    /**
     * Throws unless the archive is the one that the replica has used. Without a marker, it must have most of the files that {@code
     * snapshot} links to. If there are none, the replica must never have used this path.
     */
    void identifyArchive(StoredSnapshot snapshot) throws IOException {
        if (isPresent()) {
            return;
        }
        List<Path> links = listLinks(snapshot);
        if (links.isEmpty()
                ? isLinkIntoArchive(link)
                : 2 * links.stream().filter(Files::exists).count() <= links.size()) {
            throw createUnmountedException();
        }
        if (!Files.isDirectory(DurableFiles.getParent(archiveDirectory))) {
            throw new IOException(
                    "the archive directory " + DurableFiles.getParent(archiveDirectory) + " does not exist");
        }
        Path marker = Files.createFile(
                DurableFiles.createDirectories(archiveDirectory).resolve(UUID.randomUUID() + ".marker"));
        DurableFiles.syncPath(marker);
        DurableFiles.syncPath(archiveDirectory);
        ExternalArchive.replaceByLink(link, marker, link.resolveSibling("archive-marker.tmp"));
    }

    /** Throws unless the identified archive has {@code copy}, which may have been written while it was briefly unmounted. */
    void requireCopy(Path copy) throws IOException {
        if (!isPresent() || !Files.exists(copy)) {
            throw createUnmountedException();
        }
    }

    private boolean isPresent() throws IOException {
        return isLinkIntoArchive(link) && Files.exists(link);
    }

    private List<Path> listLinks(StoredSnapshot snapshot) throws IOException {
        List<Path> links = new ArrayList<>();
        for (Path path : snapshot.listSharedPaths()) {
            if (isLinkIntoArchive(path)) {
                links.add(path);
            }
        }
        return links;
    }

    private boolean isLinkIntoArchive(Path path) throws IOException {
        return Files.isSymbolicLink(path) && Files.readSymbolicLink(path).startsWith(archiveDirectory);
    }

    private IOException createUnmountedException() {
        Path root = DurableFiles.getParent(archiveDirectory);
        return new IOException("the archive directory " + root
                + (Files.isDirectory(root)
                        ? " is not mounted, or is not the one that this replica has used"
                        : " does not exist"));
    }
}
