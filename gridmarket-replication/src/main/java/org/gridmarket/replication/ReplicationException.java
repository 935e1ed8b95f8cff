package org.gridmarket.replication;

/** A {@link ReplicatedLog} operation did not complete. It may be retried, here or on the leader. */
public final class ReplicationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Why the operation did not complete. */
    public enum Reason {
        /** The replica is not the leader of the expected term, or lost leadership before the operation completed. */
        NOT_LEADER,
        /** A bounded queue is full, or a transfer, snapshot or membership change is in progress. */
        BUSY,
        /** The replica is rejoining, has failed or is closed, or a peer did not respond. */
        UNAVAILABLE
    }

    private final Reason reason;

    public ReplicationException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
