package org.gridmarket.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Converts the Raft library's status codes into this package's exceptions. */
final class RaftStatuses {
    private RaftStatuses() {}

    static ReplicationException toException(Status status) {
        ReplicationException.Reason reason = switch (status.getRaftError()) {
            case EPERM -> ReplicationException.Reason.NOT_LEADER;
            case EBUSY -> ReplicationException.Reason.BUSY;
            default -> ReplicationException.Reason.UNAVAILABLE;
        };
        return new ReplicationException(reason, Objects.requireNonNullElse(status.getErrorMsg(), status.toString()));
    }

    static Status createStoppedStatus() {
        return new Status(RaftError.ESTATEMACHINE, "the replica has stopped");
    }

    static Closure toClosure(CompletableFuture<Void> future) {
        return status -> {
            if (status.isOk()) {
                future.complete(null);
            } else {
                future.completeExceptionally(toException(status));
            }
        };
    }
}
