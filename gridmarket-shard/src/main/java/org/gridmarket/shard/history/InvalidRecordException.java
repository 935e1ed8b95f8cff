package org.gridmarket.shard.history;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** No intact record starts at a position: either the file is damaged, or the position is not a record's. */
public final class InvalidRecordException extends IOException {
    private static final long serialVersionUID = 1;

    InvalidRecordException(Path segment, long position) {
        this(segment, "has no valid record at position " + position);
    }

    InvalidRecordException(Path segment, String problem) {
        this(segment, problem, null);
    }

    /** @param readFailure the failure of a read from the open file, or null if the data was read and is wrong */
    InvalidRecordException(Path segment, String problem, @Nullable IOException readFailure) {
        super("history segment " + segment + " " + problem, readFailure);
    }
}
