package org.gridmarket.shard.history;

import java.io.IOException;
import java.nio.file.Path;

/** A file in the external archive is missing or damaged. All replicas may share it, so none may discard its own data for that. */
public final class UnreadableArchiveException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableArchiveException(Path link, IOException cause) {
        super("the external archive has no readable copy of " + link.getFileName(), cause);
    }
}
