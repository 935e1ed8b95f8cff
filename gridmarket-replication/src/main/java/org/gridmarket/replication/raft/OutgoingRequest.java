package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A Raft request that has yet to be sent, with the callback for its response. */
record OutgoingRequest(Message message, Duration timeout, InvokeCallback callback) {
    /**
     * Replaces each series of requests for consecutive entries by one, which costs the follower one frame, one fsync and one
     * response. Each callback gets that response, in order. A success holds for all the entries, and after a failure the
     * library ignores the responses to its later requests.
     */
    static List<OutgoingRequest> mergeAppends(List<OutgoingRequest> requests) {
        List<OutgoingRequest> merged = new ArrayList<>();
        int startIndex = 0;
        for (int endIndex = 1; endIndex <= requests.size(); endIndex++) {
            if (endIndex == requests.size() || !requests.get(endIndex).isContinuationOf(requests.get(endIndex - 1))) {
                merged.add(mergeSeries(requests.subList(startIndex, endIndex)));
                startIndex = endIndex;
            }
        }
        return merged;
    }

    private boolean isContinuationOf(OutgoingRequest predecessor) {
        return message instanceof AppendEntriesRequest append
                && predecessor.message instanceof AppendEntriesRequest previous
                && append.getEntriesCount() > 0
                && previous.getEntriesCount() > 0
                && append.getTerm() == previous.getTerm()
                && append.getPrevLogIndex() == previous.getPrevLogIndex() + previous.getEntriesCount();
    }

    private static OutgoingRequest mergeSeries(List<OutgoingRequest> series) {
        OutgoingRequest first = series.get(0);
        if (series.size() == 1) {
            return first;
        }
        AppendEntriesRequest.Builder merged = ((AppendEntriesRequest) first.message).toBuilder();
        for (OutgoingRequest request : series.subList(1, series.size())) {
            AppendEntriesRequest append = (AppendEntriesRequest) request.message;
            merged.addAllEntries(append.getEntriesList())
                    .setData(merged.getData().concat(append.getData()))
                    .setCommittedIndex(append.getCommittedIndex());
        }
        return new OutgoingRequest(
                merged.build(),
                first.timeout,
                (response, error) -> series.forEach(request -> request.callback.complete(response, error)));
    }
}
