package org.gridmarket.server.launcher;

/** A cluster did not start, load or stop. The message is complete without a stack trace. */
public final class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ClusterException(String message) {
        super(message);
    }

    public ClusterException(String message, Throwable cause) {
        super(message, cause);
    }
}
