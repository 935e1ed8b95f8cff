package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.util.ThreadId;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reports a follower's rejection as an RPC failure if a snapshot install has started since the request was sent. The library's
 * replicator discards the install in both cases, but only a failure resets its state. After a rejection it would stay in the
 * state {@code Snapshot}, and send that follower only heartbeats for the rest of the term. Thread-safe.
 */
final class InstallGuard {
    private final ReplicatorGroup replicators;
    private final Map<String, Long> installCountsByPeerId = new ConcurrentHashMap<>();

    InstallGuard(ReplicatorGroup replicators) {
        this.replicators = replicators;
    }

    /** Must be called for each request, on the thread that sends it. */
    InvokeCallback wrapCallback(String peerId, Message request, InvokeCallback callback) {
        if (request instanceof InstallSnapshotRequest) {
            installCountsByPeerId.merge(peerId, 1L, Long::sum);
        }
        if (!(request instanceof AppendEntriesRequest append) || isHeartbeat(append)) {
            return callback;
        }
        long installCount = getInstallCount(peerId);
        return (response, error) -> {
            if (response instanceof AppendEntriesResponse result
                    && !result.getSuccess()
                    && result.getTerm() == append.getTerm()) {
                deliverRejection(peerId, installCount, result, callback);
            } else {
                callback.complete(response, error);
            }
        };
    }

    /** A probe has no entries either, but has an empty data field. */
    private static boolean isHeartbeat(AppendEntriesRequest append) {
        return append.getEntriesCount() == 0 && !append.hasData();
    }

    private long getInstallCount(String peerId) {
        return installCountsByPeerId.getOrDefault(peerId, 0L);
    }

    /** Holds the replicator's reentrant lock, so that no install starts between the comparison and {@code callback}. */
    private void deliverRejection(
            String peerId, long expectedInstallCount, AppendEntriesResponse rejection, InvokeCallback callback) {
        ThreadId replicator = replicators.getReplicator(RaftConversions.toPeerId(peerId));
        if (replicator == null || replicator.lock() == null) {
            callback.complete(rejection, null);
            return;
        }
        try {
            if (getInstallCount(peerId) == expectedInstallCount) {
                callback.complete(rejection, null);
            } else {
                callback.complete(
                        null, new IOException("node " + peerId + " rejected a request from before a snapshot install"));
            }
        } finally {
            replicator.unlock();
        }
    }
}
