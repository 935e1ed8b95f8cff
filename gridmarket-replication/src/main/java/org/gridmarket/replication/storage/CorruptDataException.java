package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Stored data is missing, fails its checksum, or cannot be read. Only in the last case can retrying fix it. */
public final class CorruptDataException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptDataException(Path path, String problem) {
        super(path + ": " + problem);
    }

    /** @param readFailure the failure of a read from an open file, or null if the data was read and is wrong */
    public CorruptDataException(Path path, String problem, @Nullable Throwable readFailure) {
        super(path + ": " + problem, readFailure);
    }

    public boolean isReadFailure() {
        return getCause() != null;
    }
}
