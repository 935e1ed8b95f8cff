package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Stored data is missing or fails its checksum. Unlike other I/O errors, retrying cannot fix it. */
public final class CorruptDataException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptDataException(Path path, String problem) {
        super(path + ": " + problem);
    }
}
