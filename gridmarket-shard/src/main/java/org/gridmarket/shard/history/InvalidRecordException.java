package org.gridmarket.shard.history;

import java.io.IOException;
import java.nio.file.Path;

/** No intact record starts at a position: either the file is damaged, or the position is not a record's. */
public final class InvalidRecordException extends IOException {
    private static final long serialVersionUID = 1;

    InvalidRecordException(Path segment, long position) {
        this(segment, "has no valid record at position " + position);
    }

    InvalidRecordException(Path segment, String problem) {
        super("history segment " + segment + " " + problem);
    }
}
