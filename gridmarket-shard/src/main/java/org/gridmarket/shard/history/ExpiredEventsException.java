package org.gridmarket.shard.history;

import java.io.IOException;

/** A read needs events that have passed the retention. The history is intact. */
public final class ExpiredEventsException extends IOException {
    private static final long serialVersionUID = 1;

    public ExpiredEventsException(String message) {
        super(message);
    }

    ExpiredEventsException(long position, History history) {
        this("the events from history position " + position
                + " are no longer retained; the oldest retained position is " + history.getRetainedPosition());
    }
}
